package disktest

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"strake/internal/disk"
)

func TestCrashKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 5000), bytes.Repeat([]byte{2}, 5000)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		m := NewMemory(seed)
		tree := must(m.Mount())
		file := put(tree, "a", synced)
		check(t, file.Sync(), tree.SyncDir("."))
		must(file.WriteAt(unsynced, 5000))
		check(t, put(tree, "b", synced).Sync())
		m.Crash()
		if err := file.Sync(); !errors.Is(err, ErrUnmounted) {
			t.Fatalf("a sync after the crash gave %v", err)
		}

		tree = must(m.Mount())
		switch tail, ok := bytes.CutPrefix(contents(tree, "a"), synced); {
		case !ok:
			t.Fatalf("seed %d: synced bytes were lost", seed)
		case len(tail) == 0:
			outcomes["lost"] = true
		case bytes.Equal(tail, unsynced):
			outcomes["kept"] = true
		case bytes.Contains(tail, []byte{0, 2}):
			outcomes["reordered"] = true
		}
		if len(must(tree.List("."))) == 1 {
			outcomes["name lost"] = true
		}
	}
	if len(outcomes) != 4 {
		t.Errorf("saw only %v", outcomes)
	}
}

func TestFailedSyncLosesPagesThatStayReadable(t *testing.T) {
	m := NewMemory(1)
	tree := must(m.Mount())
	file := put(tree, "a", []byte("a"))
	m.FailSyncs(true)
	if file.Sync() == nil {
		t.Fatal("the sync worked")
	}
	m.FailSyncs(false)
	check(t, file.Sync(), tree.SyncDir("."))
	before := string(contents(tree, "a"))
	m.Crash()
	if after := string(contents(must(m.Mount()), "a")); before != "a" || after != "\x00" {
		t.Errorf("read %q before the crash and %q after", before, after)
	}
}

func TestPlannedCrash(t *testing.T) {
	m := NewMemory(1)
	tree := must(m.Mount())
	m.CrashAfter(3)
	if err := put(tree, "a", []byte("a")).Sync(); !errors.Is(err, ErrUnmounted) {
		t.Errorf("the third change gave %v", err)
	}
}

func TestSnapshotOutlastsWritesAndFlips(t *testing.T) {
	m := NewMemory(1)
	tree := must(m.Mount())
	file := put(tree, "a", []byte("old"))
	old := m.Snapshot()
	if name, offset := m.FlipBit(); name != "a" || contents(tree, "a")[offset] == "old"[offset] {
		t.Errorf("nothing was flipped at %s:%d", name, offset)
	}
	must(file.WriteAt([]byte("new"), 0))
	m.Restore(old)
	if got := contents(must(m.Mount()), "a"); string(got) != "old" {
		t.Errorf("got %q", got)
	}
}

func TestFullDiskWritesWhatFits(t *testing.T) {
	m := NewMemory(1)
	m.SetCapacity(4)
	tree := must(m.Mount())
	file := put(tree, "a", []byte("ab"))
	if n, err := file.WriteAt([]byte("cde"), 2); n != 2 || !disk.IsFull(err) {
		t.Errorf("got %d, %v", n, err)
	}
	must(file.WriteAt([]byte("A"), 0))
	if got := contents(tree, "a"); !slices.Equal(got, []byte("Abcd")) || must(tree.FreeBytes()) != 0 {
		t.Errorf("got %q", got)
	}
}

package etcd

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"strake/internal/coordinator"
	"strake/internal/host"
	"strake/internal/wire"
)

// The coordinators run in a child, and so all start afresh together. Unless the probe is quicker than etcd.
func TestAMemberWhoseFilesVanishJustBeforeASnapshotGoesOn(t *testing.T) {
	const childVariable = "STRAKE_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	restarted := host.Restarted() != nil
	g := newGroup(t, 5)
	for i, peer := range g.membership.Members {
		g.dirs[i] = filepath.Join(os.TempDir(), peer.ID)
	}
	g.startAll()
	if !restarted {
		_, err := host.RestartAtCrash(os.Stdin, CrashMarks...)
		must(t, err)
		g.commit(put("key", "value"))
		vanishBeforeASnapshot(g)
	}
	for _, c := range g.runs {
		g.await(c.self.ID+" to be fit", func() bool { return c.Condition().Leading || c.Condition().FitToLead() })
	}
	if got := g.load("key"); got["key"] != "value" {
		t.Errorf("they have %q", got)
	}
}

// No member runs, so nothing is there to notice.
func TestAMemberWhoseFilesVanishWhileItWaitsRejoins(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	g.stopAll()
	g.start(0)
	must(t, os.RemoveAll(disk(g.dirs[0]).scratch()))
	g.start(1)
	g.start(2)
	g.await("it to rejoin", func() bool { return g.runs[0].Condition().Voting })
}

func vanishBeforeASnapshot(g *group) {
	const writers = 32
	t := g.t
	fillTo := func(index uint64) {
		g.await("entries", func() bool {
			leader := g.term().member.server
			var writing sync.WaitGroup
			for range writers {
				writing.Go(func() { _, _ = leader.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("absent")}) }) // It takes an entry, and changes nothing.
			}
			writing.Wait()
			return leader.AppliedIndex() >= index
		})
	}
	fillTo(entriesBetweenSnapshots - 2*writers)
	victim := (g.leader() + 1) % len(g.runs)
	m := g.runs[victim].member.Load()
	g.await("its files to go", func() bool { return os.RemoveAll(g.dirs[victim]) == nil })
	fillTo(entriesBetweenSnapshots + 2*writers)
	g.await("a new member", func() bool { return g.runs[victim].member.Load() != m && g.runs[victim].Condition().FitToLead() })
}

// A file stands where its directory should be, so it can make nothing there, as on a disk that has become read-only.
func TestAMemberThatStartsOnADiskThatRefusesWritesWaitsForIt(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	victim := (g.leader() + 1) % len(g.runs)
	g.stop(victim)
	dir := g.dirs[victim]
	must(t, errors.Join(os.Rename(dir, dir+".aside"), os.WriteFile(dir, nil, 0o600)))
	g.start(victim)
	g.await("it to say why it waits", func() bool { return strings.Contains(g.runs[victim].Condition().Waiting, "not a directory") })
	if r, err := g.runs[victim].report(t.Context(), 0); err != nil || r.State != absent {
		t.Errorf("it reports %+v, %v", r, err)
	}
	must(t, os.Remove(dir))
	g.await("it to rejoin", func() bool { return g.runs[victim].Condition().Voting })
}

// The files are put as an install leaves them if it fails once the new ones are whole.
func TestADiskThatARebuildHasLeftBetweenTwoStatesHasNoSayUntilItIsTidied(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	c, ctx, old := g.runs[0], t.Context(), t.TempDir()
	_, err := c.serveHalt(ctx, 0)
	must(t, err)
	must(t, os.CopyFS(old, os.DirFS(c.disk.current())))
	rebuild := wire.Marshal(coordinator.Rebuild{Incarnation: c.config.Memory.Incarnation(), Recovery: 1})
	install := func() error {
		_, err := c.serveInstall(ctx, coordinator.Piece{TotalBytes: len(rebuild), Bytes: rebuild})
		return err
	}
	must(t, install())
	must(t, errors.Join(os.Rename(c.disk.current(), c.disk.next()), os.CopyFS(c.disk.current(), os.DirFS(old))))
	if install() == nil {
		t.Fatal("the install did not fail")
	}
	if r, err := c.report(ctx, 0); err != nil || r.State != absent && r.Term < recoveryTerms {
		t.Errorf("it reports its old files: %+v, %v", r, err)
	}
	g.await("a retry to succeed", func() bool { return install() == nil })
}

// The old files are whole, and must not pass for its state while it cannot tell whether newer ones lie beside them.
func TestADiskThatCannotShowItsNextStateHasNoSay(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	for i := range g.runs {
		g.stop(i)
	}
	next := disk(g.dirs[0]).next()
	must(t, os.Symlink(next, next))
	for i := range g.runs {
		g.start(i)
	}
	if r, err := g.runs[0].report(t.Context(), 0); err != nil || r.State != absent {
		t.Fatalf("it reports %+v, %v", r, err)
	}
	g.await("the others to wait for it", func() bool { return strings.Contains(g.runs[1].Condition().Waiting, "no answer from c1") })
	must(t, os.Remove(next))
	g.await("it to rejoin", func() bool { return g.runs[0].Condition().Voting })
	g.commit(put("other", "value"))
	if got := g.load("key"); got["key"] != "value" {
		t.Errorf("they have %q", got)
	}
}

// The coordinators run in a child, which ends itself before it has taken all of the machine's memory.
func TestACompactionThatMeetsAPageThatLeadsToItselfCrashesInTime(t *testing.T) {
	const childVariable = "STRAKE_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Parallel()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		if output, _ := child.CombinedOutput(); !strings.Contains(string(output), "panic: "+giveUpText+": a page") {
			t.Errorf("it did not crash so as to start afresh: %s", output)
		}
		return
	}
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	c := g.runs[g.leader()]
	m, revision := c.member.Load(), int64(0)
	for range 64 {
		response, err := m.server.Put(t.Context(), &pb.PutRequest{Key: []byte(barrierKey), Value: make([]byte, 1<<10)})
		must(t, err)
		revision = response.Header.Revision
	}
	m.server.Backend().ForceCommit()
	loopAMiddleLeaf(t, datadir.ToBackendFileName(c.disk.current()))

	heapBytes := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	limit := heapBytes() + 2<<30
	go func() { _, _ = m.server.Compact(t.Context(), &pb.CompactionRequest{Revision: revision}) }() // It may never return.
	g.await("the crash", func() bool {
		if heapBytes() > limit {
			fmt.Println("a cursor takes memory without end")
			os.Exit(1)
		}
		return false
	})
}

// loopAMiddleLeaf harms a page that no search for the first or the latest key meets.
func loopAMiddleLeaf(t *testing.T, path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	b, err := openBolt(file)
	must(t, err)
	var root uint64
	must(t, b.walkBucket(b.root, func(name, bucket []byte) error {
		if string(name) == string(schema.Key.Name()) {
			root = native.Uint64(bucket)
		}
		return nil
	}))
	page, err := b.readPage(root, 1)
	must(t, err)
	leaf := native.Uint64(elementOf(page, countElements(page)/2)[branchChildAt:])
	native.PutUint64(page, leaf)
	native.PutUint64(elementOf(page, 0)[branchChildAt:], leaf)
	_, err = file.WriteAt(page, int64(leaf)*b.pageBytes)
	must(t, err)
}

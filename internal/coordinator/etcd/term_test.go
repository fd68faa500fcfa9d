package etcd

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

func TestChangesApplyInOrder(t *testing.T) {
	g := startGroup(t, 3)
	want := map[string]string{"a/empty": ""}
	ops := []coordinator.Op{put("a/empty", ""), put("a0", "outside"), put("a", "outside")}
	for i := range 20_001 {
		key := fmt.Sprintf("a/%06d", i)
		ops, want[key] = append(ops, put(key, key)), key
	}
	g.commit(ops...)
	g.await("a run of changes within one term", func() bool {
		term := g.term()
		for i := range 1000 {
			term.Submit(put("a/counter", fmt.Sprint(i)), put("a/gone", "here"))
			term.Submit(coordinator.Op{Key: "a/gone"})
		}
		return term.Sync(t.Context()) == nil
	})
	want["a/counter"] = "999"

	first := g.term()
	g.stop(g.leader())
	if next := g.term(); next.epoch <= first.epoch || next.incarnation != first.incarnation {
		t.Errorf("term %d of founding %d follows term %d of %d", next.epoch, next.incarnation, first.epoch, first.incarnation)
	}
	if got := g.load("a/"); !maps.Equal(got, want) {
		t.Errorf("loaded %d records with the counter at %q; want %d", len(got), got["a/counter"], len(want))
	}
}

// A term that has not noticed its successor can neither write nor vouch for a read.
func TestSupersededTermIsFenced(t *testing.T) {
	g := startGroup(t, 3)
	for _, ops := range [][]coordinator.Op{nil, {put("stale", "write")}} {
		var stale *term
		g.await("a rival's claim", func() bool {
			stale = g.term()
			rival := claim(t.Context(), stale.member, new(permits))
			defer rival.end(errors.New("it has made its point"))
			return rival.ctx.Err() == nil
		})
		stale.Submit(ops...)
		if err := stale.Sync(t.Context()); rpc.CodeOf(err) != rpc.Unknown {
			t.Fatalf("with %d ops, Sync gave %v", len(ops), err)
		}
	}
	if stored := g.load(""); len(stored) != 0 {
		t.Errorf("stored %v", stored)
	}
}

func TestChurnDoesNotGrowTheDatabase(t *testing.T) {
	const rounds, valueBytes = 200, 512 << 10
	g := startGroup(t, 3)
	for range rounds {
		g.commit(put("root", strings.Repeat("x", valueBytes)))
	}
	g.await("history to be dropped", func() bool { return g.term().member.server.Backend().SizeInUse() < 3*leastBacklogBytes })
}

// The member was started from an image, and now needs etcd's own snapshot.
func TestMemberFarBehindCatchesUp(t *testing.T) {
	g := startGroup(t, 3)
	behind := (g.leader() + 1) % 3
	setLinks := func(up bool) {
		for i, c := range g.runs {
			for j := range g.runs {
				if server := c.member.Load().server; up {
					server.MendPeer(memberID(j))
				} else if (i == behind) != (j == behind) {
					server.CutPeer(memberID(j))
				}
			}
		}
	}
	setLinks(false)
	for i := range entriesBetweenSnapshots + entriesKeptForCatchUp {
		g.commit(put("counter", fmt.Sprint(i)))
	}
	want, applied := g.load(""), g.term().member.server.AppliedIndex()
	revision := g.term().member.server.KV().Rev() // Etcd counts entries as applied, but not snapshots.
	setLinks(true)
	g.await("the follower to catch up, with no new commit to prompt it", func() bool {
		return g.runs[behind].member.Load().server.KV().Rev() >= revision
	})

	for i := range 3 {
		g.stop(i)
	}
	if r := g.runs[behind].inspect(); r.State != stopped || r.End.Index < applied {
		t.Errorf("its disk reports %+v, having applied %d", r, applied)
	}
	for i := range 3 {
		g.start(i)
	}
	if got := g.load(""); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Etcd would serve this value without complaint.
func TestFlippedBitInTheDatabaseIsNotBelieved(t *testing.T) {
	const value = "a value that only this test writes"
	g := startGroup(t, 3)
	g.commit(put("key", value))
	victim := g.leader()
	for i := range 3 {
		g.stop(i)
	}
	path := datadir.ToBackendFileName(disk(g.dirs[victim]).current())
	stored, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(stored, []byte(value)) {
		t.Fatalf("the value is not in the database: %v", err)
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(stored, []byte(value), []byte("A"+value[1:])), 0o600); err != nil {
		t.Fatal(err)
	}
	if r := g.runs[victim].inspect(); r.State != damaged {
		t.Errorf("its disk reports %+v", r)
	}
	for i := range 3 {
		g.start(i)
	}
	if got := g.load("")["key"]; got != value {
		t.Errorf("got %q", got)
	}
}

// Whichever bit flips, reading the disk neither crashes nor makes its log look better.
func TestInspectBearsAnyFlippedBit(t *testing.T) {
	const flipsPerFile = 300
	g := startGroup(t, 3)
	for i := range 100 {
		g.commit(put(fmt.Sprint("key", i), "value"))
	}
	for i := range 3 {
		g.stop(i)
	}
	c := g.runs[0]
	c.config.Log = slog.New(slog.DiscardHandler)
	sound := c.inspect()
	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(c.disk.current()), "*.wal"))
	random := rand.New(rand.NewPCG(1, 1))
	for _, path := range append(logs, datadir.ToBackendFileName(c.disk.current())) {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		used := len(bytes.TrimRight(content, "\x00"))
		for range flipsPerFile {
			at := random.IntN(used)
			_, flipErr := file.WriteAt([]byte{content[at] ^ 1<<random.IntN(8)}, int64(at))
			r := c.inspect()
			_, mendErr := file.WriteAt(content[at:at+1], int64(at))
			if err := errors.Join(flipErr, mendErr); err != nil || r.End.compare(sound.End) > 0 || r.Term > sound.Term {
				t.Fatalf("with byte %d of %s changed, %+v became %+v (%v)", at, path, sound, r, err)
			}
		}
	}
}

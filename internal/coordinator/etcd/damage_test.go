package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"strake/internal/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill leaves a snapshot of several chunks, and some changes after it.
func (g *group) fill() (want map[string]string) {
	want = map[string]string{}
	write := func(key, value string) {
		want[key] = value
		g.commit(put(key, value))
	}
	for i := range 3 {
		write(fmt.Sprint("large", i), string(bytes.Repeat([]byte{byte(i)}, snapshotChunkBytes)))
	}
	g.await("a snapshot", func() bool {
		t := g.term()
		return t.takeSnapshot(t.committed()) == nil
	})
	for i := range 200 {
		write(fmt.Sprint("small", i), "value")
	}
	return want
}

func (g *group) database(i int) string { return datadir.ToBackendFileName(disk(g.dirs[i]).current()) }

func (g *group) stopAll() {
	for i := range g.runs {
		g.stop(i)
	}
}

// hideRevisions deletes some of a database's revisions, and leaves its tree well formed.
func hideRevisions(t *testing.T, path string, hidden func(*mvccpb.KeyValue) bool) {
	db, err := bolt.Open(path, 0o600, nil)
	must(t, err)
	defer db.Close()
	must(t, db.Update(func(tx *bolt.Tx) error {
		var revisions [][]byte
		bucket := tx.Bucket(schema.Key.Name())
		err := bucket.ForEach(func(revision, stored []byte) error {
			var kv mvccpb.KeyValue
			err := proto.Unmarshal(stored, &kv)
			if hidden(&kv) {
				revisions = append(revisions, bytes.Clone(revision))
			}
			return err
		})
		for _, revision := range revisions {
			err = errors.Join(err, bucket.Delete(revision))
		}
		return err
	}))
}

func TestADatabaseThatLacksRecordsIsNotBelieved(t *testing.T) {
	g := startGroup(t, 3)
	want, victim := g.fill(), g.leader()
	last, revision := g.term().committed(), g.term().member.server.KV().Rev()
	g.stopAll()
	sound, err := os.ReadFile(g.database(victim))
	must(t, err)
	key := func(key string) func(*mvccpb.KeyValue) bool {
		return func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == key }
	}
	// The marker is only a second witness, so the log must do without it.
	must(t, os.Remove(filepath.Join(disk(g.dirs[victim]).current(), markerFile)))
	for name, hidden := range map[string]func(*mvccpb.KeyValue) bool{
		"a chunk":              key(chunkKey(last.Snapshot.Sequence, 1)),
		"a change":             key(changeKey(last.Sequence - 10)),
		"the guard":            key(guardKey),
		"the last transaction": func(kv *mvccpb.KeyValue) bool { return kv.ModRevision >= revision },
		"everything":           func(*mvccpb.KeyValue) bool { return true },
	} {
		must(t, os.WriteFile(g.database(victim), sound, 0o600))
		hideRevisions(t, g.database(victim), hidden)
		if r := g.runs[victim].inspect(); r.State != damaged {
			t.Errorf("without %s, its disk reports %+v", name, r)
		}
	}
	for i := range 3 {
		g.start(i)
	}
	if got := g.load(""); !maps.Equal(got, want) {
		t.Errorf("loaded %d records, want %d", len(got), len(want))
	}
}

// A member that has just rejoined has no log to show that its database is short.
func TestTheMarkerShowsALostTail(t *testing.T) {
	g := startGroup(t, 3)
	g.commit(put("key", "value"))
	victim, revision := (g.leader()+1)%3, g.term().member.server.KV().Rev()
	g.stop(victim)
	g.start(victim)
	g.await("it to rejoin", func() bool { return g.runs[victim].Condition().Voting })
	g.stop(victim)
	hideRevisions(t, g.database(victim), func(kv *mvccpb.KeyValue) bool { return kv.ModRevision >= revision })
	if r := g.runs[victim].inspect(); r.State != damaged {
		t.Errorf("its disk reports %+v", r)
	}
}

func TestNoFlipOfAPagesCountHidesRecords(t *testing.T) {
	g := startGroup(t, 1)
	for i := range 100 {
		g.commit(put(fmt.Sprint("key", i), "value"))
	}
	g.stop(0)
	file, err := os.OpenFile(g.database(0), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	read := func() (revisions int, err error) {
		_, err = readDatabase(file, func(_, _ []byte, _ *mvccpb.KeyValue) { revisions++ })
		return revisions, err
	}
	want, err := read()
	must(t, err)
	content, err := os.ReadFile(g.database(0))
	must(t, err)
	for page := 2 * os.Getpagesize(); page < len(content); page += os.Getpagesize() {
		for bit := 0; bit < 8 && int(native.Uint64(content[page:]))*os.Getpagesize() == page; bit++ {
			at := page + pageElementsAt
			_, flipErr := file.WriteAt([]byte{content[at] ^ 1<<bit}, int64(at))
			if got, err := read(); err == nil && got != want {
				t.Errorf("with bit %d of byte %d flipped, %d of %d revisions are read", bit, at, got, want)
			}
			_, mendErr := file.WriteAt(content[at:at+1], int64(at))
			must(t, errors.Join(flipErr, mendErr))
		}
	}
}

// A write that the disk lost leaves a page as it was some commits ago, well formed and under its own number.
func TestNoStalePageHidesChanges(t *testing.T) {
	g := startGroup(t, 1)
	var earlier [][]byte
	for i := range 12 {
		for j := range 1 + i%5 {
			g.commit(put(fmt.Sprint("key", i, j), "value"))
		}
		g.term().member.server.Backend().ForceCommit()
		content, err := os.ReadFile(g.database(0))
		must(t, err)
		earlier = append(earlier, content[:g.term().member.server.Backend().Size()])
	}
	g.stop(0)
	c, pageBytes := g.runs[0], os.Getpagesize()
	file, err := os.OpenFile(g.database(0), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	check := func() (applied position, sequence uint64, err error) {
		log, err := readLog(c.disk.current())
		must(t, err)
		applied, last, err := checkDatabase(file, log, func(_, _ []byte) {})
		return applied, last.Sequence, err
	}
	wantApplied, want, err := check()
	must(t, err)
	sound, err := os.ReadFile(g.database(0))
	must(t, err)
	noticed := 0
	for _, old := range earlier {
		for at := 0; at < len(old); at += pageBytes {
			_, spoilErr := file.WriteAt(old[at:at+pageBytes], int64(at))
			if applied, got, err := check(); err != nil {
				noticed++
			} else if applied == wantApplied && got != want { // If it has applied less, the log makes up for that.
				t.Errorf("with an old page at %d, it has %d of %d changes", at, got, want)
			}
			_, mendErr := file.WriteAt(sound[at:at+pageBytes], int64(at))
			must(t, errors.Join(spoilErr, mendErr))
		}
	}
	if noticed == 0 {
		t.Error("no stale page did any harm")
	}
}

func TestARunningMemberWithABadDiskIsReplaced(t *testing.T) {
	g := startGroup(t, 3)
	want := g.fill()
	for name, harm := range map[string]func(victim int, m *member){
		"a change is lost, and another member asks for a copy": func(victim int, m *member) {
			m.server.KV().DeleteRange([]byte(changeKey(g.term().committed().Sequence-10)), nil)
			if _, err := g.runs[(victim+1)%3].fetchImage(t.Context(), g.membership.Members[victim], true, stepTimeout); err == nil {
				t.Error("the damage was copied")
			}
		},
		"it refuses a transaction that the others apply": func(_ int, m *member) {
			other, err := m.readLatestGuard(t.Context())
			must(t, err)
			other.Written++
			m.server.KV().Put([]byte(guardKey), sealRecord([]byte(guardKey), wire.Marshal(other)), lease.NoLease)
			g.commit(put("small0", "value"))
			if stale, err := m.readLatestGuard(t.Context()); err == nil {
				t.Errorf("it would claim a term after %+v", stale)
			}
		},
		"its directory vanishes": func(victim int, _ *member) { must(t, os.RemoveAll(g.dirs[victim])) },
	} {
		victim := (g.leader() + 1) % 3
		g.await("it to be fit", func() bool { return g.runs[victim].Condition().FitToLead() })
		m := g.runs[victim].member.Load()
		harm(victim, m)
		g.await("a new member, after "+name, func() bool {
			return g.runs[victim].member.Load() != m && g.runs[victim].Condition().FitToLead()
		})
		g.await("it to lead", func() bool {
			leader := g.term().member.server
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // It would wait for ever if it missed the victim's short lead.
			defer cancel()
			_ = leader.MoveLeader(ctx, uint64(leader.MemberID()), uint64(memberID(victim)))
			return g.leader() == victim
		})
		if got := g.leaderState().records.stored; !maps.Equal(got, want) {
			t.Errorf("after %s, it has %d records, want %d", name, len(got), len(want))
		}
	}
}

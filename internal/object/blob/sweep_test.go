package blob

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/must"
)

const manySnapshots = 2200

// withManySnapshots returns a blob whose snapshots are more than one command can soft-delete, and the last of those.
func withManySnapshots(t *testing.T) (*fixture, Ticks) {
	f := newFixture(t)
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	f.ok(f.put(Creation{Type: BlockBlob, Body: Body{Last: make([]byte, maxInlineBytes)}}))
	for range manySnapshots {
		must.Get(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	}
	return f, f.entries()[manySnapshots-1].Snapshot
}

func (f *fixture) liveHeads() (live int) {
	for _, e := range f.entries() {
		if e.Deleted == 0 {
			live++
		}
	}
	return live
}

func TestABlobIsDeletedWithMoreSnapshotsThanOneCommandCanTake(t *testing.T) {
	f, _ := withManySnapshots(t)
	for sweep, want := range map[Sweep]int{WithSnapshots: 0, OnlySnapshots: 1} {
		if kept, err := f.ref.DeleteAndTell(t.Context(), &Deletion{Sweep: sweep}); !kept || err != nil || f.liveHeads() != want {
			t.Fatalf("sweep %d gave %t, %v, and left %d heads", sweep, kept, err, f.liveHeads())
		}
		f.ok(nil, f.ref.Undelete(t.Context()))
		if live := f.liveHeads(); live != manySnapshots+1 {
			t.Fatalf("%d heads have come back", live)
		}
	}
}

// deleteAndDie is a delete whose front-end dies after its first command.
func (f *fixture) deleteAndDie(sweep Sweep) {
	commands := 0
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		if command.Effect == partition.Reads {
			return run()
		}
		if commands++; commands > 1 {
			return nil, rpc.Errorf(rpc.Unknown, "the front-end has died")
		}
		return run()
	}
	f.ok(nil, f.ref.Delete(f.Context(), &Deletion{Sweep: sweep}))
	if f.store.Intercept = nil; commands == 1 {
		f.Fatal("one command has rewritten all the snapshots")
	}
}

func TestADeleteOfManySnapshotsTakesAllOrNone(t *testing.T) {
	f, last := withManySnapshots(t)
	f.ok(nil, f.ref.SetLegalHold(t.Context(), last, Held, Conditions{}))
	if err := f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}); codeOf(err) != codeOf(errHeld) || f.liveHeads() != manySnapshots+1 {
		t.Fatalf("with a hold on the last snapshot it gave %v, and left %d heads", err, f.liveHeads())
	}
	f.ok(nil, f.ref.SetLegalHold(t.Context(), last, Released, Conditions{}))

	f.deleteAndDie(WithSnapshots)
	f.refused(f.ref.SetLegalHold(t.Context(), last, Held, Conditions{}), errNotFound)
	f.refused(failure(f.ref.Stat(t.Context(), last, Conditions{})), errNotFound)
	histories := func() (all []History) {
		for _, e := range f.entries() {
			all = append(all, e.History)
		}
		return all
	}
	pending := histories()
	if live := f.liveHeads(); live != 0 || len(pending) != manySnapshots+1 {
		t.Errorf("%d heads of %d are live", live, len(pending))
	}
	for range 3 {
		f.collectAfter(sweepGrace)
	}
	if f.expectRows(manySnapshots + 1); !slices.Equal(histories(), pending) {
		t.Error("the end of the sweep has changed the listing")
	}
	f.collectAfter(keep)
	f.expectRows(0)
}

func TestWhatFollowsADeleteOfManySnapshotsFindsItDone(t *testing.T) {
	for name, tc := range map[string]struct {
		next       func(f *fixture, last Ticks) error
		live, kept int
	}{
		"an undelete": {func(f *fixture, _ Ticks) error { return f.ref.Undelete(f.Context()) }, manySnapshots + 1, manySnapshots + 1},
		"a delete":    {func(f *fixture, _ Ticks) error { return f.delete() }, 0, manySnapshots + 1},
		"a snapshot":  {func(f *fixture, _ Ticks) error { return failure(f.ref.Snapshot(f.Context(), nil, Conditions{})) }, 2, manySnapshots + 2},
		"a purge":     {func(f *fixture, last Ticks) error { return f.ref.Purge(f.Context(), last, Conditions{}) }, 1, manySnapshots},
	} {
		t.Run(name, func(t *testing.T) {
			f, last := withManySnapshots(t)
			f.ref.Container.Protection.PermanentDelete = true
			f.deleteAndDie(OnlySnapshots)
			f.ok(nil, tc.next(f, last))
			for range 3 {
				if live, kept := f.liveHeads(), len(f.entries()); live != tc.live || kept != tc.kept {
					t.Fatalf("%d heads of %d are live", live, kept)
				}
				f.collectAfter(sweepGrace)
			}
		})
	}
}

func TestAPendingSweepTakesNoSnapshotThatWasSoftDeletedBefore(t *testing.T) {
	f := newFixture(t)
	f.ref.Name = strings.Repeat("n", 1024) // With this, one command cannot even delete the rows.
	f.ref.Container.Protection = Protection{KeepBlobs: keep}
	f.write("kept")
	f.write("dropped")
	for range manySnapshots {
		must.Get(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	}
	f.ref.Container.Protection = Protection{}
	f.deleteAndDie(WithSnapshots)
	f.expectHistory("-snapshot4")
	f.ok(nil, f.ref.Undelete(t.Context()))
	f.collectAfter(sweepGrace)
	f.expectHistory("snapshot4")
}

func TestARestoreMovesOnlyTheTimerOfAPendingSweep(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), (&rowStore{boundary: []byte("name")}).key(sweepRow)
	for range 100 {
		want := pendingSweep{at: Ticks(1 + random.Int64N(1<<55)), keptUntil: Ticks(random.Int64N(2) * random.Int64N(1<<55))}
		row := partition.Row{Value: appendEncoded([]byte{formatVersion}, &record{fields: &want})}
		row.Value = must.Get(ShiftTimers(key, row, time.Hour))
		want.keptUntil.shift(Ticks(time.Hour / tick))
		var got pendingSweep
		if must.Get(parseRow(row, &got)); got.at != want.at || got.keptUntil != want.keptUntil {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestNoStepOfADeleteReadsAllTheSegmentsOfManySnapshots(t *testing.T) {
	const snapshots, segments = 40, maxSingleDeletes + 1
	f, large := newFixture(t), make([]byte, maxInlineBytes)
	f.ok(f.put(Creation{Type: BlockBlob}))
	for range snapshots { // Each has a long layout of its own, and a segment is as large as one of many pieces.
		transfer := NewTransfer()
		for i := range int64(segments) {
			must.Succeed(t, transfer.Copy(t.Context(), f.ref, BlockBlob, []Piece{{Offset: i * maxInlineBytes, Length: maxInlineBytes, Inline: large}}))
		}
		f.ok(transfer.Commit(t.Context(), f.ref, Properties{Type: BlockBlob, Size: segments * maxInlineBytes}, Conditions{}))
		f.ok(f.ref.Snapshot(t.Context(), nil, Conditions{}))
	}
	f.store.Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
		f.store.TakeWork()
		reply, err := run()
		if walked := f.store.TakeWork().Walked; walked > maxRetiredBytes/maxInlineBytes+10*snapshots {
			t.Errorf("%s has read %d rows", command.Name, walked)
		}
		return reply, err
	}
	must.Succeed(t, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
	f.expectRows(0)
}

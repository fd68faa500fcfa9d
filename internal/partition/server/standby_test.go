package server

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

func TestAStandbyMissesNoWriteAndReadsNoneTwice(t *testing.T) {
	put := func(b *bench, r *Range, key string) {
		b.must(r.write(func(tx partition.Tx) { tx.Put([]byte(key), partition.Row{Value: []byte(key)}) }))
	}
	for name, tc := range map[string]struct {
		meanwhile func(*bench, *Range)
		wantRows  int
		resumed   bool
	}{
		"the owner has stopped": {func(*bench, *Range) {}, 2, true},
		"it writes on":          {func(b *bench, old *Range) { put(b, old, "c") }, 3, true},
		"it turns to other extents": {func(b *bench, old *Range) {
			b.must(old.Log.Roll(b.Context()))
			put(b, old, "c")
		}, 3, true},
		"it drops the log that was read": {func(b *bench, old *Range) {
			put(b, old, "c")
			b.must(old.maintenance.Checkpoints.RollAndCheckpoint())
			put(b, old, "d")
		}, 4, false},
		"the standby has been dismissed": {func(*bench, *Range) { time.Sleep(partition.StandbyLife) }, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			withBench(t, 0, trueTime, func(b *bench) {
				old, next := b.open(), partition.Range{ID: firstRange.ID, Epoch: firstRange.Epoch + 1}
				put(b, old, "a")
				put(b, old, "b")
				time.Sleep(time.Second)
				_, err := b.server.standBy(b.Context(), partition.OpenRequest{Range: next})
				b.must(err)
				b.server.mu.Lock()
				standby := b.server.standbys[next.Assignment()]
				b.server.mu.Unlock()
				<-standby.stopped
				if standby.r.commits.lastApplied() != 2 {
					t.Errorf("the standby has replayed %d records of 2", standby.r.commits.lastApplied())
				}
				tree := standby.r.Tree
				tc.meanwhile(b, old)

				r := b.openRange(next)
				snapshot := r.Tree.Latest(b.Context())
				defer snapshot.Release()
				rows := 0
				for scan := snapshot.Scan(keys.Interval{}); scan.Next(); {
					rows++
				}
				if rows != tc.wantRows || r.commits.lastApplied() != uint64(rows) || (r.Tree == tree) != tc.resumed {
					t.Errorf("it has %d rows from %d records, and resumed is %t", rows, r.commits.lastApplied(), r.Tree == tree)
				}
			})
		})
	}
}

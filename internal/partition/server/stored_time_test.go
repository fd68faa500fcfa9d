package server

import (
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/rangetime"
	"strake/internal/partition/server/records"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestALeaseThatWasShownAsOverStaysSoUnderAnOwnerWhoseClockIsBehind(t *testing.T) {
	for name, tc := range map[string]struct {
		effect partition.Effect
		cutOff string // While the lease is shown.
	}{
		"a read":                    {partition.Reads, ""},
		"a write that does nothing": {partition.Writes, ""},
		"with two racks":            {partition.Reads, "c"},
		"without coordinators":      {partition.Reads, coordinatorAddr},
	} {
		t.Run(name, func(t *testing.T) {
			var off atomic.Int64
			withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
				r, leaseEnds := b.open(), time.Now().Add(time.Second)
				b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) })) // The log has an extent.
				if tc.cutOff != "" {
					b.network.Isolate(tc.cutOff)
				}
				time.Sleep(2 * time.Second)
				_, err := b.start(r, tc.effect, leithRow, time.Minute, getting(leithRow, leaseEnds))()
				b.must(err)
				r.life.end(errExpired)
				off.Store(int64(-time.Minute))
				b.network.Reset(func(_, to string) bool { return to == tc.cutOff }) // What was on its way there is lost.
				b.network.Heal()
				time.Sleep(5 * time.Second)
				b.expectNextOwnerPast(r, leaseEnds)
			})
		})
	}
}

func (b *bench) expectNextOwnerPast(r *Range, leaseEnds time.Time) {
	b.must(b.openRange(partition.Range{ID: firstRange.ID, Epoch: r.assignment.Epoch + 1}).write(func(tx partition.Tx) {
		if tx.Lock(); tx.Now().Before(leaseEnds) {
			b.Errorf("the lease has %v to run again", leaseEnds.Sub(tx.Now()))
		}
	}))
}

func TestALeaseIsShownAsOverWhileTheLastWritesAreInDoubt(t *testing.T) {
	var off atomic.Int64
	withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
		r, leaseEnds := b.open(), time.Now().Add(3*time.Second)
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) }))
		b.start(r, partition.Writes, hullRow, time.Minute, func(tx partition.Tx) string {
			b.network.Isolate("c") // Any earlier, and the write would wait for the replicas.
			return putting(hullRow)(tx)
		})
		time.Sleep(time.Second)
		r.life.end(errExpired)
		time.Sleep(time.Second)
		next := partition.OpenRequest{ProcessIncarnation: b.server.incarnation, Range: partition.Range{ID: firstRange.ID, Epoch: firstRange.Epoch + 1}}
		go func() { _, _ = b.server.open(b.Context(), next) }() // It cannot end without a third rack.
		time.Sleep(10 * time.Second)
		if r = b.server.allRanges()[firstRange.ID]; r.life.unconfirmed.Load() == nil {
			t.Fatal("no write is in doubt")
		}
		_, err := b.start(r, partition.Reads, leithRow, time.Minute, getting(leithRow, leaseEnds))()
		b.must(err)
		r.life.end(errExpired)
		off.Store(int64(-time.Minute))
		b.network.Heal()
		time.Sleep(5 * time.Second)
		b.expectNextOwnerPast(r, leaseEnds)
	})
}

// With one rack, neither the log nor the mirror takes anything. The coordinators do, but a rebuild would forget it.
func TestALeaseIsNotShownAsOverWhileARebuildWouldForgetTheTime(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, leaseEnds := b.open(), time.Now().Add(time.Second)
		show := func() error {
			_, err := b.start(r, partition.Reads, leithRow, time.Minute, getting(leithRow, leaseEnds))()
			return err
		}
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) }))
		b.network.Isolate("b")
		b.network.Isolate("c")
		time.Sleep(2 * time.Second)
		if err := show(); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("the read got %v", err)
		}
		b.must(r.maintenance.Checkpoints.CommitWith(b.Context(), func(encoded []byte, drop []stream.ExtentID) error {
			if next, _, err := records.MergeCheckpoints([][]byte{encoded}); err != nil || next.Stored >= rangetime.TicksOf(leaseEnds) {
				t.Errorf("a next owner would rely on %v: %v", next.Stored.Time(), err)
			}
			return r.Set.Commit(encoded, drop) // The wait for the mirror has not held it up.
		}))
		if err := show(); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("after an ordinary commit, the read got %v", err)
		}
		b.network.Heal()
		time.Sleep(10 * time.Second)
		b.must(show())
	})
}

func TestANextOwnerReliesOnlyOnATimeThatARebuildWouldKeep(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.must(r.write(func(tx partition.Tx) { tx.Delete(leithRow) }))
		written := r.clock.LastWritten()
		b.must(r.maintenance.Checkpoints.Checkpoint(b.Context()))
		r.clock.Advance(written + rangetime.TicksPerSecond)
		b.must(r.maintenance.Checkpoints.CommitWith(b.Context(), r.Set.Commit))
		r.life.end(errExpired)
		time.Sleep(5 * time.Second)
		next := b.openRange(partition.Range{ID: firstRange.ID, Epoch: r.assignment.Epoch + 1})
		if !next.clock.HasStored(written) || next.clock.HasStored(written+rangetime.TicksPerSecond) {
			t.Errorf("it relies on %d, and the last write was at %d", next.clock.LastStored(), written)
		}
	})
}

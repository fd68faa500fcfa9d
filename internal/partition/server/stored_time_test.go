package server

import (
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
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
				r.end(errExpired)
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
	b.must(b.openRange(partition.Range{ID: firstRange.ID, Epoch: r.claim.Epoch + 1}).write(func(tx partition.Tx) {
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
		b.network.Isolate("c")
		b.start(r, partition.Writes, hullRow, time.Minute, putting(hullRow))
		time.Sleep(time.Second)
		r.end(errExpired)
		time.Sleep(time.Second)
		next := partition.OpenRequest{Boot: b.server.boot, Range: partition.Range{ID: firstRange.ID, Epoch: firstRange.Epoch + 1}}
		go func() { _, _ = b.server.open(b.Context(), next) }() // It cannot end without a third rack.
		time.Sleep(10 * time.Second)
		if r = b.server.allRanges()[firstRange.ID]; r.doubtful.Load() == nil {
			t.Fatal("no write is in doubt")
		}
		_, err := b.start(r, partition.Reads, leithRow, time.Minute, getting(leithRow, leaseEnds))()
		b.must(err)
		r.end(errExpired)
		off.Store(int64(-time.Minute))
		b.network.Heal()
		time.Sleep(5 * time.Second)
		b.expectNextOwnerPast(r, leaseEnds)
	})
}

package server

import (
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/rangetime"
)

func TestARangeGoesOnWhenTheTimeIsSetBack(t *testing.T) {
	var off atomic.Int64
	off.Store(int64(time.Minute))
	withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
		r := b.open()
		write := func() (at, present time.Time) {
			b.must(r.write(func(tx partition.Tx) {
				tx.Lock()
				at = tx.Now()
				present, _ = tx.Present()
			}))
			return at, present
		}
		before, _ := write()
		off.Store(0)
		time.Sleep(time.Second)
		first, present := write()
		if !first.After(before) || time.Since(present).Abs() > time.Second {
			t.Errorf("a write at %v follows one at %v, and the present is %v", first, before, present)
		}
		time.Sleep(20 * time.Second)
		if second, _ := write(); second.Sub(first).Round(time.Second) != 10*time.Second {
			t.Errorf("in 20 s the range's time has run by %v", second.Sub(first))
		}
		time.Sleep(2 * time.Minute)
		if last, _ := write(); time.Since(last).Abs() > time.Second {
			t.Errorf("the range is still %v ahead", time.Until(last))
		}
	})
}

// A new leader may set both times back by a pause that it cannot outvote. ETags are made of timestamps.
func TestASetBackEndsNoTimerEarlyAndRepeatsNoTimestampUnderAnyOwner(t *testing.T) {
	var off atomic.Int64
	withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
		assigned, r := firstRange, b.open()
		var last, lastRun, lastSent time.Time
		write := func() {
			var at, run time.Time
			sent := time.Now()
			b.must(r.write(func(tx partition.Tx) {
				tx.Lock()
				at, run = tx.Now(), tx.RunTime()
				tx.Delete(leithRow)
			}))
			if !last.IsZero() && (!at.After(last) || !run.After(lastRun) || run.Sub(lastRun) > time.Since(lastSent)) {
				t.Fatalf("in %v, timestamps have moved by %v and run time by %v", time.Since(lastSent), at.Sub(last), run.Sub(lastRun))
			}
			last, lastRun, lastSent = at, run, sent
		}
		for _, pause := range []time.Duration{time.Second, 4 * time.Second, time.Minute} {
			write()
			off.Add(int64(-pause))
			for i := range 12 {
				time.Sleep(pause / 4)
				if i%4 == 3 { // The next owner finds the last time in a checkpoint, or else in the log.
					_, err := r.checkpointNow(b.Context())
					b.must(err)
				}
				if i%2 == 1 {
					assigned.Epoch++
					r = b.openRange(assigned)
				}
				write()
			}
		}
	})
}

func TestARangeIsMergedOnlyOnceTheClusterHasCaughtUpWithIt(t *testing.T) {
	var off atomic.Int64
	off.Store(int64(time.Minute))
	withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
		r, merge := b.open(), partition.Order{Flush: true, Merge: true}
		b.must(r.write(func(tx partition.Tx) {
			tx.Lock()
			tx.Delete(leithRow)
		}))
		off.Store(0)
		time.Sleep(time.Second)
		if err := r.prepareToYield(b.Context(), merge); err != rangetime.ErrAhead {
			t.Errorf("the order got %v", err)
		}
		time.Sleep(2 * time.Minute)
		b.must(r.prepareToYield(b.Context(), merge))
	})
}

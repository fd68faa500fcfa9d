package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

func TestAPausedOwnerTakesNoOverdueWrite(t *testing.T) {
	for _, running := range [][]string{{"b", "c"}, {"b"}, {"c"}} {
		for _, apart := range []time.Duration{0, time.Microsecond, 10 * time.Millisecond, 100 * time.Millisecond} {
			t.Run(fmt.Sprint(running, apart), func(t *testing.T) {
				withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
					b.slowDisks(25 * time.Millisecond)
					put := b.putterAs(r, b.server.readClock())
					pause(time.Minute, running...)
					var taken atomic.Int64
					var writers sync.WaitGroup
					for range 8 {
						writers.Go(func() {
							if put() == nil {
								taken.Add(1)
							}
						})
						time.Sleep(apart)
					}
					writers.Wait()
					if taken.Load() > 0 {
						b.Errorf("it took %d overdue writes", taken.Load())
					}
				})
			})
		}
	}
}

// The later write comes through a front-end that was paused with the owner, so it brings no time.
func TestNoOverdueWriteFollowsALaterOneToAnotherKey(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, pause func(time.Duration, ...string)) {
		b.slowDisks(25 * time.Millisecond)
		sent := b.server.readClock()
		pause(time.Minute, "b", "c")
		b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
		time.Sleep(time.Millisecond)
		if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
			b.Errorf("the overdue write got %v", err)
		}
	})
}

// Every machine was paused, and only the owner's wall clock shows it.
func TestAStepOfAnOwnersWallClockEndsTheAttemptsFromBefore(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, _ func(time.Duration, ...string)) {
		sent := b.server.readClock()
		b.stepped.Add(int64(time.Minute))
		if err := b.putAs(r, sent); rpc.CodeOf(err) != rpc.Expired {
			b.Errorf("the write from before got %v", err)
		}
		b.must(b.putAs(r, b.server.readClock()))
	})
}

// The read is the first to look at the clocks after the pause, so nothing but its own reading can show that the write is overdue.
func TestAReadAfterAStepOfTheWallClockOvertakesNoPendingWrite(t *testing.T) {
	withStoppedClocks(t, func(b *bench, r *Range, _ func(time.Duration, ...string)) {
		b.slowDisks(500 * time.Millisecond)
		written := b.start(r, partition.Writes, hullRow, time.Second, putting(hullRow))
		time.Sleep(10 * time.Millisecond)
		sent := b.server.readClock()
		b.stepped.Add(int64(time.Minute))
		if got, err := b.startAs(r, sent, partition.Reads, hullRow, time.Minute, getting(hullRow, time.Time{}))(); got != "new" || err != nil {
			b.Errorf("the read got %q, %v", got, err)
		}
		_, err := written()
		b.must(err)
	})
}

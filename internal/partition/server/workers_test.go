package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"strake/internal/partition"
)

func TestJobsThatBlockDoNotHoldUpTheLine(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		const jobs = 4 * maxStarting
		r, unblock := b.open(), make(chan struct{})
		var begun atomic.Int32
		var writers sync.WaitGroup
		for range jobs {
			writers.Go(func() {
				if err := r.write(func(partition.Tx) { begun.Add(1); <-unblock }); err != nil {
					b.Error(err)
				}
			})
		}
		if synctest.Wait(); begun.Load() != jobs {
			b.Errorf("%d of %d jobs have begun", begun.Load(), jobs)
		}
		close(unblock)
		writers.Wait()
	})
}

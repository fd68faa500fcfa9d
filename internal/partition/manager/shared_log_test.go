package manager_test

import (
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
)

func TestASplitOfASurgeFlushesOnlyALogThatItsPartsWouldBeSlowToRead(t *testing.T) {
	const mib = 1 << 20
	for name, tc := range map[string]struct {
		logBytes        int64
		reading         time.Duration // That each part takes.
		flushes         bool
		servesMeanwhile time.Duration
	}{
		"short shares are read while it yields": {mib, time.Minute, false, 0},
		"long ones are read while it serves":    {16 * mib, time.Second, false, time.Second},
		"they are not read in time":             {16 * mib, time.Minute, true, 2 * time.Second},
		"the log is too long to go through":     {300 * mib, 0, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withQueues(t, 8, func(c *cluster) {
				var flushed atomic.Bool
				var began, stopped atomic.Pointer[time.Time]
				c.with(func() {
					c.logBytes = tc.logBytes
					c.onOrder = func(step string, _ *server) {
						began.CompareAndSwap(nil, new(time.Now()))
						switch step {
						case "stand by":
							time.Sleep(tc.reading)
						case "checkpoint":
							flushed.Store(true)
						case "release":
							stopped.CompareAndSwap(nil, new(time.Now()))
						}
					}
				})
				c.offer(3*capacity, "k", 200)
				c.eventually(5*time.Second, "it is split", func() bool { return c.count(partition.EventSplit) > 0 })
				if served := stopped.Load().Sub(*began.Load()); flushed.Load() != tc.flushes || served.Round(time.Second/4) != tc.servesMeanwhile {
					c.t.Errorf("it stopped after %v; flushed: %t", served, flushed.Load())
				}
			})
		})
	}
}

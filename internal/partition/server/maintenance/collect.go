package maintenance

import (
	"context"
	"sync"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// collectionRunner runs a range's garbage collector, in its turn among the server's ranges.
type collectionRunner struct {
	*Config
	wanted wait.Signal

	mu sync.Mutex
	// counting is nil unless recount is under way. It is closed once that is no longer worth waiting for.
	counting <-chan struct{}
}

func newCollectionRunner(config *Config) *collectionRunner {
	return &collectionRunner{Config: config, wanted: wait.NewSignal()}
}

func (c *collectionRunner) run() {
	_ = wait.Sleep(c.Ctx, c.settleTime())
	for wait.For(c.Ctx, c.wanted) {
		err := withSlot(c.Ctx, c.Shared.Collecting, func() error { return c.Collect(c.Ctx, false) })
		c.Troubles.note("collecting garbage", err)
		c.Troubles.NoteRead(err)
		if err != nil && c.Ctx.Err() == nil {
			c.Logger.Warn("could not collect garbage", "error", err)
		}
		c.wanted.Clear() // The maintenance ticks during the collection saw it as still due.
	}
}

// settleTime is short for a range that has inherited many blobs. Their garbage grows
// with every write, and none of it goes until each range that shares their extents has had a look.
func (c *collectionRunner) settleTime() time.Duration {
	const manyBlobBytes = 32 << 20
	var inherited int64
	for _, extent := range c.Set.Extents(stream.Blobs) {
		inherited += extent.Length
	}
	if inherited >= manyBlobBytes {
		return TickInterval
	}
	return settleAfterOpen
}

func (c *collectionRunner) Collect(ctx context.Context, thorough bool) error {
	c.Shared.Counters.Collections.Add(1)
	return c.Collector.Collect(ctx, thorough)
}

// Recount counts the blobs, unless that has begun. The next collection would too, but that waits for the range
// to settle and for those of other ranges. The channel is closed when the count has ended or proved long.
func (c *collectionRunner) Recount() <-chan struct{} {
	const timeout = time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counting == nil {
		brief, end := context.WithTimeout(c.Ctx, timeout)
		c.counting = brief.Done()
		go func() {
			defer end()
			// After a failure, whoever asks next begins another.
			_ = withSlot(c.Ctx, c.Shared.counting, func() error { return c.Collector.Count(c.Ctx) })
			c.mu.Lock()
			defer c.mu.Unlock()
			c.counting = nil
		}()
	}
	return c.counting
}

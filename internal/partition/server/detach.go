package server

import (
	"context"

	"strake/internal/trace"
)

// A client's command runs on an event loop. Whatever must wait first detaches from the loops, and goes on from the same place
// as a goroutine: a read that misses the cache, a latch that stays taken, a long scan, and a blob's bytes that are not in this node's page cache.

// detach fails the command if it cannot have a goroutine.
func (t *tx) detach() error { return t.note(t.job.ticket.Detach()) }

// detachForDisk is detach before a read or a write of extents. The rest of the command's run counts as the disk's time.
func (t *tx) detachForDisk() error {
	t.job.enterStage(trace.Disk)
	return t.detach()
}

// txContext is the context of a command's snapshot. It implements wait.Wary.
type txContext struct {
	context.Context
	tx *tx
}

func (c *txContext) BeforeWaiting() (context.Context, error) {
	if c.tx.coldSince == 0 {
		c.tx.coldSince = c.tx.r.server.clock.Uptime()
	}
	return c.Context, c.tx.detachForDisk()
}

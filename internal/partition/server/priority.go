package server

import (
	"context"
	"time"

	"strake/internal/admission"
)

// Maintenance that nobody is waiting for rests this many times as long as it works. Admission would give
// it every idle processor, which other programs on the machine, and the next burst, may need.
const restsPerSlice = 3

// backlog is what the priority of a range's flushes and compactions depends on.
type backlog struct {
	awaited     bool  // The range is changing hands, the manager is about to have it do so, or writes are paced until it has flushed.
	activeBytes int64 // Of its memtable.

	// Of the whole server, whose ranges take turns.
	memtableBytes int64
	compactionLag compactionLag
}

// priorities are the classes in which a range's maintenance waits for processors and disks.
type priorities struct{ flush, compaction admission.Class }

// prioritize raises the class of work that requests are waiting for, or soon would be.
func prioritize(b backlog, limits budget) priorities {
	p := priorities{admission.Flush, admission.Compaction}
	// Each of these is well short of the point at which writes would have to wait.
	if b.awaited || b.activeBytes >= limits.flushBytes || limits.isTight(b.memtableBytes) {
		p.flush = admission.Command
	}
	if b.compactionLag >= behind {
		p.compaction = admission.Flush
	}
	return p
}

// priorities is asked for in inner loops, so it must not contend with writes for the commit pipeline's lock.
func (c *maintenanceConfig) priorities() priorities {
	s, awaited := c.shared, c.life.isChangingHands() || c.writes.isPacing() || c.shared.flushesAwaited.Load()
	limits := s.budget
	limits.flushBytes = s.logBound.Load().flush
	return prioritize(backlog{awaited, c.tree.Stats().ActiveBytes, s.memtableBytes.Load(), s.compactionLag.Load()}, limits)
}

func (c *maintenanceConfig) flushClass() admission.Class      { return c.priorities().flush }
func (c *maintenanceConfig) compactionClass() admission.Class { return c.priorities().compaction }

// standsInForFlushes reports whether a compaction is to write values that flushes have put off. If
// it gave way, later flushes would write as many bytes, and those would be compacted as well.
func (c *compactor) standsInForFlushes() bool {
	return c.gathers.Load() && c.shared.valuesNearLimit.Load()
}

func (c *maintenanceConfig) yieldFlush(ctx context.Context, worked time.Duration) error {
	if !c.life.isServing() { // The range's own requests are queued until it is done.
		return nil
	}
	class := c.flushClass()
	return c.awaitTurn(ctx, class, class == admission.Flush, worked)
}

func (c *maintenanceConfig) yieldCompaction(ctx context.Context, worked time.Duration) error {
	return c.awaitTurn(ctx, c.compactionClass(), c.shared.compactionLag.Load() < readsSuffering, worked)
}

// awaitTurn goes on even if it is refused, as work in a request's class may be.
func (c *maintenanceConfig) awaitTurn(ctx context.Context, class admission.Class, rests bool, worked time.Duration) error {
	if rests {
		time.Sleep(restsPerSlice * worked)
	}
	_ = c.shared.admission.Admit(ctx, admission.Work{Class: class, Cost: int64(worked)})
	return ctx.Err()
}

package maintenance

import (
	"context"
	"runtime"
	"time"

	"strake/internal/admission"
)

// Maintenance that nobody is waiting for rests this many times as long as it works. Admission would give
// it every idle processor, which other programs on the machine, and the next burst, may need.
const RestsPerSlice = 3

// A flush stops resting once the next memtable is this part full. It then needs about as long as that takes to fill. See journal/other-shapes.md.
const hurryDivisor = 4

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
	if b.awaited || b.activeBytes >= limits.flushBytes/hurryDivisor || limits.isTight(b.memtableBytes) {
		p.flush = admission.Command
	}
	if b.compactionLag >= behind {
		p.compaction = admission.Flush
	}
	return p
}

// priorities is asked for in inner loops, so it must not contend with writes for the commit pipeline's lock.
func (c *Config) priorities() priorities {
	s, awaited := c.Shared, c.IsChangingHands() || c.Writes.IsPacing() || c.Shared.flushesAwaited.Load()
	limits := s.Budget
	limits.flushBytes = s.LogBound.Load().Flush
	return prioritize(backlog{awaited, c.Tree.Stats().ActiveBytes, s.MemtableBytes.Load(), s.CompactionLag.Load()}, limits)
}

func (c *Config) FlushClass() admission.Class      { return c.priorities().flush }
func (c *Config) compactionClass() admission.Class { return c.priorities().compaction }

// standsInForFlushes reports whether a compaction is to write values that flushes have put off. If
// it gave way, later flushes would write as many bytes, and those would be compacted as well.
func (c *compactor) standsInForFlushes() bool {
	return c.gathers.Load() && c.Shared.valuesNearLimit.Load()
}

func (c *Config) YieldFlush(ctx context.Context, worked time.Duration) error {
	if !c.isServing() { // The range's own requests are queued until it is done.
		return nil
	}
	class := c.FlushClass()
	return c.awaitTurn(ctx, class, class == admission.Flush, worked)
}

func (c *Config) YieldCompaction(ctx context.Context, worked time.Duration) error {
	return c.awaitTurn(ctx, c.compactionClass(), c.Shared.CompactionLag.Load() < ReadsSuffering, worked)
}

// awaitTurn goes on even if it is refused, as work in a request's class may be.
func (c *Config) awaitTurn(ctx context.Context, class admission.Class, rests bool, worked time.Duration) error {
	if rests {
		time.Sleep(RestsPerSlice * worked)
	}
	if class == admission.Command && c.Shared.admission.TryAdmit(class, worked) { // A turn in the queue takes longer than a slice does.
		runtime.Gosched()
		return ctx.Err()
	}
	_ = c.Shared.admission.Admit(ctx, admission.Work{Class: class, Cost: int64(worked)})
	return ctx.Err()
}

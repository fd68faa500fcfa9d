package server

import (
	"context"
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
	"strake/internal/partition/lsm"
)

// frugalAfterOpen keeps a busy range from rewriting the tables that it shares with
// its siblings just as the load that split them arrives, and again at each further split.
const frugalAfterOpen = 2 * time.Minute

// backlog is what the priority of a range's flushes and compactions depends on.
type backlog struct {
	awaited       bool // The range is changing hands, or the manager is about to have it do so.
	tree          lsm.Stats
	memtableBytes int64 // Of the whole server.
}

// priorities are the classes in which a range's upkeep waits for processors and disks.
type priorities struct{ flush, compaction admission.Class }

// prioritize raises the class of work that requests are waiting for, or soon would be.
func prioritize(b backlog, limits budget) priorities {
	p := priorities{admission.Flush, admission.Compaction}
	// Each of these is well short of the point at which writes would have to wait.
	if b.awaited || b.tree.ActiveBytes >= limits.flushBytes || b.memtableBytes > limits.memtableBytes*3/4 {
		p.flush = admission.Command
	}
	if b.tree.Runs >= maxRuns/2 {
		p.compaction = admission.Flush
	}
	return p
}

// priorities is asked for in inner loops, so it must not contend with writes for r.mu.
func (r *Range) priorities() priorities {
	return prioritize(backlog{r.isAwaited(), r.tree.Stats(), r.server.memtableBytes.Load()}, r.server.budget)
}

func (r *Range) flushClass() admission.Class      { return r.priorities().flush }
func (r *Range) compactionClass() admission.Class { return r.priorities().compaction }

func (r *Range) isAwaited() bool {
	return r.state() != partition.Serving || r.upkeep.awaited.Load() > 0
}

func (r *Range) yieldFlush(ctx context.Context, worked time.Duration) error {
	if r.state() != partition.Serving { // The range's own requests are held until it is done.
		return nil
	}
	return r.awaitTurn(ctx, r.flushClass(), worked)
}

func (r *Range) yieldCompaction(ctx context.Context, worked time.Duration) error {
	return r.awaitTurn(ctx, r.compactionClass(), worked)
}

// awaitTurn goes on even if it is refused, as work in a request's class may be.
func (r *Range) awaitTurn(ctx context.Context, class admission.Class, worked time.Duration) error {
	_ = r.server.config.Admission.Admit(ctx, admission.Work{Class: class, Cost: int64(worked)})
	return ctx.Err()
}

// compactionMode says which compactions are worth doing.
func (r *Range) compactionMode() lsm.Mode {
	now := r.server.clock.uptime()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.unflushed.idle(now):
		return lsm.Idle
	case now-r.upkeep.began < frugalAfterOpen:
		return lsm.Frugal
	}
	return lsm.Needed
}

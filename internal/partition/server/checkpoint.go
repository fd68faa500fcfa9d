package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// With this many runs, writes wait for compaction rather than slow reads further.
	maxRuns = 40
	// maxRetiredLogExtents bounds the extents that failures may leave in a log.
	maxRetiredLogExtents = 8
	// swampedWait is how long jobs wait for a processor on a server that is swamped.
	swampedWait = 100 * time.Millisecond
	// settleAfterOpen keeps a new owner from starting long work on a range that is
	// likely to split or move again.
	settleAfterOpen = 5 * time.Second
	// frugalAfterOpen keeps a busy range from rewriting the tables that it shares with
	// its siblings just as the load that split them arrives, and again at each further split.
	frugalAfterOpen = 2 * time.Minute
)

// upkeep is a range's background work.
type upkeep struct {
	ctx   context.Context // Ends when the range starts to close.
	stop  context.CancelFunc
	began time.Duration

	checkpointWanted, compactionWanted, collectionWanted wait.Signal

	warmed chan struct{} // Closed once the cache has been.

	flushTurn, compactTurn, collectTurn, rootTurn wait.Slots

	flushed   uint64       // The tables cover the log up to here. Guarded by Range.mu.
	overgrown atomic.Bool  // It has maxRuns.
	awaited   atomic.Int32 // Checkpoints that the manager is waiting for.
}

func (u *upkeep) init(ctx context.Context) {
	u.ctx, u.stop = context.WithCancel(ctx)
	u.checkpointWanted, u.compactionWanted, u.collectionWanted = wait.NewSignal(), wait.NewSignal(), wait.NewSignal()
	u.warmed = make(chan struct{})
	u.flushTurn, u.compactTurn, u.collectTurn, u.rootTurn = wait.NewSlots(1), wait.NewSlots(1), wait.NewSlots(1), wait.NewSlots(1)
}

// promptUpkeep starts whatever is due.
func (r *Range) promptUpkeep(now time.Duration) {
	r.mu.Lock()
	unflushed := r.unflushed
	collectionDue := r.garbage.due(r.server.clock.at(now), now, r.blobs.Written())
	r.mu.Unlock()

	if unflushed.stale(now, r.claim.Range) || r.log.Retired() >= maxRetiredLogExtents {
		r.upkeep.checkpointWanted.Notify()
	}
	r.upkeep.overgrown.Store(r.tree.Stats().Runs >= maxRuns)
	if r.tree.CompactionUrgency(r.compactionMode()) > 0 || r.tables.hasLingering() {
		r.upkeep.compactionWanted.Notify()
	}
	if collectionDue {
		r.upkeep.collectionWanted.Notify()
	}
}

// hurried reports whether writing tables at a gentle pace would keep somebody
// waiting, now or soon.
func (r *Range) hurried() bool {
	s, stats := r.server, r.tree.Stats()
	return r.state() != partition.Serving || r.upkeep.awaited.Load() > 0 || stats.Runs >= maxRuns/2 ||
		stats.ActiveBytes >= s.budget.flushBytes || s.memtableBytes.Load() > s.budget.memtableBytes*3/4
}

// runCheckpoints returns when the range has ended.
func (r *Range) runCheckpoints() {
	// The first one lets go of the log that an earlier owner left.
	if r.log.Retired() > 0 {
		r.upkeep.checkpointWanted.Notify()
	}
	for wait.For(r.ctx, r.upkeep.checkpointWanted) {
		_ = r.persevere(r.upkeep.ctx, "writing a checkpoint", func() error { // It fails only as the range closes.
			return inTurn(r.upkeep.ctx, r.server.flushing, r.rollAndCheckpoint)
		})
	}
}

// checkpointNow prepares a release. A swamped server leaves the work to that: its
// clients wait anyway, and it flushes far sooner once it has stopped serving them.
func (r *Range) checkpointNow(context.Context) (rpc.None, error) {
	if r.server.workers.queueing(r.server.clock.uptime()) > swampedWait {
		return rpc.None{}, nil
	}
	r.upkeep.awaited.Add(1)
	defer r.upkeep.awaited.Add(-1)
	err := r.rollAndCheckpoint()
	if err != nil {
		r.upkeep.checkpointWanted.Notify() // It may have left memtables frozen.
	}
	return rpc.None{}, err
}

// rollAndCheckpoint first moves the log to a new extent, so that all the old ones can go.
func (r *Range) rollAndCheckpoint() error {
	return inTurn(r.upkeep.ctx, r.upkeep.flushTurn, func() error {
		r.mu.Lock()
		logged := r.unflushed.bytes > 0
		r.mu.Unlock()
		if logged {
			if err := r.log.Roll(r.upkeep.ctx); err != nil {
				return err
			}
		}
		return r.checkpoint(r.ctx)
	})
}

func (r *Range) checkpoint(ctx context.Context) error {
	if err := r.flush(ctx); err != nil {
		return err
	}
	r.server.counters.checkpoints.Add(1)
	r.server.surveyNow.Notify()
	return r.commitRoot(ctx, r.set.Commit)
}

// flush writes every record applied so far to tables.
func (r *Range) flush(ctx context.Context) error {
	durable := make(chan error, 1)
	r.mu.Lock()
	through := r.applied
	r.tree.Freeze()
	r.unflushed.bytes = 0
	r.upkeep.checkpointWanted.Clear() // Whatever asked for a checkpoint until now gets this one.
	// Reads see all that is in tables, so only durable records may go there.
	if r.durable >= through {
		durable <- nil
	} else {
		r.answers = append(r.answers, answer{&job{finished: func(err error) { durable <- err }}, through, true})
	}
	r.mu.Unlock()

	select {
	case err := <-durable:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	write := r.tree.Flush
	if r.state() != partition.Serving {
		write = r.tree.FlushUrgently
	}
	if err := r.tables.track(ctx, write); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.upkeep.flushed = through
	return nil
}

// commitRoot records the tables as they stand, and drops the tables and log
// extents that this leaves unneeded. The tables may be ahead of the log position
// that goes with them, which is harmless: replaying a record twice changes nothing.
func (r *Range) commitRoot(ctx context.Context, commit func(root []byte, drop []stream.ExtentID) error) error {
	return inTurn(ctx, r.upkeep.rootTurn, func() error {
		r.mu.Lock()
		next := root{
			Format: format, Logged: r.upkeep.flushed, Clock: ticks(r.clock.Load()),
			NextExpiry: r.garbage.nextExpiry, Floors: *r.floors.Load(),
		}
		r.mu.Unlock()
		manifest, unneeded := r.tables.reconcile(r.tree)
		next.Manifest = manifest
		return commit(wire.Marshal(next), slices.Concat(unneeded, r.log.Unneeded(next.Logged)))
	})
}

// warm loads the tables' filters while the log is replayed. The flush that follows
// a failover consults them, and would otherwise read each piece in turn.
func (r *Range) warm() {
	defer close(r.upkeep.warmed)
	if err := r.tree.Warm(r.upkeep.ctx); err != nil && r.upkeep.ctx.Err() == nil {
		r.logger.Warn("could not warm the cache", "error", err)
	}
}

func (r *Range) runCompactions() {
	ctx := r.upkeep.ctx
	if !wait.For(ctx, r.upkeep.warmed) {
		return
	}
	if r.tree.CompactionUrgency(lsm.Frugal) < 1 {
		_ = wait.Sleep(ctx, settleAfterOpen)
	}
	for wait.For(ctx, r.upkeep.compactionWanted) {
		_ = r.persevere(ctx, "compacting", func() error { // It fails only as the range closes.
			return inTurn(ctx, r.server.compacting, func() error { return r.compact(ctx, r.compactionMode()) })
		})
		if r.tree.CompactionUrgency(r.compactionMode()) > 0 {
			r.upkeep.compactionWanted.Notify()
		}
	}
}

func (r *Range) compactionMode() lsm.Mode {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := r.server.clock.uptime(); {
	case r.unflushed.idle(now):
		return lsm.Idle
	case now-r.upkeep.began < frugalAfterOpen:
		return lsm.Frugal
	}
	return lsm.Needed
}

func (r *Range) compact(ctx context.Context, mode lsm.Mode) error {
	return inTurn(ctx, r.upkeep.compactTurn, func() error {
		err := r.tables.track(ctx, func(ctx context.Context) error { return r.tree.Compact(ctx, mode) })
		if err != nil {
			return err
		}
		r.server.counters.compactions.Add(1)
		return r.commitRoot(ctx, r.set.Commit)
	})
}

package server

import (
	"context"
	"time"

	"strake/internal/partition/lsm"
	"strake/internal/wait"
)

// frugalAfterOpen keeps a busy range from rewriting the tables that it shares with
// its siblings just as the load that split them arrives, and again at each further split.
const frugalAfterOpen = 2 * time.Minute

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

// compactionMode says how much compaction is worth doing at present.
func (r *Range) compactionMode() lsm.Mode {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := r.server.clock.uptime(); {
	case r.server.config.Streams.Strained():
		return lsm.Pressing
	case r.unflushed.idle(now):
		return lsm.Idle
	case now-r.upkeep.began < frugalAfterOpen:
		return lsm.Frugal
	}
	return lsm.Needed
}

// compactionPace spreads out the compactions of a busy server. Its ranges flush in the
// same period, so they all want compacting at about the same time.
func (r *Range) compactionPace() lsm.Pace {
	pace := r.pace()
	if pace == lsm.Gentle && r.server.atLeisure.Load() {
		return lsm.Leisurely
	}
	return pace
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

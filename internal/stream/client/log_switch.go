package client

import (
	"context"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// tolerateSlowFor is how long a slow extent is kept when there is no better.
	tolerateSlowFor = time.Second

	// If more extents than this fail in a row without acknowledging anything, each makes the log
	// wait longer for the next. An overloaded node may create extents and yet refuse appends. Where
	// it cannot be avoided, a stream of new extents would keep it overloaded.
	maxFailedWithoutPause = 2
	failedExtentPause     = 50 * time.Millisecond
	maxFailedExtentPause  = 500 * time.Millisecond
)

// leaveTailLocked starts the move to another extent. If the spare looks sound the move is made at
// once, with no call to the manager. Otherwise it is left to runAllocations.
func (l *Log) leaveTailLocked(t *tail, reason string) {
	l.leaveWindowLocked(t.flights...)
	if t.unwanted {
		return
	}
	t.unwanted = true
	l.set.client.counters.logSwitches.Add(1)
	l.set.client.config.Log.Info("leaving a log extent", "set", l.set.owner.Set, "extent", t.id(), "reason", reason)
	if l.spare != nil && l.set.client.roster.trusts(l.spare) {
		l.switchToLocked(l.takeSpareLocked())
	}
	l.allocationWanted.Notify()
}

func (l *Log) takeSpareLocked() *location {
	spare := l.spare
	l.spare = nil
	return spare
}

// switchToLocked makes next the tail. Every batch that is not yet durable is sent
// again from the start of it, so the old extent is needed only as far as it was
// acknowledged, and the log has no gap wherever a crash cuts it.
func (l *Log) switchToLocked(next *location) {
	// The lease goes before the seal: a takeover waits only for open extents' leases.
	l.lease.expiry.Store(0)
	if l.tail != nil {
		l.retireLocked(l.tail)
	}
	l.tail = &tail{location: next}
	l.set.client.roster.noteTail(next)
	if l.durable == l.last {
		l.stuckAt = time.Time{}
	} else {
		l.scheduleLocked()
	}
}

// retireLocked seals an extent at what was acknowledged, or drops it if nothing was.
func (l *Log) retireLocked(old *tail) {
	l.leaveWindowLocked(old.flights...)
	if old.acknowledged == 0 {
		l.set.Drop(old.id())
		if old.sentBytes > 0 {
			l.failedExtents++
		}
	} else {
		l.set.seal(old.id(), old.acknowledged)
		l.retired = append(l.retired, retiredExtent{old.id(), l.durable})
	}
	if old.unwanted { // No checkpoint is about to carry the seal.
		l.set.commitWanted.Notify()
	}
}

// Roll moves to a new extent, so that all the records so far lie in extents
// that a checkpoint can drop.
func (l *Log) Roll(ctx context.Context) error {
	next, err := l.set.allocate(ctx, stream.Log, nil)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.switchToLocked(next)
	}
	return nil
}

// runAllocations gets the log a working extent and a spare whenever it lacks one.
func (l *Log) runAllocations() {
	defer l.Close() // It may end with its set.
	ctx := l.set.ctx
	for {
		select {
		case <-l.allocationWanted:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		closed, t, spare := l.closed, l.tail, l.spare
		needsTail := t == nil || t.unwanted
		l.mu.Unlock()

		var err error
		switch {
		case closed:
			return
		case needsTail:
			err = l.replace(ctx, t)
		case spare == nil:
			err = l.allocateAhead(ctx, t)
		default:
			continue
		}
		_ = wait.Sleep(ctx, l.pauseAfter(err)) // The next turn sees the set's end.
		l.allocationWanted.Notify()
	}
}

// pauseAfter is how long runAllocations rests after asking for an extent.
func (l *Log) pauseAfter(err error) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	pause := min(time.Duration(max(0, l.failedExtents-maxFailedWithoutPause))*failedExtentPause, maxFailedExtentPause)
	if err != nil {
		return max(pause, retryPause)
	}
	return pause
}

// replace asks the manager for a tail in place of old, which is nil at first.
func (l *Log) replace(ctx context.Context, old *tail) error {
	next, err := l.set.allocate(ctx, stream.Log, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
	case l.tail != old: // It has moved on meanwhile.
		if next != nil {
			l.set.Drop(next.id())
		}
	case next != nil:
		l.switchToLocked(next)
		if l.spare != nil && !l.set.client.roster.trusts(l.spare) {
			l.set.Drop(l.takeSpareLocked().id())
		}
	case old != nil && old.failed && l.spare != nil:
		l.switchToLocked(l.takeSpareLocked()) // An extent on shunned nodes is better than none.
	case old != nil && !old.failed:
		time.AfterFunc(tolerateSlowFor, func() { l.forgive(old) })
	}
	return err
}

// forgive gives a slow extent another chance.
func (l *Log) forgive(t *tail) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !t.failed && len(t.flights) == 0 {
		t.unwanted, t.lag = false, lagStreak{}
	}
}

// allocateAhead gets a spare, on other nodes than the tail's.
func (l *Log) allocateAhead(ctx context.Context, t *tail) error {
	spare, err := l.set.allocate(ctx, stream.Log, t.location)
	if err != nil {
		return err
	}
	l.set.client.roster.noteSpare(spare)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = spare
	return nil
}

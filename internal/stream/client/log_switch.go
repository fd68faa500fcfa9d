package client

import (
	"context"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	logWatchInterval = 50 * time.Millisecond

	// A log leaves its extent when an append has waited at least lateAfter for its last
	// replica, or stalledAfter for more than one. When all are slow alike, the
	// cause is seldom one that a move would escape.
	lateAfter    = 150 * time.Millisecond
	stalledAfter = time.Second

	// minWatches keeps a pause of this process from being blamed on a replica whose
	// answer is waiting to be read.
	minWatches = 3

	// It also leaves when one replica has been behind the others on most appends for
	// lagPeriod, by lagThreshold more than half of what they have lately taken at worst.
	lagThreshold = 10 * time.Millisecond
	lagPeriod    = 500 * time.Millisecond
	lagAppends   = 8
	maxLagLead   = 4 * lagAppends // So that one hiccup is soon forgotten.

	// stuckAfter is how long a log goes without progress before it says so.
	stuckAfter = 1500 * time.Millisecond
	// tolerateSlowFor is how long a slow extent is kept when there is no better.
	tolerateSlowFor = time.Second

	// Beyond maxHastyExtents barren extents, each makes the log wait longer for the
	// next. A node may create extents and yet refuse appends, and where it cannot be
	// avoided, the stream of new extents would itself keep it too busy.
	maxHastyExtents = 2
	barrenPause     = 50 * time.Millisecond
	maxBarrenPause  = 500 * time.Millisecond
)

// lagStreak spots a replica that is alive but holding most appends back.
type lagStreak struct {
	replica int
	since   time.Time
	lead    int // Appends that it held back, less those that it did not.
}

// add notes that replica was the last to answer an append, by lag.
func (s *lagStreak) add(replica int, lag time.Duration, now time.Time) (persistent bool) {
	switch {
	case lag >= lagThreshold && s.lead == 0:
		*s = lagStreak{replica, now, 1}
	case lag >= lagThreshold && s.replica == replica:
		s.lead = min(s.lead+1, maxLagLead)
	default:
		s.lead = max(s.lead-1, 0)
		return false
	}
	return s.lead >= lagAppends && now.Sub(s.since) >= lagPeriod
}

// Stuck reports whether the log has lately been unable to make records durable.
func (l *Log) Stuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.stuckAt.IsZero() && time.Since(l.stuckAt) > stuckAfter
}

func (l *Log) startWatching() {
	if !l.watching {
		l.watching = true
		time.AfterFunc(logWatchInterval, l.watch)
	}
}

// watch runs while appends are in flight, to catch replicas that never answer.
func (l *Log) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching = false
	t := l.tail
	if l.closed || l.set.ctx.Err() != nil || t.failed {
		return
	}
	if len(t.flights) == 0 {
		l.announceIdle()
		return
	}
	l.startWatching()
	oldest := t.flights[0]
	oldest.watched++
	if oldest.watched < minWatches {
		return
	}
	late := oldest.answers == stream.Replicas-1 && time.Since(oldest.secondAt) > l.set.client.lastReplicaPatience()
	if late || time.Since(oldest.sentAt) > stalledAfter {
		if l.stuckAt.IsZero() {
			l.stuckAt = oldest.sentAt
		}
		l.leaveSilent(t, oldest.answered)
	}
}

// leaveSilent asks for another extent, away from the replicas that did not answer.
func (l *Log) leaveSilent(t *tail, answered [stream.Replicas]bool) {
	if answered != [stream.Replicas]bool{} {
		for i, replica := range t.replicas {
			if !answered[i] {
				l.set.client.roster.shun(replica.node)
			}
		}
	}
	l.wantAnother(t, "a replica is not answering")
}

func (l *Log) fail(t *tail, replica int, err error) {
	if t.failed {
		return
	}
	l.set.client.blame(t.replicas[replica].node, err)
	t.failed, t.slow = true, false
	if l.stuckAt.IsZero() {
		l.stuckAt = time.Now()
	}
	l.wantAnother(t, t.replicas[replica].node+": "+err.Error())
}

// wantAnother moves to the spare at once if that looks sound, which needs no
// manager, and otherwise leaves it to keep.
func (l *Log) wantAnother(t *tail, reason string) {
	l.leaveWindow(t.flights...)
	if t.slow {
		return
	}
	t.slow = true
	l.set.client.counters.logSwitches.Add(1)
	l.set.client.config.Log.Info("leaving a log extent", "set", l.set.owner.Set, "extent", t.extent.ID, "reason", reason)
	if l.spare != nil && l.set.client.roster.trusts(l.spare) {
		l.switchTo(l.takeSpare())
	}
	l.attention.Notify()
}

func (l *Log) takeSpare() *location {
	spare := l.spare
	l.spare = nil
	return spare
}

// switchTo makes next the tail. Every batch that is not yet durable is sent
// again from the start of it, so the old extent is needed only as far as it was
// acknowledged, and the log has no gap wherever a crash cuts it.
func (l *Log) switchTo(next *location) {
	// The lease goes before the seal: a takeover waits only for open extents' leases.
	l.lease.expiry.Store(0)
	if old := l.tail; old != nil {
		l.leaveWindow(old.flights...)
		if old.acknowledged == 0 {
			l.set.Drop(old.extent.ID)
			if old.sentBytes > 0 {
				l.barren++
			}
		} else {
			l.set.seal(old.extent.ID, old.acknowledged)
			l.retired = append(l.retired, retiredExtent{old.extent.ID, l.durable})
		}
		if old.slow {
			l.set.untidy.Notify()
		}
	}
	l.tail = &tail{location: next}
	l.set.client.roster.enlist(next, false)
	if l.durable == l.last {
		l.stuckAt = time.Time{}
	} else {
		l.schedule()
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
		l.switchTo(next)
	}
	return nil
}

// keep gets the log a working extent and a spare whenever it lacks one.
func (l *Log) keep() {
	defer l.Close() // It may end with its set.
	ctx := l.set.ctx
	for {
		select {
		case <-l.attention:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		closed, t, spare := l.closed, l.tail, l.spare
		needsTail := t == nil || t.slow
		l.mu.Unlock()

		var err error
		switch {
		case closed:
			return
		case needsTail:
			err = l.replace(ctx, t)
		case spare == nil:
			err = l.restock(ctx, t)
		default:
			continue
		}
		_ = wait.Sleep(ctx, l.pauseAfter(err)) // The next turn sees the set's end.
		l.attention.Notify()
	}
}

// pauseAfter is how long keep rests after asking for an extent.
func (l *Log) pauseAfter(err error) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	pause := min(time.Duration(l.barren-maxHastyExtents)*barrenPause, maxBarrenPause)
	if err != nil {
		return max(pause, retryPause)
	}
	return pause
}

func (l *Log) replace(ctx context.Context, old *tail) error {
	next, err := l.set.allocate(ctx, stream.Log, nil)
	l.mu.Lock()
	switch {
	case l.closed:
	case l.tail != old:
		if next != nil {
			l.set.Drop(next.extent.ID)
		}
	case next != nil:
		l.switchTo(next)
		if l.spare != nil && !l.set.client.roster.trusts(l.spare) {
			l.set.Drop(l.takeSpare().extent.ID)
		}
	case old != nil && old.failed && l.spare != nil:
		l.switchTo(l.takeSpare()) // A doubtful extent is better than none.
	case old != nil && !old.failed:
		time.AfterFunc(tolerateSlowFor, func() { l.forgive(old) })
	}
	l.mu.Unlock()
	return err
}

// forgive gives a slow extent another chance.
func (l *Log) forgive(t *tail) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !t.failed && len(t.flights) == 0 {
		t.slow, t.lag = false, lagStreak{}
	}
}

func (l *Log) restock(ctx context.Context, t *tail) error {
	spare, err := l.set.allocate(ctx, stream.Log, t.location)
	if err != nil {
		return err
	}
	l.set.client.roster.enlist(spare, true)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = spare
	return nil
}

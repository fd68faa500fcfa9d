package client

import (
	"time"

	"strake/internal/limits"
	"strake/internal/stream"
)

const (
	// silentAfter is how long a replica must have answered nothing at all to count as silent.
	silentAfter = 500 * time.Millisecond

	// A log that has made no progress for stuckAfter says so. While two or three replicas are late
	// and none has gone silent it waits for sluggishAfter, since another owner would do no better.
	stuckAfter    = limits.StuckLog
	sluggishAfter = 3 * time.Second
)

// Stuck reports whether the log has lately been unable to make records durable.
func (l *Log) Stuck() bool { return l.StuckFor() > stuckAfter }

// StuckFor is how long the log has wanted to make progress and made none.
func (l *Log) StuckFor() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stuckAt.IsZero() {
		return 0
	}
	return time.Since(l.stuckAt)
}

// Waited is how long ago the oldest record that is not yet durable was first sent, or zero.
func (l *Log) Waited() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.batches) == 0 || l.batches[0].flights == 0 {
		return 0
	}
	return l.set.client.uptime() - l.batches[0].sentAt
}

// isWaiting reports whether any record that has been through a round is not yet durable.
func (l *Log) isWaiting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && len(l.batches) > 0
}

// watch looks for late appends, and reports whether any record is still waiting.
func (l *Log) watch(delay, now time.Duration) (waiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.batches) == 0 {
		return false
	}
	for _, e := range l.open {
		if len(e.flights) > 0 { // Each replica answers in order, so the oldest is the latest.
			e.flights[0].markIfLate(e.location, delay, now)
		}
		if e != l.tail {
			l.announceLeftLocked(e)
		}
	}
	if l.steerLocked(now) {
		l.scheduleLocked()
	} else if l.tail != nil && len(l.tail.flights) > 0 && l.tail.flights[0].late {
		l.endureLocked(l.tail.flights[0], delay, now)
	}
	return true
}

// steerLocked chooses the tail, and reports whether that has changed. The appends that are in flight
// to the old tail still count if they are acknowledged first.
func (l *Log) steerLocked(now time.Duration) (changed bool) {
	var best *logExtent
	if len(l.open) > 0 {
		var until time.Duration
		best, until = leastSuspect(l.open, now)
		if l.tail != nil && !l.tail.retired && until > now && until == l.tail.suspectUntil() {
			best = l.tail
		}
	}
	if best == l.tail {
		return false
	}
	if l.tail != nil {
		l.leaveWindowLocked(l.tail.flights...)
		if len(l.tail.flights) > 0 && l.tail.flights[0].late {
			l.set.client.counters.hedgedAppends.Add(1)
		}
	}
	l.tail = best
	return true
}

// endureLocked is for a late append that no open extent can take over. If that lasts, the log asks
// the manager for one that can.
func (l *Log) endureLocked(f *flight, delay, now time.Duration) {
	if l.tail.worthEscaping(now-f.waitingSince()) && now-f.waitingSince() > delaysForSeveral*delay && time.Since(l.wants.escapeAt) > escapeInterval {
		l.wants.escape, l.wants.escapeAt = l.tail.overdueNodes(), time.Now()
		l.allocationWanted.Notify()
	}
	waited := now - l.batches[0].sentAt
	if l.stuckAt.IsZero() && (f.answers == stream.Replicas-1 || l.tail.silent() || waited > sluggishAfter) {
		l.stuckAt = time.Now().Add(-waited)
	}
}

// worthEscaping reports whether a new extent is likely to do better. When several nodes are late at
// once the whole cluster may be, and allocations by every writer would only add to that.
func (l *location) worthEscaping(waited time.Duration) bool {
	return len(l.overdueNodes()) == 1 || waited > escapeInterval
}

// silent reports whether a replica's node has stopped answering appends altogether.
func (l *location) silent() bool {
	for _, replica := range l.replicas {
		if replica.peer.Silence(stream.Append.Lane) > silentAfter {
			return true
		}
	}
	return false
}

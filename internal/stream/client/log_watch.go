package client

import (
	"slices"
	"time"

	"strake/internal/stream"
)

const (
	logWatchInterval = 50 * time.Millisecond

	// A log leaves its extent when an append has waited too long:
	//    - for its last replica, at least lateAfter (see lastReplicaPatience);
	//    - for two or three, of which one has gone silent, stalledAfter;
	//    - for two or three that are answering other calls, sluggishAfter. That is longer because a
	//     move seldom escapes what makes all of them slow.
	lateAfter     = 150 * time.Millisecond
	stalledAfter  = time.Second
	sluggishAfter = 3 * time.Second

	// An append is judged only after watch has seen it this often. Otherwise a pause of this
	// process could be blamed on a replica whose answer is waiting to be read.
	minWatches = 3

	// A log also leaves a replica that lags. An append counts against the replica that answered
	// last if that came lagThreshold after the second answer, on top of half of Client.worstAppend.
	// The replica lags once most appends over lagPeriod count against it, by a lead of lagAppends.
	lagThreshold = 10 * time.Millisecond
	lagPeriod    = 500 * time.Millisecond
	lagAppends   = 8
	maxLagLead   = 4 * lagAppends // So that one hiccup is soon forgotten.

	// stuckAfter is how long a log goes without progress before it says so.
	stuckAfter = 1500 * time.Millisecond
)

// Stuck reports whether the log has lately been unable to make records durable.
func (l *Log) Stuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.stuckAt.IsZero() && time.Since(l.stuckAt) > stuckAfter
}

func (l *Log) startWatchingLocked() {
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
		l.announceIdleLocked()
		return
	}
	l.startWatchingLocked()
	oldest := t.flights[0]
	oldest.watched++
	if oldest.watched < minWatches {
		return
	}
	if l.overdue(t, oldest) {
		if l.stuckAt.IsZero() {
			l.stuckAt = oldest.sentAt
		}
		l.leaveSilentLocked(t, oldest.answered)
	}
}

// overdue reports whether a flight has waited so long that another extent would do better.
func (l *Log) overdue(t *tail, f *flight) bool {
	if f.answers == stream.Replicas-1 {
		return time.Since(f.secondAt) > l.set.client.lastReplicaPatience(t.firstWithout(f.answered))
	}
	for i, replica := range t.replicas {
		if !f.answered[i] && replica.peer.Silence(stream.Append.Lane) > silentAfter {
			return time.Since(f.sentAt) > stalledAfter
		}
	}
	return time.Since(f.sentAt) > sluggishAfter
}

// firstWithout names a replica that has not answered.
func (t *tail) firstWithout(answered [stream.Replicas]bool) string {
	return t.replicas[slices.Index(answered[:], false)].node
}

// leaveSilentLocked asks for another extent, away from the replicas that did not answer.
func (l *Log) leaveSilentLocked(t *tail, answered [stream.Replicas]bool) {
	if slices.Contains(answered[:], true) { // If none did, the fault is likelier to be here.
		for i, replica := range t.replicas {
			if !answered[i] {
				l.set.client.roster.shun(replica.node)
			}
		}
	}
	l.leaveTailLocked(t, "a replica is not answering")
}

// failLocked gives up the tail, because a replica has refused an append or a lease.
func (l *Log) failLocked(t *tail, replica int, err error) {
	if t.failed {
		return
	}
	l.set.client.blame(t.replicas[replica].node, err)
	t.failed = true
	t.unwanted = false // If it was merely slow, the search begins afresh.
	if l.stuckAt.IsZero() {
		l.stuckAt = time.Now()
	}
	l.leaveTailLocked(t, t.replicas[replica].node+": "+err.Error())
}

// judgeLagLocked is called at the last answer to a flight, which came from replica. A client shuns
// only one node at a time for lagging: under overload they all lag in turn, and logs would never
// stop moving.
func (l *Log) judgeLagLocked(t *tail, f *flight, replica int) {
	c, now := l.set.client, time.Now()
	usual := c.worstAppend.get(now.Sub(c.started)) / 2
	node := t.replicas[replica].node
	if t.lag.add(replica, now.Sub(f.secondAt)-usual, now) && c.roster.shunnedBesides(node) == 0 {
		c.roster.shun(node)
		l.leaveTailLocked(t, "one replica is persistently slow")
	}
}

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

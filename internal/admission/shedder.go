package admission

import "time"

const (
	// Under lasting overload, a request that has waited targetWait is refused. At other times it may
	// wait for maxWait, since a retry costs its client more than that.
	targetWait = 20 * time.Millisecond
	maxWait    = 2 * time.Second

	// The backlog is looked at once in each shedInterval. One of minBacklog or less is never an
	// overload: it may be just so many clients, each waiting for its one answer.
	shedInterval = 200 * time.Millisecond
	minBacklog   = 1024

	// Clients that have fallen behind keep all their connections busy until they have caught up, so the
	// queue that shrinks is their own. A steady backlog is therefore borne for catchUpTime if it is at
	// most one shedInterval of work, and for half as long if it is twice that.
	catchUpTime = 5 * time.Second
)

// shedder decides when the oldest request of a class is refused. Like CoDel, it tells a standing
// queue, which only adds delay, from a burst that is draining, such as a stall or a failover leaves.
type shedder struct {
	since   time.Time // When the backlog was noted. Zero while the queue is short.
	backlog int
	served  int  // Since then.
	surged  bool // In the interval before.

	standing, shedding episode
}

// sheds reports whether to refuse the oldest of backlog requests, which has waited so long.
func (s *shedder) sheds(waited time.Duration, backlog int, now time.Time) bool {
	intervalEnded := !s.since.IsZero() && now.Sub(s.since) >= shedInterval
	switch {
	case waited <= targetWait:
		s.since = time.Time{}
	case !s.shedding.isOver(now), intervalEnded && s.isLasting(backlog, now):
		s.shedding.extend(now)
		return true
	case backlog <= minBacklog:
		s.since = time.Time{}
	case s.since.IsZero() || intervalEnded:
		s.surged = intervalEnded && s.isSurging(backlog)
		s.since, s.backlog, s.served = now, backlog, 0
		s.standing.extend(now)
	}
	return waited > maxWait
}

// isLasting reports whether the backlog has surged for two intervals running, or has stood for too long and is not shrinking.
func (s *shedder) isLasting(backlog int, now time.Time) bool {
	patience := catchUpTime * time.Duration(min(s.served, backlog)) / time.Duration(max(backlog, 1))
	return s.surged && s.isSurging(backlog) || backlog >= s.backlog && now.Sub(s.standing.began) >= patience
}

// isSurging reports whether half as much again has come in this interval as was served.
func (s *shedder) isSurging(backlog int) bool { return backlog-s.backlog > s.served/2 }

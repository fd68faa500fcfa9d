package admission

import "time"

const (
	// Under lasting overload, a request that has waited targetWait is refused. At other times it may
	// wait for maxWait, since a retry costs its client more than that.
	targetWait = 20 * time.Millisecond
	maxWait    = 2 * time.Second

	// Overload is lasting if the backlog has not shrunk in a whole shedInterval, and is too long to be clients
	// catching up: it means a wait of burstWait, or has stood for maxWait. A backlog of minBacklog or less
	// never is: it may be just so many clients, each waiting for its one answer.
	shedInterval = 200 * time.Millisecond
	burstWait    = 250 * time.Millisecond
	minBacklog   = 1024

	// It is over once nothing has had to be refused for shedMemory.
	shedMemory = time.Second
)

// shedder decides when the oldest request of a class is refused. Like CoDel, it tells a standing
// queue, which only adds delay, from a burst that is draining, such as a stall or a failover leaves.
type shedder struct {
	since, countedAt time.Time // When the backlog was first noted, and last. Zero while the queue is short.
	backlog          int
	standing         bool      // It had not shrunk then.
	shedding         time.Time // Until when overload is taken to last.
}

// sheds reports whether to refuse the oldest of backlog requests, which has waited so long.
func (s *shedder) sheds(waited time.Duration, backlog int, now time.Time) bool {
	switch {
	case waited <= targetWait:
		*s = shedder{shedding: s.shedding}
	case s.since.IsZero():
		s.since, s.countedAt, s.backlog = now, now, backlog
	case now.Sub(s.countedAt) >= shedInterval:
		s.standing, s.countedAt, s.backlog = backlog >= s.backlog, now, backlog
	}
	if waited > targetWait && now.Before(s.shedding) || s.standing && backlog > minBacklog && (waited > burstWait || now.Sub(s.since) > maxWait) {
		s.shedding = now.Add(shedMemory)
		return true
	}
	return waited > maxWait
}

package admission

import "time"

const (
	// Under lasting overload, a request that has waited targetWait is refused. At other times it may
	// wait for maxWait, since a retry costs its client more than that.
	targetWait = 20 * time.Millisecond
	maxWait    = 2 * time.Second

	// Overload is lasting if the backlog has not shrunk in a whole shedInterval. A backlog of
	// minBacklog or less never is: it may be just so many clients, each waiting for its one answer.
	shedInterval = 200 * time.Millisecond
	minBacklog   = 1024

	// It is over once nothing has had to be refused for shedMemory.
	shedMemory = time.Second
)

// shedder decides when the oldest request of a class is refused. Like CoDel, it tells a standing
// queue, which only adds delay, from a burst that is draining, such as a stall or a failover leaves.
type shedder struct {
	since    time.Time // When the backlog was noted. Zero while the queue is short.
	backlog  int
	shedding time.Time // Until when overload is taken to last.
}

// sheds reports whether to refuse the oldest of backlog requests, which has waited so long.
func (s *shedder) sheds(waited time.Duration, backlog int, now time.Time) bool {
	elapsed := now.Sub(s.since)
	switch {
	case waited <= targetWait:
		s.since = time.Time{}
	case now.Before(s.shedding), !s.since.IsZero() && elapsed >= shedInterval && backlog >= s.backlog:
		s.shedding = now.Add(shedMemory)
		return true
	case backlog <= minBacklog:
		s.since = time.Time{}
	case s.since.IsZero() || elapsed >= shedInterval:
		s.since, s.backlog = now, backlog
	}
	return waited > maxWait
}

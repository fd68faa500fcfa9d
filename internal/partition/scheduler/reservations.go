package scheduler

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/partition"
)

// reservations are the memory that is kept for large requests which are on their way.
type reservations struct {
	mu   sync.Mutex
	byID map[partition.Reservation]reservation
}

type reservation struct {
	work   admission.Work
	expiry *time.Timer
}

// Reserve waits until ctx ends for the turn of a large request, which has yet to be sent. Its memory
// is then kept for it until it comes, is cancelled, or has had the time that sending it could take.
func (s *Scheduler) Reserve(ctx context.Context, e *partition.Envelope, bytes int) (partition.Reservation, error) {
	t := s.newTicket(e, bytes, time.Time{})
	work := t.work(admission.Bulk, t.bytes())
	if s.uploads.Acquire(ctx, work) != nil {
		return 0, errNoRoom
	}
	id := partition.Reservation(rand.Uint64() | 1)
	rs := &s.reservations
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.byID == nil {
		rs.byID = map[partition.Reservation]reservation{}
	}
	rs.byID[id] = reservation{work, time.AfterFunc(partition.TransferTime(bytes), func() { s.Cancel(id) })}
	return id, nil
}

// Cancel frees a reservation, unless it has been used or freed already.
func (s *Scheduler) Cancel(id partition.Reservation) {
	if work, ok := s.reservations.take(id); ok {
		s.uploads.Release(work)
	}
}

func (rs *reservations) take(id partition.Reservation) (admission.Work, bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, found := rs.byID[id]
	if found {
		r.expiry.Stop()
		delete(rs.byID, id)
	}
	return r.work, found
}

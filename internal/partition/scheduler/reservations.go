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
	hold   admission.Hold
	expiry *time.Timer
}

// Reserve waits until ctx ends for the turn of a large request, which has yet to be sent. Its memory
// is then kept for it until it comes, is cancelled, or has had the time that sending it could take.
func (s *Scheduler) Reserve(ctx context.Context, e *partition.Envelope, bytes int) (partition.Reservation, error) {
	hold, err := s.uploads.Acquire(ctx, s.describe(e, bytes, time.Time{}))
	if err != nil {
		return 0, errNoRoom
	}
	id := partition.Reservation(rand.Uint64() | 1)
	s.reservations.mu.Lock()
	defer s.reservations.mu.Unlock()
	s.reservations.byID[id] = reservation{hold, time.AfterFunc(partition.TransferTime(bytes), func() { s.Cancel(id) })}
	return id, nil
}

// Cancel frees a reservation, unless it has been used or freed already.
func (s *Scheduler) Cancel(id partition.Reservation) {
	hold := s.reservations.take(id)
	hold.Release()
}

func (rs *reservations) take(id partition.Reservation) admission.Hold {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, found := rs.byID[id]
	if found {
		r.expiry.Stop()
		delete(rs.byID, id)
	}
	return r.hold
}

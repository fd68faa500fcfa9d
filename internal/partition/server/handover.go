package server

import (
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// holdWhileOpening is how long requests may wait here for a range to open.
// After that they go back to the router, which can see whether it has moved on.
const holdWhileOpening = time.Second

// hold keeps a request for a range that is opening or being released, and reports
// whether it did. Refused at once, it would be back within milliseconds, and the
// refusals to hundreds of routers would leave no time for the handover.
func (r *Range) hold(j *job) (held bool, err error) {
	if r.state() == partition.Serving { // Nearly always, and then no lock is needed.
		return false, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch state := r.state(); {
	case state == partition.Serving:
		return false, nil
	case r.ctx.Err() != nil:
		return false, r.notOwner()
	case state == partition.Opening && r.overdue:
		return false, r.stillOpening()
	}
	r.held = append(r.held, j)
	return true, nil
}

// stopHolding sends the held requests back, when opening has taken too long.
func (r *Range) stopHolding() {
	r.mu.Lock()
	held := r.held
	r.held, r.overdue = nil, true
	r.mu.Unlock()
	for _, j := range held {
		j.fail(r.stillOpening())
	}
}

func (r *Range) stillOpening() error {
	return rpc.Errorf(rpc.Unavailable, "range %d is still opening", r.claim.Range)
}

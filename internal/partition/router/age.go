package router

import (
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
)

// presenceLife is how long after it was last seen a client is taken to be there. See partition.Caller.Confirm.
const presenceLife = limits.Presence

// joining is when a router first heard the manager. Its process's deadline clock had by then jumped
// by the cluster's age, which says nothing of the requests that came later.
type joining struct {
	at     time.Time
	jumped time.Duration
}

func (r *Router) noteJoined() {
	if r.joined.Load() == nil {
		r.joined.Store(&joining{time.Now(), r.config.Endpoint.Clock().Jumped()})
	}
}

// jumpedSinceJoining is zero until the router has joined.
func (r *Router) jumpedSinceJoining() time.Duration {
	if j := r.joined.Load(); j != nil {
		return r.config.Endpoint.Clock().Jumped() - j.jumped
	}
	return 0
}

// missedBy is how much older a write may be than the monotonic clock says, because this machine has been paused.
func (r *Router) missedBy(e *execution) time.Duration {
	since := e.agesFrom()
	jumped := r.config.Endpoint.Clock().JumpedSince(since)
	if j := r.joined.Load(); jumped > 0 && (e.caller == nil || j != nil && !e.began.Before(j.at)) {
		jumped = min(jumped, r.jumpedSinceJoining())
	}
	return max(jumped, r.pauses.Since(since)) // If every machine was paused, only wall clocks may show that.
}

// agesFrom is the time from which pauses count against a write. A client that was seen just before a pause is
// still taken to be there just after it, though its request may be one that it gave up long ago.
//
// A request that was let in before the pause was noticed may rest on old keys. If it lasts, those are looked at again.
func (e *execution) agesFrom() time.Time {
	if e.caller == nil {
		return e.began
	}
	since := earlier(e.began, e.caller.Arrived())
	if slow, ok := e.caller.(partition.SlowCaller); ok {
		since = since.Add(-min(max(0, since.Sub(slow.Began())), partition.MaxLife))
	}
	return since.Add(-presenceLife)
}

// credentialSlack is how far the deadline clock may yet jump before a request's credential must be checked again.
func (r *Router) credentialSlack(e *execution) (time.Duration, error) {
	if !e.envelope.Request.Expiry.Ends() {
		return requestTimeout, nil
	}
	slack := e.envelope.Request.Expiry.Slack(r.config.Endpoint.Clock())
	if slack <= 0 {
		return 0, partition.ErrCredentialLapsed
	}
	return slack, nil
}

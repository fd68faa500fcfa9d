package router

import (
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/trace"
)

var (
	errNoOwner    = rpc.Errorf(rpc.Unavailable, "no server has been given the range")
	errSuperseded = rpc.Errorf(rpc.Unknown, "the range's owner was replaced before it answered")
	errTimedOut   = rpc.Errorf(rpc.Unknown, "the range's owner did not answer in time")
)

// attempt sends a request that has a place on its route. It gives that up, unless it fails in a way that the next request would too.
func (r *Router) attempt(e *execution) outcome {
	l := e.route.link
	if l == nil {
		o := outcome{err: errNoOwner}
		e.hearAndLeave(nil, &o)
		return o
	}
	deadAt, err := r.prepare(e)
	if err != nil {
		return outcome{err: err}
	}
	c, w := r.send(e)
	o, answered := r.await(c, e, w)
	if answered {
		e.hearAndLeave(w, &o)
	} else {
		e.watch.Relabel(trace.Owner)
		e.enterStage(trace.Retry)
		e.leave()
	}
	if o.err == nil && e.readsByStamps() {
		o = r.confirmRead(c, e, o.answer)
	}
	if answered {
		r.release(c)
		c = nil
	}
	if o.err == nil {
		return o
	}
	return r.afterFailure(e, o, c, deadAt)
}

// prepare completes the envelope, and returns the time after which the attempt has certainly taken its place or never will.
func (r *Router) prepare(e *execution) (deadAt time.Time, err error) {
	l := e.route.link
	if e.isBulk() {
		l.needsBulk.Store(true)
		r.bulkAttempts.Add(1)
	}
	e.envelope.Assignment, e.envelope.Reservation = e.route.Assignment, 0
	if e.mustAsk() {
		if e.envelope.Reservation, err = r.reserve(e); err != nil {
			return deadAt, err
		}
		e.enterStage(trace.Network)
	}
	e.watch.Relabel(trace.Network)
	deadAt, err = r.setLife(e)
	if err != nil {
		e.watch.Relabel(trace.Owner) // It may not have told the time.
		cancel(l, e.envelope.Reservation)
	}
	return deadAt, err
}

// send starts the call. Beside a read it asks the route's replicas for their stamps, unless the owner is to confirm it.
func (r *Router) send(e *execution) (*call, *way) {
	c, w := r.callFor(e, lacksAnswer|lacksStamps), e.route.link.way.Load()
	method, bulk := &partition.Execute, &partition.ExecuteBulk
	c.head = c.head[:0]
	if e.readsByStamps() {
		method, bulk = &partition.Read, &partition.ReadBulk
		c.round, c.remoteOwner = r.joinRound(e), !w.to.Local()
		c.head = partition.AppendGroup(c.head, c.round.asked())
	}
	if e.isBulk() {
		method = bulk
	}
	e.envelope.Demand = e.depart(c, r.id)
	c.head = e.envelope.AppendHead(c.head)
	w.send(*method, e.envelope.Request.ReplyLimit, c.head, e.envelope.Request.Body, c.done)
	return c, w
}

// await returns the call's outcome, or reports false and says why it is not worth waiting for.
func (r *Router) await(c *call, e *execution, w *way) (_ outcome, answered bool) {
	sentAt := e.uptime
	c.awaitBriefly(e)
	if c.lacks(lacksAnswer) {
		e.watch.Divert(trace.Frontend, e.uptime-sentAt-briefWait) // If that wait has overrun, this process was stalled, and the owner is not to blame.
		if err := r.awaitSlowAnswer(c, e, w); err != nil {
			return outcome{err: err}, false
		}
	}
	return c.outcome, true
}

func (r *Router) awaitSlowAnswer(c *call, e *execution, w *way) error {
	c.leaveLoops()
	defer e.readTime()
	if !e.route.isSuperseded() && !e.place.window.isDraining(r.uptime()) {
		r.doubt(e.route)
	}
	for probe := time.After(probeLinkAfter); c.lacks(lacksAnswer); {
		select {
		case <-c.woken:
			continue
		case <-probe:
			if e.place.window.isDraining(r.uptime()) {
				probe = time.After(probeLinkAfter)
			} else {
				r.doubt(e.route)
				r.probeLink(e.route.link)
			}
			continue
		case <-e.route.superseded:
			return errSuperseded
		case <-w.abandoned:
			return errForwarded
		case <-e.callerLeaving():
		case <-e.expired:
		case <-e.ctx.Done():
		}
		return errTimedOut
	}
	return nil
}

// afterFailure learns what it can from an attempt that has failed, and settles a write that is in doubt. Unanswered is nil if it was answered.
func (r *Router) afterFailure(e *execution, o outcome, unanswered *call, deadAt time.Time) outcome {
	code := rpc.CodeOf(o.err)
	if o.grant != 0 && code == rpc.Busy { // The grant has shrunk, and the request waits for its turn again.
		o.err = rpc.Errorf(rpc.Unavailable, "%v", o.err)
	}
	if unanswered == nil && (code == rpc.Unknown || code == rpc.Unreachable) {
		r.doubt(e.route)
		r.probeLink(e.route.link)
	}
	if e.writes() && code == rpc.Unknown {
		write := partition.InDoubtWrite{Assignment: e.route.Assignment, Op: e.command.Op, Attempt: e.envelope.Attempt}
		e.leave()
		e.watch.Relabel(trace.Retry)
		o = r.settle(e, inDoubt{write, deadAt, unanswered, o.err})
		e.readTime()
	}
	if rpc.CodeOf(o.err) == rpc.Expired {
		r.refreshClock(e.route.link) // The reading may have been a poor one, or of an earlier boot.
	}
	return o
}

// doubt has the monitor find out whether the route's owner is well.
func (r *Router) doubt(route *route) {
	if r.config.Health != nil {
		r.config.Health.Peer(route.Addr).Suspect()
	}
}

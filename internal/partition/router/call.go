package router

import (
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

const (
	// supersededGrace is how long a write waits for an owner that has been replaced.
	supersededGrace = 250 * time.Millisecond

	// For the first quickAnswer, an attempt waits only for its answer. After that it also watches
	// for a change of owner and for its deadline.
	quickAnswer = 50 * time.Millisecond

	maxPooledHeadBytes = 16 << 10
)

var (
	errNoOwner    = rpc.Errorf(rpc.Unavailable, "no server has been given the range")
	errSuperseded = rpc.Errorf(rpc.Unknown, "the range's owner was replaced before it answered")
	errTimedOut   = rpc.Errorf(rpc.Unknown, "the range's owner did not answer in time")
)

// call is the reusable part of one attempt. One that is given up on is never
// reused, because its answer may still come.
type call struct {
	head     []byte
	done     rpc.Done
	answered chan outcome
	nudger   *time.Timer
}

type outcome struct {
	answer []byte
	err    error
	nudge  bool // No answer yet: it is time to watch for other things too.
}

func newCall() *call {
	c := &call{answered: make(chan outcome, 2)}
	c.done = func(reply rpc.Reply, err error) { c.answered <- outcome{answer: reply.Keep(), err: err} }
	return c
}

func (c *call) nudgeAfter(d time.Duration) {
	if c.nudger == nil {
		c.nudger = time.AfterFunc(d, func() { c.answered <- outcome{nudge: true} })
	} else {
		c.nudger.Reset(d)
	}
}

// attempt sends a request along route once.
func (r *Router) attempt(e *execution, route *route) ([]byte, error) {
	if route.peer == nil {
		return nil, errNoOwner
	}
	var reservation partition.Reservation
	if e.request.Size() > partition.SmallRequestBytes {
		var err error
		if reservation, err = r.reserve(e, route); err != nil {
			return nil, err
		}
	}
	envelope, deadline, err := r.envelope(e, route)
	if err != nil {
		cancel(route, reservation)
		return nil, err
	}
	envelope.Reservation = reservation
	method := partition.Execute
	if e.command.Bulk {
		method = partition.ExecuteBulk
	}
	c := r.calls.Get().(*call)
	c.head = envelope.AppendHead(c.head[:0])
	route.peer.Send(method, c.head, e.request.Body, c.done)

	// Nearly every answer is quick, and a select on channels that all requests
	// share would cost it more than the rest of this package does.
	c.nudgeAfter(quickAnswer)
	o := <-c.answered
	if o.nudge {
		r.doubt(route)
		o = c.awaitLate(e, route)
	} else if c.nudger.Stop() && cap(c.head) <= maxPooledHeadBytes {
		r.calls.Put(c)
	}
	code := rpc.CodeOf(o.err)
	if code == rpc.Unknown || code == rpc.Unreachable {
		r.doubt(route)
	}
	switch {
	case !e.writes():
	case code == rpc.Expired:
		r.clockOf(route.peer).refresh() // The reading may have been a poor one, or of an earlier boot.
	case code == rpc.Unknown:
		// The attempt may still lie on the way. Its client will take a failure as leave to write again.
		time.Sleep(time.Until(deadline))
	}
	return o.answer, o.err
}

func (c *call) awaitLate(e *execution, route *route) outcome {
	select {
	case o := <-c.answered:
		return o
	case <-route.superseded:
		if !e.writes() {
			return outcome{err: errSuperseded}
		}
		return c.awaitFormerOwner(e)
	case <-e.expired:
	case <-e.ctx.Done():
	}
	return outcome{err: errTimedOut}
}

// doubt has the monitor find out whether the route's owner is well.
func (r *Router) doubt(route *route) {
	if r.config.Health != nil {
		r.config.Health.Peer(route.Addr).Doubt()
	}
}

// awaitFormerOwner gives a write's answer time to arrive. After a planned
// handover it is already on its way; after a failover it may never come.
func (c *call) awaitFormerOwner(e *execution) outcome {
	grace := time.NewTimer(supersededGrace)
	defer grace.Stop()
	select {
	case o := <-c.answered:
		return o
	case <-grace.C:
	case <-e.expired:
	case <-e.ctx.Done():
	}
	return outcome{err: errSuperseded}
}

package router

import (
	"context"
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
func (r *Router) attempt(
	ctx context.Context, expired <-chan struct{}, route *route, command *partition.Command, request partition.Request,
) ([]byte, error) {
	if route.peer == nil {
		return nil, errNoOwner
	}
	if len(request.Body) > partition.SmallRequestBytes {
		return r.attemptLarge(ctx, expired, route, command, request)
	}
	return r.send(ctx, expired, route, command, request)
}

func (r *Router) send(
	ctx context.Context, expired <-chan struct{}, route *route, command *partition.Command, request partition.Request,
) ([]byte, error) {
	method := partition.Execute
	if command.Bulk {
		method = partition.ExecuteBulk
	}
	c := r.calls.Get().(*call)
	envelope := partition.Envelope{Claim: route.Claim, Op: command.Op, Request: request}
	c.head = envelope.AppendHead(c.head[:0])
	route.peer.Send(method, c.head, request.Body, c.done)

	// Nearly every answer is quick, and a select on channels that all requests
	// share would cost it more than the rest of this package does.
	c.nudgeAfter(quickAnswer)
	if o := <-c.answered; !o.nudge {
		if c.nudger.Stop() && cap(c.head) <= maxPooledHeadBytes {
			r.calls.Put(c)
		}
		return o.answer, o.err
	}
	select {
	case o := <-c.answered:
		return o.answer, o.err
	case <-route.superseded:
		if command.Effect == partition.Reads {
			return nil, errSuperseded
		}
		return c.awaitFormerOwner(ctx)
	case <-expired:
	case <-ctx.Done():
	}
	return nil, errTimedOut
}

// awaitFormerOwner gives a write's answer time to arrive. After a planned
// handover it is already on its way; after a failover it may never come.
func (c *call) awaitFormerOwner(ctx context.Context) ([]byte, error) {
	grace := time.NewTimer(supersededGrace)
	defer grace.Stop()
	select {
	case o := <-c.answered:
		return o.answer, o.err
	case <-grace.C:
	case <-ctx.Done():
	}
	return nil, errSuperseded
}

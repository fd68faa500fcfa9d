package router

import (
	"bytes"
	"context"
	"time"

	"strake/internal/limits"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// answerGrace is how long an attempt's own answer is still awaited when the range has forgotten it.
// A planned handover forgets everything, but its answers are on their way.
const answerGrace = 250 * time.Millisecond

var (
	errNeverApplied = rpc.Errorf(rpc.Unavailable, "the write was lost on its way, or with the range's owner")
	errForgotten    = rpc.Errorf(rpc.Unknown, "the range no longer knows whether the write was applied")
)

// inDoubt is an attempt at a write that has not been answered, and may never be.
type inDoubt struct {
	partition.InDoubtWrite
	deadAt time.Time // As setLife gave it.
	call   *call     // Where its answer may yet come. Nil if it has failed.
	cause  error
}

// giveUpAt is when to report an unknown outcome, after an inquiry that ended in err.
func (d *inDoubt) giveUpAt(err error, limit time.Time) time.Time {
	switch {
	case err != errForgotten: // Nobody has shut the attempt out.
		return earlier(d.deadAt, limit)
	case d.call != nil:
		return earlier(time.Now().Add(answerGrace), limit)
	}
	return time.Now()
}

// settle finds out what became of an unconfirmed attempt, from its own answer or from whoever owns its
// key now. Failing that, it returns only once the attempt can no longer take a place in a log, since
// the client will take the failure as leave to write again.
func (r *Router) settle(e *execution, d inDoubt) outcome {
	e.loopHandle.Leave()
	e.doubted = true
	r.doubted.Add(1)
	ctx, stop := context.WithCancel(e.ctx)
	defer stop()
	inquiry := &execution{
		ctx: ctx, command: partition.Resolve, started: e.started, began: e.began, deadline: e.deadline, expired: e.expired, counted: true,
		envelope: partition.Envelope{Op: partition.Resolve.Op, Request: partition.Request{Key: bytes.Clone(e.envelope.Request.Key), Args: d.Encode()}},
	}
	resolved := make(chan outcome, 1)
	go func() { resolved <- r.inquire(inquiry, d.Assignment) }()

	var lapsed <-chan time.Time
	var woken wait.Signal
	if d.call != nil {
		woken = d.call.woken
	}
	for {
		var o outcome
		select {
		case <-woken:
			if d.call.lacks(lacksAnswer) {
				continue
			}
			o = d.call.outcome
		case o = <-resolved:
			lapsed = time.After(time.Until(d.giveUpAt(o.err, e.deadline)))
		case <-lapsed:
			r.unresolved.Add(1)
			return outcome{err: d.cause}
		}
		if rpc.CodeOf(o.err) != rpc.Unknown {
			return o
		}
	}
}

// inquire asks until it has a verdict or the time is up, and returns what the attempt would have.
// It is as old as its write, so it waits for credit ahead of all that came later.
func (r *Router) inquire(inquiry *execution, sentTo partition.Assignment) outcome {
	if inquiry.isOver() {
		return outcome{err: errTimedOut}
	}
	answer, err := r.serve(inquiry)
	if err != nil {
		return outcome{err: errTimedOut}
	}
	o, route := outcomeOf(answer), inquiry.route
	if o.err == nil && route.Assignment != sentTo && r.mayHaveStartedStaleTimers(inquiry) {
		return outcome{err: errForgotten}
	}
	return o
}

// mayHaveStartedStaleTimers reports whether a pause has come to light since a write began. Its owner may have shared the
// pause, and started a timer that will end early. That owner would not call the write a success, but its successor cannot tell.
func (r *Router) mayHaveStartedStaleTimers(e *execution) bool {
	return r.config.Endpoint.Clock().JumpedSince(e.began) > limits.JumpTolerance
}

// outcomeOf reads the reply of partition.Resolve.
func outcomeOf(answer []byte) outcome {
	switch {
	case len(answer) == 0:
	case partition.Outcome(answer[0]) == partition.Applied:
		return outcome{answer: answer[1:]}
	case partition.Outcome(answer[0]) == partition.NotApplied:
		return outcome{err: errNeverApplied}
	}
	return outcome{err: errForgotten}
}

package router

import (
	"context"
	"time"

	"strake/internal/limits"
	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wait"
)

// unseenPause is how long before it is given up on a client's write must be dead, besides the round trip between the
// owner and its replicas. Their clocks do not show the owner a short pause, after which its deadlines are that much late.
const unseenPause = limits.PauseMargin

var errAbandoned = rpc.Errorf(rpc.Expired, "the client has hung up, or its request arrived too long ago")

// execution is one call of Execute, or the inquiry about one of its attempts.
type execution struct {
	ctx        context.Context
	loopHandle loop.Handle
	command    *partition.Command
	envelope   partition.Envelope // It has the request, and the rest is of the latest attempt.
	caller     partition.Caller   // Nil for a read, and for a write that no client is waiting for.

	route   *route // Of the latest attempt.
	place   place
	counted bool // It has been added to the demand on some route.

	ownerConfirms bool // It is a read whose stamps have failed it once.
	doubted       bool // An attempt went unanswered, and may still be on its way out.

	// now is the time at which its latest wait ended, and uptime is that counted from started, which is when the router did.
	now, started time.Time
	uptime       time.Duration

	began    time.Time
	deadline time.Time       // The earlier of the router's own and that of ctx.
	expired  <-chan struct{} // Closed at the router's own.

	watch trace.Stopwatch // On the router's uptime.
	tried *route          // The first that had an owner, since after a failover that is where the time went.
}

// begin completes an execution that has its context, its command and its request.
func (r *Router) begin(e *execution) {
	ctx := e.ctx
	e.loopHandle, e.started, e.envelope.Op = loop.HandleOf(ctx), r.started, e.command.Op
	e.readTime()
	e.began = e.now
	e.watch.Start(trace.Client, e.uptime)
	limit := r.deadlines.From(e.began)
	e.expired = limit.Done()
	e.deadline, _ = limit.Deadline()
	if deadline, ok := ctx.Deadline(); ok {
		e.deadline = earlier(e.deadline, deadline)
	}
	if e.writes() {
		e.caller = partition.CallerOf(ctx)
	}
}

// readTime follows each wait. On a loop it reads no clock.
func (e *execution) readTime() { e.setTime(e.loopHandle.Now()) }

func (e *execution) setTime(now time.Time) { e.now, e.uptime = now, now.Sub(e.started) }

func (e *execution) timeLeft() time.Duration { return e.deadline.Sub(e.now) }

// enterStage says what the request spends its time on from now on.
func (e *execution) enterStage(stage trace.Stage) { e.watch.Enter(stage, e.uptime) }

// report tells the client's request where the time went.
func (e *execution) report() {
	if e.tried == nil {
		e.envelope.Request.Trace.AddCommand(&e.watch, e.uptime, "", 0)
	} else {
		e.envelope.Request.Trace.AddCommand(&e.watch, e.uptime, e.tried.Addr, uint64(e.tried.Assignment.Range))
	}
}

func (e *execution) writes() bool { return e.command.Effect != partition.Reads }

// isBulk reports whether the request or its reply may be long. Any other shares the writes of the data lane.
func (e *execution) isBulk() bool {
	const shortBytes = 40 << 10
	request := &e.envelope.Request
	return e.command.Bulk && (request.ReplyLimit == 0 || request.ReplyLimit+request.Size() > shortBytes)
}

func (e *execution) inquires() bool { return e.command == partition.Resolve }

func (e *execution) readsByStamps() bool { return !e.writes() && !e.inquires() }

func (e *execution) isOver() bool { return e.ctx.Err() != nil || wait.Closed(e.expired) }

// callerLeaving is closed soon after the client of a write hangs up.
func (e *execution) callerLeaving() <-chan struct{} {
	if e.caller == nil {
		return nil
	}
	return e.caller.Leaving()
}

// setLife says in the envelope how long an attempt lives. It returns the time after which that has certainly taken its place or never will.
func (r *Router) setLife(e *execution) (deadAt time.Time, err error) {
	if !e.writes() {
		e.envelope.Attempt.Timeout = e.timeLeft()
		return e.deadline, nil
	}
	reading, err := r.readClock(e)
	if err != nil {
		return deadAt, err
	}
	now := e.now
	deadline, err := e.attemptDeadline(now, r.missedBy(e), reading.margin)
	if err != nil {
		return deadAt, err
	}
	slack, err := r.credentialSlack(e)
	life := min(deadline.Sub(now), slack)
	e.envelope.Attempt = reading.Attempt(now.Sub(reading.received), life)
	return now.Add(life + reading.margin), err
}

// attemptDeadline is for an attempt at a write. The caller is asked after now was taken, so however
// long this process stalls afterwards, the attempt cannot outlive a hang-up by more than its life.
//
// A router cannot call back an attempt that lies on a cut link when the client hangs up. So an attempt
// lives only briefly, and the router makes another if the client is still there. It gets the time of its
// transfer, and as long again as the request has taken so far, so that a slow owner is not asked in vain for ever.
func (e *execution) attemptDeadline(now time.Time, missed, margin time.Duration) (time.Time, error) {
	deadline := e.deadline.Add(-missed)
	if e.caller != nil {
		deadline = earlier(e.endOfLife().Add(-missed-margin), now.Add(partition.TransferTime(len(e.envelope.Request.Body))+now.Sub(e.began)))
	}
	if !now.Before(deadline) || e.caller != nil && e.caller.Left() {
		return deadline, errAbandoned
	}
	return deadline, nil
}

// endOfLife is the latest that a write with a caller may take its place in a log.
func (e *execution) endOfLife() time.Time {
	return earlier(e.deadline, e.caller.Arrived().Add(partition.MaxLife))
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

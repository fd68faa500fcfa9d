package router

import (
	"cmp"
	"math"
	"time"

	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A request is sent only once its route's window has room for it. This file drives credit.Window.

var (
	errNoCredit     = rpc.Errorf(rpc.Busy, "this partition key, account or range is being sent more than its server can carry")
	errRouteChanged = rpc.Errorf(rpc.NotOwner, "the range changed hands while the request waited")
)

// window is a credit.Window that goroutines share.
type window struct {
	mu     wait.SpinMutex
	credit credit.Window

	shutBy error // The latest failure, while the owner does not serve the range.
	shutAt time.Duration

	sweep sweep // Of the requests that wait for their turns or their answers.
}

// supersede ends a route, and wakes all its requests.
func (r *route) supersede() {
	r.ended.Store(true)
	close(r.superseded)
	for class := range r.windows {
		if w := r.windows[class].Load(); w != nil {
			w.wakeThrough(math.MaxInt64)
		}
	}
}

func (w *window) wakeThrough(uptime time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sweep.wakeThrough(uptime)
}

// place is a request's part of a window.
type place struct {
	window *window // Nil if it has none.
	claim  credit.Claim

	watched bool
	slot    int // In the window's sweep.
}

func (r *Router) windowOf(route *route, class credit.Class) *window {
	if route.windows[class].Load() == nil {
		w := &window{credit: credit.NewWindow(class), sweep: sweep{started: r.started}}
		w.sweep.task.Init(r.config.Endpoint.Loops(), loop.Work, loop.Func(func(now time.Time) { w.wakeThrough(now.Sub(r.started)) }))
		route.windows[class].CompareAndSwap(nil, w)
	}
	return route.windows[class].Load()
}

func (r *Router) uptime() time.Duration { return time.Since(r.started) }

// enter finds a request's route, and waits until it has a place there. It fails with errRouteChanged if the request should look again.
func (r *Router) enter(e *execution) error {
	request := &e.envelope.Request
	e.route = r.table.Load().find(request.Key)
	if e.tried == nil || e.tried.Addr == "" {
		e.tried = e.route
	}
	w := r.windowOf(e.route, e.command.Class(request.Size()))
	e.enterStage(trace.Credit)
	e.place.claim = request.Claim(e.began.Sub(r.started), e.deadline.Sub(r.started))
	w.mu.Lock()
	if !e.counted {
		e.counted = true
		w.credit.Count(&e.place.claim)
	}
	admitted := w.credit.TryEnter(&e.place.claim, e.uptime)
	w.mu.Unlock()
	if !admitted {
		return r.awaitTurn(e, w)
	}
	e.place.window = w
	return nil
}

// awaitTurn is enter for a request that has found no room.
func (r *Router) awaitTurn(e *execution, w *window) error {
	defer r.held.Add(-1)
	crowded := r.held.Add(1) > maxHeldRequests
	c := r.callFor(e, lacksTurn)
	defer r.release(c)
	claim := &c.claim
	*claim = e.place.claim
	claim.Waiter = c
	if e.inquires() { // Refusing it would leave the outcome of a write unknown.
		claim.Deadline, claim.Key, crowded = claim.Deadline+requestTimeout, ^claim.Key, false
	}
	w.mu.Lock()
	w.sweep.watch(e, c)
	e.enterStage(w.waitStage())
	defer e.enterStage(trace.Credit)
	verdict := w.credit.Enter(claim, crowded, r.uptime())
	w.wakeAndUnlock(r.uptime())
	if verdict == credit.Queued {
		c.awaitBriefly(e)
		c.awaitUntilOver(e, lacksTurn, e.route.superseded)
	}

	w.mu.Lock()
	defer w.wakeAndUnlock(r.uptime())
	w.sweep.forget(e)
	c.state.Store(0) // Its claim will not be in the queue once the lock is free.
	if claim.IsAdmitted() && !e.route.isSuperseded() && !e.isOver() {
		e.place.window, e.place.claim = w, *claim
		return nil
	}
	if claim.IsAdmitted() || claim.IsWaiting() {
		w.credit.Leave(claim, false, r.uptime())
	}
	switch {
	case e.route.isSuperseded() && !e.isOver():
		return errRouteChanged
	case verdict == credit.Refused:
	case w.shutBy != nil:
		return notServed(w.shutBy)
	case !w.credit.IsDraining(r.uptime()):
		return notServed(errTimedOut)
	}
	r.refused.Add(1)
	return errNoCredit
}

// waitStage is what a wait for the window counts as. The caller holds its lock.
func (w *window) waitStage() trace.Stage {
	if w.shutBy != nil {
		return trace.Retry
	}
	return trace.Credit
}

// wake reports whether a request has been admitted. The caller holds the lock.
func (w *window) wake(now time.Duration) (admitted bool) {
	for c := w.credit.Next(now); c != nil; c = w.credit.Next(now) {
		admitted = admitted || c.IsAdmitted()
		c.Waiter.(*call).got(lacksTurn)
	}
	return admitted
}

func (w *window) wakeAndUnlock(now time.Duration) {
	w.wake(now)
	w.mu.Unlock()
}

// mustAsk reports whether a request has to ask for its turn before its body is sent.
func (e *execution) mustAsk() bool {
	if e.place.claim.Size <= credit.SmallBytes {
		return false
	}
	w := e.place.window
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.credit.MustAsk(&e.place.claim, e.uptime)
}

// depart comes just before a call is sent, and returns what that tells the owner of its window.
func (e *execution) depart(c *call, router uint32) credit.Demand {
	w := e.place.window
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sweep.watch(e, c)
	return w.credit.Report(&e.place.claim, router, e.uptime)
}

// hear sizes a request's window by an answer.
func (e *execution) hear(way *way, o *outcome) {
	w := e.place.window
	w.mu.Lock()
	defer w.wakeAndUnlock(e.uptime)
	e.hearLocked(way, o)
}

// hearAndLeave is hear and then leave, but a request whose answer has shut the window keeps its place.
func (e *execution) hearAndLeave(way *way, o *outcome) {
	w := e.place.window
	w.mu.Lock()
	if shut := e.hearLocked(way, o); !shut {
		e.leaveLocked(o.err == nil || rpc.CodeOf(o.err) == rpc.Refused)
	}
	var receipt credit.Grant
	if !w.wake(e.uptime) {
		receipt = w.credit.Receipt(len(o.answer), e.uptime)
	}
	w.mu.Unlock()
	if receipt != 0 {
		way.send(partition.Receipt, 0, wire.AppendUint(nil, uint64(receipt)), nil, func(rpc.Reply, error) {})
	}
}

func (e *execution) hearLocked(way *way, o *outcome) (shut bool) {
	w, cameAt, code := e.place.window, cmp.Or(o.cameAt, e.uptime), rpc.CodeOf(o.err)
	w.sweep.forget(e)
	e.watch.Enter(trace.Log, cameAt) // Since then a read has waited for its stamps.
	e.watch.Explain(trace.Network, o.timing)
	shut = o.grant == 0 && code != rpc.Expired && mayResend(e.command.Effect, code)
	switch {
	case o.grant != 0:
		w.shutBy = nil
		w.credit.Hear(o.grant, way.via == nil && !way.to.Local(), cameAt)
	case shut:
		if w.shutBy == nil {
			w.shutAt = cameAt
		}
		w.shutBy = o.err
		w.credit.Shut(cameAt)
	}
	return shut
}

// leave gives up the place of a request that has not been served, if it has one.
func (e *execution) leave() {
	if w := e.place.window; w != nil {
		w.mu.Lock()
		e.leaveLocked(false)
		w.wakeAndUnlock(e.uptime)
	}
}

func (e *execution) leaveLocked(served bool) {
	w := e.place.window
	w.sweep.forget(e)
	w.credit.Leave(&e.place.claim, served, e.uptime)
	e.place.window = nil
}

// pollPause is how long a request keeps its place in a shut window, so that the route is tried no more often than that.
// A hot range may have tens of thousands waiting, whose tries would leave its owner no time to open it.
func (r *Router) pollPause(w *window) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.shutBy == nil {
		return 0
	}
	return min(r.uptime()-w.shutAt, resendBackoff.Limit)
}

// isDraining reports whether a slow answer is explained by a queue that moves.
func (w *window) isDraining(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.credit.IsDraining(now)
}

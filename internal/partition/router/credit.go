package router

import (
	"time"

	"strake/internal/loop"
	"strake/internal/partition/credit"
	"strake/internal/rpc"
	"strake/internal/trace"
	"strake/internal/wait"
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

	stays stays // Of the requests that have a place or wait for one.
}

// stays lists requests that may be suspended on a loop, where no closed channel would wake them.
type stays struct {
	slots []loop.Stay
	free  []int
}

func (s *stays) add(stay loop.Stay) (slot int) {
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
		s.slots[slot] = stay
		return slot
	}
	s.slots = append(s.slots, stay)
	return len(s.slots) - 1
}

func (s *stays) remove(slot int) {
	const maxIdleSlots = 256
	s.slots[slot], s.free = loop.Stay{}, append(s.free, slot)
	if len(s.free) == len(s.slots) && len(s.slots) > maxIdleSlots {
		*s = stays{}
	}
}

// supersede ends a route, and wakes all its requests.
func (r *route) supersede() {
	close(r.superseded)
	for class := range r.windows {
		if w := r.windows[class].Load(); w != nil {
			w.mu.Lock()
			for _, stay := range w.stays.slots {
				stay.Resume()
			}
			w.mu.Unlock()
		}
	}
}

// place is a request's part of a window. The zero place is none.
type place struct {
	window *window
	claim  credit.Claim
	slot   int // In the window's stays.
}

// turn is a claim's Waiter.
type turn struct {
	over chan struct{} // Closed when the claim's wait is.
	stay loop.Stay
}

func (r *route) window(class credit.Class) *window {
	if r.windows[class].Load() == nil {
		r.windows[class].CompareAndSwap(nil, &window{credit: credit.NewWindow(class)})
	}
	return r.windows[class].Load()
}

func (r *Router) uptime() time.Duration { return time.Since(r.started) }

// tryEnter gives a request a place on a route, if that needs no wait.
func (r *Router) tryEnter(e *execution, route *route) bool {
	w, now := route.window(e.command.Class(e.request.Size())), e.since(r.started)
	e.watch.Enter(trace.Credit, now)
	e.place.claim = e.request.Claim(e.began.Sub(r.started), e.deadline.Sub(r.started))
	w.mu.Lock()
	defer w.mu.Unlock()
	if !e.counted {
		e.counted = true
		w.credit.Count(&e.place.claim)
	}
	if !w.credit.TryEnter(&e.place.claim, now) {
		return false
	}
	e.place.window, e.place.slot = w, w.stays.add(e.stay)
	return true
}

// awaitRoute returns the route for a request, on which that then has a place.
func (r *Router) awaitRoute(e *execution) (*route, error) {
	for {
		route := r.table.Load().find(e.request.Key)
		if e.tried == nil || e.tried.Addr == "" {
			e.tried = route
		}
		if err := r.enter(e, route); err != errRouteChanged {
			return route, err
		}
	}
}

// enter waits until a request has a place on a route. It fails with errRouteChanged if the request should look for another.
func (r *Router) enter(e *execution, route *route) error {
	if r.tryEnter(e, route) {
		return nil
	}
	defer r.held.Add(-1)
	crowded := r.held.Add(1) > maxHeldRequests
	w, claim, granted := route.window(e.command.Class(e.request.Size())), new(e.place.claim), make(chan struct{})
	claim.Waiter = &turn{granted, e.stay}
	if e.inquires() { // Refusing it would leave the outcome of a write unknown.
		claim.Deadline, claim.Key, crowded = claim.Deadline+requestTimeout, ^claim.Key, false
	}
	w.mu.Lock()
	slot := w.stays.add(e.stay)
	e.enterStage(w.waitStage(), r.started)
	defer e.enterStage(trace.Credit, r.started)
	verdict := w.credit.Enter(claim, crowded, r.uptime())
	w.wakeAndUnlock(r.uptime())
	if verdict == credit.Queued {
		loop.AwaitUnless(e.stay, granted, route.superseded, e.stay.Now().Add(quickAnswer))
	}
	if verdict == credit.Queued && !wait.Closed(granted) {
		select {
		case <-granted:
		case <-route.superseded:
		case <-e.expired:
		case <-e.ctx.Done():
		}
	}

	w.mu.Lock()
	defer w.wakeAndUnlock(r.uptime())
	if claim.IsAdmitted() && !route.isSuperseded() && !e.isOver() {
		e.place = place{w, *claim, slot}
		return nil
	}
	w.stays.remove(slot)
	if claim.IsAdmitted() || claim.IsWaiting() {
		w.credit.Leave(claim, false, r.uptime())
	}
	switch {
	case route.isSuperseded() && !e.isOver():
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

func (w *window) wakeAndUnlock(now time.Duration) {
	for c := w.credit.Next(now); c != nil; c = w.credit.Next(now) {
		t := c.Waiter.(*turn)
		close(t.over)
		t.stay.Resume()
	}
	w.mu.Unlock()
}

// leave gives up a request's place, if it has one. Served says that the owner has run it.
func (r *Router) leave(e *execution, served bool) {
	w := e.place.window
	if w == nil {
		return
	}
	e.place.window = nil
	now := e.since(r.started)
	w.mu.Lock()
	w.stays.remove(e.place.slot)
	w.credit.Leave(&e.place.claim, served, now)
	w.wakeAndUnlock(now)
}

// mustAsk reports whether a request has to ask for its turn before its body is sent.
func (r *Router) mustAsk(e *execution) bool {
	if e.place.claim.Size <= credit.SmallBytes {
		return false
	}
	w := e.place.window
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.credit.MustAsk(&e.place.claim, r.uptime())
}

// demand is what a request tells the owner of its window.
func (r *Router) demand(e *execution, now time.Duration) credit.Demand {
	w := e.place.window
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.credit.Report(&e.place.claim, r.id, now)
}

// hear sizes a request's window by an answer. It reports whether that has shut the window.
func (r *Router) hear(e *execution, way *way, o outcome) (shut bool) {
	w, now, code := e.place.window, e.since(r.started), rpc.CodeOf(o.err)
	e.watch.Enter(trace.Log, now) // A read may have yet to hear its stamps.
	e.watch.Explain(trace.Network, o.timing)
	shut = o.grant == 0 && code != rpc.Expired && mayResend(e.command.Effect, code)
	w.mu.Lock()
	defer w.wakeAndUnlock(now)
	switch {
	case o.grant != 0:
		w.shutBy = nil
		w.credit.Hear(o.grant, way.via == nil && !way.to.Local(), now)
	case shut:
		if w.shutBy == nil {
			w.shutAt = now
		}
		w.shutBy = o.err
		w.credit.Shut(now)
	}
	return shut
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

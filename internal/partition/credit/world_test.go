package credit

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	timeout     = 7 * time.Second
	packetBytes = 500 // What a packet costs a link besides its payload.
)

// shape is an owner's surroundings.
type shape struct {
	routers         int
	bytesPerSecond  float64
	roundTrip, sync time.Duration
}

func between(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawShape(random *rand.Rand) shape {
	return shape{
		routers: int(between(random, 1, 600)), bytesPerSecond: between(random, 3e6, 20e6),
		roundTrip: time.Duration(between(random, 1e5, 1e7)), sync: time.Duration(between(random, 1e5, 3e7)),
	}
}

// world is one owner and its routers, as a queue of events. The owner's link has an unbounded queue each way.
type world struct {
	shape
	random  *rand.Rand
	now     time.Duration
	events  indexedHeap[*event]
	in, out link
	budget  *Budget
	tickAt  time.Duration
	ambient time.Duration // What others' traffic adds to each packet's way.

	// elsewhere is how long an upload's body spends on others' links and disks, on each of its two ways. It may be nil.
	elsewhere func() time.Duration

	// detour is what a router's own machine adds to a packet's way. It may be nil.
	detour func(router int) time.Duration

	groupCommit bool          // A write that comes during a sync waits for the next.
	syncFrom    time.Duration // When the latest sync begins.
}

type event struct {
	at time.Duration
	do func()
}

func (e *event) rank() time.Duration { return e.at }
func (e *event) setIndex(int)        {}

type link struct {
	freeAt  time.Duration
	longest time.Duration // The longest wait since it was last cleared.
}

func newWorld(seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	return &world{shape: drawShape(random), random: random, now: time.Minute, budget: NewBudget(32 << 20)}
}

func (w *world) after(d time.Duration, do func()) { heap.Push(&w.events, &event{w.now + d, do}) }

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) send(l *link, bytes int, arrive func()) {
	l.longest = max(l.longest, l.freeAt-w.now)
	l.freeAt = max(l.freeAt, w.now) + time.Duration(float64(bytes+packetBytes)/w.bytesPerSecond*1e9)
	w.after(l.freeAt-w.now+w.roundTrip/2+w.ambient, arrive)
}

func (w *world) sendBody(l *link, bytes int, arrive func()) {
	if w.elsewhere == nil {
		w.send(l, bytes, arrive)
	} else {
		w.send(l, bytes, func() { w.after(w.elsewhere(), arrive) })
	}
}

func (w *world) syncTime() time.Duration {
	if !w.groupCommit {
		return w.sync
	}
	if w.syncFrom < w.now {
		w.syncFrom = max(w.now, w.syncFrom+w.sync)
	}
	return w.syncFrom + w.sync - w.now
}

func (w *world) viaRouter(r *request, arrive func()) func() {
	if w.detour == nil {
		return arrive
	}
	return func() { w.after(w.detour(r.from), arrive) }
}

// modelRange is a range at the owner, and its route at each router.
type modelRange struct {
	accounts     *Accounts
	windows      [][Classes]Window
	stalledUntil time.Duration // For writes.
}

func (w *world) newRange() *modelRange {
	r := &modelRange{accounts: w.budget.NewAccounts(), windows: make([][Classes]Window, w.routers)}
	for i := range r.windows {
		for class := range r.windows[i] {
			r.windows[i][class] = NewWindow(Class(class))
		}
	}
	return r
}

// load is a stream of like requests, and what has become of them.
type load struct {
	to     *modelRange
	tenant uint64
	keys   int
	writes bool
	bytes  int        // Of a write, or of the answer to a read.
	router func() int // Nil for any.

	stopped          bool
	waits            []time.Duration // Of those that were served.
	held             []time.Duration // The parts of those that were waits for credit.
	refused, expired int
}

// capacity is how many of the load's requests the owner's link carries in a second.
func (w *world) capacity(l *load) float64 {
	if l.writes {
		return w.bytesPerSecond / float64(2*l.bytes+2*packetBytes)
	}
	return w.bytesPerSecond / float64(l.bytes+packetBytes)
}

func (l *load) longestWait() time.Duration { return slices.Max(l.waits) }

func (w *world) offer(l *load, perSecond float64) {
	w.after(time.Duration(w.random.ExpFloat64()/perSecond*1e9), func() {
		if !l.stopped {
			w.begin(l)
			w.offer(l, perSecond)
		}
	})
}

type request struct {
	*load
	from              int
	class             Class
	atRouter, atOwner Claim
	asking            bool
	ended             func(served bool) // It may be nil.
}

func (r *request) window() *Window { return &r.to.windows[r.from][r.class] }

func (w *world) begin(l *load) { w.enter(w.newRequest(l)) }

func (r *request) end(served bool) {
	if r.ended != nil {
		r.ended(served)
	}
}

func (w *world) newRequest(l *load) *request {
	r := &request{load: l, from: w.random.IntN(w.routers)}
	if l.router != nil {
		r.from = l.router()
	}
	r.atRouter = Claim{Tenant: l.tenant, Key: uint64(l.keys + w.random.IntN(l.keys)), Size: 50, Since: w.now, Deadline: w.now + timeout, Waiter: r}
	if l.writes {
		r.atRouter.Size, r.class = l.bytes, WriteClass(l.bytes)
	}
	return r
}

func (w *world) enter(r *request) {
	r.window().Count(&r.atRouter)
	switch r.window().Enter(&r.atRouter, false, w.now) {
	case Admitted:
		w.depart(r)
	case Refused:
		r.refused++
		r.end(false)
	case Queued:
		w.after(timeout, func() {
			if r.atRouter.IsWaiting() {
				r.window().Leave(&r.atRouter, false, w.now)
				r.expired++
				r.end(false)
			}
		})
	}
}

func (w *world) depart(r *request) {
	demand, c := r.window().Report(&r.atRouter, uint32(1+r.from), w.now), &r.atRouter
	r.asking = r.window().MustAsk(c, w.now)
	bytes := c.Size
	if r.asking {
		bytes = 0
	}
	w.send(&w.in, bytes, w.viaRouter(r, func() {
		r.atOwner = Claim{Tenant: c.Tenant, Key: c.Key, Size: c.Size, Since: w.now, Deadline: c.Deadline, Asks: r.asking, Finishing: c.Finishing, Waiter: r}
		switch verdict := w.budget.Enter(&r.atOwner, &r.to.accounts[r.class], demand, w.now); {
		case verdict == Refused && r.asking:
			w.answer(r, 0, func() { w.holdRefusal(r) })
		case verdict != Queued:
			w.decided(r)
		}
		w.wakeOwner()
	}))
}

// holdRefusal delays the answer to an upload that its owner has refused, as a router does.
func (w *world) holdRefusal(r *request) {
	r.window().Leave(&r.atRouter, false, w.now)
	r.refused++
	w.after(time.Duration(between(w.random, 0.5e9, 1e9)), func() { r.end(false) })
}

func (w *world) wakeOwner() {
	for c := w.budget.Next(w.now); c != nil; c = w.budget.Next(w.now) {
		w.decided(c.Waiter.(*request))
	}
	if at, needed := w.budget.NextTick(w.now); needed && (w.tickAt <= w.now || at < w.tickAt) {
		w.tickAt = at
		w.after(at-w.now, w.wakeOwner)
	}
}

func (w *world) decided(r *request) {
	switch {
	case !r.atOwner.IsAdmitted():
		w.answer(r, 0, func() { w.end(r, false) })
	case r.asking:
		w.answer(r, 0, func() {
			demand := r.window().Report(&r.atRouter, uint32(1+r.from), w.now)
			r.asking = false
			w.sendBody(&w.in, r.bytes, func() {
				w.budget.Hear(&r.atOwner, demand, w.now)
				w.decided(r)
			})
		})
	case r.writes:
		w.after(max(0, r.to.stalledUntil-w.now), func() {
			w.sendBody(&w.out, 2*r.bytes, func() { w.after(w.syncTime()+w.roundTrip/2, func() { w.serve(r, 0) }) })
		})
	default:
		w.after(20*time.Microsecond, func() { w.serve(r, r.bytes) })
	}
}

func (w *world) serve(r *request, replyBytes int) {
	w.budget.Leave(&r.atOwner, Served, replyBytes, w.now)
	w.answer(r, replyBytes, func() { w.end(r, true) })
	w.wakeOwner()
}

func (w *world) answer(r *request, bytes int, then func()) {
	grant := w.budget.Grant(&r.atOwner, w.now)
	w.send(&w.out, bytes, w.viaRouter(r, func() {
		r.window().Hear(grant, true, w.now)
		then()
		for c := r.window().Next(w.now); c != nil; c = r.window().Next(w.now) {
			if next := c.Waiter.(*request); c.IsAdmitted() {
				w.depart(next)
			} else {
				next.expired++
				next.end(false)
			}
		}
		if receipt := r.window().Receipt(bytes, w.now); receipt != 0 {
			w.send(&w.in, 0, w.viaRouter(r, func() {
				w.budget.HearEcho(receipt, w.now)
				w.send(&w.out, 0, func() {})
				w.wakeOwner()
			}))
		}
	}))
}

func (w *world) end(r *request, served bool) {
	r.window().Leave(&r.atRouter, served, w.now)
	if served {
		r.waits = append(r.waits, w.now-r.atRouter.Since)
		r.held = append(r.held, r.atRouter.admittedAt-r.atRouter.Since+r.atOwner.admittedAt-r.atOwner.Since)
	} else {
		r.expired++
	}
	r.end(served)
}

// settle runs for d, and then forgets what has been measured.
func (w *world) settle(d time.Duration, loads ...*load) {
	w.run(d)
	w.in.longest, w.out.longest = 0, 0
	for _, l := range loads {
		l.waits, l.held, l.refused, l.expired = nil, nil, 0, 0
	}
}

func (w *world) drawLoad(to *modelRange) *load {
	return &load{to: to, keys: 10_000, writes: w.random.IntN(2) == 0, bytes: int(between(w.random, 500, 64<<10))}
}

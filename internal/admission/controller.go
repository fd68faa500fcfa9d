package admission

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/flatmap"
	"strake/internal/loop"
	"strake/internal/wait"
)

const (
	// Each time Go's run queue has turned over, it is given up to a round of more work.
	// That bounds the wait of heartbeats and appends, and it is the batch over which the
	// system calls and syncs of a busy process are shared. The round ends early when one flow has had a quantum,
	// so that the neighbours of a hot key wait for little of it. All long-running work counts as one flow for that.
	round   = 5 * time.Millisecond
	quantum = 500 * time.Microsecond
	maxDebt = int64(round) / 4

	// Rounds are half as long while more requests than this wait. A light tenant waits for one at each of its hops.
	longBacklog = 256

	// If that leaves work waiting, the next round waits for a yield that takes less than idleYield, or for maxYields.
	// It must not always do so: a process with little to run spends the spare time on smaller batches, and seldom idles.
	idleYield = 20 * time.Microsecond
	maxYields = 4

	// MaxWait is how long small work waits before it is refused. Refusing it sooner would shorten no client's wait: the
	// backlog is bounded by the connections, and whoever is refused comes back. But see waitLimit, and journal/the-door.md.
	MaxWait = 2 * time.Second
)

// ErrOverloaded refuses work that has waited too long. Nothing has been done about it.
var ErrOverloaded = errors.New("the node has more work than it can do")

// Controller admits work to one process's processors, and keeps the accounts of its Pools too.
//
// Go's run queue is first come, first served, so a backlog there would delay everything alike. The
// controller keeps the backlog in a fair queue instead, and hands out a round of processor time
// whenever Go's queue runs dry. So whatever has begun goes before whatever has not, and no processor
// idles while work waits. Admitted work holds nothing, so it may block on a lock, a disk or a peer
// for as long as it likes; and its cost need only be right in proportion to that of other work.
type Controller struct {
	burst       int64                 // The most credit that is saved up.
	credit      atomic.Int64          // Nanoseconds of work that may begin without waiting.
	backlogged  [Bulk]atomic.Bool     // Work of this class or a more urgent one is waiting, and must not be overtaken.
	extra       [Classes]atomic.Int64 // See grantExtra.
	dispatching atomic.Bool
	behind      atomic.Bool               // The last round left work waiting.
	submitted   atomic.Bool               // Work has come since the last round began.
	oldest      atomic.Pointer[time.Time] // Since when a small request has been waiting. Nil if none is.
	ledger      ledger
	follower    atomic.Pointer[follower] // Nil until Follow is called.

	mu        sync.Mutex
	queue     Queue[Waiter]
	waitLimit waitLimit
	taken     []arrival          // Only its memory is kept, for arrivals.
	spent     flatmap.Map[int64] // By each flow, in this round.

	// Work that finds mu taken waits here for the next round, since deciding one takes long and its caller may be a loop.
	arrivalsMu wait.SpinMutex
	arrivals   []arrival

	verdicts sync.Pool
}

type arrival struct {
	work   Work
	waiter Waiter
	at     time.Time
}

// Waiter is work that waits without a goroutine.
type Waiter interface {
	// Admitted is called once, with nil or ErrOverloaded. It must not block.
	Admitted(error)
}

// New returns the controller for a process.
func New() *Controller {
	c := &Controller{burst: int64(round) * int64(runtime.GOMAXPROCS(0)), ledger: ledger{index: map[Stats]int{}}}
	c.credit.Store(c.burst)
	c.verdicts.New = func() any { return &verdict{decided: make(chan error, 1)} }
	return c
}

// TryAdmit reports whether a Command or a Request may begin at once. If not, its caller describes it to
// Submit or Admit. This is all that either pays while there are processors to spare. Commands may borrow
// from the next round, so that those of requests which have already waited seldom wait again.
func (c *Controller) TryAdmit(class Class, cost time.Duration) bool {
	least := int64(0)
	if class == Command {
		least = -maxDebt
	}
	if c.backlogged[class].Load() || c.credit.Load() <= least {
		return false
	}
	if c.credit.Add(-int64(cost)) < c.burst/2 {
		c.wake()
	}
	return true
}

// Submit queues work whose cost is in nanoseconds. It never blocks.
func (c *Controller) Submit(work Work, waiter Waiter) {
	now := time.Now()
	if c.mu.TryLock() {
		c.takeArrivalsLocked()
		c.queue.Push(work, waiter, now)
		c.noteBacklog()
		if c.oldest.Load() == nil {
			c.noteOldest(now)
		}
		c.mu.Unlock()
	} else {
		c.arrivalsMu.Lock()
		c.arrivals = append(c.arrivals, arrival{work, waiter, now})
		c.arrivalsMu.Unlock()
	}
	storeIfChanged(&c.submitted, true)
	c.wake()
}

func (c *Controller) takeArrivalsLocked() {
	c.arrivalsMu.Lock()
	c.arrivals, c.taken = c.taken[:0], c.arrivals
	c.arrivalsMu.Unlock()
	for _, a := range c.taken {
		c.queue.Push(a.work, a.waiter, a.at)
	}
	clear(c.taken)
}

// Admit is Submit for a goroutine that waits. A long task calls it between slices of a millisecond
// or less. It returns ctx's error if that has ended meanwhile.
func (c *Controller) Admit(ctx context.Context, work Work) error {
	if work.Tenant == "" && c.extra[work.Class].Add(-work.Cost) > 0 {
		return ctx.Err()
	}
	if err := c.AdmitDuring(loop.HandleOf(ctx), work); err != nil {
		return err
	}
	return ctx.Err()
}

// AdmitDuring is Submit for a caller that waits, and that may be on a loop.
func (c *Controller) AdmitDuring(loopHandle loop.Handle, work Work) error {
	v := c.verdicts.Get().(*verdict)
	defer c.verdicts.Put(v)
	v.loopHandle = loopHandle
	c.Submit(work, v)
	if err, decided := loop.Await(loopHandle, v.decided, time.Time{}); decided {
		return err
	}
	return <-v.decided
}

// Refuse waits for the turn to tell one of tenant's clients that it has been refused, other than after a wait in Admit. Even that
// costs two system calls, so a crowd that was refused at once and came straight back would leave no time
// to serve anyone. Refusals get a small share of a busy processor, and all of an idle one.
func (c *Controller) Refuse(loopHandle loop.Handle, tenant string, cost time.Duration) {
	_ = c.AdmitDuring(loopHandle, Work{Class: Refusal, Tenant: tenant, Cost: int64(cost), Deadline: time.Now().Add(MaxWait)}) // Then it goes anyway.
}

type verdict struct {
	decided    chan error
	loopHandle loop.Handle
}

func (v *verdict) Admitted(err error) {
	loopHandle := v.loopHandle // The verdict may be reused as soon as it is decided.
	v.decided <- err
	loopHandle.Resume()
}

// Delay is how long the oldest small request has been waiting for a processor. It never waits for a round to be decided.
func (c *Controller) Delay() (delay time.Duration) {
	if f := c.follower.Load(); f != nil {
		delay = f.loops.Delay()
	}
	if since := c.oldest.Load(); since != nil {
		delay += time.Since(*since)
	}
	return delay
}

func (c *Controller) noteOldest(now time.Time) {
	if c.backlogged[Request].Load() {
		c.oldest.Store(new(now.Add(-max(c.queue.Waited(Command, now), c.queue.Waited(Request, now)))))
	} else {
		c.oldest.Store(nil)
	}
}

func (c *Controller) noteBacklog() {
	storeIfChanged(&c.backlogged[Command], c.queue.Len(Command) > 0)
	storeIfChanged(&c.backlogged[Request], c.queue.Len(Command)+c.queue.Len(Request) > 0)
}

// storeIfChanged leaves a flag in the caches of the other processors that read it.
func storeIfChanged(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// wantsRound reports whether work waits, or credit is running low.
func (c *Controller) wantsRound() bool {
	return c.submitted.Load() || c.behind.Load() || c.credit.Load() < c.burst*3/4
}

func (c *Controller) wake() {
	if f := c.follower.Load(); f != nil && !c.dispatching.Load() {
		f.feeder.Wake()
	} else {
		c.wakeDispatcher()
	}
}

func (c *Controller) wakeDispatcher() {
	if !c.dispatching.Load() && c.dispatching.CompareAndSwap(false, true) {
		go c.dispatch()
	}
}

// dispatch runs for as long as work waits or credit is wanting. A goroutine that yields goes behind all
// those that are ready to run. Go now and then lets it go ahead of them, but not twice running.
func (c *Controller) dispatch() {
	var decided []decision
	for more := true; more; more = c.keepDispatching() {
		c.follower.Load().awaitTurnover()
		runtime.Gosched()
		for range maxYields {
			start := time.Now()
			runtime.Gosched()
			if !c.behind.Load() || time.Since(start) < idleYield {
				break
			}
		}
		decided = c.decide(decided[:0], time.Now())
		announce(decided)
	}
}

// keepDispatching decides under both locks, under one of which Submit leaves work before it wakes. So no work is left without a dispatcher.
func (c *Controller) keepDispatching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrivalsMu.Lock()
	defer c.arrivalsMu.Unlock()
	more := c.queue.Next() != nil || len(c.arrivals) > 0 || c.wantsRound()
	c.dispatching.Store(more)
	return more
}

func announce(decided []decision) {
	for _, d := range decided {
		d.waiter.Admitted(d.err)
	}
	clear(decided)
}

type decision struct {
	waiter Waiter
	err    error
}

// decide hands out one more round, and then refuses what has waited too long. In that order, a light
// flow is served even if the last round was so long that all that waits is old.
func (c *Controller) decide(decided []decision, now time.Time) []decision {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.submitted.Store(false)
	c.takeArrivalsLocked()
	saved, budget := c.credit.Load(), int64(round)
	if c.queue.Len(Request) > longBacklog {
		budget /= 2
	}
	decided, left := c.spend(decided, budget+min(0, max(saved, -maxDebt)), now)
	credit := min(max(saved, 0)+max(left, 0), c.burst)
	c.credit.Store(credit)

	decided = c.refuseOlder(decided, Command, MaxWait, now)
	decided = c.refuseOlder(decided, Request, c.waitLimit.at(now), now)
	c.noteBacklog()
	c.grantExtra(budget - left)
	c.behind.Store(c.queue.Next() != nil)
	c.noteOldest(now)
	return decided
}

func (c *Controller) spend(decided []decision, budget int64, now time.Time) (_ []decision, left int64) {
	c.spent.Clear()
	for e := c.queue.Next(); e != nil && budget > 0; e = c.queue.Next() {
		take := c.queue.Take
		if oldest := c.queue.Overdue(e); oldest != nil && e.Class < Bulk && !c.hasHadQuantum(oldest.Flow) {
			e, take = oldest, c.queue.TakeOverdue
		}
		flow := e.Flow
		if e.Class >= Bulk {
			flow = 0
		}
		switch spent, _ := c.spent.Add(flow); {
		case e.expired(now), e.Class < Bulk && now.Sub(e.Since) > MaxWait:
			decided = append(decided, c.refuse(e, now))
		case *spent >= int64(quantum):
			return decided, budget
		default:
			budget, *spent = budget-e.Cost, *spent+e.Cost
			if e.Class == Request {
				c.waitLimit.served++
			}
			c.ledger.record("processors", &e.Work, now.Sub(e.Since), nil)
			decided = append(decided, decision{take(e), nil})
		}
	}
	return decided, budget
}

func (c *Controller) hasHadQuantum(flow uint64) bool {
	spent, _ := c.spent.Add(flow)
	return *spent >= int64(quantum)
}

// grantExtra lets the cluster's own tasks run further slices without queueing, while requests are
// backlogged. A flush has only one slice waiting at a time. It would otherwise get one for each round
// however much its class weighs, and fall behind the writes just when they are heaviest.
func (c *Controller) grantExtra(spent int64) {
	if !c.backlogged[Request].Load() {
		spent = 0
	}
	for class := range c.extra {
		c.extra[class].Store(int64(float64(spent) * min(1, classes[class].weight/classes[Request].weight)))
	}
}

func (c *Controller) refuseOlder(decided []decision, class Class, than time.Duration, now time.Time) []decision {
	for c.queue.Waited(class, now) > than {
		decided = append(decided, c.refuse(c.queue.Oldest(class), now))
	}
	return decided
}

func (c *Controller) refuse(e *Entry[Waiter], now time.Time) decision {
	c.ledger.record("processors", &e.Work, now.Sub(e.Since), ErrOverloaded)
	return decision{c.queue.Remove(e), ErrOverloaded}
}

package admission

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Whenever a processor runs out of work it is given up to a round of more. That bounds the run queue
	// in which heartbeats and appends wait, and it is the batch over which the system calls and syncs of
	// a busy process are shared. The round ends early when one flow has had a quantum, so that the
	// neighbours of a hot key wait for little of it. All long-running work counts as one flow for that.
	round   = 5 * time.Millisecond
	quantum = 500 * time.Microsecond
	maxDebt = int64(round) / 2

	// A processor has run out of work if yielding it takes less than idleYield. One that is kept busy
	// by work that never asks for admission counts as idle after maxYields, so that nothing starves.
	idleYield = 20 * time.Microsecond
	maxYields = 4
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
	verdicts    sync.Pool

	mu       sync.Mutex
	queue    Queue[Waiter]
	shedders [Bulk]shedder
	spent    map[uint64]int64 // By each flow, in this round.
	ledger   ledger
	pools    []*Pool
}

// Waiter is work that waits without a goroutine.
type Waiter interface {
	// Admitted is called once, with nil or ErrOverloaded. It must not block.
	Admitted(error)
}

// New returns the controller for a process.
func New() *Controller {
	c := &Controller{burst: int64(round) * int64(runtime.GOMAXPROCS(0)), spent: map[uint64]int64{}}
	c.credit.Store(c.burst)
	c.verdicts.New = func() any { return make(verdict, 1) }
	return c
}

// TryAdmit reports whether a Command or a Request may begin at once. If not, its caller describes it to
// Submit or Admit. This is all that either pays while there are processors to spare. Commands may borrow
// from the next round, so that those of requests which have already waited seldom wait again.
func (c *Controller) TryAdmit(class Class, cost time.Duration) bool {
	floor := int64(0)
	if class == Command {
		floor = -maxDebt
	}
	if c.backlogged[class].Load() || c.credit.Load() <= floor {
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
	c.mu.Lock()
	c.queue.Push(work, waiter, now)
	c.noteBacklog()
	c.mu.Unlock()
	c.wake()
}

// Admit is Submit for a goroutine that waits. A long task calls it between slices of a millisecond
// or less. It returns ctx's error if that has ended meanwhile.
func (c *Controller) Admit(ctx context.Context, work Work) error {
	if work.Tenant == "" && c.extra[work.Class].Add(-work.Cost) > 0 {
		return ctx.Err()
	}
	verdict := c.verdicts.Get().(verdict)
	defer c.verdicts.Put(verdict)
	c.Submit(work, verdict)
	if err := <-verdict; err != nil {
		return err
	}
	return ctx.Err()
}

// Refuse waits for the turn to tell one of tenant's clients that it has been refused. Even that costs two
// system calls, so a crowd that was refused at once and came straight back would leave no time to serve
// anyone. Refusals get a small share of a busy processor, and all of an idle one.
func (c *Controller) Refuse(tenant string, cost time.Duration) {
	_ = c.Admit(context.Background(), Work{Class: Refusal, Tenant: tenant, Cost: int64(cost), Deadline: time.Now().Add(maxWait)}) // Then it goes anyway.
}

type verdict chan error

func (v verdict) Admitted(err error) { v <- err }

// Delay is how long the oldest small request has been waiting for a processor.
func (c *Controller) Delay() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for class := range Bulk {
		if e := c.queue.Oldest(class); e != nil {
			longest = max(longest, time.Since(e.Since))
		}
	}
	return longest
}

func (c *Controller) noteBacklog() {
	c.backlogged[Command].Store(c.queue.Len(Command) > 0)
	c.backlogged[Request].Store(c.queue.Len(Command)+c.queue.Len(Request) > 0)
}

func (c *Controller) wake() {
	if !c.dispatching.Load() && c.dispatching.CompareAndSwap(false, true) {
		go c.dispatch()
	}
}

// dispatch runs for as long as work waits or credit is wanting.
func (c *Controller) dispatch() {
	var decided []decision
	for more := true; more; {
		awaitIdleProcessor()
		decided, more = c.decide(decided[:0], time.Now())
		for _, d := range decided {
			d.waiter.Admitted(d.err)
		}
		clear(decided)
	}
}

// awaitIdleProcessor relies on a goroutine that yields going behind all those that are ready to run.
// The first yield proves nothing: Go now and then lets such a goroutine go ahead, but not twice running.
func awaitIdleProcessor() {
	runtime.Gosched()
	for range maxYields {
		start := time.Now()
		if runtime.Gosched(); time.Since(start) < idleYield {
			return
		}
	}
}

type decision struct {
	waiter Waiter
	err    error
}

// decide hands out one more round, and then refuses what has waited too long. In that order, a light
// flow is served even if the last round was so long that all that waits is old.
func (c *Controller) decide(decided []decision, now time.Time) (_ []decision, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	saved := c.credit.Load()
	decided, left := c.spend(decided, int64(round)+min(0, max(saved, -maxDebt)), now)
	credit := min(max(saved, 0)+max(left, 0), c.burst)
	c.credit.Store(credit)

	for class := range Bulk {
		for c.shedders[class].sheds(waitOf(c.queue.Oldest(class), now), c.queue.Len(class), now) {
			decided = append(decided, c.refuse(c.queue.Oldest(class), now))
		}
	}
	c.noteBacklog()
	c.grantExtra(int64(round) - left)

	// Submit pushes under the lock before it wakes, so no work is left without a dispatcher.
	more = c.queue.Next() != nil || credit < c.burst
	c.dispatching.Store(more)
	return decided, more
}

func (c *Controller) spend(decided []decision, budget int64, now time.Time) (_ []decision, left int64) {
	clear(c.spent)
	for e := c.queue.Next(); e != nil && budget > 0; e = c.queue.Next() {
		flow := e.Flow
		if e.Class >= Bulk {
			flow = 0
		}
		switch {
		case e.expired(now), e.Class < Bulk && now.Sub(e.Since) > maxWait:
			decided = append(decided, c.refuse(e, now))
		case c.spent[flow] >= int64(quantum):
			return decided, budget
		default:
			budget, c.spent[flow] = budget-e.Cost, c.spent[flow]+e.Cost
			c.ledger.record(&e.Work, now.Sub(e.Since), true)
			decided = append(decided, decision{waiter: c.queue.Take(e)})
		}
	}
	return decided, budget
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

func (c *Controller) refuse(e *Entry[Waiter], now time.Time) decision {
	c.ledger.record(&e.Work, now.Sub(e.Since), false)
	return decision{c.queue.Remove(e), ErrOverloaded}
}

func waitOf[T any](e *Entry[T], now time.Time) time.Duration {
	if e == nil {
		return 0
	}
	return now.Sub(e.Since)
}

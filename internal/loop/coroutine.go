package loop

import (
	"context"
	"strake/internal/lab"
	"sync/atomic"
	"time"

	"strake/internal/prefetch"
)

// Coroutine is a task whose code is written as if it could wait. Each time it is woken while idle, it calls its body on
// a borrowed stack. The body may suspend itself through its Handle, which costs two switches of stack and involves no
// scheduler. Before any other wait it leaves the loops, and goes on from that very place as a goroutine.
// So a request that takes the common path and one that has to wait run the same code.
type Coroutine struct {
	Task
	body func(Handle)

	expiries atomic.Uint64 // Goes up as a Handle expires.
	away     atomic.Bool   // The body has left the loops, and has not returned.

	stack *stack    // Nil while it is idle.
	now   time.Time // When it was last resumed.

	working workingSet
}

// Init must come before any other call. A wake that comes while the body is under way may be used up by a suspension,
// so the body looks for more work before it returns.
func (c *Coroutine) Init(group *Group, stage Stage, body func(Handle)) {
	c.body, c.uses = body, &c.working
	c.Task.Init(group, stage, c)
}

// Run implements Runner.
func (c *Coroutine) Run(now time.Time) {
	if c.away.Load() {
		return
	}
	if c.stack == nil {
		c.stack = borrowStack(c)
		c.working.add(prefetch.Of(c.stack))
		for _, r := range c.stack.switching {
			c.working.add(r)
		}
	}
	c.now = now
	if c.resume() == leaving {
		c.away.Store(true)
		lab.Count(4)
		go c.finishAway()
	}
}

func (c *Coroutine) finishAway() {
	c.resume()
	c.away.Store(false)
	c.Wake() // In place of any that came meanwhile.
}

func (c *Coroutine) resume() pause {
	why, _ := c.stack.next()
	if why == returned {
		c.expiries.Add(1)
		c.stack.release()
		c.stack = nil
		c.working.expire()
	}
	return why
}

// Handle is how one call of a coroutine's body uses the loops. It expires once the body has left them or has
// returned. The zero Handle has expired too. Any goroutine may use a Handle, and finds it expired unless it is the body's own.
type Handle struct {
	coroutine *Coroutine
	number    uint64
}

// HandleOf returns that of a context which has a method LoopHandle. Contexts that derive from that one have none.
func HandleOf(ctx context.Context) Handle {
	if holder, ok := ctx.(interface{ LoopHandle() Handle }); ok {
		return holder.LoopHandle()
	}
	return Handle{}
}

func (h Handle) lasts() bool { return h.coroutine != nil && h.coroutine.expiries.Load() == h.number }

// OnLoop reports whether the caller is running on a loop, and so must not block.
func (h Handle) OnLoop() bool { return h.lasts() && onBorrowedStack() }

// Now is time.Now, except that on a loop it is the reading that was taken when the coroutine was last resumed.
func (h Handle) Now() time.Time {
	if h.OnLoop() {
		return h.coroutine.now
	}
	return time.Now()
}

// Leave makes the caller an ordinary goroutine, unless it is one already.
func (h Handle) Leave() {
	if h.OnLoop() {
		h.coroutine.expiries.Add(1)
		h.coroutine.stack.yield(leaving)
	}
}

// Suspend gives the loop back until the coroutine is next woken, for whatever reason. It reports false at once if the handle has expired.
func (h Handle) Suspend() bool {
	if !h.OnLoop() {
		return false
	}
	var here byte
	h.coroutine.working.frames = prefetch.Frames(prefetch.Of(&here), h.coroutine.stack.outermost)
	h.coroutine.stack.yield(suspended)
	return true
}

// Resume wakes the coroutine in the stage Work, unless the handle has expired.
func (h Handle) Resume() {
	if h.lasts() {
		h.coroutine.WakeIn(Work)
	}
}

// Sleep is time.Sleep, for a caller that may be on a loop.
func (h Handle) Sleep(d time.Duration) {
	if h.OnLoop() {
		Await[struct{}](h, nil, time.Now().Add(d))
	} else {
		time.Sleep(d)
	}
}

// Await receives from a buffered channel whose sender calls s.Resume afterwards. It reports false if
// nothing has come by the given time, which may be zero for never. If the handle has expired it does not wait at all.
func Await[T any](h Handle, values <-chan T, until time.Time) (value T, ok bool) {
	return AwaitUnless(h, values, nil, until)
}

// AwaitUnless is Await that also gives up once cancelled is closed. Whoever closes that calls s.Resume afterwards.
func AwaitUnless[T any](h Handle, values <-chan T, cancelled <-chan struct{}, until time.Time) (value T, ok bool) {
	for {
		select {
		case value = <-values:
			return value, true
		default:
		}
		select {
		case <-cancelled:
			return value, false
		default:
		}
		if !h.OnLoop() {
			return value, false
		}
		if !until.IsZero() {
			if !h.coroutine.now.Before(until) {
				return value, false
			}
			h.coroutine.WakeBy(until)
		}
		h.Suspend()
	}
}

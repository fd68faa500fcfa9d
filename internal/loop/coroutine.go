package loop

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/prefetch"
)

// Coroutine is a task whose code is written as if it could wait. Each time it is woken while idle, it calls its body on
// a borrowed stack. The body may suspend itself through its Stay, which costs two switches of stack and involves no
// scheduler. Before any other wait it leaves the loops, and goes on from that very place as a goroutine.
// So a request that takes the common path and one that has to wait run the same code.
type Coroutine struct {
	Task
	body func(Stay)

	stays atomic.Uint64 // Goes up as a stay ends.
	away  atomic.Bool   // The body has left the loops, and has not returned.

	stack *stack    // Nil while it is idle.
	now   time.Time // When it was last resumed.

	working workingSet
}

// Init must come before any other call. A wake that comes while the body is under way may be used up by a suspension,
// so the body looks for more work before it returns.
func (c *Coroutine) Init(group *Group, stage Stage, body func(Stay)) {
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
		c.working.add(prefetch.Of(c.stack.stackInside))
	}
	c.now = now
	if c.resume() == leaving {
		c.away.Store(true)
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
		c.stays.Add(1)
		c.stack.release()
		c.stack = nil
		c.working.endStay()
	}
	return why
}

// Stay is the time that one call of a coroutine's body spends on the loops. It is over once the body has left or
// returned. The zero Stay is over too. Any goroutine may use a Stay, and finds it over unless it is the body's own.
type Stay struct {
	coroutine *Coroutine
	number    uint64
}

// StayOf returns the Stay of a context that has a method of that name. Contexts that derive from that one have none.
func StayOf(ctx context.Context) Stay {
	if holder, ok := ctx.(interface{ Stay() Stay }); ok {
		return holder.Stay()
	}
	return Stay{}
}

func (s Stay) lasts() bool { return s.coroutine != nil && s.coroutine.stays.Load() == s.number }

// OnLoop reports whether the caller is running on a loop, and so must not block.
func (s Stay) OnLoop() bool { return s.lasts() && onBorrowedStack() }

// Now is time.Now, except that on a loop it is the reading that was taken when the coroutine was last resumed.
func (s Stay) Now() time.Time {
	if s.OnLoop() {
		return s.coroutine.now
	}
	return time.Now()
}

// Leave makes the caller an ordinary goroutine, unless it is one already.
func (s Stay) Leave() {
	if s.OnLoop() {
		s.coroutine.stays.Add(1)
		s.coroutine.stack.yield(leaving)
	}
}

// Suspend gives the loop back until the coroutine is next woken, for whatever reason. It reports false at once if the stay is over.
func (s Stay) Suspend() bool {
	if !s.OnLoop() {
		return false
	}
	var here byte
	s.coroutine.working.frames = prefetch.Frames(prefetch.Of(&here), s.coroutine.stack.outermost)
	s.coroutine.stack.yield(suspended)
	return true
}

// Resume wakes the coroutine in the stage Work, unless the stay is over.
func (s Stay) Resume() {
	if s.lasts() {
		s.coroutine.WakeIn(Work)
	}
}

// Sleep is time.Sleep, for a caller that may be on a loop.
func (s Stay) Sleep(d time.Duration) {
	if s.OnLoop() {
		Await[struct{}](s, nil, time.Now().Add(d))
	} else {
		time.Sleep(d)
	}
}

// Await receives from a buffered channel whose sender calls s.Resume afterwards. It reports false if
// nothing has come by the given time, which may be zero for never. If the stay is over it does not wait at all.
func Await[T any](s Stay, values <-chan T, until time.Time) (value T, ok bool) {
	return AwaitUnless(s, values, nil, until)
}

// AwaitUnless is Await that also gives up once cancelled is closed. Whoever closes that calls s.Resume afterwards.
func AwaitUnless[T any](s Stay, values <-chan T, cancelled <-chan struct{}, until time.Time) (value T, ok bool) {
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
		if !s.OnLoop() {
			return value, false
		}
		if !until.IsZero() {
			if !s.coroutine.now.Before(until) {
				return value, false
			}
			s.coroutine.WakeBy(until)
		}
		s.Suspend()
	}
}

package bench

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/prefetch"
	"strake/internal/wait"
)

const (
	// A stage gives up on requests that it has not been able to start this long after its end.
	drainTimeout = 10 * time.Second

	// Each wake-up costs as much as a request, so at high rates those that are due within minWakeInterval share one.
	minWakeInterval = 100 * time.Microsecond

	maxStartsPerPass = 256
)

// client makes one timed request after another. It is a coroutine on the process's loops, since the
// time that a goroutine waits for a thread to wake would be charged to the servers.
type client struct {
	coroutine loop.Coroutine
	caller    *caller
	record    *recorder
	finished  func(c *client, now time.Time) // It follows each request.

	due     time.Time
	ready   time.Time   // When it was due, or later if it had to wait for a free client.
	started atomic.Bool // A connection may also wake the coroutine after its request has ended.
}

func (r *runner) newClient(record *recorder, finished func(*client, time.Time)) *client {
	c := &client{caller: r.newCaller(), record: record, finished: finished}
	c.coroutine.Init(loop.Shared(), loop.Work, c.serve)
	c.coroutine.AlwaysUses(prefetch.Of(c), prefetch.Of(c.caller))
	c.caller.task = &c.coroutine.Task
	return c
}

func (c *client) start(due, ready time.Time) {
	c.due, c.ready = due, ready
	c.started.Store(true)
	c.coroutine.Wake()
}

func (c *client) serve(loopHandle loop.Handle) {
	if c.started.Swap(false) {
		c.caller.loopHandle = loopHandle
		outcome := c.caller.step()
		now := c.record.add(outcome, c.due)
		c.record.addTrail(&c.caller.trail, outcome.class, c.due, c.ready, now)
		c.finished(c, now)
	}
}

// clientsAt is the most requests in flight at a rate, which is zero for a closed loop. An open one has enough
// for a stall of an eighth of a second. Writes that wait for a disk would otherwise leave reads no client.
func (o *Options) clientsAt(rate int) int {
	const stallsPerSecond = 8
	if o.Clients != 0 || rate == 0 {
		return o.Clients
	}
	return max(openLoopClients, min(rate/max(1, o.Shards)/stallsPerSecond, admission.ClientShare.Descriptors()))
}

// saturate has each of the plan's clients make its next request as soon as the last is answered.
func (r *runner) saturate(group *sync.WaitGroup, record *recorder, plan Plan, end time.Time) {
	clients := cmp.Or(plan.Clients, closedLoopClients)
	for i := range record.seconds {
		record.seconds[i].inFlight.Store(int64(clients))
	}
	again := func(c *client, now time.Time) {
		if now.Before(end) && r.ctx.Err() == nil {
			c.start(now, now)
		} else {
			group.Done()
		}
	}
	for range clients {
		group.Add(1)
		again(r.newClient(record, again), time.Now())
	}
}

// schedule is a task that starts requests at fixed times, whatever becomes of earlier ones.
type schedule struct {
	task       loop.Task
	runner     *runner
	record     *recorder
	plan       Plan
	start, end time.Time
	done       func() // It is called once every request has ended.

	// The task's own.
	next, clients int
	wakeAt        time.Time
	stuck         bool      // The next request has found every client busy.
	freed         time.Time // When the last that did so got one.

	mu      wait.SpinMutex
	idle    []*client // The last has the warmest buffers.
	awaited bool      // The task waits for a client to finish.
}

func (r *runner) offer(group *sync.WaitGroup, record *recorder, plan Plan, start, end time.Time) {
	group.Add(1)
	s := &schedule{runner: r, record: record, plan: plan, start: start, end: end, wakeAt: start, done: sync.OnceFunc(group.Done)}
	s.task.Init(loop.Shared(), loop.Receive, s)
	s.task.Wake()
}

// Run implements loop.Runner.
func (s *schedule) Run(now time.Time) {
	rate := float64(s.plan.Rate) / float64(s.runner.options.Shards)
	for range maxStartsPerPass {
		switch due := s.start.Add(dueAfter(s.next, rate, s.plan.Ramp)); {
		case !due.Before(s.end) || s.runner.ctx.Err() != nil:
			if s.allAreIdle() {
				s.done()
			}
			return
		case due.After(now):
			s.wakeAt = s.wakeAt.Add(max(due.Sub(s.wakeAt), minWakeInterval))
			s.task.WakeBy(s.wakeAt)
			return
		case now.Sub(due) > cmp.Or(s.plan.ShedAfter, s.end.Sub(due)+drainTimeout):
			s.record.add(outcome{class: classUnsent, err: errUnsent}, due)
		case !s.startRequest(due, now):
			return
		}
		s.next++
	}
	s.task.Wake()
}

// startRequest reports false if every client is busy. The task is then woken when one finishes.
func (s *schedule) startRequest(due, now time.Time) bool {
	mayAdd := s.clients < cmp.Or(s.plan.Clients, openLoopClients)
	c, idle := s.takeIdle(!mayAdd)
	if c == nil && mayAdd {
		c = s.runner.newClient(s.record, s.noteIdle)
		s.clients++
	}
	if s.stuck {
		s.freed = now
	}
	s.stuck = c == nil
	if s.stuck {
		return false
	}
	ready, held := due, s.freed.After(due)
	if held {
		ready = s.freed
	}
	s.record.addStart(due, s.clients-idle, held)
	c.start(due, ready)
	return true
}

func (s *schedule) takeIdle(orAwait bool) (c *client, left int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		c, s.idle = s.idle[last], s.idle[:last]
	}
	s.awaited = c == nil && orAwait
	return c, len(s.idle)
}

func (s *schedule) allAreIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaited = len(s.idle) < s.clients
	return !s.awaited
}

func (s *schedule) noteIdle(c *client, _ time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, c)
	if s.awaited {
		s.awaited = false
		s.task.Wake()
	}
}

// dueAfter is when request i is due, if the rate is reached evenly over ramp.
func dueAfter(i int, rate float64, ramp time.Duration) time.Duration {
	atFullRate := float64(i) / rate * float64(time.Second)
	if atFullRate < float64(ramp/2) {
		return time.Duration(math.Sqrt(2 * atFullRate * float64(ramp)))
	}
	return ramp/2 + time.Duration(atFullRate)
}

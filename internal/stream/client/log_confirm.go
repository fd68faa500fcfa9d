package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wire"
)

// A takeover must fence at least one replica of every open extent. The owner cannot know which replica
// that will be, so to confirm a read it must hear from all three, but those of any one open extent will do.
// No clock can stand in for that, since every clock of a paused virtual machine may stand still.

const (
	// maxConfirmWait bounds how long a reader waits while nobody can be reached.
	maxConfirmWait = 2 * time.Second

	confirmTimeout = 300 * time.Millisecond
)

// WhenConfirmed calls done, with nil if this process was still the owner at some instant after the call.
// The deadline clock has then heard whoever confirmed that: all three replicas of an open extent, or else only
// the manager, which may be on this very machine. Done must not block.
func (l *Log) WhenConfirmed(done func(heardReplicas bool, err error)) { l.confirmer.await(l, done) }

// confirmer lets the readers of one log share their confirmations.
type confirmer struct {
	log  *Log
	task loop.Task

	// Only the task touches these.
	search *confirmation                         // Nil between searches.
	served []func(heardReplicas bool, err error) // Those who were waiting before it began.

	mu      sync.Mutex
	waiters []func(heardReplicas bool, err error)
}

func (c *confirmer) await(l *Log, done func(bool, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.log == nil {
		c.log = l
		c.task.Init(l.set.client.config.Endpoint.Loops(), loop.Commit, c)
	}
	c.waiters = append(c.waiters, done)
	if len(c.waiters) == 1 {
		c.task.Wake()
	}
}

// Run implements loop.Runner.
func (c *confirmer) Run(now time.Time) {
	if c.search == nil && !c.beginSearch(now) {
		return
	}
	var err error
	switch l := c.log; {
	case c.search.confirmed.Load():
	case c.search.seek(now):
		return
	default:
		err = rpc.Errorf(rpc.NotOwner, "cannot confirm that epoch %d still owns set %d", l.set.owner.Epoch, l.set.owner.Set)
	}
	for _, done := range c.served {
		done(c.search.heardReplicas.Load(), err)
	}
	c.search, c.served = nil, nil
	c.task.StopTimer()
	c.task.Wake() // For those who have come meanwhile.
}

// beginSearch reports false if nobody is waiting.
func (c *confirmer) beginSearch(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiters) > 0 {
		c.search, c.served, c.waiters = &confirmation{log: c.log, began: now, news: &c.task}, c.waiters, nil
	}
	return c.search != nil
}

// confirmation is one search for three replicas, or a manager, that will confirm the owner.
type confirmation struct {
	log           *Log
	polls         []*poll // Guarded by Log.mu.
	askingManager atomic.Bool
	confirmed     atomic.Bool
	heardReplicas atomic.Bool
	began         time.Time
	news          *loop.Task
}

// poll asks the replicas of one extent whether they still take its appends.
type poll struct {
	tally
	extent *logExtent
}

// seek takes the search a step further, and reports false once it is no use. It hedges as appends
// do. It also asks the manager whenever no extent promises an answer.
func (c *confirmation) seek(now time.Time) bool {
	l := c.log
	waited, delay := now.Sub(c.began), l.set.client.confirmTime.hedgeDelay()
	if waited >= maxConfirmWait || l.isClosed() || l.set.ctx.Err() != nil {
		return false
	}
	if !c.pollTail(delay) && c.askingManager.CompareAndSwap(false, true) {
		go c.askManager()
	}
	c.news.WakeBy(now.Add(max(delay, waited) / looksPerDelay))
	return true
}

// pollTail makes sure that the tail's replicas have been asked. It reports false if they are late,
// or there is no tail.
func (c *confirmation) pollTail(delay time.Duration) (promising bool) {
	l := c.log
	l.mu.Lock()
	now := l.set.client.uptime()
	for _, p := range c.polls {
		p.markIfLate(p.extent.location, delay, now)
	}
	if l.steerLocked(now) && l.durable < l.last {
		l.scheduleLocked()
	}
	e := l.tail
	if i := slices.IndexFunc(c.polls, func(p *poll) bool { return p.extent == e }); i >= 0 || e == nil {
		defer l.mu.Unlock()
		return e != nil && !c.polls[i].late
	}
	p := &poll{tally{sentAt: now}, e}
	c.polls = append(c.polls, p)
	request := stream.ConfirmOwnerRequest{Extent: e.id(), Acknowledged: e.acknowledged}
	e.announced = e.acknowledged
	l.mu.Unlock()

	head := wire.Marshal(request)
	for i, replica := range e.replicas {
		replica.peer.Send(rpc.Method(stream.ConfirmOwner), head, nil, func(reply rpc.Reply, err error) {
			var response stream.ConfirmOwnerResponse
			if err == nil {
				err = wire.Unmarshal(reply.Body, &response)
			}
			c.answered(p, i, response.Stamp, err)
		})
	}
	return true
}

// answered takes one replica's answer to a poll, perhaps after the search has ended.
func (c *confirmation) answered(p *poll, replica int, stamp stamps.Stamp, err error) {
	l := c.log
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.set.client.uptime()
	p.count(p.extent.location, replica, now)
	p.extent.stamps[replica] = stamp
	switch {
	case err != nil:
		l.failLocked(p.extent, replica, err)
		c.news.Wake()
	case p.extent.retired || l.closed:
		c.news.Wake()
	case p.answers == stream.Replicas-1:
		l.set.client.confirmTime.note(now - p.sentAt)
	case p.complete():
		c.heardReplicas.Store(true)
		c.confirmed.Store(true)
		c.news.Wake()
	}
}

// Confirm asks the manager whether this is still the set's owner.
func (s *Set) Confirm() error {
	_, err := askManager(s.ctx, s.client, stream.Confirm, s.owner)
	return err
}

// askManager has the manager confirm the epoch. A failure takes all of
// confirmTimeout, and so paces the retries.
func (c *confirmation) askManager() {
	defer c.news.Wake()
	set := c.log.set
	ctx, cancel := context.WithTimeout(set.ctx, confirmTimeout)
	defer cancel()
	if _, err := stream.Confirm.Call(ctx, set.client.config.Leader, set.owner); err != nil {
		set.endIfFenced(err)
		<-ctx.Done()
		c.askingManager.Store(false)
		return
	}
	c.confirmed.Store(true)
}

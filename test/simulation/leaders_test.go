package simulation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/health"
	rangemanager "strake/internal/partition/manager"
	"strake/internal/rpc"
	streammanager "strake/internal/stream/manager"
	"strake/internal/wait"
)

var coordinatorAddrs = []string{"coordinator1", "coordinator2", "coordinator3"}

// leaders stands in for etcd and its elections.
type leaders struct {
	store     coordinatortest.Memory
	elections int
	processes [3]context.CancelFunc // Each ends the latest process at one address.
	ranges    atomic.Pointer[rangemanager.Manager]
	service   atomic.Pointer[rangemanager.Service]
	syncDelay atomic.Int64 // The most that a slow store adds to each leg of a sync.
	diskDelay atomic.Int64 // What slow disks add to a sync that has something to commit.

	// With serialCommits, what is submitted during a commit waits for it to end and then makes one more, as in etcd.
	serialCommits atomic.Bool

	// changesLeft, if above zero, is how many more changes the term commits before it is lost.
	changesLeft atomic.Int64
}

func (l *leaders) member() int  { return l.elections % len(coordinatorAddrs) }
func (l *leaders) addr() string { return coordinatorAddrs[l.member()] }

// killLeader leaves the cluster without managers.
func (c *cluster) killLeader() {
	if stop := c.leaders.processes[c.leaders.member()]; stop != nil {
		stop()
	}
}

// elect begins a term at the next coordinator. The last leader is not told for
// a while: it goes on answering and commanding, and its syncs hang.
func (c *cluster) elect(lastLingers time.Duration) {
	l := &c.leaders
	if stop := l.processes[l.member()]; stop != nil {
		time.AfterFunc(lastLingers, stop)
	}
	l.elections++
	c.killLeader() // It may still be lingering from a term of its own.
	ctx, stop := context.WithCancel(c.ctx)
	l.processes[l.member()] = stop

	term := &distantTerm{Term: l.store.Begin(c.ctx), c: c, ctx: ctx}
	endpoint, log := c.listen(ctx, l.addr()), c.log.With("node", l.addr())
	detector := health.NewDetector(endpoint, log)
	detector.Start(term)
	streamStandby := streammanager.NewService(streammanager.Config{Endpoint: endpoint, Health: detector, MasterKeys: c.masterKeys.open(), Log: log}).Standby()
	service := rangemanager.NewService(rangemanager.Config{Endpoint: endpoint, Format: endpoint.Format(), Health: detector, WallClock: c.hosts[l.addr()].wallClock, Log: log})
	rangeStandby := service.Standby()
	var streams *streammanager.Manager
	var ranges *rangemanager.Manager
	err := l.store.Load(streamStandby, rangeStandby)
	if err == nil {
		streams, err = streamStandby.Lead(term)
	}
	if err == nil {
		ranges, err = rangeStandby.Lead(term, streams)
	}
	if err != nil {
		c.violation("stored state loads", "%v", err)
		c.FailNow()
	}
	term.started.Store(true)
	l.ranges.Store(ranges)
	l.service.Store(service)
	coordinator.Announce(endpoint, term)
	c.count("terms", 1)
}

// distantTerm is a term whose store is a round trip away.
type distantTerm struct {
	coordinator.Term
	c       *cluster
	ctx     context.Context
	started atomic.Bool // Until then it takes no time, so that an election is one step.

	mu       sync.Mutex
	storedAt time.Time // When slow disks will have all that has been submitted.
}

func (t *distantTerm) Context() context.Context { return t.ctx }

// Submit makes some changes durable early, as a real term may. The rest are lost
// if the term ends before a sync.
func (t *distantTerm) Submit(ops ...coordinator.Op) {
	l := &t.c.leaders
	last := l.changesLeft.Add(-1) == 0
	t.mu.Lock()
	delay := time.Duration(l.diskDelay.Load())
	if left := time.Until(t.storedAt); left <= 0 || !l.serialCommits.Load() {
		t.storedAt = time.Now().Add(delay)
	} else if left <= delay {
		t.storedAt = t.storedAt.Add(delay)
	}
	t.mu.Unlock()
	t.Term.Submit(ops...)
	if last || t.c.dice.oneIn(2) {
		_ = t.Term.Sync(t.ctx)
	}
	if last {
		l.store.Begin(t.ctx)
	}
}

// Sync may commit and yet fail, or succeed after another term has begun.
func (t *distantTerm) Sync(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	if t.awaitDisks(ctx) == nil && t.travel(ctx) == nil && t.Term.Sync(ctx) == nil && t.travel(ctx) == nil {
		return nil
	}
	<-ctx.Done()
	return rpc.Errorf(rpc.Unknown, "term %d could not sync", t.Epoch())
}

func (t *distantTerm) awaitDisks(ctx context.Context) error {
	t.mu.Lock()
	left := time.Until(t.storedAt)
	t.mu.Unlock()
	if left <= 0 {
		return nil
	}
	return wait.Sleep(ctx, left)
}

func (t *distantTerm) travel(ctx context.Context) error {
	if !t.started.Load() {
		return nil
	}
	return wait.Sleep(ctx, t.c.dice.upTo(t.c.Latency+time.Duration(t.c.leaders.syncDelay.Load())))
}

package admission

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/wait"
)

// A tenant gets more only while it holds at most tenantRatio times what would be left free.
const tenantRatio = 3

// For a group that holds little, a tenant may go on to this ratio. See fitsBesideStalled.
const modestGroupRatio = 7

// Besides its size, a pool lends this fraction of it without a lock and without asking to whom. That is
// all that small work pays while little is in hand.
const lendingDivisor = 16

// Pool shares out something that work holds until it is done, such as memory. The more a tenant
// holds, the more it must leave free. So one that holds little always finds room beside one that takes
// all it can, and tenants that all press hard end up with equal shares.
type Pool struct {
	name      string
	size      int64
	lent      atomic.Int64
	overdrawn atomic.Bool // Free is negative.
	halfTaken atomic.Bool // Less than half is free.
	ledger    *ledger

	mu      wait.SpinMutex
	free    int64
	tenants map[string]int64
	sizes   map[tenantSize]int64
	groups  map[group]int64
	flows   map[uint64]int64
	queue   Queue[chan Permit]
	cuts    map[group]func() // See Room.MayBeCut. Each of these groups holds something.
}

type group struct {
	tenant string
	id     uint64
}

// NewPool makes a pool of that size, whose counts are among the controller's Stats.
func (c *Controller) NewPool(name string, size int64) *Pool {
	return &Pool{
		name: name, size: size, ledger: &c.ledger, free: size,
		tenants: map[string]int64{}, sizes: map[tenantSize]int64{}, groups: map[group]int64{}, flows: map[uint64]int64{}, cuts: map[group]func(){},
	}
}

// Size is how much the pool has in all.
func (p *Pool) Size() int64 { return p.size }

// Permit is what some work has of a Pool. The zero Permit is nothing.
type Permit struct {
	pool   *Pool
	tenant string
	group  uint64
	flow   uint64
	amount int64
	size   SizeClass
	lent   bool
}

// TryAcquire is for work that cannot wait, because it has its memory already. No queue then gives each
// flow its turn, so a flow is held to half of what it leaves free.
func (p *Pool) TryAcquire(work Work) (Permit, error) {
	if grant, ok := p.lend(work.Cost); ok {
		return grant, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.fits(&work) && !p.fitsBesideStalled(&work) || work.Flow != 0 && 2*p.flows[work.Flow] > max(0, p.free-work.Cost) {
		p.ledger.record(p.name, &work, 0, ErrOverloaded)
		return Permit{}, ErrOverloaded
	}
	return p.take(&work), nil
}

func (p *Pool) lend(amount int64) (_ Permit, ok bool) {
	if p.lent.Add(amount) <= p.size/lendingDivisor {
		return Permit{pool: p, amount: amount, lent: true}, true
	}
	p.lent.Add(-amount)
	return Permit{}, false
}

func (p *Pool) lendIfModest(work *Work) (_ Permit, ok bool) {
	if work.Size != Small && work.Size != Medium || p.overdrawn.Load() {
		return Permit{}, false
	}
	return p.lend(work.Cost)
}

// AcquireIfFree is Acquire for work that will wait later, if it has to.
func (p *Pool) AcquireIfFree(work Work) (_ Permit, ok bool) {
	if grant, ok := p.lendIfModest(&work); ok {
		return grant, true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wouldOvertake(&work) || !p.fits(&work) {
		return Permit{}, false
	}
	return p.take(&work), true
}

// wouldOvertake reports whether work of the same tenant and SizeClass is waiting.
func (p *Pool) wouldOvertake(work *Work) bool {
	return p.queue.NextIf(func(waiting *Work) bool { return waiting.Tenant == work.Tenant && waiting.Size == work.Size }) != nil
}

// Acquire waits for work's turn, and fails with ErrOverloaded if ctx ends or the work is abandoned first.
func (p *Pool) Acquire(ctx context.Context, work Work) (Permit, error) {
	if grant, ok := p.lendIfModest(&work); ok {
		return grant, nil
	}
	return p.acquire(ctx, work, false)
}

func (p *Pool) acquire(ctx context.Context, work Work, mayCut bool) (Permit, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue.Next() == nil && p.fits(&work) {
		return p.take(&work), nil
	}
	granted := make(chan Permit, 1)
	e := p.queue.Push(work, granted, time.Now())
	p.grant()

	var overdue <-chan time.Time
	if mayCut {
		overdue = time.Tick(cutAfter)
	}
	p.mu.Unlock()
	for waiting := true; waiting; {
		waiting = false
		select {
		case hold := <-granted:
			granted <- hold
		case <-overdue:
			p.cutFor(&work)
			waiting = true
		case <-ctx.Done():
		case <-work.Abandoned:
		}
	}
	p.mu.Lock()

	if len(granted) > 0 { // Perhaps since ctx ended.
		return <-granted, nil
	}
	p.ledger.record(p.name, &work, time.Since(e.Since), ErrOverloaded)
	p.queue.Remove(e)
	p.grant()
	return Permit{}, ErrOverloaded
}

// Release gives back what is held, and leaves nothing.
func (h *Permit) Release() {
	if p := h.pool; h.lent {
		p.lent.Add(-h.amount)
	} else if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count(*h, -h.amount)
		p.grant()
	}
	*h = Permit{}
}

// fits lets anything into an empty pool, or work larger than the pool could never be done.
func (p *Pool) fits(work *Work) bool {
	held := p.tenants[work.Tenant]
	if work.sparing {
		held = max(held, work.Cost)
	}
	return p.free == p.size || held <= tenantRatio*(p.free-work.Cost) || p.fitsBesideOtherSizes(work)
}

// fitsBesideOtherSizes keeps a tenant's slow clients from shutting out its requests of other sizes.
func (p *Pool) fitsBesideOtherSizes(work *Work) bool {
	own := p.sizes[tenantSize{work.Tenant, work.Size}]
	return work.Size != 0 && own < p.tenants[work.Tenant] && own < p.leftPastShare(work)
}

// leftPastShare is what work's tenant could still take after it, before it reached modestGroupRatio. Past the
// tenant's share, a part of its work may hold that much. So each part that presses hard leaves half to the rest.
func (p *Pool) leftPastShare(work *Work) int64 {
	return (modestGroupRatio*(p.free-work.Cost) - p.tenants[work.Tenant]) / (modestGroupRatio + 1)
}

// fitsBesideStalled keeps a range whose commands do not end from shutting out its tenant's other ranges.
func (p *Pool) fitsBesideStalled(work *Work) bool {
	return work.Class == Command && p.groups[group{work.Tenant, work.Group}] < p.leftPastShare(work)
}

// grant does not let a tenant's lesser work overtake that of its SizeClass whose turn it is, which would starve that.
func (p *Pool) grant() {
	for e := p.queue.NextIf(p.fits); e != nil; e = p.queue.NextIf(p.fits) {
		e.Value <- p.take(&e.Work)
		p.ledger.record(p.name, &e.Work, time.Since(e.Since), nil)
		p.queue.Take(e)
	}
}

func (p *Pool) take(work *Work) Permit {
	h := Permit{pool: p, tenant: work.Tenant, group: work.Group, flow: work.Flow, amount: work.Cost, size: work.Size}
	p.count(h, h.amount)
	return h
}

func (p *Pool) count(h Permit, change int64) {
	p.free -= change
	p.overdrawn.Store(p.free < 0)
	p.halfTaken.Store(p.free < p.size/2)
	add(p.tenants, h.tenant, change)
	add(p.groups, group{h.tenant, h.group}, change)
	if h.size != 0 {
		add(p.sizes, tenantSize{h.tenant, h.size}, change)
	}
	if h.flow != 0 {
		add(p.flows, h.flow, change)
	}
	if g := (group{h.tenant, h.group}); len(p.cuts) > 0 && p.groups[g] == 0 {
		delete(p.cuts, g)
	}
}

func add[K comparable](held map[K]int64, key K, amount int64) {
	if total := held[key] + amount; total == 0 {
		delete(held, key)
	} else {
		held[key] = total
	}
}

package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A tenant gets more only while it holds at most tenantRatio times what would be left free.
const tenantRatio = 3

// A pool lends this fraction of its size besides, without asking to whom.
const lendingDivisor = 16

// Pool shares out something that work holds until it is done, such as memory. The more a tenant
// holds, the more it must leave free. So one that holds little always finds room beside one that takes
// all it can, and tenants that all press hard end up with equal shares.
type Pool struct {
	name string
	size int64
	lent atomic.Int64

	mu      sync.Mutex
	free    int64
	tenants map[string]int64
	flows   map[uint64]int64
	queue   Queue[chan struct{}]
	ledger  ledger
}

// NewPool makes a pool of that size, whose counts are among the controller's Stats.
func (c *Controller) NewPool(name string, size int64) *Pool {
	p := &Pool{name: name, size: size, free: size, tenants: map[string]int64{}, flows: map[uint64]int64{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pools = append(c.pools, p)
	return p
}

// Borrow takes no lock and needs no tenant, and is all that small work pays while little is in hand.
// If it fails, the caller describes its work to TryAcquire. If it succeeds, Repay follows.
func (p *Pool) Borrow(amount int64) bool {
	if p.lent.Add(amount) > p.size/lendingDivisor {
		p.Repay(amount)
		return false
	}
	return true
}

// Repay gives back what was borrowed.
func (p *Pool) Repay(amount int64) { p.lent.Add(-amount) }

// TryAcquire is for work that cannot wait, because it has its memory already. No queue then gives each
// flow its turn, so a flow is held to half of what it leaves free.
func (p *Pool) TryAcquire(work Work) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.fits(&work) || work.Flow != 0 && 2*p.flows[work.Flow] > max(0, p.free-work.Cost) {
		p.ledger.record(&work, 0, false)
		return false
	}
	p.count(&work, +1)
	return true
}

// Acquire waits for work's turn, and fails with ErrOverloaded if ctx ends or the work is abandoned first.
func (p *Pool) Acquire(ctx context.Context, work Work) error {
	p.mu.Lock()
	if p.queue.Next() == nil && p.fits(&work) {
		p.count(&work, +1)
		p.mu.Unlock()
		return nil
	}
	granted := make(chan struct{})
	e := p.queue.Push(work, granted, time.Now())
	p.grant()
	p.mu.Unlock()

	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	case <-work.Abandoned:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-granted: // At the last moment.
		return nil
	default:
	}
	p.ledger.record(&work, time.Since(e.Since), false)
	p.queue.Remove(e)
	p.grant()
	return ErrOverloaded
}

// Release gives back work's cost.
func (p *Pool) Release(work Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(&work, -1)
	p.grant()
}

// fits lets anything into an empty pool, or work larger than the pool could never be done.
func (p *Pool) fits(work *Work) bool {
	return p.free == p.size || p.tenants[work.Tenant] <= tenantRatio*(p.free-work.Cost)
}

// grant does not let a tenant's lesser work overtake the work whose turn it is, which would starve that.
func (p *Pool) grant() {
	for e := p.queue.NextIf(p.fits); e != nil; e = p.queue.NextIf(p.fits) {
		p.count(&e.Work, +1)
		p.ledger.record(&e.Work, time.Since(e.Since), true)
		close(p.queue.Take(e))
	}
}

func (p *Pool) count(work *Work, sign int64) {
	p.free -= sign * work.Cost
	add(p.tenants, work.Tenant, sign*work.Cost)
	if work.Flow != 0 {
		add(p.flows, work.Flow, sign*work.Cost)
	}
}

func add[K comparable](held map[K]int64, key K, amount int64) {
	if total := held[key] + amount; total == 0 {
		delete(held, key)
	} else {
		held[key] = total
	}
}

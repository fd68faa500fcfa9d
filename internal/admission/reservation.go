package admission

import (
	"cmp"
	"context"
	"time"
)

// cutAfter is how long work waits for a Reservation before a heavier tenant is made to give one up, and then another.
const cutAfter = 2 * time.Second

// asRoom caps what work takes of the pool, so that three of the largest fit and leave some free. One that needed all
// would wait until every other tenant had nothing. So a pool may be overdrawn by what those few need beyond that.
func (p *Pool) asRoom(work Work) Work {
	const largest = 3
	work.Cost, work.sparing = min(work.Cost, p.size*tenantRatio/(largest*tenantRatio+1)), true
	return work
}

// Reservation is memory from a Pool for work that learns only as it goes how much it needs. It waits only while it
// holds nothing, so no two wait for each other. It has no lock, and the zero Reservation is empty.
type Reservation struct {
	hold  Permit
	bytes int64
}

// Bytes is how much its work may use.
func (r *Reservation) Bytes() int64 { return r.bytes }

// AwaitReservation is Acquire for a Reservation of work.Cost.
func (p *Pool) AwaitReservation(ctx context.Context, work Work) (Reservation, error) {
	capped := p.asRoom(work)
	hold, err := p.acquire(ctx, capped, capped.Tenant != Anonymous)
	if err != nil {
		return Reservation{}, err
	}
	return Reservation{hold, work.Cost}, nil
}

// MayBeCut is for work that keeps r for long, and can be broken off without harm. Until its group holds nothing,
// the pool may call cut, more than once. That must not block, and must soon lead to r being given back.
// What is lent is never cut, since it takes nothing that others could wait for.
func (r *Reservation) MayBeCut(cut func()) {
	if p := r.hold.pool; r.hold.amount > 0 && !r.hold.lent {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.cuts[group{r.hold.tenant, r.hold.group}] = cut
	}
}

// cutFor breaks off the largest work of the heaviest tenant, if work does not fit and its tenant would still be lighter
// with it. So no two tenants cut each other in turn. All who wait choose the same, until that has been given back.
func (p *Pool) cutFor(work *Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var most int64
	for _, held := range p.tenants {
		most = max(most, held)
	}
	if p.fits(work) || p.tenants[work.Tenant]+work.Cost >= most {
		return
	}
	var chosen group
	var cut func()
	for g := range p.cuts {
		if p.tenants[g.tenant] == most && (cut == nil || cmp.Or(cmp.Compare(p.groups[g], p.groups[chosen]), cmp.Compare(g.id, chosen.id)) > 0) {
			chosen, cut = g, p.cuts[g]
		}
	}
	if cut != nil {
		cut()
	}
}

// Grow makes r at least work.Cost in all, if that needs no wait. Only work that has begun goes before its tenant's queue.
func (p *Pool) Grow(r *Reservation, work Work) bool { return p.grow(r, work, false) }

// GrowIfIdle is Grow for memory that may not be needed. It leaves half of the pool free.
func (p *Pool) GrowIfIdle(r *Reservation, work Work) bool { return p.grow(r, work, true) }

func (p *Pool) grow(r *Reservation, work Work, ifIdle bool) bool {
	bytes := work.Cost
	if bytes <= r.bytes {
		return true
	}
	if r.bytes == 0 && !p.halfTaken.Load() { // Then nobody is waiting.
		if grant, ok := p.lendIfModest(&work); ok {
			*r = Reservation{grant, bytes}
			return true
		}
	}
	var counted Permit
	if r.bytes > 0 && !r.hold.lent {
		counted = r.hold
		work.Tenant, work.Group, work.Flow = counted.tenant, counted.group, counted.flow
	}
	work = p.asRoom(work)
	work.Cost -= counted.amount
	p.mu.Lock()
	defer p.mu.Unlock()
	overtakes := r.bytes == 0 && p.wouldOvertake(&work) || ifIdle && p.queue.Next() != nil
	if work.Cost > 0 && (!p.fits(&work) || overtakes || ifIdle && p.free-work.Cost < p.size/2) {
		return false
	}
	work.Cost += counted.amount
	hold := p.take(&work) // All of it counts in its new SizeClass.
	p.count(counted, -counted.amount)
	if r.hold.lent {
		r.hold.Release()
	}
	*r = Reservation{hold, bytes}
	return true
}

// Shrink gives back all but so many bytes.
func (r *Reservation) Shrink(bytes int64) {
	if bytes >= r.bytes {
		return
	}
	surplus := r.hold
	surplus.amount -= bytes
	if surplus.amount > 0 {
		r.hold.amount = bytes
		surplus.Release()
	}
	r.bytes = bytes
}

package admission

import "context"

// asRoom caps what work takes of the pool, so that three of the largest fit and leave some free. One that needed all
// would wait until every other tenant had nothing. So a pool may be overdrawn by what those few need beyond that.
func (p *Pool) asRoom(work Work) Work {
	const largest = 3
	work.Cost, work.sparing = min(work.Cost, p.size*tenantRatio/(largest*tenantRatio+1)), true
	return work
}

// Room is memory from a Pool for work that learns only as it goes how much it needs. It waits only while it
// holds nothing, so no two wait for each other. It has no lock, and the zero Room is empty.
type Room struct {
	hold  Hold
	bytes int64
}

// Bytes is how much its work may use.
func (r *Room) Bytes() int64 { return r.bytes }

// AwaitRoom is Acquire for a Room of work.Cost.
func (p *Pool) AwaitRoom(ctx context.Context, work Work) (Room, error) {
	hold, err := p.Acquire(ctx, p.asRoom(work))
	if err != nil {
		return Room{}, err
	}
	return Room{hold, work.Cost}, nil
}

// Grow makes r at least work.Cost in all, if that needs no wait. Only work that has begun goes before its tenant's queue.
func (p *Pool) Grow(r *Room, work Work) bool { return p.grow(r, work, false) }

// GrowIfIdle is Grow for memory that may not be needed. It leaves half of the pool free.
func (p *Pool) GrowIfIdle(r *Room, work Work) bool { return p.grow(r, work, true) }

func (p *Pool) grow(r *Room, work Work, ifIdle bool) bool {
	bytes := work.Cost
	if bytes <= r.bytes {
		return true
	}
	if r.bytes > 0 {
		work.Tenant, work.Group, work.Flow = r.hold.tenant, r.hold.group, r.hold.flow
	}
	work = p.asRoom(work)
	work.Cost -= r.hold.amount
	p.mu.Lock()
	defer p.mu.Unlock()
	overtakes := p.queue.NextIf(func(waiting *Work) bool { return ifIdle || waiting.Tenant == work.Tenant }) != nil
	if work.Cost > 0 && (!p.fits(&work) || overtakes && (r.bytes == 0 || ifIdle) || ifIdle && p.free-work.Cost < p.size/2) {
		return false
	}
	hold := p.take(&work)
	hold.amount += r.hold.amount
	*r = Room{hold, bytes}
	return true
}

// Shrink gives back all but so many bytes.
func (r *Room) Shrink(bytes int64) {
	if bytes >= r.bytes {
		return
	}
	surplus := r.hold
	if surplus.amount -= bytes; surplus.amount > 0 {
		r.hold.amount = bytes
		surplus.Release()
	}
	r.bytes = bytes
}

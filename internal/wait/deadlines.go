package wait

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"strake/internal/limits"
)

// deadlineGrain is how far apart requests may arrive and share a deadline.
const deadlineGrain = limits.DeadlineGrain

// Deadlines gives requests a time limit without giving each a timer.
type Deadlines struct {
	Limit  time.Duration
	Parent context.Context // If it is set, every context also ends with it.

	current atomic.Pointer[cohort]
}

// cohort is the requests that arrived within deadlineGrain of start.
type cohort struct {
	start  time.Time
	ctx    context.Context
	cancel context.CancelFunc
}

// AllPassed reports whether every context that it has given out has ended.
func (d *Deadlines) AllPassed() bool {
	latest := d.current.Load()
	return latest == nil || latest.ctx.Err() != nil
}

// From returns a context that ends Limit after now, give or take deadlineGrain. Now may be in the past.
func (d *Deadlines) From(now time.Time) context.Context {
	for {
		old := d.current.Load()
		if old != nil && now.Sub(old.start).Abs() < deadlineGrain {
			return old.ctx
		}
		fresh := &cohort{start: now}
		fresh.ctx, fresh.cancel = context.WithDeadline(cmp.Or(d.Parent, context.Background()), now.Add(d.Limit))
		if old != nil && now.Before(old.start) || d.current.CompareAndSwap(old, fresh) {
			return fresh.ctx
		}
		fresh.cancel()
	}
}

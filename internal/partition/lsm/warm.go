package lsm

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Warm loads indexes and filters, newest first, as far as they fit in half of the cache.
func (t *Tree) Warm(ctx context.Context) error {
	v, _ := t.pin(&t.applied)
	defer v.unpin()
	const tablesAtOnce = 8
	var loaded atomic.Int64
	var group errgroup.Group
	group.SetLimit(tablesAtOnce)
	for _, r := range v.runs {
		for _, w := range r.windows {
			group.Go(func() error {
				if loaded.Load() >= t.storage.Cache.Capacity()/2 {
					return nil
				}
				bytes, err := w.table.Warm(ctx, w.Interval)
				loaded.Add(bytes)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	t.measure(ctx)
	return nil
}

// measure settles the sizes of newly clipped windows. Guesses will do, so an
// error only ends it early, and the next call tries again.
func (t *Tree) measure(ctx context.Context) {
	v, _ := t.pin(&t.applied)
	defer v.unpin()
	changed, failed := false, false
	for _, r := range v.runs {
		for _, w := range r.windows {
			if !failed && !w.measured.Load() {
				failed = w.measure(ctx) != nil
				changed = changed || !failed
			}
		}
	}
	if changed {
		t.mu.Lock()
		defer t.mu.Unlock()
		current := t.view.Load()
		t.publish(current.buffers, current.runs)
	}
}

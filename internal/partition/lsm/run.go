package lsm

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

// window shows the rows of a table that lie in an interval, whose End is never empty.
type window struct {
	keys.Interval
	table    *sstable.Table
	clipped  bool         // Whether the table may have rows outside the interval.
	bytes    atomic.Int64 // How much of the table lies inside.
	measured atomic.Bool  // Whether bytes is better than a guess.
}

func newWindow(table *sstable.Table, interval keys.Interval, clipped bool, bytes int64, measured bool) *window {
	w := &window{Interval: interval, table: table, clipped: clipped}
	w.bytes.Store(bytes)
	w.measured.Store(measured)
	return w
}

// appendClipped appends the part of w that lies within an interval, if there is any.
func appendClipped(windows []*window, w *window, within keys.Interval) []*window {
	part := w.Intersect(within)
	switch {
	case part.Empty():
		return windows
	case bytes.Equal(part.Start, w.Start) && bytes.Equal(part.End, w.End):
		return append(windows, w)
	}
	return append(windows, newWindow(w.table, part, true, w.bytes.Load()/2, false))
}

// measure replaces a guess at the window's size with the sum of its blocks.
func (w *window) measure(ctx context.Context) error {
	var total int64
	if err := w.table.EachBlock(ctx, w.Interval, func(_ []byte, bytes int64) { total += bytes }); err != nil {
		return err
	}
	w.bytes.Store(total)
	w.measured.Store(true)
	return nil
}

// run is a sorted list of disjoint windows.
type run struct {
	windows []*window
	id      uint64 // Higher in newer runs. It has no meaning outside this Tree.

	// deadBytes estimates what merging the run with all newer ones would free.
	deadBytes int64
}

// from returns the windows that end after key.
func from(windows []*window, key []byte) []*window {
	return windows[sort.Search(len(windows), func(i int) bool { return bytes.Compare(key, windows[i].End) < 0 }):]
}

// windowAt returns the window that contains key, or nil.
func (r run) windowAt(key []byte) *window {
	if rest := from(r.windows, key); len(rest) > 0 && bytes.Compare(rest[0].Start, key) <= 0 {
		return rest[0]
	}
	return nil
}

func (r run) overlapping(within keys.Interval) []*window {
	rest := from(r.windows, within.Start)
	return rest[:sort.Search(len(rest), func(i int) bool { return !within.EndsAfter(rest[i].Start) })]
}

// replace returns the run with other windows in place of what it had in an interval.
func (r run) replace(within keys.Interval, others []*window) run {
	windows := make([]*window, 0, len(r.windows)+len(others)+1)
	rest := from(r.windows, within.Start)
	windows = append(windows, r.windows[:len(r.windows)-len(rest)]...)
	if len(rest) > 0 && len(within.Start) > 0 {
		windows = appendClipped(windows, rest[0], keys.Interval{End: within.Start})
	}
	windows = append(windows, others...)
	rest = from(rest, within.End)
	if len(rest) > 0 && len(within.End) > 0 {
		windows = append(appendClipped(windows, rest[0], keys.Interval{Start: within.End}), rest[1:]...)
	}
	r.windows = windows
	return r
}

func (r run) bytes() (total int64) {
	for _, w := range r.windows {
		total += w.bytes.Load()
	}
	return total
}

func (r run) shape() runShape {
	shape := runShape{bytes: r.bytes()}
	shape.deadBytes = min(r.deadBytes, 2*shape.bytes) // Tombstones in newer runs count too.
	var previous TableID
	for _, w := range r.windows {
		if !w.clipped {
			continue
		}
		if shape.clippedWindows == 0 || w.table.ID != previous {
			shape.clippedBytes += w.table.Bytes
		}
		shape.clippedBytes -= w.bytes.Load()
		shape.clippedWindows++
		previous = w.table.ID
	}
	shape.clippedBytes = max(shape.clippedBytes, 0)
	return shape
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

func cloneInterval(i keys.Interval) keys.Interval {
	both := slices.Concat(i.Start, i.End)
	return keys.Interval{Start: both[:len(i.Start):len(i.Start)], End: both[len(i.Start):]}
}

// successor returns the least key above key.
func successor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

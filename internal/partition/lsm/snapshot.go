package lsm

import (
	"context"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

// Snapshot is a tree as of one batch. Its tables stay pinned until Release.
type Snapshot struct {
	ctx  context.Context
	tree *Tree
	view *view
	seq  uint64

	lastIterator *Iterator // Release recycles it and those before it.
}

// Durable returns a snapshot of the durable batches, which reads under ctx.
func (t *Tree) Durable(ctx context.Context) Snapshot {
	v, seq := t.pin(&t.durable)
	return Snapshot{ctx: ctx, tree: t, view: v, seq: seq}
}

// Latest returns a snapshot of all applied batches, which reads under ctx.
func (t *Tree) Latest(ctx context.Context) Snapshot {
	v, seq := t.pin(&t.applied)
	return Snapshot{ctx: ctx, tree: t, view: v, seq: seq}
}

// Seq is the last batch that the snapshot shows, or zero if it shows only what the tree was opened with.
func (s *Snapshot) Seq() uint64 { return s.seq }

// Release ends the use of the snapshot and its iterators. It does nothing to a
// Snapshot that is zero or already released.
func (s *Snapshot) Release() {
	if s.view != nil {
		s.view.unpin()
		s.view = nil
	}
	for s.lastIterator != nil {
		it := s.lastIterator
		s.lastIterator = it.snapshot.lastIterator
		it.merger.reset()
		*it = Iterator{merger: it.merger, bounds: it.bounds[:0]}
		iterators.Put(it)
	}
}

// Get returns key's value, which is read-only and valid for good.
func (s *Snapshot) Get(key []byte) (value []byte, found bool, err error) {
	hash := sstable.Hash(key)
	for _, b := range s.view.buffers {
		if value, found := b.rows.Get(s.seq, key, hash); found {
			return value, value != nil, nil
		}
	}
	for i := range s.view.runs {
		s.view.runs[i].filter.Fetch(hash)
	}
	for _, r := range s.view.runs {
		if !r.filter.Admits(hash) {
			continue
		}
		if w := r.windowAt(key); w != nil {
			if value, found, err := w.table.Get(s.ctx, key, hash); found || err != nil {
				if w.outside.isPointer(value) {
					value, err = s.tree.values.get(s.ctx, w.outside, key, value)
					return value, err == nil, err
				}
				return w.outside.untagged(value), value != nil, err
			}
		}
	}
	return nil, false, nil
}

// Scan returns an iterator that is just before the first row within an interval.
func (s *Snapshot) Scan(within keys.Interval) *Iterator {
	return s.iterate(within, sstable.AccessFor(within))
}

// Sweep is Scan for background work: it reads far ahead, and caches no blocks.
func (s *Snapshot) Sweep(within keys.Interval) *Iterator {
	it := s.iterate(within, sstable.Access{Bulk: true})
	it.slicer.yield = s.tree.compactionYield
	return it
}

// SweepInline is Sweep, but may pass over rows whose values Config.MaySeparate accepts.
func (s *Snapshot) SweepInline(within keys.Interval) *Iterator {
	it := s.Sweep(within)
	it.inlineOnly = true
	return it
}

func (s *Snapshot) iterate(within keys.Interval, access sstable.Access) *Iterator {
	it := iterators.Get().(*Iterator)
	within = within.Intersect(s.tree.bounds)
	it.bounds = append(append(it.bounds, within.Start...), within.End...)
	within = keys.Interval{Start: it.bounds[:len(within.Start)], End: it.bounds[len(within.Start):]}
	it.snapshot, it.within, it.target, it.mustSeek = *s, within, within.Start, true
	it.merger.atOnce = s.tree.values.atOnce
	s.lastIterator = it
	if !within.Empty() {
		it.discarded = maskFor(s.view.buffers, s.seq, within)
		it.merger.addBuffers(s.view.buffers, s.seq, access.OnePartition)
		it.merger.addRuns(s.ctx, s.view.runs, within, access)
	}
	return it
}

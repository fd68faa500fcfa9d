package lsm

import (
	"bytes"
	"context"
	"sync"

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
	for _, r := range s.view.runs {
		if w := r.windowAt(key); w != nil {
			if value, found, err := w.table.Get(s.ctx, key, hash); found || err != nil {
				return value, value != nil, err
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
	return s.iterate(within, sstable.Access{Bulk: true})
}

func (s *Snapshot) iterate(within keys.Interval, access sstable.Access) *Iterator {
	it := iterators.Get().(*Iterator)
	within = within.Intersect(s.tree.bounds)
	it.bounds = append(append(it.bounds, within.Start...), within.End...)
	within = keys.Interval{Start: it.bounds[:len(within.Start)], End: it.bounds[len(within.Start):]}
	it.snapshot, it.within, it.target, it.mustSeek = *s, within, within.Start, true
	s.lastIterator = it
	if !within.Empty() {
		it.discarded = maskFor(s.view.buffers, s.seq, within)
		it.merger.addBuffers(s.view.buffers, s.seq, access.OnePartition)
		it.merger.addRuns(s.ctx, s.view.runs, within, access)
	}
	return it
}

var iterators = sync.Pool{New: func() any { return new(Iterator) }}

// Iterator walks forward through a snapshot's rows.
type Iterator struct {
	snapshot  Snapshot
	within    keys.Interval
	bounds    []byte // Holds within.
	merger    merger
	discarded mask
	pacer     pacer
	onRow     bool   // Whether the merger is at a row that Next has returned.
	mustSeek  bool   // Whether the next row must be at or after target.
	target    []byte // Owned by the iterator.
	gapStart  []byte // The first of the tombstones being passed.
}

// SkipTo makes the following Next land at or after key. It never moves back.
func (it *Iterator) SkipTo(key []byte) {
	if bytes.Compare(key, it.target) > 0 {
		it.target, it.mustSeek = bytes.Clone(key), true
	}
}

// Next moves to the next row, and reports whether there is one.
func (it *Iterator) Next() bool {
	m := &it.merger
	if it.onRow && (!it.mustSeek || bytes.Compare(it.target, m.key()) <= 0) {
		m.next()
	} else if it.mustSeek {
		m.seek(it.target)
	}
	it.mustSeek = false
	it.onRow = it.settle()
	if !it.onRow {
		m.heads = m.heads[:0]
	}
	return it.onRow
}

// settle moves past tombstones and discarded keys, and reports whether a row is left.
func (it *Iterator) settle() bool {
	m := &it.merger
	for tombstones := 0; m.valid() && it.within.EndsAfter(m.key()); {
		if end, hidden := it.discarded.hides(m.key()); hidden {
			if len(end) == 0 {
				return false
			}
			m.seek(end)
			tombstones = 0
			continue
		}
		m.err = it.pacer.step(it.snapshot.ctx, 0)
		if m.value() != nil {
			return m.err == nil
		}
		if tombstones%minGapTombstones == 0 && it.leapGap(tombstones > 0) {
			tombstones = 0
			continue
		}
		m.next()
		tombstones++
	}
	return false
}

// leapGap is called at a tombstone. It reports the tombstones since the last call
// as a gap, if they led straight here, and then leaps any gap that it is in.
func (it *Iterator) leapGap(continuing bool) bool {
	gaps, key := &it.snapshot.tree.gaps, it.merger.key()
	if continuing {
		gaps.record(&it.snapshot, keys.Interval{Start: it.gapStart, End: key})
	}
	if end := gaps.endOf(key, it.snapshot.seq); end != nil {
		it.merger.seek(end)
		return true
	}
	it.gapStart = append(it.gapStart[:0], key...)
	return false
}

// Key returns the current key, which is read-only and valid until the next Next, or Release.
func (it *Iterator) Key() []byte { return it.merger.key() }

// Value returns the current value, which is read-only and valid until Release.
func (it *Iterator) Value() []byte { return it.merger.value() }

// Err is what made Next return false, if it was not the end.
func (it *Iterator) Err() error { return it.merger.err }

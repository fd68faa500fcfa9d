package lsm

import (
	"bytes"
	"slices"
	"sort"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

// run is a sorted list of disjoint windows.
type run struct {
	windows []*window
	id      uint64 // Higher in newer runs. It has no meaning outside this Tree.

	// filter covers all of a run that this Tree has flushed, until a compaction adds to it. Most reads pass such runs by.
	filter sstable.Filter

	// deadBytes estimates what rewriting the run would free: rows that newer runs hide, and
	// tombstones that hide nothing any more.
	deadBytes int64
}

// windowAt returns the window that contains key, or nil.
func (r run) windowAt(key []byte) *window {
	if rest := windowsFrom(r.windows, key); len(rest) > 0 && bytes.Compare(rest[0].Start, key) <= 0 {
		return rest[0]
	}
	return nil
}

func (r run) overlapping(within keys.Interval) []*window {
	rest := windowsFrom(r.windows, within.Start)
	return rest[:sort.Search(len(rest), func(i int) bool { return !within.EndsAfter(rest[i].Start) })]
}

// replace returns the run with other windows in place of what it had in an interval.
func (r run) replace(within keys.Interval, others []*window) run {
	windows := make([]*window, 0, len(r.windows)+len(others)+1)
	rest := windowsFrom(r.windows, within.Start)
	windows = append(windows, r.windows[:len(r.windows)-len(rest)]...)
	if len(rest) > 0 && len(within.Start) > 0 {
		windows = appendClipped(windows, rest[0], keys.Interval{End: within.Start})
	}
	windows = append(windows, others...)
	rest = windowsFrom(rest, within.End)
	if len(rest) > 0 && len(within.End) > 0 {
		windows = append(appendClipped(windows, rest[0], keys.Interval{Start: within.End}), rest[1:]...)
	}
	r.windows = windows
	if len(others) > 0 {
		r.filter = sstable.Filter{}
	}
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
	shape.deadBytes = min(r.deadBytes, shape.bytes)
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

func (r run) hasPointers() bool { return slices.ContainsFunc(r.windows, (*window).hasPointers) }

func (w *window) hasPointers() bool { return len(w.outside.uses()) > 0 }

package partition

import (
	"bytes"
	"slices"
	"sort"

	"strake/internal/partition/keys"
)

// Bounded is an entry of a Map.
type Bounded interface{ Interval() keys.Interval }

// Map is entries that cover the key space in order, or none at all.
type Map[T Bounded] []T

// Find returns the index of the entry that contains key. The map must not be empty.
func (m Map[T]) Find(key []byte) int {
	return sort.Search(len(m)-1, func(i int) bool { return m[i].Interval().EndsAfter(key) })
}

// Overlapping returns the indexes, from first up to but excluding end, of the
// entries that overlap within.
func (m Map[T]) Overlapping(within keys.Interval) (first, end int) {
	if len(m) == 0 {
		return 0, 0
	}
	return m.Find(within.Start), sort.Search(len(m), func(i int) bool { return !within.EndsAfter(m[i].Interval().Start) })
}

// Replace puts a run of adjacent entries in place of those that it overlaps,
// and returns those. It reuses the map's memory.
func (m *Map[T]) Replace(run []T) (replaced []T) {
	first, end := m.Overlapping(Span(run))
	replaced = slices.Clone((*m)[first:end])
	*m = slices.Replace(*m, first, end, run...)
	return replaced
}

// Covers reports whether the map has neither a hole nor an overlap.
func (m Map[T]) Covers() bool { return len(m) > 0 && Fills(m, keys.Interval{}) }

// Fills reports whether run, which must not be empty, divides exactly the given
// interval. A map that is changed only by runs which fill what they replace need
// never be checked as a whole again.
func Fills[T Bounded](run []T, whole keys.Interval) bool {
	next := whole.Start
	for i, entry := range run {
		bounds := entry.Interval()
		if !bytes.Equal(bounds.Start, next) || bounds.Empty() || (i > 0 && len(next) == 0) {
			return false
		}
		next = bounds.End
	}
	return bytes.Equal(next, whole.End)
}

// Span returns the interval from the start of a run to its end.
func Span[T Bounded](run []T) keys.Interval {
	return keys.Interval{Start: run[0].Interval().Start, End: run[len(run)-1].Interval().End}
}

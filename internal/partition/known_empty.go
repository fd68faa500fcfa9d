package partition

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"strake/internal/partition/keys"
)

// maxEmptyIntervals is above the number of commands in which any range can be read.
const maxEmptyIntervals = 4096

// Interest stands for the rows that a search is for. It is comparable, and an application has only a few.
type Interest interface {
	// MayReveal reports whether putting or deleting any key could make such a row of it, or of an earlier one of its partition key.
	MayReveal(key []byte, deletes bool) bool
}

// EmptyInterval is one that is known to have no row of some Interest, since it has been given to Tx.NoteEmpty.
type EmptyInterval struct {
	keys.Interval
	Since uint64 // The first record after which it is known to be so.
	id    uint64 // Random, so that no other owner's or later note has it.
}

// EmptyIntervals has the intervals of each interest in order, each with an end. None overlaps another of its interest.
type EmptyIntervals map[Interest][]*EmptyInterval

// searchEmpty returns the place of the first interval that ends after key.
func searchEmpty(set []*EmptyInterval, key []byte) int {
	return sort.Search(len(set), func(i int) bool { return set[i].EndsAfter(key) })
}

// Past implements Tx.PastEmpty for a snapshot that ends with that record.
func (s EmptyIntervals) Past(of Interest, key []byte, sequence uint64) []byte {
	set := s[of]
	for i := searchEmpty(set, key); i < len(set) && set[i].Contains(key) && set[i].Since <= sequence; i++ {
		key = set[i].End
	}
	return key
}

// Identity is what Tx.NoteEmpty returns for a snapshot that ends with that record.
func (s EmptyIntervals) Identity(of Interest, within keys.Interval, sequence uint64) (sum uint64) {
	if within.EndsAfter(s.Past(of, within.Start, sequence)) {
		return rand.Uint64()
	}
	set := s[of]
	for i := searchEmpty(set, within.Start); i < len(set) && within.EndsAfter(set[i].Start); i++ {
		sum += set[i].id
	}
	return sum
}

// Add takes the parts of an interval that the set lacks. Each counts once the caller has set its Since.
func (s *EmptyIntervals) Add(of Interest, within keys.Interval) (added []*EmptyInterval) {
	if *s == nil {
		*s = EmptyIntervals{}
	}
	if len((*s)[of]) >= maxEmptyIntervals {
		delete(*s, of)
	}
	for start := s.Past(of, within.Start, math.MaxUint64); within.EndsAfter(start); start = s.Past(of, start, math.MaxUint64) {
		set, end := (*s)[of], within.End
		i := searchEmpty(set, start)
		if i < len(set) && within.EndsAfter(set[i].Start) {
			end = set[i].Start
		}
		part := &EmptyInterval{keys.Interval{Start: bytes.Clone(start), End: bytes.Clone(end)}, math.MaxUint64, rand.Uint64()}
		(*s)[of], added = slices.Insert(set, i, part), append(added, part)
	}
	return added
}

// NoteWrite drops the intervals that a put or a delete may end.
func (s EmptyIntervals) NoteWrite(key []byte, deletes bool) {
	for of := range s {
		if of.MayReveal(key, deletes) {
			s.Forget(of, keys.Boundary(key), key)
		}
	}
}

// Forget drops the intervals that have any key from first through last.
func (s EmptyIntervals) Forget(of Interest, first, last []byte) {
	set := s[of]
	from := searchEmpty(set, first)
	to := from
	for to < len(set) && bytes.Compare(set[to].Start, last) <= 0 {
		to++
	}
	if to-from == len(set) {
		delete(s, of)
	} else if from < to {
		s[of] = slices.Delete(set, from, to)
	}
}

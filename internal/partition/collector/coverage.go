package collector

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"strake/internal/stream"
)

const (
	// An extent's runs stay apart where they touch until it has so many, so that a few spans can be counted.
	manyRuns = 4 * fewSpans

	// Runs are packed once they are at least minLooseRuns, and take 1/looseDivisor as much memory as the packed ones.
	minLooseRuns, looseDivisor = 8, 8

	runBytes, runSetBytes = 16, 128
)

// coverage is the stored bytes that some spans cover, by extent. It takes a few bytes of
// memory for each gap between them, however many spans there are.
type coverage struct {
	extents     map[stream.ExtentID]*runSet
	memoryBytes int
}

func (c *coverage) add(span stream.Span) {
	c.change(span.Extent, func(set *runSet) { set.add(run{span.Offset, span.End()}) })
}

func (c *coverage) change(id stream.ExtentID, change func(*runSet)) {
	set := c.extents[id]
	if set == nil {
		set = new(runSet)
		c.put(id, set)
	}
	c.memoryBytes -= set.memoryBytes()
	change(set)
	c.memoryBytes += set.memoryBytes()
}

func (c *coverage) put(id stream.ExtentID, set *runSet) {
	if c.extents == nil {
		c.extents = map[stream.ExtentID]*runSet{}
	}
	c.extents[id] = set
	c.memoryBytes += set.memoryBytes()
}

// take adds all that other covers, and leaves that empty.
func (c *coverage) take(other *coverage) {
	for id, taken := range other.extents {
		if c.extents[id] == nil {
			c.put(id, taken)
		} else {
			c.change(id, func(set *runSet) { set.addAll(taken) })
		}
		delete(other.extents, id)
	}
	*other = coverage{}
}

// forgetFrom forgets an extent, and all that have higher IDs.
func (c *coverage) forgetFrom(first stream.ExtentID) {
	for id, set := range c.extents {
		if id >= first {
			c.memoryBytes -= set.memoryBytes()
			delete(c.extents, id)
		}
	}
}

// liveness is what is covered of one extent.
type liveness struct {
	bytes int64
	spans int // Those that overlap count as one. It is exact up to manyRuns.
}

func (c *coverage) of(id stream.ExtentID) liveness {
	c.change(id, (*runSet).pack)
	return c.extents[id].liveness
}

// run is a stretch of an extent, in stored bytes.
type run struct{ start, end int64 }

// runSet is the union of some runs.
type runSet struct {
	packed   []byte // Sorted and disjoint runs. Each is two varints: the gap before it, and its length.
	liveness        // Of those.
	loose    []run
}

func (s *runSet) memoryBytes() int { return runSetBytes + cap(s.packed) + runBytes*cap(s.loose) }

func (s *runSet) add(r run) {
	s.loose = append(s.loose, r)
	if len(s.loose) >= max(minLooseRuns, len(s.packed)/looseDivisor/runBytes) {
		s.pack()
	}
}

func (s *runSet) addAll(other *runSet) {
	s.spans = max(s.spans, other.spans)
	other.visit(s.add)
}

// visit gives the packed and the loose runs in the order of their starts.
func (s *runSet) visit(visit func(run)) {
	slices.SortFunc(s.loose, func(a, b run) int { return cmp.Compare(a.start, b.start) })
	loose, packed, at := s.loose, s.packed, int64(0)
	next := func() int64 {
		step, n := binary.Uvarint(packed)
		packed, at = packed[n:], at+int64(step)
		return at
	}
	for len(packed) > 0 {
		r := run{next(), next()}
		for ; len(loose) > 0 && loose[0].start < r.start; loose = loose[1:] {
			visit(loose[0])
		}
		visit(r)
	}
	for _, r := range loose {
		visit(r)
	}
}

func (s *runSet) pack() {
	if len(s.loose) == 0 {
		return
	}
	packed, many := make([]byte, 0, len(s.packed)+runBytes*len(s.loose)), s.spans >= manyRuns
	var found liveness
	var last, growing run
	finish := func() {
		if growing.start < growing.end {
			packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(growing.start-last.end)), uint64(growing.end-growing.start))
			last, found = growing, liveness{found.bytes + growing.end - growing.start, found.spans + 1}
		}
	}
	s.visit(func(r run) {
		if r.start < growing.end || many && r.start == growing.end {
			growing.end = max(growing.end, r.end)
		} else {
			finish()
			growing = r
		}
	})
	finish()
	if many {
		found.spans = max(found.spans, manyRuns)
	}
	*s = runSet{packed: bytes.Clone(packed), liveness: found}
}

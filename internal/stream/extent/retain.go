package extent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/stream/extent/journal"
)

// A sealed log that tables point into outlives its turn in the journal's ring. Copying it to a file
// would write it a second time, so a segment that is largely such logs is retained instead.
const (
	// A segment is retained for as long as sealed logs need Limits.RetainedShare/evictDivisor of it.
	evictDivisor = 4

	// Retained segments take at most this many times Limits.JournalBytes, since each append in them takes
	// memory, and at most this fraction of the free space.
	retainedFactor, retainedSpaceDivisor = 32, 2

	// A log that has lasted this many times Limits.JournalAge is worth a file, which is far quicker to check and to copy.
	retainedAgeFactor = 120

	// The ring grows until a pass is over, so one pass spills no more retained segments than this.
	maxEvictions = 4
)

// retention is what one pass of the reclaimer does with old segments.
type retention struct {
	kept    map[uint64]bool // Logs may stay in these.
	evicted map[uint64]bool // These were retained, and are to be emptied.
}

// planRetention takes the segments that are retained, those that are leaving the ring, and how much sealed logs need of each.
// If there is too little room for all, the oldest stay, since they are the first to be freed.
func planRetention(retained, leaving []journal.Segment, needed map[uint64]int64, limits Limits, roomBytes int64, now time.Time) retention {
	share := limits.RetainedShare
	plan := retention{kept: map[uint64]bool{}, evicted: map[uint64]bool{}}
	var worthy []journal.Segment
	for _, s := range retained {
		plan.evicted[s.Number] = true
		if float64(needed[s.Number]) > share*float64(s.Bytes)/evictDivisor && now.Sub(s.FilledAt) < retainedAgeFactor*limits.JournalAge {
			worthy = append(worthy, s)
		}
	}
	for _, s := range leaving {
		if float64(needed[s.Number]) > share*float64(s.Bytes) {
			worthy = append(worthy, s)
		}
	}
	slices.SortFunc(worthy, func(a, b journal.Segment) int { return cmp.Compare(a.Number, b.Number) })
	for _, s := range worthy {
		roomBytes -= s.Bytes
		if roomBytes >= 0 {
			plan.kept[s.Number] = true
			delete(plan.evicted, s.Number)
		}
	}
	toSpill := slices.DeleteFunc(slices.Sorted(maps.Keys(plan.evicted)), func(number uint64) bool { return needed[number] == 0 })
	for _, number := range toSpill[min(len(toSpill), maxEvictions):] {
		plan.kept[number] = true
		delete(plan.evicted, number)
	}
	return plan
}

// mustMove returns the pieces to spill, which are all up to the last that cannot stay where it is.
func (p retention) mustMove(l journaledLog, below uint64) []piece {
	count, passed := 0, 0
	for segment, pieces := range l.piecesBySegment() {
		passed += len(pieces)
		if p.evicted[segment] || segment < below && !p.kept[segment] {
			count = passed
		}
	}
	return l.pieces[:count]
}

// planRetention decides about the retained segments, and those of filled with numbers below the given one.
func (c *reclaimer) planRetention(filled []journal.Segment, below uint64) retention {
	retained := c.io.journal.Retained()
	leaving := slices.DeleteFunc(slices.Clone(filled), func(s journal.Segment) bool { return s.Number >= below })
	if len(retained)+len(leaving) == 0 {
		return retention{}
	}
	needed := map[uint64]int64{}
	for _, l := range c.table.journaledLogs() {
		for segment, pieces := range l.piecesBySegment() {
			if l.sealed {
				needed[segment] += pieces[len(pieces)-1].end() - pieces[0].offset
			}
		}
	}
	c.table.mu.Lock()
	roomBytes := min(retainedFactor*c.limits.JournalBytes, (c.space.freeBytes-c.limits.ReserveBytes)/retainedSpaceDivisor)
	roomBytes = min(roomBytes, int64(admission.IdleFilesShare.Descriptors()/2)*c.limits.MaxSegmentBytes) // Each stays open.
	if c.space.isShortLocked() {
		roomBytes = 0
	}
	c.table.mu.Unlock()
	return planRetention(retained, leaving, needed, c.limits, roomBytes, time.Now())
}

// segmentUse is what replicas need of the journal at one moment. Later they can only need less of its filled segments.
type segmentUse struct {
	below  uint64 // The ring's segments with lower numbers can be released, once those in pieces are retained.
	pieces map[uint64][]extentPieces
}

type extentPieces struct {
	extent uint64
	pieces []piece
}

func (c *reclaimer) segmentUse(filled []journal.Segment, plan retention) segmentUse {
	use := segmentUse{pieces: map[uint64][]extentPieces{}}
	if len(filled) > 0 {
		use.below = filled[len(filled)-1].Number + 1
	}
	for _, l := range c.table.journaledLogs() {
		for segment, pieces := range l.piecesBySegment() {
			use.pieces[segment] = append(use.pieces[segment], extentPieces{uint64(l.replica.id), pieces})
			if !plan.kept[segment] && !plan.evicted[segment] {
				use.below = min(use.below, segment)
			}
		}
	}
	return use
}

func (u segmentUse) index(segment uint64) (index []journal.Piece) {
	for _, e := range u.pieces[segment] {
		for _, p := range e.pieces {
			index = append(index, journal.Piece{Extent: e.extent, Offset: p.offset, Place: p.place})
		}
	}
	return index
}

// releaseSegments gives up the segments that hold no live bytes, and retains those that the plan keeps. It first writes
// every note again, since the ring's segments may hold a replica's only one, and an older note may rely on a retained segment.
func (c *reclaimer) releaseSegments(filled []journal.Segment, plan retention) {
	unneeded := c.io.journal.Retained()
	use := c.segmentUse(filled, plan)
	unneeded = slices.DeleteFunc(unneeded, func(s journal.Segment) bool { return len(use.pieces[s.Number]) > 0 })
	worthwhile := len(unneeded) > 0 || len(filled) > 0 && use.below > filled[0].Number
	if worthwhile {
		c.table.mu.Lock()
		c.table.renewNotesLocked()
		c.table.mu.Unlock()
	}
	if !worthwhile || c.writer.flush() != nil {
		return
	}
	for _, s := range filled {
		if s.Number < use.below && len(use.pieces[s.Number]) > 0 {
			c.io.journal.Retain(s.Number, use.index(s.Number))
		}
	}
	for _, s := range unneeded {
		c.io.journal.Discard(s.Number)
	}
	c.table.checkReleasable(use.below, c.io.journal.Retained())
	c.io.journal.Release(use.below)
}

package collector

import (
	"cmp"
	"math"
	"slices"
	"time"

	"strake/internal/stream"
)

const (
	// Blob extents are rewritten while they take more than maxBlobOverhead beyond
	// their live data, and that waste is at least minReclaimBytes.
	maxBlobOverhead = 0.25
	minReclaimBytes = 1 << 20

	// Data that is being overwritten or deleted quickly is mostly gone soon after it would have been
	// rewritten. So waste may also reach what the range has written in about the last recentSpan, up
	// to maxChurnOverhead. Once the writes end, it falls back to maxBlobOverhead.
	maxChurnOverhead = 1
	recentSpan       = time.Minute

	// maxEvacuationBytes bounds the live data that one collection copies.
	maxEvacuationBytes = 2 << 30
)

// extentUse is how much of a sealed blob extent is needed.
type extentUse struct {
	id           stream.ExtentID
	length, live int64
}

// recentWrites is a sum in which each byte's weight decays over recentSpan.
type recentWrites struct {
	bytes float64
	total int64 // Undecayed.
	asOf  time.Time
}

// update takes the total written so far, and returns the recent part of it.
func (r *recentWrites) update(total int64, now time.Time) int64 {
	r.bytes = r.bytes*math.Exp(-now.Sub(r.asOf).Seconds()/recentSpan.Seconds()) + float64(total-r.total)
	r.total, r.asOf = total, now
	return int64(r.bytes)
}

// worthSealing reports whether an open extent is garbage enough to end early.
func worthSealing(length, live int64) bool {
	return length-live >= minReclaimBytes && 2*live < length
}

// chooseSparse picks the extents to rewrite: those that the last evacuation began on, and
// the emptiest, until the rest waste little enough. It reports whether it has put any off.
func chooseSparse(used []extentUse, begun moves, recentBytes int64) (sparse map[stream.ExtentID]bool, putOff bool) {
	var live, waste, copied int64
	for _, use := range used {
		live, waste = live+min(use.live, use.length), waste+max(0, use.length-use.live)
	}
	fullness := func(use extentUse) float64 { return float64(use.live) / float64(use.length) }
	emptiestFirst := slices.SortedFunc(slices.Values(used), func(a, b extentUse) int { return cmp.Compare(fullness(a), fullness(b)) })

	exceeds := func(allowed int64) bool { return waste >= minReclaimBytes && waste > allowed }
	settled := int64(maxBlobOverhead * float64(live))
	allowed := max(settled, min(recentBytes, maxChurnOverhead*live))
	sparse = map[stream.ExtentID]bool{}
	for _, use := range emptiestFirst {
		if begun[use.id] != nil || exceeds(allowed) && copied < maxEvacuationBytes {
			sparse[use.id] = true
			waste, copied = waste-(use.length-use.live), copied+use.live
		}
	}
	return sparse, exceeds(settled)
}

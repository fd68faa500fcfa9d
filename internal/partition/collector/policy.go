package collector

import (
	"cmp"
	"slices"

	"strake/internal/stream"
)

const (
	// Blob extents are rewritten while they take more than maxBlobOverhead beyond
	// their live data, and that waste is at least minReclaimBytes.
	maxBlobOverhead = 0.25
	minReclaimBytes = 1 << 20

	// maxEvacuationBytes bounds the live data that one collection copies.
	maxEvacuationBytes = 2 << 30
)

// extentUse is how much of a sealed blob extent is needed.
type extentUse struct {
	id           stream.ExtentID
	length, live int64
}

// worthSealing reports whether an open extent is garbage enough to end early.
func worthSealing(length, live int64) bool {
	return length-live >= minReclaimBytes && 2*live < length
}

// chooseSparse picks the extents to rewrite: those that the last evacuation began on, and
// the emptiest, until the rest are within maxBlobOverhead.
func chooseSparse(used []extentUse, begun moves) map[stream.ExtentID]bool {
	var live, waste, copied int64
	for _, use := range used {
		live, waste = live+min(use.live, use.length), waste+max(0, use.length-use.live)
	}
	fullness := func(use extentUse) float64 { return float64(use.live) / float64(use.length) }
	emptiestFirst := slices.SortedFunc(slices.Values(used), func(a, b extentUse) int { return cmp.Compare(fullness(a), fullness(b)) })

	sparse := map[stream.ExtentID]bool{}
	for _, use := range emptiestFirst {
		tooMuch := waste >= minReclaimBytes && float64(waste) > maxBlobOverhead*float64(live)
		if begun[use.id] != nil || tooMuch && copied < maxEvacuationBytes {
			sparse[use.id] = true
			waste, copied = waste-(use.length-use.live), copied+use.live
		}
	}
	return sparse
}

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

	// While a range is being overwritten, an extent that has room for only fewSpans is likely to
	// empty by itself, which one of hundreds never does. So such extents may waste more, up to
	// what the range has written in about the last recentSpan, and at most what it holds.
	fewSpans   = 16
	recentSpan = time.Minute

	// A range that replaces its blobs within seconds empties any extent by itself. So extents may
	// always waste what the range has written in about the last latestSpan.
	latestSpan = 3 * time.Second

	// Each move of a range ends its extents, and every extent costs the managers memory and time. So once there are
	// manyTiny that have under 1/tinyDivisor of the size at which the range would end one, they are rewritten together.
	manyTiny, tinyDivisor = 16, 16
	maxTinyBytes          = 8 << 20 // Below the size of a young range's extents, which are not to be rewritten as it grows.

	// maxEvacuationBytes bounds the live data that one collection copies.
	maxEvacuationBytes = 2 << 30

	// A collection that would copy more than 1/roomDivisor of the cluster's room waits for its turn to
	// borrow. It then takes any extent of which 1/scarceWasteDivisor is waste.
	roomDivisor, scarceWasteDivisor = 4, 32
)

// extentUse is how much of a sealed blob extent is needed.
type extentUse struct {
	id           stream.ExtentID
	length, live int64
	spans        int
	code         stream.Code // NoCode if it has replicas.
}

func (use extentUse) waste() int64 { return max(0, use.length-use.live) }

// worthBorrowingFor needs emptying to free room by itself. What is rewritten has three copies, which may take more than all the fragments did.
func (use extentUse) worthBorrowingFor() bool {
	length := use.length
	if use.code != stream.NoCode {
		length = use.code.FragmentBytes(length) * int64(use.code.Width()) / stream.Replicas
	}
	return min(use.waste(), length-use.live) > length/scarceWasteDivisor
}

// hasFewSpans takes the dead spans to have been as long as the live ones.
func (use extentUse) hasFewSpans() bool { return use.length*int64(use.spans) <= fewSpans*use.live }

// recentWrites has two sums of a range's uploads. Each byte's weight decays over recentSpan in one, and over latestSpan in the other.
type recentWrites struct{ recentBytes, latestBytes int64 }

// uploadMeter keeps a range's recentWrites.
type uploadMeter struct {
	sums  recentWrites
	total int64 // Undecayed.
	asOf  time.Time
}

// update takes the total written so far. The shorter sum takes new bytes to be as old as they may be, so a past burst counts for little.
func (m *uploadMeter) update(total int64, now time.Time) recentWrites {
	added, elapsed := total-m.total, now.Sub(m.asOf)
	decayed := func(bytes int64, span time.Duration) int64 {
		return int64(float64(bytes) * math.Exp(-elapsed.Seconds()/span.Seconds()))
	}
	m.sums.recentBytes = decayed(m.sums.recentBytes, recentSpan) + added
	m.sums.latestBytes = decayed(m.sums.latestBytes+added, latestSpan)
	m.total, m.asOf = total, now
	return m.sums
}

// worthSealing reports whether an open extent is garbage enough to end early.
func worthSealing(length, live int64) bool {
	return length-live >= minReclaimBytes && 2*live < length
}

// chooseSparse picks the extents to rewrite: those that the last evacuation began on, and
// the emptiest, until the rest waste little enough. It reports whether it has put any off.
func chooseSparse(used []extentUse, begun moves, written recentWrites) (sparse map[stream.ExtentID]bool, putOff bool) {
	var live, waste, copied int64
	for _, use := range used {
		live, waste = live+min(use.live, use.length), waste+use.waste()
	}
	emptiestFirst := sortByFullness(used)

	spared := spareWaste(emptiestFirst, min(written.recentBytes, live))
	for _, bytes := range spared {
		waste -= bytes
	}

	sparse = map[stream.ExtentID]bool{}
	for _, use := range emptiestFirst {
		tooMuch := isWasteful(waste, live) && waste > written.latestBytes
		if begun[use.id] != nil || tooMuch && spared[use.id] == 0 && copied < maxEvacuationBytes {
			sparse[use.id] = true
			waste, copied = waste-use.waste()+spared[use.id], copied+use.live
		}
	}
	return sparse, len(spared) > 0 || isWasteful(waste, live)
}

// chooseTiny picks the extents that are far shorter than fullBytes, if there are many.
func chooseTiny(used []extentUse, fullBytes int64) map[stream.ExtentID]bool {
	tiny := map[stream.ExtentID]bool{}
	var copied int64
	for _, use := range used {
		if use.length < min(fullBytes/tinyDivisor, maxTinyBytes) && copied < maxRoundBytes {
			tiny[use.id], copied = true, copied+use.live
		}
	}
	if len(tiny) < manyTiny {
		return nil
	}
	return tiny
}

func isWasteful(wasteBytes, liveBytes int64) bool {
	return wasteBytes >= minReclaimBytes && float64(wasteBytes) > maxBlobOverhead*float64(liveBytes)
}

func sortByFullness(used []extentUse) []extentUse {
	fullness := func(use extentUse) float64 { return float64(use.live) / float64(use.length) }
	return slices.SortedFunc(slices.Values(used), func(a, b extentUse) int { return cmp.Compare(fullness(a), fullness(b)) })
}

// mayFill reports whether rewriting the sparse extents, as other ranges rewrite theirs, could fill the cluster.
func mayFill(used []extentUse, sparse map[stream.ExtentID]bool, capacityBytes int64) bool {
	var copied int64
	for _, use := range used {
		if sparse[use.id] {
			copied += use.live
		}
	}
	return capacityBytes > 0 && copied > capacityBytes/roomDivisor
}

// chooseWithin picks the emptiest extents that can be emptied with borrowed room. Rows move in the order of
// their keys, so none is empty until all nearly are. So it keeps half in hand, unless one extent needs more.
func chooseWithin(used []extentUse, borrowedBytes int64) map[stream.ExtentID]bool {
	sparse, limit := map[stream.ExtentID]bool{}, borrowedBytes
	var copied, waste int64
	for _, use := range sortByFullness(used) {
		if !use.worthBorrowingFor() {
			continue
		}
		waste += use.waste()
		if copied+use.live <= limit {
			sparse[use.id], copied, limit = true, copied+use.live, borrowedBytes/2
		}
	}
	if waste < minReclaimBytes {
		return nil
	}
	return sparse
}

// leastGrant is the least with which chooseWithin picks anything.
func leastGrant(used []extentUse) int64 {
	least := int64(math.MaxInt64)
	for _, use := range used {
		if use.worthBorrowingFor() {
			least = min(least, use.live)
		}
	}
	return least
}

// spareWaste returns the waste of the extents that are left to empty by themselves, at most allowedBytes
// in all. The fullest come first, since they cost most to rewrite.
func spareWaste(emptiestFirst []extentUse, allowedBytes int64) map[stream.ExtentID]int64 {
	spared := map[stream.ExtentID]int64{}
	for _, use := range slices.Backward(emptiestFirst) {
		if waste := use.waste(); use.hasFewSpans() && 0 < waste && waste <= allowedBytes {
			spared[use.id], allowedBytes = waste, allowedBytes-waste
		}
	}
	return spared
}

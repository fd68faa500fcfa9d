package manager

import (
	"cmp"
	"math"
	"slices"
	"time"

	"strake/internal/stream"
)

// Coding frees space, but only on the nodes that had replicas: the other targets lose a fragment's worth. In a cluster that is
// nearly full, one node that can take no more may stop all conversions for good, and with them the only thing that would free it.

// timeToFree is how long nodes usually take to delete what they are told to, and to report the space.
const timeToFree = 3 * time.Second

// isPressed reports whether the space that overlaps take is needed for something else, or soon will be.
func (cv *converter) isPressed() bool {
	nodes := cv.meta.nodes
	wanted := min(cv.meta.widestCode().Width(), nodes.countAllRacks((*node).hasReportedSpace))
	return cv.repairer.lacksSpace || cv.fragments.lacksSpace || nodes.racksWithHeadroom() < wanted
}

func (nodes nodeSet) racksWithHeadroom() int {
	return nodes.countAllRacks(func(n *node) bool { return n.eligible() && n.ssd().hasHeadroom(0) })
}

// spaceToCode is what a node needs to take a fragment. One that will get nothing back must keep room for another.
func spaceToCode(n *node, e *extent, fragmentBytes int64) int64 {
	if e.hasReplicas() && e.slot(n) < 0 {
		return 2 * fragmentBytes
	}
	return fragmentBytes
}

// isScarce reports whether an extent's fragments must go to some node that is nearly full.
func (cv *converter) isScarce(code stream.Code) bool {
	return cv.meta.nodes.racksWithHeadroom() < code.Width()
}

// mostRelieving returns, of the extents that are due, one with replicas on the nodes that will have least space
// once the present overlaps end. It looks at a bounded number, and returns nil if none of those is due.
func (cv *converter) mostRelieving() (best *extent) {
	spare := map[*node]int64{}
	for _, n := range cv.meta.nodes {
		spare[n] = n.ssd().freeAfterCopying(0) - n.reserveBytes()/2
	}
	for e := range cv.meta.overlapping {
		for _, n := range e.holders() {
			spare[n] += e.length
		}
	}
	least, steps := int64(math.MaxInt64), 0
	for _, n := range slices.SortedFunc(slices.Values(cv.meta.nodes), func(a, b *node) int { return cmp.Compare(spare[a], spare[b]) }) {
		first := cv.random.IntN(len(n.replicas) + 1)
		for i := 0; i < len(n.replicas) && steps < sweepSteps; i, steps = i+1, steps+1 {
			e := n.replicas[(first+i)%len(n.replicas)]
			if total := spare[e.nodes[0]] + spare[e.nodes[1]] + spare[e.nodes[2]]; total < least && cv.isDue(e) && cv.mayTry(e) {
				best, least = e, total
			}
		}
		if best != nil {
			break
		}
	}
	return best
}

package manager

import (
	"time"

	"strake/internal/admission"
	"strake/internal/stream"
)

const (
	// A node that falls below one part of its share is given other nodes' replicas
	// until it reaches the other, unless it lacks too few bytes to matter. The
	// margin keeps the ordinary ups and downs of compaction from moving anything.
	needyBelowShare = 0.5
	needyUntilShare = 0.9
	minDeficitBytes = 4 << 20

	// minMoveAge spares the extents that are likeliest to be deleted soon.
	minMoveAge = 30 * time.Second

	balanceDraws = 32 // This many extents are considered for a needy node in one pass.
)

// aging tells old extents by their IDs, which saves keeping a time for each.
type aging struct {
	oldBelow, soonOldBelow stream.ExtentID
	nextTurn               time.Duration
}

func (a *aging) advance(now time.Duration, nextID stream.ExtentID) {
	if now >= a.nextTurn {
		a.oldBelow, a.soonOldBelow, a.nextTurn = a.soonOldBelow, nextID, now+minMoveAge
	}
}

// balance moves replicas, one at a time, to each node that has far less than
// its share for the size of its SSDs. It runs only while no repair is waiting.
// It first lets moveFragments have its turn.
func (rp *repairer) balance(moveFragments func(meanFill float64)) {
	meanFill, known := rp.meta.nodes.meanFill(onSSDs)
	if !known {
		return
	}
	moveFragments(meanFill)
	rp.balanceBytesLeft = 0
	for _, n := range rp.meta.nodes {
		n.needy = n.fill(onSSDs).isNeedy(n.needy, meanFill)
		if n.needy && n.eligible() {
			rp.balanceBytesLeft += int64(needyUntilShare*meanFill*float64(n.capacityBytes())) - n.ssdBytes()
		}
		if n.takesMove(rp.now) {
			rp.moveTo(n, meanFill)
		}
	}
}

func (n *node) takesMove(now time.Duration) bool {
	return n.needy && n.takesCopies() && n.copiesIn == 0 && objectionTo(n, now) == 0
}

// fill is how full of extents a node's disks of one class are.
type fill struct{ heldBytes, capacityBytes int64 }

// The classes of disks.
const onSSDs, onHardDisks = false, true

func (n *node) fill(hard bool) fill {
	if hard {
		return fill{n.hardBytes, n.hard.capacityBytes()}
	}
	return fill{n.ssdBytes(), n.capacityBytes()}
}

func (f fill) after(bytes int64) float64 {
	return float64(f.heldBytes+bytes) / float64(f.capacityBytes)
}

func (nodes nodeSet) meanFill(hard bool) (mean float64, known bool) {
	var all fill
	for _, n := range nodes {
		if f := n.fill(hard); n.eligible() {
			all = fill{all.heldBytes + f.heldBytes, all.capacityBytes + f.capacityBytes}
		}
	}
	return all.after(0), all.capacityBytes > 0
}

func (f fill) isNeedy(was bool, meanFill float64) bool {
	share, held := meanFill*float64(f.capacityBytes), float64(f.heldBytes)
	return (held < needyBelowShare*share || was && held < needyUntilShare*share) && share-held >= minDeficitBytes
}

// worthMoving holds only if the donor stays the fuller of the two, so that no
// move can be a reason to move back.
func worthMoving(bytes int64, donor, target fill, meanFill float64) bool {
	return bytes > 0 && donor.after(0) > meanFill && donor.after(-bytes) >= target.after(bytes)
}

func (rp *repairer) moveTo(target *node, meanFill float64) {
	for range balanceDraws {
		donor := rp.meta.nodes[rp.random.IntN(len(rp.meta.nodes))]
		if len(donor.replicas) == 0 || donor.copiesOut > 0 {
			continue
		}
		e := donor.replicas[rp.random.IntN(len(donor.replicas))]
		if rp.mayMove(e, donor) && e.keepsThreeRacks(donor, target) && !target.barred[e.id] && !target.mayHaveMore(e) && target.ssd().hasSpace(e.length) && worthMoving(e.length, donor.fill(onSSDs), target.fill(onSSDs), meanFill) {
			sources := []*node{donor, e.nodes[(e.slot(donor)+1)%stream.Replicas], e.nodes[(e.slot(donor)+2)%stream.Replicas]}
			rp.startCopy(copyPlan{extent: e, sources: sources, target: target, donor: donor, class: admission.Compaction})
			return
		}
	}
}

// mayMove reports whether the donor's replica is settled, likely to last, and of no special use where it is.
func (rp *repairer) mayMove(e *extent, donor *node) bool {
	_, resting := rp.retryAt[e]
	lasting := e.sealed && e.kind != stream.Log && e.listings > 0 && e.id < rp.aging.oldBelow
	ownersCopy := e.kind == stream.Rows && e.slot(donor) == 0 // Its owner preferred that node, and reads from it.
	return lasting && !e.isOnHardDisks() && !ownersCopy && !resting && rp.copying[e] == nil && e.secure()
}

// keepsThreeRacks reports whether the replicas would still be in three racks with the donor's on target.
func (e *extent) keepsThreeRacks(donor, target *node) bool {
	for _, n := range e.nodes {
		if n == target || n != donor && n.Rack == target.Rack {
			return false
		}
	}
	return e.slot(donor) >= 0
}

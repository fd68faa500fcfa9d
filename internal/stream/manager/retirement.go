package manager

import (
	"slices"

	"strake/internal/stream"
)

// A coordinator's replacement keeps its name, so the machine before it is never shut out by name. If that one stored, it retires
// once it has been emptied: it ceases to be a member, and the node list then says that a rebuild need not read it.
// Should it be put back in service, it joins like a new node, so a rebuild meets a list that says so.

func (n *node) isRetired() bool { return n.tenure.IsOver() && n.adminState == stream.Removed }

func (jc *joinController) retireReplaced() {
	for _, n := range jc.meta.nodes {
		if !jc.joining && jc.isToRetire(n) && jc.mirrorDoesWithout(n) {
			jc.retire(n)
		}
	}
}

func (jc *joinController) isToRetire(n *node) bool {
	return n.adminState == stream.Removed && n.admitted && !n.tenure.IsOver() && jc.replaced(n.ID)
}

// shownAdminState has a removal last until a rebuild would know of it.
func (jc *joinController) shownAdminState(n *node) stream.AdminState {
	if jc.isToRetire(n) || n.retiring && n.adminState == stream.Removed {
		return stream.Leaving
	}
	return n.adminState
}

func (jc *joinController) mirrorDoesWithout(n *node) bool {
	holders := jc.mirror.Status().Nodes
	return len(holders) >= leastKeeperRacks && !slices.Contains(holders, n.ID)
}

func (jc *joinController) retire(n *node) {
	tenure := n.tenure + 1
	n.stage, n.tenure, n.retiring = pending, tenure, true
	jc.term.Submit(n.op(), n.tenureOp())
	go func() {
		if !jc.awaitMirror() { // Until then the next leader might take it for a member.
			return
		}
		var await func() int
		jc.locked(func() {
			n.listedTenure = max(n.listedTenure, tenure)
			await = jc.spreadList(nil)
		})
		await() // Their heartbeats bring the others up to date.
		jc.locked(func() { n.retiring = false })
	}()
}

// endRetirement comes before a node joins. The list may say so at once, since that only has a rebuild read more.
func (jc *joinController) endRetirement(n *node) {
	if n.tenure.IsOver() {
		n.tenure++
		n.listedTenure = n.tenure
		jc.term.Submit(n.tenureOp())
	}
}

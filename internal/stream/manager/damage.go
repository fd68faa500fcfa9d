package manager

import (
	"maps"
	"slices"

	"strake/internal/stream"
)

// A node marks a damaged replica on its disk, but may stop before it has, and its scrub would take weeks to find the damage again.
// So the node's record lists what it has called damaged, until that has been replaced or has read well.

// maxStoredDamage bounds a node's record. A disk with more damage than this soon shows it to the scrub.
const maxStoredDamage = 4096

// storeDamage brings the list in a node's record up to date.
func (nt *nodeTracker) storeDamage(n *node) {
	if len(n.damaged)+len(n.storedDamage) == 0 {
		return
	}
	ids := slices.Sorted(maps.Keys(n.damaged))
	ids = ids[:min(len(ids), maxStoredDamage)]
	if !slices.Equal(ids, n.storedDamage) {
		n.storedDamage = ids
		nt.store(n)
	}
}

// recheckMended has a node read again the replicas that it called damaged, and now does not.
func (rc *reconciler) recheckMended(n *node) {
	var wanted []inspection
	for _, id := range slices.Sorted(maps.Keys(n.damaged)) {
		if recorded, broken := rc.meta.standing(id, n); !recorded {
			delete(n.damaged, id)
		} else if !broken {
			wanted = append(wanted, inspection{n, id, rc.meta.extents[id.Whole()].length, new(*stream.Inspection)})
		}
	}
	if len(wanted) == 0 {
		return
	}
	n.rechecking += len(wanted)
	go func() {
		rc.inspect(rc.term.Context(), wanted)
		rc.locked(func() { rc.finishRecheck(n, wanted) })
	}()
}

// finishRecheck counts a replica that could not be read as broken still, until the next inventory has it tried again. It may be an extent's last.
func (rc *reconciler) finishRecheck(n *node, checked []inspection) {
	n.rechecking -= len(checked)
	for _, one := range checked {
		if found := *one.found; found != nil && !found.Corrupt && !found.Missing {
			delete(n.damaged, one.id)
		} else if n.damaged[one.id] {
			rc.assessor.markBroken(rc.meta.extents[one.id], n)
			rc.assessor.markFragmentBroken(one.id, n)
			n.inventoryAt = min(n.inventoryAt, rc.now+inventoryTimeout)
		}
	}
}

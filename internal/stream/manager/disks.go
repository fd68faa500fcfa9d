package manager

import (
	"maps"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// storageVersion changes whenever a node may have lost replicas. The inventory that follows passes over
// those that are not yet on record, so whoever records one across such a change asks for another.
type storageVersion struct {
	incarnation uint64
	diskChanges int
}

func (n *node) storageVersion() storageVersion { return storageVersion{n.incarnation, n.diskChanges} }

// noteDisks takes an inventory when a disk fails, recovers, comes or goes, or has mended a replica. Only the node knows
// which replicas are on which disk.
func (nt *nodeTracker) noteDisks(n *node, disks []stream.DiskStatus) {
	alike := func(a, b stream.DiskStatus) bool { return a.Opening == b.Opening && a.Failure == b.Failure }
	if n.disks != nil && !slices.EqualFunc(n.disks, disks, alike) {
		n.inventoryAt = min(n.inventoryAt, nt.now)
		n.diskChanges++
	}
	if n.disks != nil && !slices.EqualFunc(n.disks, disks, func(a, b stream.DiskStatus) bool { return a.Mendings == b.Mendings }) {
		n.inventoryAt = min(n.inventoryAt, nt.now)
	}
	for _, disk := range disks {
		if disk.Failure != "" && !slices.ContainsFunc(n.disks, func(known stream.DiskStatus) bool { return alike(known, disk) }) {
			nt.announce("the disk %s of node %s has failed: %s", disk.Name, n.ID, disk.Failure)
			n.callOffErrands()
		}
	}
	n.disks = disks
}

func (n *node) hasUnlistedDisk() bool {
	return slices.ContainsFunc(n.disks, func(d stream.DiskStatus) bool { return d.Unlisted })
}

// roomWithoutUnlisted is what the node would have above its reserve once it had emptied its unlisted disks on to its others.
// It is negative if those cannot take it all. Hard disks count only if that is asked for.
func (n *node) roomWithoutUnlisted(withHard bool) int64 {
	var toMove int64
	freeBytes := map[bool]int64{} // By whether the disks are for logs.
	for _, d := range n.disks {
		if d.Unlisted && (withHard || !d.Hard) {
			toMove += d.UsedBytes
		} else if !d.Hard && d.Failure == "" && n.eligible() {
			freeBytes[d.ForLogs] += d.FreeBytes
		}
	}
	left, hasDataDisk := n.ssd(), false
	left.freeBytes, hasDataDisk = freeBytes[false]
	if !hasDataDisk {
		left.freeBytes = freeBytes[true]
	}
	if withHard && n.eligible() {
		_, hardFree := stream.Volumes{}.Hard(slices.DeleteFunc(slices.Clone(n.disks), func(d stream.DiskStatus) bool { return d.Unlisted }))
		toMove -= max(0, hardFree-n.hard.reserveBytes())
	}
	return max(0, left.freeBytes-left.reserveBytes()) - toMove
}

// haveRoomToEmpty reports whether a rack's unlisted disks can be emptied with room left. What is on SSDs must fit on SSDs.
func (nodes nodeSet) haveRoomToEmpty(rack string) bool {
	empties := func(hard bool) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool {
			return n.Rack == rack && slices.ContainsFunc(n.disks, func(d stream.DiskStatus) bool { return d.Unlisted && d.Hard == hard })
		})
	}
	hard := empties(true)
	return (!hard || nodes.fitUnlisted(rack, true)) && (hard && !empties(false) || nodes.fitUnlisted(rack, false))
}

// fitUnlisted allows for what does not fit in the rack being unable to go to the two that have its other replicas, which may be the roomiest.
func (nodes nodeSet) fitUnlisted(rack string, withHard bool) bool {
	rooms := map[string]int64{}
	for _, n := range nodes {
		rooms[n.Rack] += n.roomWithoutUnlisted(withHard)
	}
	room := rooms[rack]
	delete(rooms, rack)
	others := slices.Sorted(maps.Values(rooms))
	for _, other := range others[:max(0, len(others)-(stream.Replicas-1))] {
		room += max(0, other)
	}
	return room > 0
}

// noteLeaving takes a node's list of the replicas and fragments on its disks that are being emptied.
func (a *assessor) noteLeaving(n *node, ids []stream.ExtentID) {
	before := n.onLeavingDisk
	if len(before)+len(ids) == 0 {
		return
	}
	n.onLeavingDisk = make(map[stream.ExtentID]bool, len(ids))
	for _, id := range ids {
		n.onLeavingDisk[id] = true
	}
	for _, id := range slices.AppendSeq(slices.Clone(ids), maps.Keys(before)) {
		if e := a.meta.extents[id.Whole()]; e != nil && before[id] != n.onLeavingDisk[id] {
			a.assess(e)
		}
	}
}

// conditionOf is that of one of the node's replicas or fragments, unless it is known to be broken.
func (n *node) conditionOf(id stream.ExtentID) condition {
	if n.onLeavingDisk[id] {
		return min(n.condition, leaving)
	}
	return n.condition
}

// neededReplicas counts the extents that would be down to one copy, or none, if a draining node stopped.
func (n *node) neededReplicas() (count int64) {
	if n.adminState != stream.Draining || !n.present() {
		return 0
	}
	for _, e := range n.replicas {
		lacking := false
		for slot, other := range e.nodes {
			lacking = lacking || other != n && (e.broken[slot] || !other.dependable())
		}
		if lacking && !e.broken[e.slot(n)] {
			count++
		}
	}
	return count
}

// checkNoneSharedWithDrained refuses nodes that hold an extent together with another drained node, which may stop
// at any time. Waiting would not help, since nothing copies the replicas of a drained node that runs.
func checkNoneSharedWithDrained(nodes []*node) error {
	for _, n := range nodes {
		for _, e := range n.replicas {
			for _, other := range e.nodes {
				if other.adminState == stream.Draining && !slices.Contains(nodes, other) {
					return rpc.Errorf(rpc.Invalid, "node %s is drained, and has another copy of extent %d on %s; restart or undrain it first", other.ID, e.id, n.ID)
				}
			}
		}
	}
	return nil
}

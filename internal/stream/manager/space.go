package manager

import (
	"context"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// A node with only this fraction of its reserve left is a last resort even for logs and tables.
const exhaustedDivisor = 16

// room is a node's space on one class of disks.
type room struct {
	usedBytes, freeBytes int64
	bytesArriving        int64 // The bytes of the copies to them that are in flight.
	disks                int64
}

func (n *node) roomOn(hard bool) room {
	if hard {
		return n.hard
	}
	r := room{usedBytes: n.usedBytes, freeBytes: n.freeBytes, bytesArriving: n.bytesArriving}
	for _, d := range n.disks {
		if !d.Hard {
			r.disks++
		}
	}
	return r
}

func (r room) capacityBytes() int64 { return r.usedBytes + r.freeBytes }

func (r room) reserveBytes() int64 {
	disks := max(1, r.disks)
	return disks * stream.ReserveBytes(r.capacityBytes()/disks)
}

// freeAfterCopying counts the copies that are on their way too.
func (r room) freeAfterCopying(bytes int64) int64 { return r.freeBytes - r.bytesArriving - bytes }

// hasSpace lets repair take half of a reserve. Deletions need the rest to free more space.
func (r room) hasSpace(bytes int64) bool { return r.freeAfterCopying(bytes) > r.reserveBytes()/2 }

// hasRoom reports whether the disks could take so many bytes without being full.
func (r room) hasRoom(bytes int64) bool { return r.freeAfterCopying(bytes) > r.reserveBytes() }

// hasHeadroom reports whether the disks could take so many bytes, and still be far from full.
func (r room) hasHeadroom(bytes int64) bool {
	return r.hasRoom(bytes + r.capacityBytes()/headroomDivisor)
}

// ssd is the room that counts for all but the copies of old blobs.
func (n *node) ssd() room { return n.roomOn(false) }

func (n *node) capacityBytes() int64 { return n.usedBytes + n.freeBytes }

func (n *node) reserveBytes() int64 { return n.ssd().reserveBytes() }

func (n *node) full() bool { return n.incarnation != 0 && n.freeBytes <= n.reserveBytes() }

// hasReportedSpace reports whether the node's free space is known, and counts.
func (n *node) hasReportedSpace() bool { return n.eligible() && n.incarnation != 0 }

func (n *node) exhausted() bool {
	return n.incarnation != 0 && n.freeBytes <= n.reserveBytes()/exhaustedDivisor
}

// spaceTracker sums up the cluster's free capacity at each tick, and grants the reserves (reserve_grant.go).
// The leadership's lock guards its fields.
type spaceTracker struct {
	*leadership
	meta *metadata

	// These are the fields of stream.Space, as of the last tick.
	full              bool
	freeCapacityBytes int64
	grantBytes        int64
	avoidable         bool
	racksToSpare      bool
	crowded           bool

	grant grant
}

func (st *spaceTracker) reviewSpace() {
	wasFull := st.full
	st.full = st.meta.nodes.outOfSpace()
	st.freeCapacityBytes, _ = st.meta.nodes.freeCapacity(stream.Replicas)
	st.grantBytes = st.meta.nodes.inThreeRacks((*node).assuredGrantBytes)
	sound := st.meta.nodes.sound(st.now)
	st.avoidable, st.racksToSpare = sound.anyNodeAvoidable(), sound.racksToSpare()
	st.meta.hasHardDisks = slices.ContainsFunc(st.meta.nodes, (*node).usesHardDisks)
	st.crowded = st.meta.hasHardDisks && slices.ContainsFunc(st.meta.nodes, func(n *node) bool { return n.isCrowded(st.now) })
	if st.full && !wasFull {
		st.announce("the cluster is full: fewer than three racks have room; delete data or add nodes")
	} else if wasFull && !st.full {
		st.announce("the cluster is no longer full")
	}
}

func (st *spaceTracker) checkSpace(context.Context, rpc.None) (stream.Space, error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	return stream.Space{
		Full: st.full, HardDisks: st.meta.hasHardDisks, HardRoomBytes: st.meta.hardRoomBytes, Crowded: st.crowded, FreeCapacityBytes: st.freeCapacityBytes, GrantBytes: st.grantBytes,
		AnyNodeAvoidable: st.avoidable, RacksToSpare: st.racksToSpare, Writable: st.meta.nodes.threeRacksAreUp(),
		Encrypted: st.meta.keys.Newest() != nil && st.meta.plainExtents == 0,
	}, nil
}

package manager

import (
	"context"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// A node with only this fraction of its reserve left is a last resort even for logs and tables.
const exhaustedDivisor = 16

func (n *node) capacityBytes() int64 { return n.usedBytes + n.freeBytes }

func (n *node) reserveBytes() int64 { return n.reserveWith(n.freeBytes) }

// reserveWith is what the node's reserve would be if it had so many bytes free.
func (n *node) reserveWith(freeBytes int64) int64 {
	disks := int64(max(1, len(n.disks)))
	return disks * stream.ReserveBytes((n.usedBytes+freeBytes)/disks)
}

func (n *node) full() bool { return n.incarnation != 0 && n.freeBytes <= n.reserveBytes() }

// hasRoom reports whether the node could take so many bytes without being full.
func (n *node) hasRoom(bytes int64) bool { return n.freeAfterCopying(bytes) > n.reserveBytes() }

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

	grant grant
}

func (st *spaceTracker) reviewSpace() {
	wasFull := st.full
	st.full = st.meta.nodes.outOfSpace()
	st.freeCapacityBytes, _ = st.meta.nodes.freeCapacity(stream.Replicas)
	st.grantBytes = st.meta.nodes.inThreeRacks((*node).assuredGrantBytes)
	sound := st.meta.nodes.sound(st.now)
	st.avoidable, st.racksToSpare = sound.anyNodeAvoidable(), sound.racksToSpare()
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
		Full: st.full, FreeCapacityBytes: st.freeCapacityBytes, GrantBytes: st.grantBytes,
		AnyNodeAvoidable: st.avoidable, RacksToSpare: st.racksToSpare, Writable: st.meta.nodes.threeRacksAreUp(),
		Encrypted: st.meta.keys.Newest() != nil && st.meta.plainExtents == 0,
	}, nil
}

package manager

import (
	"slices"
	"time"

	"strake/internal/stream"
)

// How long repair waits for a node that is absent, and how much space it takes on that node's behalf.
// None of this delays an extent that is down to one copy.
const (
	// A node is waited for in proportion to what would have to be copied, so a small one is replaced
	// quickly and a large one has time to reboot.
	repairDelay         = 15 * time.Second
	longestRepairDelay  = 10 * time.Minute
	bytesPerDelaySecond = 1 << 30

	// longestAnnouncedAbsence bounds what an operator may ask for.
	longestAnnouncedAbsence = 7 * 24 * time.Hour

	// Copies that stand in for absent nodes leave this fraction of a disk free. Otherwise
	// losing many nodes for a while would fill the rest, and stop writes as well.
	headroomDivisor = 10
)

// repairDelay is how long the node may be absent before its replicas are made again elsewhere.
func (n *node) repairDelay() time.Duration {
	switch {
	case n.disksAreDead():
		return 0
	case n.failed: // They hang, which may pass, but is no reboot.
		return repairDelay
	}
	byRisk := min(max(repairDelay, timeToMove(n.sealedBytes, bytesPerDelaySecond)), longestRepairDelay)
	return max(byRisk, n.announcedAbsence)
}

// awaitedFor is what is left of an absent node's repairDelay.
func (nt *nodeTracker) awaitedFor(n *node) time.Duration {
	if nt.conditionOf(n) != away {
		return 0
	}
	return n.absentSince + n.repairDelay() - nt.now
}

func (n *node) disksAreDead() bool {
	return n.failed && !slices.ContainsFunc(n.disks, func(disk stream.DiskStatus) bool { return disk.Hung })
}

// mayRecoverByItself reports whether every copy that the extent lacks is on a node that may yet return with it.
func (e *extent) mayRecoverByItself() bool {
	for slot, n := range e.nodes {
		if e.broken[slot] || !n.staying() || n.disksAreDead() {
			return false
		}
	}
	return true
}

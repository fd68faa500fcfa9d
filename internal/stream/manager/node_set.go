package manager

import (
	"maps"
	"slices"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/stream"
)

// nodeSet is the nodes of a cluster. Its methods answer questions about them all, and change nothing.
type nodeSet []*node

// countRacks counts the racks that have a node which qualifies, up to as many
// as an extent needs.
func (nodes nodeSet) countRacks(qualifies func(*node) bool) int {
	var found racks
	for _, n := range nodes {
		if qualifies(n) {
			found = found.with(n.Rack)
			if len(found) == stream.Replicas {
				break
			}
		}
	}
	return len(found)
}

// countAllRacks is countRacks with no limit.
func (nodes nodeSet) countAllRacks(qualifies func(*node) bool) int {
	found := map[string]bool{}
	for _, n := range nodes {
		if qualifies(n) {
			found[n.Rack] = true
		}
	}
	return len(found)
}

func (nodes nodeSet) threeRacksAreUp() bool {
	return nodes.countRacks(func(n *node) bool { return n.takesWrites() && n.state == liveness.Up }) == stream.Replicas
}

// outOfSpace is false when the trouble is too few racks rather than too little space.
func (nodes nodeSet) outOfSpace() bool {
	return nodes.countRacks(func(n *node) bool { return n.takesWrites() && !n.full() }) < stream.Replicas &&
		nodes.countRacks((*node).takesWrites) == stream.Replicas
}

// freeCapacity is how many more bytes could be stored in each of so many racks at once, if there are as many.
func (nodes nodeSet) freeCapacity(width int) (bytes int64, known bool) {
	free := nodes.roomByRack((*node).hasReportedSpace)
	if len(free) < width {
		return 0, false
	}
	return freeCapacityIn(slices.Sorted(maps.Values(free)), width), true
}

// FreeCapacityOf is how much more the reporting nodes could store. It is not known unless they are in three racks.
func FreeCapacityOf(reports []stream.NodeReport) (bytes int64, known bool) {
	var nodes nodeSet
	for _, r := range reports {
		nodes = append(nodes, &node{Node: r.Node, usedBytes: r.UsedBytes, freeBytes: r.FreeBytes, disks: r.Disks})
	}
	free := slices.Sorted(maps.Values(nodes.roomByRack(func(*node) bool { return true })))
	if len(free) < stream.Replicas {
		return 0, false
	}
	return freeCapacityIn(free, stream.Replicas), true
}

// roomByRack adds up what the chosen nodes can take before they are full.
func (nodes nodeSet) roomByRack(chosen func(*node) bool) map[string]int64 {
	var counted []*node
	volumes := stream.Volumes{}
	for _, n := range nodes {
		if chosen(n) {
			counted = append(counted, n)
			volumes.Add(n.disks)
		}
	}
	free := map[string]int64{}
	for _, n := range counted {
		free[n.Rack] += volumes.Share(max(0, n.freeBytes-n.reserveBytes()), n.disks)
	}
	return free
}

// freeCapacityIn takes the racks' free bytes in rising order. The largest racks can take only
// one copy each, however large they are, and the rest must share the other copies.
func freeCapacityIn(racks []int64, width int) int64 {
	var rest int64
	for _, free := range racks {
		rest += free
	}
	freeCapacity := rest
	for largest := range width {
		freeCapacity = min(freeCapacity, rest/int64(width-largest))
		rest -= racks[len(racks)-1-largest]
	}
	return freeCapacity
}

// soundNodes counts, by rack, the nodes that placement would take to keep an extent apart from another.
type soundNodes map[string]int

func (nodes nodeSet) sound(now time.Duration) soundNodes {
	sound := soundNodes{}
	for _, n := range nodes {
		if objectionTo(n, now) < keptApart {
			sound[n.Rack]++
		}
	}
	return sound
}

func (sound soundNodes) racksToSpare() bool { return len(sound) >= 2*stream.Replicas }

func (sound soundNodes) anyNodeAvoidable() bool {
	return len(sound) > stream.Replicas || len(sound) == stream.Replicas && slices.Min(slices.Collect(maps.Values(sound))) > 1
}

// inThreeRacks is the bytes that the best nodes of three racks can each take.
func (nodes nodeSet) inThreeRacks(bytes func(*node) int64) int64 {
	best := map[string]int64{}
	for _, n := range nodes {
		if n.eligible() {
			best[n.Rack] = max(best[n.Rack], bytes(n))
		}
	}
	if len(best) < stream.Replicas {
		return 0
	}
	return slices.Sorted(maps.Values(best))[len(best)-stream.Replicas]
}

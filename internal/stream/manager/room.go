package manager

import (
	"cmp"
	"maps"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// What the cluster could do without some of its nodes. Room counts only in a rack that may use it.

// checkRacksRemain refuses to do without nodes if writes would then stop.
func (nt *nodeTracker) checkRacksRemain(without []*node) error {
	stays := func(n *node) bool {
		// Nobody joins until the mirror has been checked, and that may be waiting for this very removal.
		usable := n.eligible() || n.isReadyToJoin() && !nt.mirror.IsLatest()
		return usable && n.adminState == stream.Serving && !slices.Contains(without, n)
	}
	return nt.meta.nodes.checkWritesGoOn(stays, func(n *node) bool { return slices.Contains(without, n) })
}

// needDeparting reports whether writes depend on the nodes that are drained or being removed.
func (nodes nodeSet) needDeparting() bool {
	goes := func(n *node) bool { return n.adminState != stream.Serving }
	return nodes.checkWritesGoOn(func(n *node) bool { return n.eligible() && !goes(n) }, goes) != nil
}

// checkWritesGoOn does not mind a lack of room that the nodes which go make no worse, so a full cluster can still restart its nodes.
func (nodes nodeSet) checkWritesGoOn(stays, goes func(*node) bool) error {
	if left := nodes.countRacks(stays); left < stream.Replicas {
		return rpc.Errorf(rpc.Invalid, "only %d racks would be left to take writes, and they need three", left)
	}
	before := nodes.countRacks(func(n *node) bool { return !n.full() && (stays(n) || goes(n) && n.takesWrites()) })
	if left := nodes.countRacks(func(n *node) bool { return !n.full() && stays(n) }); left < before && before == stream.Replicas {
		return rpc.Errorf(rpc.Invalid, "only %d racks would be left with room to take writes, and they need three; free some space, or add a node", left)
	}
	return nil
}

// checkSpaceRemains refuses a removal whose copies would not fit, together with those of the removals under way.
// It gives each to the roomiest rack that may take it. One that no rack may take is for the checks of racks to judge.
func (md *metadata) checkSpaceRemains(without []*node) error {
	goes := map[*node]bool{}
	for _, n := range md.nodes {
		goes[n] = !n.staying() || slices.Contains(without, n)
	}
	stays := func(n *node) bool { return !goes[n] && (n.eligible() || n.isReadyToJoin()) }
	plan, hardPlan := newRoomPlan(md.nodes.roomByRack(stays)), newRoomPlan(md.nodes.hardRoomByRack(stays, room.reserveBytes))
	place := func(e *extent, bytes int64, taken func(rack string) bool) {
		if !e.isOnHardDisks() || !hardPlan.place(bytes, taken) {
			plan.place(bytes, taken)
		}
	}
	for _, n := range md.nodes {
		if !goes[n] {
			continue
		}
		openBytes := max(0, n.usedBytes-n.ssdBytes()) / max(1, n.openReplicas) // Only the node knows the length of an open extent.
		for _, e := range n.replicas {
			bytes := e.length
			if !e.sealed && e.kind != stream.Log {
				bytes = openBytes
			}
			place(e, bytes, func(rack string) bool {
				return slices.ContainsFunc(e.nodes[:], func(holder *node) bool { return holder.Rack == rack && !goes[holder] })
			})
		}
		for _, id := range n.fragments {
			e := md.extents[id.Whole()]
			place(e, e.fragmentBytes(), func(rack string) bool {
				index := e.coding.inRack(rack, -1)
				return index >= 0 && !goes[e.coding.fragments[index].node]
			})
		}
	}
	if plan.lacking > 0 {
		return rpc.Errorf(rpc.Invalid, "%d MiB would have to move, and the racks that have no copy of it yet have room for %d; add a node first",
			plan.needed>>20, (plan.needed-plan.lacking)>>20)
	}
	return nil
}

// roomPlan shares out the racks' room among copies.
type roomPlan struct {
	racks           []rackRoom // The roomiest first.
	needed, lacking int64
}

type rackRoom struct {
	name  string
	bytes int64
}

func newRoomPlan(room map[string]int64) *roomPlan {
	p := new(roomPlan)
	for _, name := range slices.Sorted(maps.Keys(room)) {
		p.racks = append(p.racks, rackRoom{name, room[name]})
	}
	slices.SortStableFunc(p.racks, func(a, b rackRoom) int { return cmp.Compare(b.bytes, a.bytes) })
	return p
}

func (p *roomPlan) place(bytes int64, taken func(rack string) bool) (fits bool) {
	i := slices.IndexFunc(p.racks, func(r rackRoom) bool { return !taken(r.name) })
	if i < 0 {
		return false
	}
	p.needed += bytes
	if bytes > p.racks[i].bytes {
		p.lacking += bytes
		return false
	}
	for p.racks[i].bytes -= bytes; i+1 < len(p.racks) && p.racks[i].bytes < p.racks[i+1].bytes; i++ {
		p.racks[i], p.racks[i+1] = p.racks[i+1], p.racks[i]
	}
	return true
}

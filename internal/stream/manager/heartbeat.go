package manager

import (
	"maps"
	"slices"

	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func (m *Manager) heartbeat(report stream.NodeReport) (stream.NodeOrders, error) {
	// Such a node obeys none of this term's commands. If there has been no recovery here, the mirror's check finds the state outdated.
	if recoveryBase := m.term.Epoch().RecoveryBase(); recoveryBase > 0 && report.Manager.RecoveryBase() > recoveryBase || report.Manager.Rivals(m.term.Epoch()) {
		return stream.NodeOrders{}, rpc.Errorf(rpc.Invalid,
			"node %s has seen a recovery of which this leader knows nothing, and which it cannot overrule; see \"Branches\" in docs/operations/recover.md", report.Node.ID)
	}
	n, err := m.tracker.identify(report.Node)
	if err != nil {
		return stream.NodeOrders{}, err
	}
	m.tracker.liveness.BeatAndRest(n, report.Rest)
	n.refusedRack = ""
	if report.ProcessIncarnation != n.incarnation {
		m.tracker.noteIncarnation(n, report.ProcessIncarnation)
	} else {
		m.repairer.noteFetched(max(0, report.FetchedBytes-n.fetchedBytes))
	}
	n.fetchedBytes = report.FetchedBytes
	m.tracker.noteDisks(n, report.Disks)
	n.usedBytes, n.freeBytes, n.failed = report.UsedBytes, report.FreeBytes, report.Failed
	if m.endpoint.Format().AtLeast(format.V9) {
		n.noteHardDisks()
	}
	m.tracker.review(n)
	for _, id := range report.Damaged {
		m.assessor.markBroken(m.meta.extents[id], n)
		m.assessor.markFragmentBroken(id, n)
		n.damaged[id] = true
	}
	m.tracker.storeDamage(n)
	m.assessor.noteLeaving(n, report.Leaving)
	if len(report.Leaving) > 0 && slices.Max(report.Leaving) >= stream.FirstMirrorID {
		m.mirror.Vacate(n.Node, slices.Max(report.Leaving))
	}
	if !n.reconciled {
		m.reconciler.sendNextCommand(n)
	}
	mayEmpty := n.hasUnlistedDisk() && m.meta.nodes.haveRoomToEmpty(n.Rack)
	return stream.NodeOrders{Manager: m.term.Epoch(), NodeList: m.publisher.digestFor(n), MayEmpty: mayEmpty}, nil
}

// identify finds the node that a heartbeat is from, which may be new or have moved.
func (nt *nodeTracker) identify(member rpc.Node) (*node, error) {
	n := nt.meta.nodesByID[member.ID]
	if n == nil || n.Rack != member.Rack && n.holdings() == 0 {
		if err := nt.checkSpelling(member); err != nil {
			return nil, err
		}
	}
	switch {
	case member.ID == "" || member.Rack == "" || member.Addr == "":
		return nil, rpc.Errorf(rpc.Invalid, "a node needs an ID, a rack and an address")
	case nt.shutOut(member.ID):
		return nil, rpc.Errorf(rpc.Invalid, "node %s has been removed from the cluster for good", member.ID)
	case n == nil && len(nt.meta.nodes) >= maxNodes:
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has %d nodes already", maxNodes)
	case n == nil:
		var number uint64
		if len(nt.meta.nodes) > 0 {
			number = nt.meta.nodes[len(nt.meta.nodes)-1].number + 1
		}
		n = newNode(number, member)
		nt.addNode(n)
	case n.Rack != member.Rack && n.holdings() > 0:
		return nil, nt.refuseRack(n, member.Rack)
	case n.Node != member:
		nt.meta.moveNode(n, member)
		nt.store(n)
	}
	return n, nil
}

// checkSpelling keeps a node from making a second rack of one that exists, which could then hold several copies.
func (nt *nodeTracker) checkSpelling(member rpc.Node) error {
	inUse := map[string]bool{}
	for _, other := range nt.meta.nodes {
		if other.ID != member.ID && other.adminState != stream.Removed {
			inUse[other.Rack] = true
		}
	}
	if inUse[member.Rack] {
		return nil
	}
	for _, rack := range slices.Sorted(maps.Keys(inUse)) {
		if stream.RackKey(rack) != stream.RackKey(member.Rack) {
			continue
		}
		const reason = "node %s is refused: its rack %s differs only in spelling from the rack %s; give one rack one name in every node.toml"
		if !slices.Contains(nt.respelledRacks, member.Rack) {
			nt.respelledRacks = append(nt.respelledRacks, member.Rack)
			nt.announce(reason, member.ID, member.Rack, rack)
		}
		return rpc.Errorf(rpc.Invalid, reason, member.ID, member.Rack, rack)
	}
	return nil
}

// refuseRack keeps a node from taking its replicas into a rack that may have others of the same extents.
func (nt *nodeTracker) refuseRack(n *node, rack string) error {
	const reason = "node %s is refused: it holds replicas for rack %s, and now names rack %s; put that back, or remove the node and add a new one"
	if n.refusedRack != rack {
		n.refusedRack = rack
		nt.announce(reason, n.ID, n.Rack, rack)
	}
	return rpc.Errorf(rpc.Invalid, reason, n.ID, n.Rack, rack)
}

func (nt *nodeTracker) noteIncarnation(n *node, incarnation uint64) {
	known := n.twins.seesTwins(nt.now)
	n.twins.note(n.incarnation, incarnation, nt.now)
	switch {
	case known:
	case n.twins.seesTwins(nt.now):
		nt.announce("node %s is running twice, from copies of its folder; stop one of them", n.ID)
	case n.incarnation != 0:
		nt.announce("node %s has restarted", n.ID)
	}
	n.incarnation = incarnation
	n.forgetCommands()
	if n.adminState == stream.Draining && incarnation != n.drainedIncarnation {
		nt.assign(n, stream.Serving)
	}
}

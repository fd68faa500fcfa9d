package manager

import (
	"cmp"
	"context"
	"math"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

func (m *Manager) status(ctx context.Context, _ rpc.None) (status stream.ClusterStatus, err error) {
	err = m.consult(ctx, func() error {
		status = stream.ClusterStatus{
			Manager: m.term.Epoch(), Extents: m.meta.counts, Repair: m.fragments.addProgress(m.repairer.repairProgress()), Full: m.space.full, Events: slices.Clone(m.events),
			BalanceBytesLeft: m.repairer.balanceBytesLeft, Unfenced: nodeIDs(m.reconciler.unfenced()), JoiningAwaits: nodeIDs(m.joins.joiningAwaits()),
		}
		status.FreeCapacityBytes, status.FreeCapacityKnown = m.meta.nodes.freeCapacity(stream.Replicas)
		status.Erasure, status.HardDisks = m.converter.status(), m.demoter.status()
		for _, n := range m.meta.nodes {
			for _, replica := range n.orphaned {
				status.Orphaned, status.OrphanedBytes = status.Orphaned+1, status.OrphanedBytes+replica.Length
			}
			if !n.inventoried() { // Its replicas are presumed good, but must not be reported so.
				status.Extents.UnderReplicated = max(status.Extents.UnderReplicated, int64(n.holdings()))
			}
			status.Extents.UnderReplicated = max(status.Extents.UnderReplicated, int64(n.rechecking))
			status.Nodes = append(status.Nodes, stream.NodeStatus{
				Node: n.Node, Up: n.confirmed() && (n.isMember() || n.isRetired()) && !n.twins.seesTwins(m.now), Presumed: n.presumed(m.now), Silence: m.tracker.liveness.Silence(n),
				Twinned: n.present() && n.twins.seesTwins(m.now), CannotEmpty: n.hasUnlistedDisk() && !m.meta.nodes.haveRoomToEmpty(n.Rack),
				Failed: n.failed, Disks: n.disks, Full: n.full(), AdminState: m.joins.shownAdminState(n), UsedBytes: n.usedBytes, FreeBytes: n.freeBytes,
				Replicas: int64(n.holdings()), OpenReplicas: n.openReplicas, NeededReplicas: n.neededReplicas() + m.meta.neededFragments(n), AwaitedFor: m.tracker.awaitedFor(n),
			})
		}
		return nil
	})
	status.Mirror = m.mirror.Status()
	slices.SortFunc(status.Nodes, func(a, b stream.NodeStatus) int { return cmp.Compare(a.Node.ID, b.Node.ID) })
	return status, err
}

func (m *Manager) openLogs(ctx context.Context, id stream.SetID) (logs []stream.Extent, err error) {
	err = m.consult(ctx, func() error {
		s := m.meta.sets[id]
		if s == nil {
			return rpc.Errorf(rpc.NotFound, "set %d does not exist", id)
		}
		logs = describeAll(slices.DeleteFunc(s.writing(), func(e *extent) bool { return e.kind != stream.Log }))
		return nil
	})
	return logs, err
}

func (nt *nodeTracker) drain(ctx context.Context, selection stream.Selection) (rpc.None, error) {
	return nt.steer(ctx, selection, stream.Draining, func(nodes []*node) error {
		if selection.AwayFor < 0 || selection.AwayFor > longestAnnouncedAbsence {
			return rpc.Errorf(rpc.Invalid, "a node may be away for up to %v; to do without it for longer, remove it", longestAnnouncedAbsence)
		}
		for _, n := range nodes {
			if !n.staying() {
				return rpc.Errorf(rpc.Invalid, "node %s is %v; undrain it first to keep it", n.ID, n.adminState)
			}
			if n.present() && n.incarnation == 0 {
				return rpc.Errorf(rpc.Unavailable, "node %s has yet to report to this manager; try again", n.ID)
			}
		}
		return cmp.Or(nt.checkRacksRemain(nodes), checkNoneSharedWithDrained(nodes), nt.meta.checkFragmentsCanStop(nodes))
	})
}

func (nt *nodeTracker) undrain(ctx context.Context, selection stream.Selection) (rpc.None, error) {
	return nt.steer(ctx, selection, stream.Serving, func([]*node) error { return nil })
}

func (nt *nodeTracker) remove(ctx context.Context, selection stream.Selection) (rpc.None, error) {
	return nt.steer(ctx, selection, stream.Leaving, func(nodes []*node) error {
		nt.assessor.assessBacklog(math.MaxInt)
		return cmp.Or(nt.checkRacksRemain(nodes), nt.meta.checkFragmentsHaveRacks(nodes), checkNothingLost(nodes), nt.meta.checkNoFragmentLost(nodes), nt.meta.checkSpaceRemains(nodes))
	})
}

// steer gives the selected nodes an administrative state, if check allows it.
func (nt *nodeTracker) steer(ctx context.Context, selection stream.Selection, adminState stream.AdminState, check func([]*node) error) (rpc.None, error) {
	return rpc.None{}, nt.decide(ctx, func() error {
		nodes, err := nt.selected(selection)
		if err == nil {
			err = check(nodes)
		}
		if err != nil {
			return err
		}
		for _, n := range nodes {
			n.dismissed = adminState == stream.Leaving
			changed := n.adminState != adminState || adminState == stream.Draining && n.announcedAbsence != selection.AwayFor
			if changed && (n.adminState != stream.Removed || adminState != stream.Leaving) {
				n.announcedAbsence = selection.AwayFor
				nt.assign(n, adminState)
				nt.review(n)
			}
		}
		return nil
	})
}

// selected leaves out the nodes that have been shut out, whose records are kept for ever.
func (nt *nodeTracker) selected(selection stream.Selection) (nodes []*node, err error) {
	if (selection.Node == "") == (selection.Rack == "") {
		return nil, rpc.Errorf(rpc.Invalid, "name either a node or a rack")
	}
	for _, n := range nt.meta.nodes {
		if (n.ID == selection.Node || n.Rack == selection.Rack) && !nt.shutOut(n.ID) {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "there is no extent node in or named %q", selection.Node+selection.Rack)
	}
	return nodes, nil
}

func checkNothingLost(nodes []*node) error {
	for _, n := range nodes {
		for _, e := range n.replicas {
			if e.tally.lost && !e.broken[e.slot(n)] {
				return rpc.Errorf(rpc.Invalid, "node %s may have the last copy of extent %d; bring it back first", n.ID, e.id)
			}
		}
	}
	return nil
}

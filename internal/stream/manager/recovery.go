package manager

import (
	"context"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// A forced recovery of the coordinators may lose the records of open extents. A
// takeover fences only those on record, so an owner that is cut off could go on with
// the others. They are fenced node by node instead, and takeovers wait for that.

// isFromBeforeRecovery reports whether an owner may build on changes that are lost, and
// so may do nothing more here, even if its epoch is the last on record.
func (l *leadership) isFromBeforeRecovery(owner stream.Owner) bool {
	return uint64(owner.Epoch) < l.term.Epoch().RecoveryBase()
}

// fenceUnrecorded stops, at one node, the writers from before a forced recovery and those of extents
// that have no record. It brings held up to date with what the fence found.
// While the state may be an old copy, the latter may be the ranges' true owners, and are left for another inventory.
func (rc *reconciler) fenceUnrecorded(ctx context.Context, n *node, peer *rpc.Peer, held []stream.ReplicaState) error {
	request := stream.FenceRequest{Manager: rc.term.Epoch()}
	fenced := map[stream.ExtentID]*stream.ReplicaState{}
	rc.locked(func() {
		isLatest := rc.mirror.IsLatest()
		for i, replica := range held {
			switch id := replica.Extent; {
			case !replica.Writable:
			case id < rc.forgottenBelow() || isLatest && rc.meta.unrecorded(id):
				request.Extents, fenced[id] = append(request.Extents, id), &held[i]
			case rc.meta.unrecorded(id):
				n.fenceDeferred = true
			}
		}
	})
	if len(request.Extents) > 0 {
		reports, err := stream.Fence.CallWithin(ctx, fenceTimeout, peer, request)
		if err != nil {
			return err
		}
		for _, report := range reports {
			if replica := fenced[report.Extent]; replica != nil {
				replica.Writable, replica.Length = false, max(replica.Length, report.Length)
			}
		}
	}
	rc.locked(func() { n.oldWritersFenced = true })
	return nil
}

// mayServeOldOwner reports whether the node may still take appends from a writer from before
// a forced recovery. One that is down may be only cut off.
func (n *node) mayServeOldOwner() bool {
	return !n.oldWritersFenced && (n.adminState != stream.Removed || n.present())
}

// mayHaveForgottenOwner reports whether a takeover of s must wait, because somebody
// from before a forced recovery may still have a log in three racks.
func (rc *reconciler) mayHaveForgottenOwner(s *set) bool {
	return rc.predatesRecovery(s) && rc.meta.nodes.countRacks((*node).mayServeOldOwner) == stream.Replicas
}

func (rc *reconciler) predatesRecovery(s *set) bool {
	return max(uint64(s.id), uint64(s.epoch)) < rc.term.Epoch().RecoveryBase()
}

func (rc *reconciler) somePredatesRecovery() bool {
	for _, s := range rc.meta.sets {
		if rc.predatesRecovery(s) {
			return true
		}
	}
	return false
}

// unfenced lists the nodes for which takeovers will wait until one returns, or an operator writes them off.
func (rc *reconciler) unfenced() (nodes []*node) {
	awaited := func(n *node) bool { return !n.present() && n.mayServeOldOwner() }
	if rc.forgottenBelow() == 0 || rc.meta.nodes.countRacks(awaited) < stream.Replicas || !rc.somePredatesRecovery() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(rc.meta.nodes), func(n *node) bool { return !awaited(n) })
}

func nodeIDs(nodes []*node) (ids []string) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	slices.Sort(ids)
	return ids
}

// recallForgotten records the nodes that joined after the state from which the coordinators were recovered, as far as
// this node's list names them. They may be cut off with an old owner and its log, so takeovers must wait for them too.
func (rc *reconciler) recallForgotten(ctx context.Context, n *node, peer *rpc.Peer) error {
	var needed bool
	rc.locked(func() {
		needed = !n.listRead && rc.forgottenBelow() > 0 && rc.somePredatesRecovery()
		n.listRead = !needed
	})
	if !needed {
		return nil
	}
	lists, err := stream.RecallNodeList.CallWithin(ctx, inventoryTimeout, peer, rpc.None{})
	if err != nil {
		return err
	}
	var forgotten []*node
	rc.locked(func() {
		for _, list := range lists {
			for _, listed := range list.Nodes {
				if other := rc.recordIfForgotten(listed); other != nil {
					forgotten = append(forgotten, other)
				}
			}
		}
	})
	if err := rc.mirror.Term.Sync(ctx); err != nil {
		return err
	}
	rc.locked(func() {
		for _, other := range forgotten {
			other.admitted = true
		}
		n.listRead = true
	})
	return nil
}

// recordIfForgotten returns the node if it has submitted its record.
func (rc *reconciler) recordIfForgotten(listed rpc.Node) *node {
	n := rc.meta.nodesByID[listed.ID]
	if n == nil {
		n, _ = rc.tracker.identify(listed) // It is nil for one that has been shut out.
	}
	if n == nil || n.admitted {
		return nil
	}
	n.stage = pending
	rc.term.Submit(n.op())
	return n
}

// mayLackLinks reports whether some set still has a log from before a forced recovery. Its records may refer to
// other sets' extents by links that were forgotten. Its next owner makes those again before it drops that log.
func (gc *collector) mayLackLinks() bool {
	for _, s := range gc.meta.sets {
		if slices.ContainsFunc(s.extents, func(e *extent) bool { return e.kind == stream.Log && e.id < gc.forgottenBelow() }) {
			return true
		}
	}
	return false
}

package manager

import (
	"context"
	"slices"

	"strake/internal/coordinator/liveness"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// What follows gives up data, and is done only at an operator's word.

// salvager seals extents by force.
type salvager struct {
	*leadership
	meta       *metadata
	tracker    *nodeTracker
	sealer     *sealer
	converter  *converter
	beforeLoss func(ctx context.Context, ofLog bool) error

	// The leadership's lock guards this.
	prepared map[stream.ExtentID]bool // The waiting extents for which beforeLoss was called, since the last forced seal.
}

// listLost gives up nothing yet. It is for those who must not rely on such extents.
func (sv *salvager) listLost(ctx context.Context, from stream.ExtentID) (lost []stream.ExtentID, err error) {
	const pageExtents = 1 << 16
	err = sv.consult(ctx, func() error {
		for _, e := range sv.meta.extents {
			if (e.tally.lost || e.tally.unsealable) && e.id >= from {
				lost = append(lost, e.id)
			}
		}
		return nil
	})
	slices.Sort(lost)
	return lost[:min(len(lost), pageExtents)], err
}

// forceSeals ends the waits that the seal rule imposes.
func (sv *salvager) forceSeals(ctx context.Context, wereUp []string) (forced int64, err error) {
	var waiting []stream.Extent
	err = sv.consult(ctx, func() error {
		for _, e := range sv.meta.extents {
			if e.tally.unsealable {
				waiting = append(waiting, e.describe())
			}
		}
		return nil
	})
	if err != nil || len(waiting) == 0 {
		return 0, err
	}
	if err := sv.prepareLoss(ctx, waiting); err != nil {
		return 0, err
	}
	f := sv.sealer.fence(ctx, waiting)
	err = sv.decide(ctx, func() error {
		for _, described := range waiting {
			if e := sv.meta.extents[described.ID]; e != nil && !e.sealed {
				if err := sv.checkNoCopyIsMissed(e, f.evidence[e.id], wereUp); err != nil {
					return err
				}
			}
		}
		sv.prepared = nil
		for _, described := range waiting {
			e, heard := sv.meta.extents[described.ID], f.evidence[described.ID]
			if e == nil || e.sealed || !sv.sealer.isFenced(e, heard) || sv.sealer.sealByRule(e, heard) {
				continue
			}
			r := longestSurvivor(heard.reports, sv.sealedCopiesOf(e))
			sv.announce("extent %d is sealed at %d bytes by an operator's order; anything written beyond them is lost", e.id, r.Length)
			if e.id < sv.forgottenBelow() {
				sv.meta.markForced(e)
			}
			sv.sealer.sealAs(e, r, heard)
			forced++
		}
		return nil
	})
	return forced, err
}

// prepareLoss calls beforeLoss, which can be done only so often, unless a try that was then refused has done so for these extents.
// They were waiting already, so nothing that has been acknowledged since is in them.
func (sv *salvager) prepareLoss(ctx context.Context, waiting []stream.Extent) error {
	needed := false
	err := sv.consult(ctx, func() error {
		needed = slices.ContainsFunc(waiting, func(e stream.Extent) bool { return !sv.prepared[e.ID] })
		return nil
	})
	if err != nil || !needed {
		return err
	}
	if err := sv.beforeLoss(ctx, slices.ContainsFunc(waiting, func(e stream.Extent) bool { return e.Kind == stream.Log })); err != nil {
		return err
	}
	return sv.consult(ctx, func() error {
		sv.prepared = map[stream.ExtentID]bool{}
		for _, e := range waiting {
			sv.prepared[e.ID] = true
		}
		return nil
	})
}

// EndLoss follows an operator's decision about the last loss, which must not stand for a later one.
func (m *Manager) EndLoss() {
	m.salvager.locked(func() { m.salvager.prepared = nil })
}

// checkNoCopyIsMissed comes before a forced seal. An operator gives up what is on the nodes that are down, and no more.
// After a recovery the extent may have moved, and then its record does not even say which nodes to wait for.
func (sv *salvager) checkNoCopyIsMissed(e *extent, heard *evidence, wereUp []string) error {
	if sv.converter.maySalvage(e) {
		return rpc.Errorf(rpc.Unavailable, "extent %d is being recovered from its fragments, with nothing lost: try again", e.id)
	}
	length := longestSurvivor(heard.reports, sv.sealedCopiesOf(e)).Length
	longer := func(replica stream.ReplicaState) bool { return replica.Extent == e.id && replica.Length > length }
	_, ruled := SealRule(heard.reports) // The fence then waits for no more.
	for _, n := range sv.meta.nodes {
		silent := !ruled && e.slot(n) >= 0 && !slices.Contains(heard.from, n.ID)
		up := n.present() && sv.tracker.liveness.Heard(n) // A new leader presumes that all are present.
		switch {
		case (silent || e.id < sv.forgottenBelow()) && !up && slices.Contains(wereUp, n.ID):
			return rpc.Errorf(rpc.Unavailable, "node %s has fallen silent since this command began, and may have more of extent %d: "+
				"bring it back, or run the command again to go on without it", n.ID, e.id)
		case silent && up:
			return rpc.Errorf(rpc.Unavailable, "node %s is up, and has not said how much of extent %d it has: try again, or stop it if it never does", n.ID, e.id)
		case e.id >= sv.forgottenBelow():
		case n.foreign:
			if n.state != liveness.Down && slices.ContainsFunc(n.sealedCopies, longer) {
				return rpc.Errorf(rpc.Unavailable, "node %s has more of extent %d than any that answers, and cannot be used, "+
					"since the coordinators have no record of its replicas: keep its disks, and stop it to go on without them", n.ID, e.id)
			}
		case n.present() && !n.reconciled:
			return rpc.Errorf(rpc.Unavailable, "node %s has yet to say what it holds, and may have extent %d: try again, or stop it if it never does", n.ID, e.id)
		case n.staying() && slices.ContainsFunc(n.sealedCopies, longer):
			return rpc.Errorf(rpc.Unavailable, "node %s has more of extent %d than any that answers: bring it back, on an empty disk if its own is gone, or remove it", n.ID, e.id)
		}
	}
	return nil
}

// sealedCopiesOf gives the lengths of the replicas that were moved off the recorded nodes, in a time that a recovery has forgotten.
func (sv *salvager) sealedCopiesOf(e *extent) map[*node]int64 {
	copies := map[*node]int64{}
	for _, n := range sv.meta.nodes {
		for _, replica := range n.sealedCopies {
			if replica.Extent == e.id && n.present() && n.reconciled {
				copies[n] = replica.Length
			}
		}
	}
	return copies
}

// longestSurvivor keeps all that any replica has, which may be nothing. A damaged
// one reports only its good prefix, and repair can copy that.
func longestSurvivor(reports []stream.FenceReport, copies map[*node]int64) (r Ruling) {
	for _, length := range copies {
		r.Length = max(r.Length, length)
	}
	for _, report := range reports {
		r.Length = max(r.Length, report.Length)
	}
	r.Unconfirmed, r.Acknowledged = r.Length > 0, r.Length
	return r
}

// writeOff takes the unfenced nodes to be switched off, and those that new nodes wait for to be gone. That is
// not stored: the takeovers and joins that it lets through are, and they follow within seconds.
func (rc *reconciler) writeOff(ctx context.Context, _ rpc.None) (ids []string, err error) {
	err = rc.consult(ctx, func() error {
		nodes := rc.unfenced()
		for _, n := range nodes {
			rc.announce("node %s is taken to be switched off, by an operator's order", n.ID)
			n.oldWritersFenced = true
		}
		ids = slices.Compact(nodeIDs(append(nodes, rc.joins.writeOffAwaited()...)))
		return nil
	})
	return ids, err
}

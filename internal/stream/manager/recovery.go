package manager

import (
	"context"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// A forced recovery of the coordinators may lose the records of open extents. A
// takeover fences only those on record, so an owner that is cut off could go on with
// the others. They are fenced node by node instead, and takeovers wait for that.

// fenceForgotten stops the writers from before a forced recovery at one node.
func (m *Manager) fenceForgotten(ctx context.Context, n *node, peer *rpc.Peer, held []stream.ReplicaState) error {
	request := stream.FenceRequest{Manager: m.term.Epoch()}
	for _, replica := range held {
		if replica.Writable && replica.Extent < m.forgottenBelow() {
			request.Extents = append(request.Extents, replica.Extent)
		}
	}
	if len(request.Extents) > 0 {
		if _, err := command(ctx, fenceTimeout, peer, stream.Fence, request); err != nil {
			return err
		}
	}
	m.locked(func() {
		if n.oldLeasesEnd.IsZero() {
			n.oldLeasesEnd = time.Now().Add(stream.LeaseDuration + leaseSlack)
		}
	})
	return nil
}

// mayHaveForgottenOwner reports whether a takeover of s must wait, because somebody
// from before a forced recovery may still have a log, or a lease, in three racks.
// Nodes that are down are not waited for: after such a disaster they may never return.
func (m *Manager) mayHaveForgottenOwner(s *set) bool {
	if floor := m.term.Epoch().Floor(); uint64(s.id) >= floor || uint64(s.epoch) >= floor {
		return false
	}
	now := time.Now()
	mayVouch := func(n *node) bool { return n.oldLeasesEnd.IsZero() || now.Before(n.oldLeasesEnd) }
	awaited := func(n *node) bool { return n.present() && mayVouch(n) }
	return m.countRacks(mayVouch) == stream.Replicas && slices.ContainsFunc(m.nodes, awaited)
}

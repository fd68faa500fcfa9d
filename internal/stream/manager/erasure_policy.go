package manager

import (
	"context"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// setDefaultPolicy records the policy of a new cluster. One that was founded at format 6 waits to be told.
func (cv *converter) setDefaultPolicy() {
	if len(cv.meta.nodes)+len(cv.meta.sets) == 0 && cv.meta.policy == (stream.ErasurePolicy{}) {
		cv.meta.policy = stream.NewErasurePolicy(stream.ErasureAuto, stream.DefaultErasureAfter)
		cv.term.Submit(policyOp(cv.meta.policy))
	}
}

func (cv *converter) setPolicy(ctx context.Context, policy stream.ErasurePolicy) (rpc.None, error) {
	if policy.Mode > stream.ErasureAuto || policy.After < 0 || policy.Overlap < 0 || policy.MinBytes < 1 {
		return rpc.None{}, rpc.Errorf(rpc.Invalid, "erasure coding needs a known mode, times that are not negative, and a least length")
	}
	return rpc.None{}, cv.decide(ctx, func() error {
		switch off := policy.Mode == stream.ErasureOff; {
		case policy == cv.meta.policy || off && cv.meta.policy == stream.ErasurePolicy{}:
			return nil
		case policy.Mode == stream.ErasureOn && policy.Mode.CodeFor(cv.racks()) == stream.NoCode:
			return rpc.Errorf(rpc.Invalid, "erasure coding needs at least %d racks, and the cluster has %d: on fewer, no code is as durable as three copies",
				stream.Code3Plus3.Width(), cv.racks())
		}
		cv.meta.policy = policy
		clear(cv.setbacks)
		cv.term.Submit(policyOp(policy))
		cv.announce("erasure coding is %v", policy.Mode)
		return nil
	})
}

func (cv *converter) status() stream.ErasureStatus {
	md := cv.meta
	status := stream.ErasureStatus{
		Policy: md.policy, Racks: cv.racks(), Code: cv.code(), Widest: md.widestCode(),
		CodedBytes: md.codedBytes, ReplicatedBytes: md.replicatedBytes, OverlapBytes: md.overlapBytes, FragmentBytes: md.fragmentBytes,
		Converting: int64(len(cv.running)), FailedProofs: cv.fragments.failedProofs,
	}
	if code := status.Code; code != stream.NoCode {
		perFragment, _ := md.nodes.freeCapacity(code.Width())
		status.FreeCapacityBytes = perFragment * int64(code.DataFragments())
	}
	return status
}

// checkFragmentsHaveRacks refuses a removal that could never finish. That of nodes which are down is allowed, and waits:
// their fragments are lost either way.
func (md *metadata) checkFragmentsHaveRacks(without []*node) error {
	code := md.widestCode()
	left := md.nodes.countAllRacks(func(n *node) bool { return n.admitted && n.staying() && !slices.Contains(without, n) })
	inUse := slices.ContainsFunc(without, func(n *node) bool { return n.present() && n.staying() && len(n.fragments) > 0 })
	if inUse && left < code.Width() && md.policy.Mode != stream.ErasureOff {
		return rpc.Errorf(rpc.Invalid, "only %d racks would be left, and the extents with code %v need %d; add a rack, or run strake erasure off first", left, code, code.Width())
	}
	return nil
}

// checkFragmentsCanStop refuses to drain nodes if, with the others that are drained, an extent would have no fragment to spare.
func (md *metadata) checkFragmentsCanStop(nodes []*node) error {
	others := slices.ContainsFunc(md.nodes, func(n *node) bool { return n.adminState == stream.Draining && !slices.Contains(nodes, n) })
	for _, n := range nodes {
		for i := 0; others && i < len(n.fragments); i++ {
			e := md.extents[n.fragments[i].Whole()]
			drained := e.coding.count(func(index int) bool {
				holder := e.coding.fragments[index].node
				return holder == n || holder != nil && holder.adminState == stream.Draining
			})
			if drained >= e.coding.code.ParityFragments() {
				return rpc.Errorf(rpc.Invalid, "with node %s, %d fragments of extent %d would be on drained nodes; restart or undrain the others first", n.ID, drained, e.id)
			}
		}
	}
	return nil
}

// neededFragments counts the extents that would have no fragment to spare if a draining node stopped.
func (md *metadata) neededFragments(n *node) (count int64) {
	if n.adminState != stream.Draining || !n.present() {
		return 0
	}
	if md.counts.UnderReplicated == 0 && md.nodes.countAllRacks(func(other *node) bool { return len(other.fragments) > 0 && !other.dependable() }) == 0 {
		return 0
	}
	for _, id := range n.fragments {
		e := md.extents[id.Whole()]
		if index, _ := e.fragmentOn(id, n); !e.coding.broken.has(index) && !e.coding.hasSpareWithout(func(other *node) bool { return other == n || !other.dependable() }) {
			count++
		}
	}
	return count
}

// checkNoFragmentLost refuses to remove a node that may have what a lost extent needs.
func (md *metadata) checkNoFragmentLost(nodes []*node) error {
	for _, n := range nodes {
		for i := 0; md.counts.Lost > 0 && i < len(n.fragments); i++ {
			e := md.extents[n.fragments[i].Whole()]
			if index, _ := e.fragmentOn(n.fragments[i], n); e.tally.lost && !e.coding.broken.has(index) {
				return rpc.Errorf(rpc.Invalid, "node %s has a fragment without which extent %d may not be decoded; bring back the nodes that are down first", n.ID, e.id)
			}
		}
	}
	return nil
}

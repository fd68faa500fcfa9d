package manager

import (
	"context"
	"math"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// fragmentPlan is one fragment to make, or to adopt.
type fragmentPlan struct {
	extent *extent
	coding *coding // The extent's, when the plan was made.
	index  int
	target *node
	donor  *node // In a move for balance, the node that is to give up its fragment.
	adopts bool  // The target has the fragment already, which only needs reading.
	hard   bool  // It is to be made on a hard disk.
	class  admission.Class
}

// improves reports whether a whole fragment on the target is better than the one on record. While the extent
// cannot be read, any that is within reach is, whatever its rack and even on a node that is leaving.
func (p fragmentPlan) improves() bool {
	c := p.coding
	holder := c.fragments[p.index].node
	if holder == p.target || !p.extent.readable() && !c.isWhole(p.index) {
		return true
	}
	wanted := !c.health().keeps(p.index) || p.donor != nil && holder == p.donor
	return wanted && p.target.staying() && c.inRack(p.target.Rack, p.index) < 0
}

// describeFragment describes a fragment as the extent that it is to a node.
func describeFragment(e *extent, code stream.Code, index int) stream.Extent {
	return stream.Extent{ID: stream.FragmentID(e.id, code, index), Kind: e.kind, Sealed: true, Length: code.FragmentBytes(e.length)}
}

// request has the target copy the fragment as it is if it can. Otherwise it is computed from the other whole
// fragments, or else from a replica, or else from whatever blocks of the damaged fragments are good.
func (fr *fragmentRepairer) request(plan fragmentPlan) stream.CopyRequest {
	e, c := plan.extent, plan.coding
	made, whole := describeFragment(e, c.code, plan.index), stream.Extent{ID: e.id, Length: e.length}
	if c.isWhole(plan.index) {
		made.Replicas = []rpc.Node{c.fragments[plan.index].node.Node}
	}
	if c.readable() {
		whole.Coding = c.describe(c.isWhole)
	} else if replicas := fr.wholeReplicas(e); len(replicas) > 0 {
		whole.Replicas = []rpc.Node{replicas[fr.random.IntN(len(replicas))].Node}
	} else {
		whole.Coding = c.describe(c.isReachable)
	}
	return stream.CopyRequest{Manager: fr.term.Epoch(), Extent: made, Class: plan.class, Hard: plan.hard, Whole: &whole, Digest: new(c.fragments[plan.index].digest)}
}

func (fr *fragmentRepairer) start(plan fragmentPlan) {
	request, target := fr.request(plan), plan.target
	occupied := copyPlan{target: target}
	if len(request.Extent.Replicas) > 0 && !plan.adopts {
		occupied.sources = []*node{plan.coding.fragments[plan.index].node}
	}
	target.checkCommandable()
	fr.copying[plan.extent] = target
	occupied.occupy(+1)
	arrival, peer, errand := target.expect(request.Extent.Length, plan.hard), fr.peer(target), fr.beginErrand(target)
	go func() {
		if !fr.awaitMirror() {
			return // The term is over.
		}
		err := plan.carryOut(errand.ctx, peer, request)
		if rpc.CodeOf(err) == rpc.Corrupt && !plan.adopts {
			fr.findWrongFragments(plan.extent, request.Whole.Replicas, target, err)
		}
		fr.locked(func() {
			errand.end()
			fr.finish(plan, request.Extent, err)
			arrival.end(err == nil && !plan.adopts, fr.now)
		})
		if fr.awaitMirror() {
			fr.locked(func() { occupied.occupy(-1) })
			fr.copyEnded.Notify()
		}
	}()
}

// carryOut succeeds only if the target has the fragment with the recorded digest.
func (p fragmentPlan) carryOut(ctx context.Context, target *rpc.Peer, request stream.CopyRequest) error {
	if !p.adopts {
		_, err := stream.Copy.CallWithin(ctx, copyTimeout+timeToMove(request.Whole.Length, slowestBytesPerSecond), target, request)
		return err
	}
	id := request.Extent.ID
	found, err := stream.Inspect.CallWithin(ctx, copyTimeout+timeToMove(request.Extent.Length, slowestBytesPerSecond), target, []stream.ExtentID{id})
	want := stream.Inspection{Extent: id, Sealed: true, Length: request.Extent.Length, Digest: *request.Digest}
	if err == nil && (len(found) != 1 || found[0] != want) {
		return rpc.Errorf(rpc.Corrupt, "the fragment that was found is not the one that was proved")
	}
	return err
}

// finish judges a new fragment by how things stand now: the node that it was to replace may be back, or the extent deleted.
func (fr *fragmentRepairer) finish(plan fragmentPlan, made stream.Extent, err error) {
	e, c, target := plan.extent, plan.coding, plan.target
	delete(fr.copying, e)
	switch {
	case e.deleted:
		target.discard(made.ID, false)
		return
	case err != nil && plan.adopts:
		target.discard(made.ID, rpc.CodeOf(err) != rpc.Corrupt)
	case err != nil:
		fr.log.Info("the copy of a fragment failed", "extent", e.id, "fragment", plan.index, "to", target.ID, "error", err)
		fr.noteFailure(target, err)
		fr.retryAt[e] = fr.now + copyBackoff.Pause(int(c.failures))
		c.failures = min(c.failures, math.MaxUint8-1) + 1
	case e.coding == c && plan.improves():
		c.failures = 0
		fr.bytesCopied += made.Length
		fr.replace(e, plan.index, target, plan.hard)
	default:
		target.discard(made.ID, true)
	}
	fr.assessor.assess(e)
}

// replace records a fragment with the proved digest on n, in place of another.
func (fr *fragmentRepairer) replace(e *extent, index int, n *node, hard bool) {
	c, id := e.coding, e.fragmentID(index)
	if old := c.fragments[index].node; old != n || c.hard.has(index) != hard {
		fr.meta.moveFragment(e, index, n, hard)
		if old != nil && old != n {
			old.discard(id, !c.broken.has(index))
		}
		fr.term.Submit(e.op())
	}
	c.broken.set(index, false)
	c.wrong.set(index, false)
	delete(n.damaged, id)
	delete(n.onLeavingDisk, id)
	n.touch(id)
}

// findWrongFragments follows a copy that came out wrong from sources with good checksums. Either the node that made it
// computes wrongly, or a source has the wrong content and must not spread. It takes the lock itself.
func (fr *fragmentRepairer) findWrongFragments(e *extent, replicas []rpc.Node, maker *node, cause error) {
	var reading *fragmentReading
	fr.locked(func() {
		fr.noteFailedProof(e, replicas, maker, cause)
		reading = beginFragmentReading(e)
	})
	fr.inspect(fr.term.Context(), reading.inspections())
	fr.locked(func() { fr.assessor.markFlawedFragments(e, reading) })
}

// noteFailedProof also has the replicas checked that the fragments were cut from, since nothing checks them on the way.
func (fr *fragmentRepairer) noteFailedProof(e *extent, replicas []rpc.Node, finder *node, cause error) {
	fr.failedProofs++
	fr.announce("node %s has refused what was computed for extent %d, and nothing is deleted: %v", finder.ID, e.id, cause)
	for _, member := range replicas {
		go func() {
			_, _ = stream.Suspect.CallWithin(fr.term.Context(), copyTimeout, member.Peer(fr.endpoint), e.id)
		}() // Or else the scrub will.
	}
}

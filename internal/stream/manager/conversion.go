package manager

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// conversionClass lets all other work at a disk go first, but for the scrub.
const conversionClass = admission.Compaction

// conversion gives one extent fragments or, if its code is NoCode, replicas.
type conversion struct {
	extent  *extent
	code    stream.Code
	targets []*node  // By index, each in a rack of its own.
	hard    indexSet // The parts that are made on hard disks.
}

// part describes what the target with that index makes.
func (c conversion) part(index int) stream.Extent {
	if c.code == stream.NoCode {
		return stream.Extent{ID: c.extent.id, Kind: c.extent.kind, Sealed: true, Length: c.extent.length}
	}
	return describeFragment(c.extent, c.code, index)
}

// whole describes what that target makes it from. The replicas share the reading.
func (c conversion) whole(index int) *stream.Extent {
	whole := c.extent.describe()
	if coding := c.extent.coding; coding != nil {
		whole.Coding = coding.describe(coding.isWhole)
	} else {
		whole.Replicas = slices.Concat(whole.Replicas[index%stream.Replicas:], whole.Replicas[:index%stream.Replicas])
	}
	return &whole
}

// holders are the targets, but for those that a salvage lacks.
func (c conversion) holders() []*node {
	return slices.DeleteFunc(slices.Clone(c.targets), func(n *node) bool { return n == nil })
}

// conversionTimeout is for a step that reads so many bytes.
func conversionTimeout(bytes int64) time.Duration {
	return copyTimeout + timeToMove(bytes, slowestBytesPerSecond/4)
}

func (cv *converter) launch(c conversion) {
	e := c.extent
	requests, peers, arrivals := make([]stream.CopyRequest, len(c.targets)), make([]*rpc.Peer, len(c.targets)), make([]arrival, len(c.targets))
	for index, n := range c.targets {
		n.checkCommandable()
		n.copiesIn++
		requests[index] = stream.CopyRequest{Manager: cv.term.Epoch(), Extent: c.part(index), Whole: c.whole(index), Class: conversionClass, Hard: c.hard.has(index)}
		peers[index], arrivals[index] = cv.peer(n), n.expect(c.part(index).Length, c.hard.has(index))
	}
	cv.running[e] = true
	errand := cv.beginErrand(c.targets...)
	go func() {
		if !cv.awaitMirror() {
			return // The term is over.
		}
		outcomes := cv.build(errand.ctx, c.code, peers, requests)
		var proof stream.Proof
		err := cmp.Or(outcomes...)
		if wrong := slices.IndexFunc(outcomes, func(err error) bool { return rpc.CodeOf(err) == rpc.Corrupt }); wrong >= 0 {
			cv.fragments.findWrongFragments(e, nil, c.targets[wrong], outcomes[wrong])
		} else if err == nil && c.code != stream.NoCode {
			proof, err = cv.prove(c, requests[0].Extent.Length, conversionClass)
		}
		cv.locked(func() {
			errand.end()
			for index, n := range c.targets {
				n.copiesIn--
				if outcomes[index] != nil {
					cv.noteFailure(n, outcomes[index])
				}
				if !arrivals[index].end(outcomes[index] == nil, cv.now) {
					err = cmp.Or(err, rpc.Errorf(rpc.Unavailable, "node %s has restarted or lost a disk meanwhile", n.ID))
				}
			}
			cv.end(e, cv.finish(c, proof, err))
		})
	}()
}

// buildSequences lists the parts that are made one after another. A target's window allows for its own link only, so each
// replica serves its data fragments in turn. That takes no longer, since a parity reads three times as much as such a sequence.
func buildSequences(code stream.Code, parts int) (sequences [][]int) {
	for index := range parts {
		if index >= stream.Replicas && index < code.DataFragments() {
			sequences[index%stream.Replicas] = append(sequences[index%stream.Replicas], index)
		} else {
			sequences = append(sequences, []int{index})
		}
	}
	return sequences
}

// build has the targets make their parts.
func (cv *converter) build(ctx context.Context, code stream.Code, peers []*rpc.Peer, requests []stream.CopyRequest) (outcomes []error) {
	outcomes = make([]error, len(peers))
	var copies sync.WaitGroup
	for _, sequence := range buildSequences(code, len(requests)) {
		copies.Go(func() {
			for _, index := range sequence {
				request := requests[index]
				_, outcomes[index] = stream.Copy.CallWithin(ctx, conversionTimeout(request.Whole.Length), peers[index], request)
			}
		})
	}
	copies.Wait()
	return outcomes
}

// prove has a node read the targets' fragments back, and takes the lock itself. The node that computed
// a parity would repeat its own mistake, so another is chosen: if possible, one that made no fragment at all.
func (cv *converter) prove(c conversion, fragmentBytes int64, class admission.Class) (stream.Proof, error) {
	request := stream.ProveRequest{Extent: c.extent.id, FragmentBytes: fragmentBytes, Class: class}
	var prover *node
	var peer *rpc.Peer
	var errand *errand
	cv.locked(func() {
		request.Coding = *c.coding(make([]uint32, len(c.targets))).describe(func(int) bool { return true })
		prover = pick(cv.meta.nodes, func(n *node) objection {
			if slices.Contains(c.targets[c.code.DataFragments():], n) {
				return ruledOut
			} else if slices.Contains(c.targets, n) {
				return objectionTo(n, cv.now) | keptApart
			}
			return objectionTo(n, cv.now)
		}, cv.random)
		if prover != nil {
			peer, errand = cv.peer(prover), cv.beginErrand(append(c.holders(), prover)...)
		}
	})
	if prover == nil {
		return stream.Proof{}, rpc.Errorf(rpc.Unavailable, "no node is up to prove the fragments")
	}
	defer cv.locked(errand.end)
	proof, err := stream.Prove.CallWithin(errand.ctx, conversionTimeout(2*fragmentBytes*int64(len(c.targets))), peer, request)
	if err == nil && len(proof.Digests) != len(c.targets) {
		err = rpc.Errorf(rpc.Corrupt, "the proof has %d digests", len(proof.Digests))
	}
	if rpc.CodeOf(err) == rpc.Corrupt {
		cv.locked(func() {
			cv.fragments.noteFailedProof(c.extent, c.extent.describe().Replicas, prover, fmt.Errorf("%w; they are on %v", err, nodeIDs(c.holders())))
		})
	}
	return proof, err
}

// coding is the record of the targets' fragments.
func (c conversion) coding(digests []uint32) *coding {
	made := &coding{code: c.code, hard: c.hard, fragments: make([]fragment, len(c.targets))}
	for index, n := range c.targets {
		made.fragments[index] = fragment{node: n, digest: digests[index]}
		made.crowded.set(index, true)
	}
	made.reviewCrowded()
	return made
}

// finish records what a conversion has made, or has it deleted and says why.
func (cv *converter) finish(c conversion, proof stream.Proof, err error) error {
	e := c.extent
	if err == nil && c.code != stream.NoCode && proof.Length != e.length {
		err = rpc.Errorf(rpc.Corrupt, "the fragments hold %d bytes of its %d", proof.Length, e.length)
		cv.fragments.noteFailedProof(e, e.describe().Replicas, c.targets[0], err)
	}
	switch {
	case err != nil || e.deleted:
		for index, n := range c.targets {
			n.discard(c.part(index).ID, false)
		}
		return err
	case c.code == stream.NoCode:
		cv.meta.setReplicas(e, [stream.Replicas]*node(c.targets), c.hard, cv.now)
		e.checkRacks()
	default:
		cv.meta.setCoding(e, c.coding(proof.Digests), cv.now)
	}
	cv.record(e)
	return nil
}

package manager

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// idBlock is how many extent IDs are reserved at a time. A term that ends
	// gives up what is left of its block.
	idBlock = 4096

	rememberedAllocations = 32 // This many are kept for each set.
)

// idSource hands out extent IDs. Only those below a durable reservation reach a
// node, so a later term cannot use one again.
type idSource struct {
	first                   stream.ExtentID // The first that this term gives out.
	next, reserved, durable stream.ExtentID
}

// allocation lets the repeats of one request share its outcome.
type allocation struct {
	token  uint64
	done   chan struct{}
	extent *extent // Nil if it failed. Set before done is closed.
	err    error
}

func (m *Manager) allocate(ctx context.Context, request stream.AllocateRequest) (described stream.Extent, err error) {
	if request.Kind < stream.Log || request.Kind > stream.Blobs {
		return described, rpc.Errorf(rpc.Invalid, "there is no kind of extent numbered %d", request.Kind)
	}
	a, first := m.beginAllocation(request)
	if first {
		if err := m.makeExtent(ctx, request, a); err != nil {
			m.locked(func() { a.err = err })
		}
		close(a.done)
	}
	if a != nil {
		<-a.done // The first request is bounded by createTimeout.
	}
	var s *set
	var unmirroredAnswers int
	m.locked(func() {
		s, err = m.owned(request.Owner)
		switch {
		case err != nil:
		case a == nil:
			err = rpc.Errorf(rpc.Stale, "set %d was acquired after this request was made", request.Owner.Set)
		case a.err != nil:
			err = a.err
		default:
			described, unmirroredAnswers = a.extent.describe(), s.unmirroredAnswers
		}
	})
	if err != nil {
		return described, cmp.Or(m.mirror.Term.Sync(ctx), err)
	}
	err = m.outwaitMirror(ctx)
	m.locked(func() {
		if err == nil && s.unmirroredAnswers != unmirroredAnswers { // A takeover has told of seals meanwhile, without waiting for the mirror.
			err = rpc.Errorf(rpc.Unavailable, "set %d has seals that the mirror may lack", s.id)
		} else if err == nil {
			s.bare = false
		}
	})
	return described, err
}

// beginAllocation returns nil if the request is not from the set's owner.
func (m *Manager) beginAllocation(request stream.AllocateRequest) (a *allocation, first bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, err := m.owned(request.Owner)
	if err != nil {
		return nil, false
	}
	for _, a := range s.allocations {
		if a.token == request.Token && a.err == nil && (a.extent == nil || s.wrote(a.extent)) {
			return a, false
		}
	}
	a = &allocation{token: request.Token, done: make(chan struct{})}
	if request.Token != 0 {
		if len(s.allocations) == rememberedAllocations {
			s.allocations = slices.Delete(s.allocations, 0, 1)
		}
		s.allocations = append(s.allocations, a)
	}
	return a, true
}

func (m *Manager) makeExtent(ctx context.Context, request stream.AllocateRequest, a *allocation) error {
	if m.mirror.Behind() { // Extents that nobody is told of would pile up.
		if err := m.outwaitMirror(ctx); err != nil {
			return err
		}
	}
	id, err := m.placer.newID(ctx)
	if err != nil {
		return err
	}
	c := m.placer.beginCreation(id, request)
	nodes, err := c.run(ctx)

	m.mu.Lock()
	defer m.mu.Unlock()
	defer c.end()
	if err != nil {
		return err
	}
	// A new owner may have acquired the set meanwhile, and would not fence this extent.
	s, err := m.owned(request.Owner)
	if err != nil {
		return err
	}
	if !inThreeRacks(nodes) {
		return rpc.Errorf(rpc.Unavailable, "a node has changed its rack while extent %d was being made", id)
	}
	a.extent = m.listNew(s, id, request.Kind, nodes)
	m.term.Submit(a.extent.op())
	return nil
}

// inThreeRacks is asked again just before an extent is recorded. Until then a node that has no other may come back in another rack.
func inThreeRacks(nodes [stream.Replicas]*node) bool {
	return nodeSet(nodes[:]).countRacks(func(*node) bool { return true }) == stream.Replicas
}

// listNew adds an open extent to the metadata, and to the set that writes it. Its caller must submit it.
func (m *Manager) listNew(s *set, id stream.ExtentID, kind stream.Kind, nodes [stream.Replicas]*node) *extent {
	// The stamp is not from m.random, which is the same in a copy of the cluster.
	e := &extent{id: id, stamp: rand.Uint64(), key: m.meta.keys.Newest(), kind: kind, writer: s.id, writerLists: true, nodes: nodes}
	e.checkRacks()
	m.meta.checkUnusedID(id)
	m.meta.addExtent(e)
	m.assessor.assess(e)
	s.list(e)
	return e
}

package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/stream"
)

const (
	// shunFor is how long a node that failed a write is given no new extents.
	shunFor = 10 * time.Second
	// demoteFor is how long a node that was slow to read from is asked last.
	demoteFor = time.Second
	// demoteSilentFor is the same for one that has answered nothing for silentAfter.
	demoteSilentFor = 10 * time.Second
	silentAfter     = demoteFor / 2
)

// penalties is a set of nodes, each for a limited time.
type penalties struct {
	any   atomic.Bool // Spares the lock while there are none, as is usual.
	mu    sync.Mutex
	until map[string]time.Time
}

func (p *penalties) add(node string, duration time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until == nil {
		p.until = map[string]time.Time{}
	}
	if until := time.Now().Add(duration); until.After(p.until[node]) {
		p.until[node] = until
	}
	p.any.Store(true)
}

// nodes lists those that are still penalised, in the order in which their penalties end.
func (p *penalties) nodes() []string {
	if !p.any.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.until, func(_ string, until time.Time) bool { return now.After(until) })
	p.any.Store(len(p.until) > 0)
	return slices.SortedFunc(maps.Keys(p.until), func(a, b string) int { return cmp.Or(p.until[a].Compare(p.until[b]), cmp.Compare(a, b)) })
}

// roster decides which nodes this client reads from and asks to write to. A node that failed a
// write is shunned: it is given no new extents. One that was slow to read from is demoted: it is
// asked last.
//
// All of a client's logs ask for the same three nodes, so that their appends share connections and
// syncs. All their spares ask for another three, which have only this node in common with the
// first.
type roster struct {
	self             string
	shunned, demoted penalties

	mu                    sync.Mutex
	tailNodes, spareNodes []string
}

func (r *roster) shun(node string) { r.shunned.add(node, shunFor) }

func (r *roster) shunnedBesides(node string) int { return len(without(r.shunned.nodes(), node)) }

func (r *roster) demote(node string, silent bool) {
	if silent {
		r.demoted.add(node, demoteSilentFor)
	} else {
		r.demoted.add(node, demoteFor)
	}
}

func (r *roster) sortDemotedLast(replicas []replica) {
	demoted := r.demoted.nodes()
	if len(demoted) == 0 {
		return
	}
	slices.SortStableFunc(replicas, func(a, b replica) int {
		return slices.Index(demoted, a.node) - slices.Index(demoted, b.node)
	})
}

// trusts reports whether none of the extent's replicas is shunned.
func (r *roster) trusts(extent *location) bool {
	shunned := r.shunned.nodes()
	return !slices.ContainsFunc(extent.replicas, func(replica replica) bool { return slices.Contains(shunned, replica.node) })
}

// placement says where a new extent should go. With spareFor, it is to be a spare for that extent,
// and so should survive whatever makes that one fail.
func (r *roster) placement(kind stream.Kind, spareFor *location) stream.AllocateRequest {
	request := stream.AllocateRequest{Kind: kind, Avoid: r.shunned.nodes(), AvoidRacks: spareFor != nil}
	if spareFor != nil {
		request.Avoid = append(request.Avoid, without(spareFor.nodes(), r.self)...)
	}
	request.Prefer = []string{r.self}
	if kind == stream.Log {
		request.Prefer = append(request.Prefer, without(r.preferredFor(spareFor != nil), r.self)...)
	}
	request.Prefer = without(request.Prefer, request.Avoid...)
	return request
}

// noteTail has later logs ask for the nodes of this one's tail.
func (r *roster) noteTail(extent *location) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tailNodes = extent.nodes()
}

// noteSpare has later spares ask for the nodes of this one.
func (r *roster) noteSpare(extent *location) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spareNodes = extent.nodes()
}

func (r *roster) preferredFor(spare bool) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if spare {
		return r.spareNodes
	}
	return r.tailNodes
}

func without(nodes []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(unwanted, node) })
}

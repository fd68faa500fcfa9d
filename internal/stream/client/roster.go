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

// nodes lists last those that have longest to serve.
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

// roster decides which nodes this client reads from and asks to write to.
//
// Every log of one client asks for the same crew, so that their appends share
// connections and syncs, and every spare for the same relief crew, which has
// only this node in common with the first.
type roster struct {
	self             string
	shunned, demoted penalties

	mu           sync.Mutex
	crew, relief []string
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

// wish says where a new extent should go. With standInFor, it is to be a spare
// for that extent, and so should survive whatever fails it.
func (r *roster) wish(kind stream.Kind, standInFor *location) stream.AllocateRequest {
	request := stream.AllocateRequest{Kind: kind, Avoid: r.shunned.nodes(), AvoidRacks: standInFor != nil}
	if standInFor != nil {
		request.Avoid = append(request.Avoid, without(standInFor.nodes(), r.self)...)
	}
	request.Prefer = []string{r.self}
	if kind == stream.Log {
		request.Prefer = append(request.Prefer, without(r.crewFor(standInFor != nil), r.self)...)
	}
	request.Prefer = without(request.Prefer, request.Avoid...)
	return request
}

// enlistCrew makes the replicas of a log's tail the crew.
func (r *roster) enlistCrew(extent *location) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crew = extent.nodes()
}

// enlistRelief makes the replicas of a log's spare the relief crew.
func (r *roster) enlistRelief(extent *location) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.relief = extent.nodes()
}

func (r *roster) crewFor(spare bool) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if spare {
		return r.relief
	}
	return r.crew
}

func without(nodes []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(unwanted, node) })
}

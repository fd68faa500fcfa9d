// Package nodes has the leader's records of what each node has said about itself, and of the removals that commands have announced.
//
// Invariants:
//  1. A leader knows every node that an earlier one had stored, until the membership removes it.
//  2. Of two commands that announce removals, the later learns of the earlier.
package nodes

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	introduceEvery = 10 * time.Second
	retryEvery     = time.Second
)

// Role is a job that a node does.
type Role string

// Extent is the one role of whose nodes a manager keeps a record.
const Extent Role = "extent"

// Introduction is what a node says about itself.
type Introduction struct {
	Node  rpc.Node `cbor:"Node"`
	Roles []Role   `cbor:"Roles"`

	BlobHost string `cbor:"BlobHost,omitempty"` // The host and port of a front-end's Blob endpoint.
}

const introductions coordinator.Records[Introduction] = "nodes/"

var (
	introduce = rpc.Procedure[Introduction, rpc.None]{ID: 0x0611, Name: "dashboard.introduce"}

	// ListBlobHosts asks the leader for the BlobHost of every front-end.
	ListBlobHosts = rpc.Procedure[rpc.None, []string]{ID: 0x0612, Name: "dashboard.blob-hosts"}

	// ListWithoutExtents asks the leader for the nodes of which the stream manager keeps no record.
	ListWithoutExtents = rpc.Procedure[rpc.None, []rpc.Node]{ID: 0x0613, Name: "dashboard.nodes"}
)

// Repeat keeps a node known to the leader, until ctx ends.
func (i Introduction) Repeat(ctx context.Context, leader rpc.Caller) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		pause = introduceEvery
		if _, err := introduce.Call(ctx, leader, i); err != nil {
			pause = retryEvery
		}
	}
}

// Service answers for a Registry on a coordinator, through any number of terms.
type Service struct {
	membership  func() coordinator.Membership
	leaderState coordinator.LeaderState[Registry]
}

// NewService registers the procedures.
func NewService(endpoint *rpc.Endpoint, membership func() coordinator.Membership) *Service {
	s := &Service{membership: membership}
	coordinator.Serve(endpoint, &s.leaderState, introduce, (*Registry).meet)
	coordinator.Serve(endpoint, &s.leaderState, ListBlobHosts, (*Registry).listBlobHosts)
	coordinator.Serve(endpoint, &s.leaderState, ListWithoutExtents, (*Registry).listWithoutExtents)
	coordinator.Serve(endpoint, &s.leaderState, AnnounceRemoval, (*Registry).announceRemoval)
	coordinator.Serve(endpoint, &s.leaderState, WithdrawRemoval, (*Registry).withdrawRemoval)
	return s
}

// Registry has the records. They are stored so that a new leader misses a node that is down, and finds
// one that knows none of the present coordinators. Until it leads it is a coordinator.Follower.
type Registry struct {
	service *Service
	term    coordinator.Term

	mu    sync.Mutex
	known map[string]Introduction // These two are of the nodes without the extent role.
	heard map[string]bool         // In this term.

	// These are of all nodes.
	blobHosts *facts
	roles     *facts // With spaces between them.
	removals  *facts // Those that a command has announced.
}

// Standby returns a registry with no state.
func (s *Service) Standby() *Registry {
	return &Registry{
		service: s, known: map[string]Introduction{}, heard: map[string]bool{},
		blobHosts: newFacts("blob-hosts/"), roles: newFacts("roles/"), removals: newFacts("removals/"),
	}
}

// Apply implements coordinator.Follower.
func (r *Registry) Apply(op coordinator.Op) error {
	return cmp.Or(introductions.Apply(op, r.known), r.blobHosts.apply(op), r.roles.apply(op), r.removals.apply(op))
}

// Lead has the registry answer until term ends.
func (r *Registry) Lead(term coordinator.Term) {
	r.term = term
	r.service.leaderState.Occupy(term, r)
}

// meet does not wait for the term. If the change is lost, the node's next call makes it again.
func (r *Registry) meet(_ context.Context, caller Introduction) (rpc.None, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id := caller.Node.ID
	var roles []string
	for _, role := range caller.Roles {
		roles = append(roles, string(role))
	}
	r.roles.note(r.term, id, strings.Join(roles, " "))
	r.blobHosts.note(r.term, id, caller.BlobHost)
	if slices.Contains(caller.Roles, Extent) {
		r.forget(id) // It may have gained that role.
		return rpc.None{}, nil
	}
	r.heard[id] = true
	if r.known[id].Node != caller.Node || !slices.Equal(r.known[id].Roles, caller.Roles) {
		r.known[id] = caller
		r.term.Submit(introductions.Of(id).Set(caller))
	}
	return rpc.None{}, nil
}

func (r *Registry) forget(id string) {
	if _, known := r.known[id]; known {
		delete(r.known, id)
		delete(r.heard, id)
		r.term.Submit(introductions.Of(id).Delete())
	}
}

// RolesOf returns those that a node last said it had.
func (r *Registry) RolesOf(id string) (roles []Role) {
	for role := range strings.FieldsSeq(r.roles.of(id)) {
		roles = append(roles, Role(role))
	}
	return roles
}

// WithoutExtents lists those nodes, and the ones among them that have not found this leader. It forgets any that has been removed.
func (r *Registry) WithoutExtents() (all []Introduction, unheard []rpc.Node) {
	membership := r.service.membership()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roles.prune(r.term, membership)
	for _, id := range slices.Sorted(maps.Keys(r.known)) {
		if membership.Removes(id) {
			r.forget(id)
			continue
		}
		all = append(all, r.known[id])
		if !r.heard[id] {
			unheard = append(unheard, r.known[id].Node)
		}
	}
	return all, unheard
}

func (r *Registry) listWithoutExtents(context.Context, rpc.None) (nodes []rpc.Node, _ error) {
	all, _ := r.WithoutExtents()
	for _, n := range all {
		nodes = append(nodes, n.Node)
	}
	return nodes, nil
}

func (r *Registry) listBlobHosts(context.Context, rpc.None) ([]string, error) {
	return slices.Sorted(maps.Values(r.blobHosts.prune(r.term, r.service.membership()))), nil
}

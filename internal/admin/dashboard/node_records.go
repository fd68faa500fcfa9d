package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	nodeRecordPrefix = "nodes/"
	nodeRecordFormat = 1

	introduceEvery = 10 * time.Second
	remindEvery    = time.Second
)

var introduce = rpc.Procedure[introduction, rpc.None]{ID: 0x0611, Name: "dashboard.introduce"}

type introduction struct {
	Node  rpc.Node     `cbor:"Node"`
	Roles []admin.Role `cbor:"Roles"`

	BlobHost string `cbor:"BlobHost,omitempty"` // The host and port of a front-end's Blob endpoint.
}

// Introduce keeps a node known to the leader, until ctx ends.
func Introduce(ctx context.Context, leader rpc.Caller, self rpc.Node, roles []admin.Role, blobHost string) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		pause = introduceEvery
		if _, err := introduce.Call(ctx, leader, introduction{self, roles, blobHost}); err != nil {
			pause = remindEvery
		}
	}
}

// NodeRecords are the nodes without the extent role, of which no manager keeps a record. They are stored
// so that a new leader misses one that is down, and finds one that knows none of the present coordinators.
// Until its term begins it is a coordinator.Follower.
type NodeRecords struct {
	mu    sync.Mutex
	known map[string]introduction
	heard map[string]bool // In this term.

	// These are of all nodes.
	blobHosts *nodeFacts
	roles     *nodeFacts // With spaces between them.
	removals  *nodeFacts // Those that a command has announced.
}

// NewNodeRecords returns a Follower with no state.
func NewNodeRecords() *NodeRecords {
	return &NodeRecords{
		known: map[string]introduction{}, heard: map[string]bool{},
		blobHosts: newNodeFacts("blob-hosts/"), roles: newNodeFacts("roles/"), removals: newNodeFacts("removals/"),
	}
}

// Apply implements coordinator.Follower.
func (a *NodeRecords) Apply(op coordinator.Op) error {
	id, ours := strings.CutPrefix(op.Key, nodeRecordPrefix)
	if !ours {
		return cmp.Or(a.blobHosts.apply(op), a.roles.apply(op), a.removals.apply(op))
	}
	delete(a.known, id)
	if op.Value == nil {
		return nil
	}
	if len(op.Value) == 0 || op.Value[0] != nodeRecordFormat {
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	}
	var stored introduction
	if err := wire.Unmarshal(op.Value[1:], &stored); err != nil {
		return fmt.Errorf("%s: %w", op.Key, err)
	}
	a.known[id] = stored
	return nil
}

// meet does not wait for the term. If the change is lost, the node's next call makes it again.
func (a *NodeRecords) meet(term coordinator.Term, caller introduction) {
	a.mu.Lock()
	defer a.mu.Unlock()
	id := caller.Node.ID
	var roles []string
	for _, role := range caller.Roles {
		roles = append(roles, string(role))
	}
	a.roles.note(term, id, strings.Join(roles, " "))
	a.blobHosts.note(term, id, caller.BlobHost)
	if slices.Contains(caller.Roles, admin.Extent) {
		a.forget(term, id) // It may have gained that role.
		return
	}
	a.heard[id] = true
	if a.known[id].Node != caller.Node || !slices.Equal(a.known[id].Roles, caller.Roles) {
		a.known[id] = caller
		term.Submit(coordinator.Op{Key: nodeRecordPrefix + id, Value: append([]byte{nodeRecordFormat}, wire.Marshal(caller)...)})
	}
}

// recallRoles is for the nodes that cannot say, of which the managers know only some roles.
func (a *NodeRecords) recallRoles(nodes []admin.NodeStatus) {
	for i, n := range nodes {
		if roles := a.roles.of(n.ID); roles != "" && n.State == admin.Down {
			nodes[i].Roles = nil
			for role := range strings.FieldsSeq(roles) {
				nodes[i].Roles = append(nodes[i].Roles, admin.Role(role))
			}
		}
	}
}

func (a *NodeRecords) forget(term coordinator.Term, id string) {
	if _, known := a.known[id]; known {
		delete(a.known, id)
		delete(a.heard, id)
		term.Submit(coordinator.Op{Key: nodeRecordPrefix + id})
	}
}

// list forgets those that have been removed from the cluster, and returns the rest.
func (a *NodeRecords) list(term coordinator.Term, membership coordinator.Membership) (all, unheard []admin.Node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.roles.prune(term, membership)
	for _, id := range slices.Sorted(maps.Keys(a.known)) {
		if membership.Removes(id) {
			a.forget(term, id)
			continue
		}
		n := admin.Node{ID: id, Rack: a.known[id].Node.Rack, Addr: a.known[id].Node.Addr, Roles: a.known[id].Roles}
		all = append(all, n)
		if !a.heard[id] {
			unheard = append(unheard, n)
		}
	}
	return all, unheard
}

// remind tells the membership to those that have not found this leader, until the term ends.
func (a *NodeRecords) remind(term coordinator.Term, client admin.Client) {
	for wait.Sleep(term.Context(), remindEvery) == nil {
		_, unheard := a.list(term, client.Membership.Current())
		client.Cluster = &admin.Cluster{Nodes: unheard}
		client.TellOfCoordinators(term.Context())
	}
}

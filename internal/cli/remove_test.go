package cli

import (
	"crypto/rand"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/object/objecttest"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/stream"
	"strake/test/must"
)

func TestANodeThatIsAlsoACoordinatorIsNotRemoved(t *testing.T) {
	members := coordinator.NewMembershipKeeper(coordinator.Membership{Members: []coordinator.Member{{ID: "c3"}}}, nil)
	c := chosen{client: &admin.Client{Membership: members}, status: new(admin.Status), ids: []string{"c3"}}
	if _, err := c.toShutOut(); err == nil || !strings.Contains(err.Error(), "strake coordinator replace") {
		t.Errorf("got %v", err)
	}
}

func TestARemovalReplacesTheUnusedKeyOfALinkedAccountToo(t *testing.T) {
	a := account.Account{Name: "acme", Keys: [][]byte{[]byte("first"), nil}}
	registry := account.Registry{Executor: objecttest.NewStore(), Configured: []account.Account{a}, Random: rand.Reader}
	a.Link = &replication.Link{Site: partition.SiteRole{Term: 1, Role: partition.Primary}}
	must.Get(knownKeysOf(t.Context(), registry, new(admin.Cluster), a, true))
	if len(must.Get(registry.List(t.Context()))[0].Keys[1]) == 0 {
		t.Error("the other site keeps the stand-in that the node knew")
	}
}

// statusOf has nodes of one role, all up. The first is the chosen one.
func statusOf(role admin.Role, ids ...string) (chosen, *admin.Status) {
	status := new(admin.Status)
	for _, id := range ids {
		status.Nodes = append(status.Nodes, admin.NodeStatus{ID: id, Roles: []admin.Role{role}, State: admin.Up, AdminState: stream.Serving.String()})
	}
	return chosen{status: status, ids: ids[:1]}, status
}

func TestTheLastRunningNodeOfARoleIsNotShutOut(t *testing.T) {
	for _, role := range []admin.Role{admin.Frontend, admin.Partition} {
		for story, other := range map[string]struct {
			state   admin.NodeState
			duty    stream.AdminState
			refused bool
		}{
			"stays":         {admin.Up, stream.Serving, false},
			"has died":      {admin.Down, stream.Serving, true},
			"is going, too": {admin.Up, stream.Leaving, true},
			"is drained":    {admin.Up, stream.Draining, role == admin.Partition},
		} {
			c, status := statusOf(role, "a", "b")
			status.Nodes[0].AdminState = stream.Removed.String()
			status.Nodes[1].State, status.Nodes[1].AdminState = other.state, other.duty.String()
			if _, err := c.confirm(t.Context(), status, remainder{done: true}); (err != nil) != other.refused {
				t.Errorf("the other %s %s: got %v", role, story, err)
			}
		}
	}
}

func TestACoordinatorThatTheQuorumNeedsIsNotDrained(t *testing.T) {
	c, status := statusOf(admin.Coordinator, "c1", "c2", "c3")
	status.Nodes[0].Roles = append(status.Nodes[0].Roles, admin.Frontend)
	if c.checkAQuorumStays(status) == nil {
		t.Error("a coordinator is drained though no other command could learn of that")
	}
	status.Nodes[0].Roles = append(status.Nodes[0].Roles, admin.Partition)
	must.Succeed(t, c.checkAQuorumStays(status))
	status.Nodes[1].AdminState = stream.Draining.String()
	if c.checkAQuorumStays(status) == nil {
		t.Error("a coordinator that has been drained counts as staying")
	}
	status.Nodes[1].State, status.Nodes[1].AdminState = admin.Down, stream.Serving.String()
	if err := drain(t.Context(), c); err == nil || !strings.Contains(err.Error(), "none could lead") {
		t.Errorf("got %v", err)
	}
}

package dashboard

import (
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/test/must"
)

// journalTerm only keeps what is submitted.
type journalTerm struct {
	coordinator.Term
	ops []coordinator.Op
}

func (j *journalTerm) Submit(ops ...coordinator.Op) { j.ops = append(j.ops, ops...) }

func TestANodeThatIsDownKeepsItsRoles(t *testing.T) {
	first, next, term := NewNodeRecords(), NewNodeRecords(), new(journalTerm)
	roles := []admin.Role{admin.Frontend, admin.Partition, admin.Extent}
	first.meet(term, introduction{Node: rpc.Node{ID: "r1n1"}, Roles: roles})
	for _, op := range term.ops {
		must.Succeed(t, next.Apply(op))
	}
	for leader, records := range map[string]*NodeRecords{"first": first, "next": next} {
		nodes := []admin.NodeStatus{{ID: "r1n1", State: admin.Down, Roles: roles[1:]}}
		records.recallRoles(nodes)
		if !slices.Equal(nodes[0].Roles, roles) {
			t.Errorf("the %s leader gives it the roles %v", leader, nodes[0].Roles)
		}
	}
}

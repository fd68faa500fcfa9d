package nodes

import (
	"slices"
	"testing"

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
	first, next, term := new(Service).Standby(), new(Service).Standby(), new(journalTerm)
	first.term = term
	roles := []Role{"frontend", "partition", Extent}
	must.Get(first.meet(t.Context(), Introduction{Node: rpc.Node{ID: "r1n1"}, Roles: roles}))
	for _, op := range term.ops {
		must.Succeed(t, next.Apply(op))
	}
	for leader, registry := range map[string]*Registry{"first": first, "next": next} {
		if got := registry.RolesOf("r1n1"); !slices.Equal(got, roles) {
			t.Errorf("the %s leader gives it the roles %v", leader, got)
		}
	}
}

package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/test/must"
)

// forkInTwo has each pair of nodes follow a recovery of its own. Both have the same number, epochs, extent IDs and numbers of changes.
// It returns the lineages, and a record that only that branch wrote.
func (c *cluster) forkInTwo() (lineages []membership.Lineage, keys []string) {
	c.endTerm()
	found, goBack := c.read(), c.store.Copy()
	for _, nodes := range [][]rpc.Node{c.members[:2], c.members[2:]} {
		goBack()
		must.Succeed(c, c.store.Rebuild(found.Rebuild))
		c.store.Lineage = membership.Lineage{}.After(found.Order, membership.NewRecoveryID())
		for _, n := range nodes {
			c.lineages.Store(n.ID, c.store.Lineage)
		}
		c.up.Store(&nodes)
		c.newTerm()
		lineages, keys = append(lineages, c.store.Lineage), append(keys, fmt.Sprint("key", len(c.written)))
		c.write()
		c.endTerm()
	}
	return lineages, keys
}

func keysOf(t *testing.T, state coordinator.State) (keys []string) {
	for _, encoded := range slices.Concat(state.Chunks, state.Changes) {
		must.Succeed(t, coordinator.DecodeOps(encoded, func(op coordinator.Op) error { keys = append(keys, op.Key); return nil }))
	}
	return keys
}

func TestBranchesThatShareEveryNumberAreToldApart(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		lineages, keys := c.forkInTwo()
		for _, id := range []string{"", "mistyped"} {
			if _, err := ReadBranch(c.Context(), c.endpoint, c.members, id); err == nil || !strings.Contains(err.Error(), Branch{Lineage: lineages[1]}.ID()+" on c, d") {
				c.Errorf("reading the branch %q: %v", id, err)
			}
		}
		if _, err := NextRecovery(c.Context(), c.endpoint, c.members); err == nil {
			c.Error("a recovery chose a branch unasked")
		}
		for i, lineage := range lineages {
			found := must.Get(ReadBranch(c.Context(), c.endpoint, c.members, Branch{Lineage: lineage}.ID()))
			if held := keysOf(t, found.State); !slices.Contains(held, keys[i]) || slices.Contains(held, keys[1-i]) {
				c.Errorf("branch %d has %v", i, held)
			}
			if next := lineage.After(found.Order, membership.NewRecoveryID()); !next.Supersedes(lineages[1-i]) || next.Last().Number != 2 || len(found.Unread) != 2 {
				c.Errorf("after branch %d comes %+v, and %v are unread", i, next, found.Unread)
			}
		}
	})
}

// Two nodes have lost every record of their branch, and so pass for nodes that have only missed a recovery.
func TestAMirrorSaysWhichBranchItIsOf(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		_, keys := c.forkInTwo()
		c.lineages.Delete("c")
		c.lineages.Delete("d")
		found := c.read()
		if held := keysOf(t, found.State); !slices.Contains(held, keys[0]) || slices.Contains(held, keys[1]) || !slices.Equal(found.Unread, c.members[2:]) {
			c.Errorf("the state has %v, and %v are unread", held, found.Unread)
		}
	})
}

func TestAFullStopFindsTheNodesOfAnotherBranch(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.forkInTwo()
		c.store.Copy()()
		c.newTerm()
		if time.Sleep(2 * checkGrace); !c.mirror.Status().Outdated {
			c.Error("the state passes for the latest")
		}
	})
}

package operations_test

import (
	"testing"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
)

func addNode(c *cluster.Cluster, rack string) (added admin.Node) {
	c.JSON(&added, "node", "add", "--host", "127.0.0.1", "--rack", rack)
	return added
}

func wantShutOut(t *testing.T, c *cluster.Cluster, n admin.Node) {
	t.Helper()
	c.Reload()
	if _, listed := c.Node(n.ID); listed || !c.Coordinators.Removes(n.ID) || !c.Coordinators.Revokes(n.KeyID) {
		t.Errorf("%s is listed (%t), or has not been shut out with its key: %+v", n.ID, listed, c.Coordinators.Removed)
	}
}

func TestNodesThatTheLeaderNeverHeardAreRemoved(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "c")
	dead, _ := c.Node("cn2")
	c.JSON(nil, "node", "drain", dead.ID) // A new leader knows of those that own a range.
	c.Kill(dead.ID)
	leader := c.Status().Leaders.StreamManager
	c.Terminate(leader)
	c.StartNodes(leader)
	neverStarted := addNode(c, "d")
	c.AwaitStatus("the others to report", func(s *admin.Status) bool {
		return s.Node("an1").State == admin.Up && s.Node("bn1").State == admin.Up && s.Node("cn1").State == admin.Up
	})

	c.JSON(nil, "node", "remove", dead.ID)
	wantShutOut(t, c, dead)
	c.JSON(nil, "node", "remove", "--rack", "d")
	wantShutOut(t, c, neverStarted)
	awaitHealthy(c)

	// The rack of a removed node is drained and undrained as any other.
	added := addNode(c, "e")
	c.Reload()
	c.StartNodes(added.ID)
	awaitHealthy(c)
	c.JSON(nil, "node", "drain", "--rack", "c")
	c.JSON(nil, "node", "undrain", "--rack", "c")
	for _, n := range c.Status().Streams.Nodes {
		if (n.Node.ID == dead.ID) != (n.Duty == stream.Removed) {
			t.Errorf("%s is %v", n.Node.ID, n.Duty)
		}
	}
}

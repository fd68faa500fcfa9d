package operations_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

func addNode(c *cluster.Cluster, rack string) (added admin.Node) {
	c.JSON(&added, "node", "add", "--host", "127.0.0.1", "--rack", rack)
	return added
}

func allUp(s *admin.Status, ids ...string) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return s.Node(id).State != admin.Up })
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
	c.AwaitStatus("the others to report", func(s *admin.Status) bool { return allUp(s, "an1", "bn1", "cn1") })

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
		if (n.Node.ID == dead.ID) != (n.AdminState == stream.Removed) {
			t.Errorf("%s is %v", n.Node.ID, n.AdminState)
		}
	}
}

func TestAnOldDescriptionReusesNoNameAndRevokesWhatItRemoves(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	description := filepath.Join(c.Dir, admin.ClusterFile)
	old := must.Get(os.ReadFile(description))
	forgotten := addNode(c, "a")
	c.Reload()
	c.StartNodes(forgotten.ID)
	awaitHealthy(c)
	c.Kill(forgotten.ID)
	folder, elsewhere := filepath.Join(c.Dir, forgotten.ID), filepath.Join(c.Dir, "elsewhere")
	must.Succeed(t, errors.Join(os.WriteFile(description, old, 0o600), os.Rename(folder, elsewhere)))

	if output, err := c.Run("certs", "renew"); err == nil || !strings.Contains(output, forgotten.ID) {
		t.Errorf("a renewal passed over %s: %v\n%s", forgotten.ID, err, output)
	}
	if added := addNode(c, "a"); added.ID == forgotten.ID {
		t.Fatalf("the name %s was given twice", added.ID)
	}
	c.Await("a census with the forgotten node", func() error {
		nodeLists, err := stream.RecallNodeList.Call(t.Context(), c.Nodes[0].Member().Peer(c.Admin.Endpoint), rpc.None{})
		return cmp.Or(err, unless(strings.Contains(fmt.Sprint(nodeLists), forgotten.ID)))
	})
	c.Kill(c.IDs(admin.Coordinator)...)
	if added := addNode(c, "a"); added.ID == forgotten.ID {
		t.Fatalf("with no leader, the name %s was given twice", added.ID)
	}
	c.StartNodes(c.IDs(admin.Coordinator)...)
	c.AwaitStatus("the first nodes to report", func(s *admin.Status) bool { return allUp(s, "an1", "bn1", "cn1") })
	wantRefusal(t, c, "could not be revoked", "node", "remove", forgotten.ID)
	if adminState := c.Status().Node(forgotten.ID).AdminState; adminState != stream.Serving.String() {
		t.Errorf("after a refusal the node is %s", adminState)
	}
	must.Succeed(t, os.Rename(elsewhere, folder))
	listing := must.Get(os.ReadFile(description))
	c.JSON(nil, "node", "remove", forgotten.ID)
	wantShutOut(t, c, forgotten)

	// A removal that was interrupted before it wrote the description can be run again.
	c.JSON(nil, "node", "remove", "an3")
	must.Succeed(t, os.WriteFile(description, listing, 0o600))
	c.JSON(nil, "node", "remove", "an3")
	wantShutOut(t, c, forgotten)
}

func TestAnOldDescriptionReplacesNoCoordinatorWithoutRevokingItsPresentKey(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	description, certificate := filepath.Join(c.Dir, admin.ClusterFile), filepath.Join(c.Dir, "c3", "node.pem")
	old, oldCertificate := must.Get(os.ReadFile(description)), must.Get(os.ReadFile(certificate))
	c.Kill("c3")
	c.JSON(nil, "coordinator", "replace", "c3", "--host", "127.0.0.1")
	c.Reload()
	present, _ := c.Node("c3")
	presentCertificate := must.Get(os.ReadFile(certificate))
	c.Await("a storage node to hear of that", func() error {
		label, err := os.ReadFile(filepath.Join(c.With(admin.Extent)[0].DataDir, "label.json"))
		return cmp.Or(err, unless(strings.Contains(string(label), present.Addr)))
	})
	c.Kill("c1", "c2")
	must.Succeed(t, errors.Join(os.WriteFile(description, old, 0o600), os.WriteFile(certificate, oldCertificate, 0o600)))

	wantRefusal(t, c, "could not be revoked", "coordinator", "replace", "c3", "--host", "127.0.0.1")
	must.Succeed(t, os.WriteFile(certificate, presentCertificate, 0o600))
	c.JSON(nil, "coordinator", "replace", "c3", "--host", "127.0.0.1")
	if membership := must.Get(admin.Load(c.Dir)).Coordinators; membership.Version != 3 || !membership.Revokes(present.KeyID) {
		t.Errorf("the roster does not follow the cluster's: %+v", membership)
	}
}

func TestARefusedCommandChangesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c", "d")
	for _, id := range []string{"bn1", "cn1", "dn1"} {
		must.Get(partition.Drain.Call(t.Context(), c.Admin.Leader, partition.DrainRequest{Server: id}))
	}
	for _, verb := range []string{"drain", "remove"} {
		wantRefusal(t, c, "no other server", "node", verb, "an1")
		if state := c.Status().Node("an1").AdminState; state != stream.Serving.String() {
			t.Errorf("the command to %s was refused, and the node is %s", verb, state)
		}
	}
	first, _ := c.Node("c1")
	c.Kill("c3")
	wantRefusal(t, c, "a majority of the coordinators", "coordinator", "replace", "c3", "--host", "127.0.0.1", "--rack", first.Rack)
	c.JSON(nil, "coordinator", "replace", "c3", "--host", "127.0.0.1", "--rack", "e")
}

func TestANodeJoinsThoughEveryCoordinatorHasMovedSinceItWasAdded(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b", "c")
	added := addNode(c, "d")
	for _, id := range c.IDs(admin.Coordinator) {
		c.Terminate(id)
		c.JSON(nil, "coordinator", "replace", id, "--host", "127.0.0.1", "--port", fmt.Sprint(cluster.ReservePorts(t, 5)))
		c.Reload()
		c.StartNodes(id)
		c.AwaitStatus("it to vote", func(s *admin.Status) bool { return allUp(s, id) })
	}
	c.StartNodes(added.ID)
	awaitHealthy(c)
}

func TestTheLastFrontEndIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := start(t, "a", "b partition,extent,coordinator", "c partition,extent,coordinator", "d partition,extent,coordinator")
	if _, err := c.Run("node", "remove", "an1"); err == nil || !strings.Contains(err.Error(), "no front-end") {
		t.Fatalf("it gave %v", err)
	}
	awaitHealthy(c)
}

func TestAnOldDirectoryKnowsThatARemovalHasEnded(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 4})
	old := must.Get(admin.Open(c.Dir))
	defer old.Close()
	c.JSON(nil, "node", "remove", "r4n1")
	awaitHealthy(c)
	for _, n := range must.Get(old.Status(t.Context())).Nodes {
		if n.ID == "r4n1" {
			t.Errorf("the status still has %+v", n)
		}
	}
}

func TestAFrontEndIsNotRemovedWhileAnotherCommandRemovesTheOther(t *testing.T) {
	t.Parallel()
	c := start(t, "a partition,extent", "b partition,extent", "c partition,extent", "a frontend", "b frontend")
	frontends := c.IDs(admin.Frontend)
	must.Get(c.Admin.AnnounceRemoval(t.Context(), frontends[:1]))
	wantRefusal(t, c, "no front-end", "node", "remove", frontends[1])
	awaitHealthy(c)

	c.Restart(c.Status().Leaders.StreamManager)
	awaitHealthy(c)
	wantRefusal(t, c, "undrain "+frontends[0], "node", "remove", frontends[1])
	if going := must.Get(c.Admin.AnnounceRemoval(t.Context(), nil)); !slices.Equal(going, frontends[:1]) {
		t.Errorf("after a refusal, %v count as going", going)
	}
	c.JSON(nil, "node", "undrain", frontends[0])
	c.JSON(nil, "node", "remove", frontends[1])
}

func TestTwoCoordinatorsOfThreeAreNotBothDrainedAtOnce(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	ids := []string{"c2", "c3"}
	for _, id := range ids {
		n, _ := c.Node(id)
		path := n.Command[len(n.Command)-1]
		config := must.Get(node.ReadConfig(path))
		config.Roles = append(config.Roles, admin.Partition)
		must.Succeed(t, node.WriteFile(path, config.Encode()))
	}
	c.StartNodes(c.IDs("")...)
	c.AwaitStatus("both to serve partitions", func(s *admin.Status) bool {
		return !slices.ContainsFunc(ids, func(id string) bool { return !s.Node(id).IsStorage() })
	})
	awaitHealthy(c)

	refusals := make([]error, len(ids))
	var draining sync.WaitGroup
	for i, id := range ids {
		draining.Go(func() { _, refusals[i] = c.Run("node", "drain", id) })
	}
	draining.Wait()
	if refusals[0] == nil && refusals[1] == nil {
		t.Fatal("both are called safe to restart")
	}
	status := c.Status()
	for i, id := range ids {
		if duty := status.Node(id).AdminState; (duty == stream.Draining.String()) != (refusals[i] == nil) {
			t.Errorf("%s is %s, and its drain ended with %v", id, duty, refusals[i])
		}
	}
}

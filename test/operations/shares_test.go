package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/stream/keyring"
	"strake/test/cluster"
	"strake/test/must"
)

// restartWith stops every node, and starts the storage nodes and only those coordinators. It returns once one leads.
func restartWith(c *cluster.Cluster, markers *cluster.Markers, coordinators ...string) {
	c.Kill(c.IDs("")...)
	c.StartNodes(append(c.IDs(admin.Extent), coordinators...)...)
	awaitServing(c, markers)
}

func awaitServing(c *cluster.Cluster, markers *cluster.Markers) {
	c.AwaitStatus("every range to be served", (*admin.Status).Serving)
	markers.ReadBack(c)
}

func TestAnyMajorityOfTheCoordinatorsHasTheMasterKeyAndNoFolderDoes(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c", "a coordinator", "b coordinator", "c coordinator", "d coordinator", "e coordinator"})
	coordinators := c.IDs(admin.Coordinator)
	c.StartNodes(append(c.IDs(admin.Extent), coordinators[:3]...)...)
	c.Found()
	c.AwaitStatus("a majority to found the cluster", (*admin.Status).Serving)
	markers := c.PlantMarkers()
	markers.ExpectHidden(c)
	c.StartNodes(coordinators[3:]...)
	awaitHealthy(c)
	restartWith(c, markers, coordinators[1:]...) // After a full stop, four must compare their logs.

	// Every machine but one is lost, and so is the operator's key, which a majority of the shares stands in for.
	c.Kill(c.IDs("")...)
	var shares string
	for _, id := range coordinators[:3] {
		shares += readFile(t, masterKeyOf(c, id))
	}
	must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, node.MasterKeyFile), []byte(shares), 0o600))
	for _, id := range coordinators[:4] {
		must.Succeed(t, os.RemoveAll(filepath.Join(c.Dir, id)))
	}
	majority := coordinators[2:]
	survivors := append(c.IDs(admin.Extent), coordinators[4])
	c.StartNodes(survivors...)
	for _, id := range survivors { // A replacement is refused until nodes answer.
		n, _ := c.Node(id)
		c.Await(id+" to answer", func() error {
			_, err := admin.AskHealth.Call(t.Context(), c.Admin.Endpoint.Peer(n.Addr), rpc.None{})
			return err
		})
	}
	for _, id := range majority[:2] {
		c.JSON(nil, "coordinator", "replace", id, "--host", "127.0.0.1")
		c.Reload()
		c.StartNodes(id)
	}
	c.Await("the recovery", func() error {
		_, err := c.Run("coordinator", "recover", "--accept-data-loss", "--keep-access")
		return err
	})
	awaitServing(c, markers)
	for _, id := range majority {
		if held := must.Get(keyring.ParseMasters(readFile(t, masterKeyOf(c, id)))); len(held) != 1 || held[0].IsWhole() {
			t.Errorf("the folder of %s has more than a share", id)
		}
	}
	if notices := c.Status().Verdict.Notices; len(notices) > 0 {
		t.Error(notices)
	}
}

func TestSharesAreReplacedThoughEveryNodeStopsAtEachStep(t *testing.T) {
	t.Parallel()
	c, machines := cluster.Init(t, []string{"a", "b", "c"}), t.TempDir()
	coordinators := c.IDs(admin.Coordinator)
	for i, n := range c.Nodes {
		if folder := filepath.Join(c.Dir, n.ID); n.Has(admin.Coordinator) { // Its folder is moved to its machine.
			must.Succeed(t, os.Rename(folder, filepath.Join(machines, n.ID)))
			must.Succeed(t, os.Mkdir(folder, 0o700))
			c.Nodes[i].Command = []string{n.Command[0], "node", "--config", filepath.Join(machines, n.ID, local.ConfigFile), "--work-dir", folder}
		}
	}
	send := func(to, text string) {
		must.Succeed(t, os.WriteFile(filepath.Join(machines, to, node.MasterKeyFile), []byte(text), 0o600))
	}
	c.StartNodes(c.IDs("")...)
	awaitHealthy(c)
	markers, first := c.PlantMarkers(), encryption(c, "status")
	c.Wipe(coordinators...) // After a rebuild, only a coordinator that has led follows its branch.
	c.StartNodes(coordinators...)
	c.Await("the rebuild", func() error { _, err := c.Run("coordinator", "rebuild"); return err })
	awaitServing(c, markers)

	wantRefusal(t, c, "is not the first on c1, c2, c3; copy each one's share", "encryption", "rotate")
	send("c1", readFile(t, masterKeyOf(c, "c1")))
	restartWith(c, markers, coordinators...)
	send("c2", readFile(t, masterKeyOf(c, "c1")))
	wantRefusal(t, c, "has the share of c1, and this is c2", "encryption", "rotate")
	for _, id := range coordinators {
		send(id, readFile(t, masterKeyOf(c, id)))
	}
	restartWith(c, markers, coordinators...)
	if second := encryption(c, "rotate"); second.MasterKey == first.MasterKey || second.DataKey != first.DataKey+1 {
		t.Fatalf("after %+v comes %+v", first, second)
	}
	for _, id := range coordinators { // The former key's share is the last line.
		text := strings.TrimSpace(readFile(t, masterKeyOf(c, id)))
		send(id, text[:strings.LastIndexByte(text, '\n')])
	}
	restartWith(c, markers, coordinators...)
}

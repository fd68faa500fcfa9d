package coordinators

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/known"
	"strake/test/must"
)

func startWithLedger(t *testing.T, flags ...string) (*cluster.Cluster, *cluster.Ledger) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 4, Flags: flags})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	awaitMirror(c)
	return c, ledger
}

// Every node starts on an empty directory, and then on its own again.
func TestEmptyDirectoriesDoNotFoundASecondCluster(t *testing.T) {
	c, ledger := startWithLedger(t)
	ids := c.IDs("")
	c.Kill(ids...)
	for _, n := range c.Nodes {
		must.Succeed(t, os.Rename(n.DataDir, n.DataDir+".volume"))
	}
	c.StartNodes(ids...)
	checkWaiting(t, c, awaitsRebuild)
	c.Kill(ids...)
	for _, n := range c.Nodes {
		must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), os.Rename(n.DataDir+".volume", n.DataDir)))
	}
	c.StartNodes(ids...)
	c.AwaitHealthy()
	ledger.Check(t)
}

// Only the other storage nodes know that there has been a cluster.
func TestReinstalledCoordinatorsDoNotFoundASecondCluster(t *testing.T) {
	c, ledger := startWithLedger(t)
	reinstalled := append(c.IDs(admin.Coordinator), "r4n1")
	c.Wipe(reinstalled...)
	c.Reinstall(reinstalled...)
	c.StartNodes(reinstalled...)
	checkWaiting(t, c, awaitsRebuild)
	c.JSON(nil, "coordinator", "rebuild")
	c.AwaitHealthy()
	ledger.Check(t)
}

// The coordinators start first, with nothing to tell them of the cluster, and found another.
func TestRebuildWithEverySystemDiskLost(t *testing.T) {
	c, ledger := startWithLedger(t, "--disks", "2")
	c.Reinstall(c.IDs("")...)
	c.StartNodes(c.IDs(admin.Coordinator)...)
	c.Reload()
	c.Status()
	c.StartNodes(c.IDs(admin.Extent)...)
	c.Await("the nodes to be read", func() error {
		found, err := c.Admin.ReadMirror(t.Context())
		if unread := slices.Concat(found.Unread, found.Strangers); len(unread) > 0 {
			return errors.New(unread[0].ID + " is not")
		}
		return err
	})
	c.JSON(nil, "coordinator", "rebuild")
	c.AwaitHealthy()
	ledger.Check(t)
	c.Restart(c.IDs("")...)
	c.AwaitHealthy()
	c.AwaitVerified()
}

// servedWhileForgotten stops every node, and starts the coordinators and some others with nothing left of the cluster.
// It fails if the empty cluster that they found serves within the patience.
func servedWhileForgotten(c *cluster.Cluster, patience time.Duration, ids ...string) error {
	forgetful := slices.Concat(c.IDs(admin.Coordinator), ids)
	c.Kill(c.IDs("")...)
	c.Wipe(forgetful...)
	c.Reinstall(forgetful...)
	c.StartNodes(forgetful...)
	c.Reload()
	c.AwaitStatus("the nodes to join", func(s *admin.Status) bool { return len(s.Streams.Nodes) == len(ids) })
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if first := c.Status().Ranges[0]; first.Owner != "" {
			return fmt.Errorf("%s serves the first range of an empty cluster", first.Owner)
		}
	}
	return nil
}

func TestAClusterThatHasNeverBeenWritableServesNothing(t *testing.T) {
	c, _ := startWithLedger(t)
	must.Succeed(t, servedWhileForgotten(c, 2*time.Second, "r1n1", "r2n1"))
}

// Every machine is given its folder from the operator's directory again, and has no other disk.
func TestFoldersThatAreCopiedAgainDoNotFoundASecondCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	t.Cleanup(func() { c.Kill(c.IDs("")...) }) // Only this description says where they run.
	install := func() {
		for i, n := range c.Nodes {
			folder := filepath.Join(t.TempDir(), n.ID)
			must.Succeed(t, os.CopyFS(folder, os.DirFS(filepath.Join(c.Dir, n.ID))))
			c.Nodes[i].PIDFile = filepath.Join(folder, filepath.Base(n.PIDFile))
			n.Command[len(n.Command)-1] = filepath.Join(folder, "node.toml")
		}
		c.StartNodes(c.IDs("")...)
	}
	install()
	c.JSON(nil, "status", "--wait", cluster.Patience.String())
	c.Kill(c.IDs("")...)
	install()
	checkWaiting(t, c, awaitsRebuild)
}

func TestUpRefusesAClusterWhoseDataDirectoriesAreAllAway(t *testing.T) {
	c, ledger := startWithLedger(t)
	c.Stop()
	for _, n := range c.Nodes {
		must.Succeed(t, os.Rename(n.DataDir, n.DataDir+".away"))
	}
	if _, err := c.Run("up"); err == nil || !strings.Contains(err.Error(), "put them back") {
		t.Fatalf("strake up: %v", err)
	}
	for _, n := range c.Nodes {
		must.Succeed(t, os.Rename(n.DataDir+".away", n.DataDir))
	}
	c.Up()
	ledger.Check(t)
}

// Each machine holds just what it did before the cluster's first start.
func TestThreeRacksThatHaveForgottenEverythingServeNothing(t *testing.T) {
	c, _ := startWithLedger(t)
	known.Bug(t, "empty-cluster", servedWhileForgotten(c, 5*time.Second, "r1n1", "r2n1", "r3n1"))
}

package coordinators

import (
	"errors"
	"os"
	"slices"
	"testing"

	"strake/internal/admin"
	"strake/test/cluster"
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

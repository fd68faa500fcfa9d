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
	"strake/internal/node"
	"strake/test/cluster"
	"strake/test/must"
)

const awaitsFounding = "if this cluster has never run, run strake coordinator found"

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

// The coordinators start first, with nothing to tell them of the cluster, and are wrongly told to found another.
func TestRebuildWithEverySystemDiskLost(t *testing.T) {
	c, ledger := startWithLedger(t, "--disks", "2")
	c.Reinstall(c.IDs("")...)
	c.StartNodes(c.IDs(admin.Coordinator)...)
	foundAgain(t, c)
	c.Status()
	c.StartNodes(c.IDs(admin.Extent)...)
	c.Await("the nodes to be read", func() error {
		found, err := c.Admin.Recovery().ReadMirror(t.Context())
		if unread := slices.Concat(found.Unread, found.UnknownNodes); len(unread) > 0 {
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

// foundAgain wrongly says that the cluster is new, from a copy of its directory that does not know better. It names the storage nodes that are down or paused.
func foundAgain(t *testing.T, c *cluster.Cluster) {
	c.Reload() // Our client would not believe a leader whose epoch has gone back.
	must.Get(c.Admin.Found(t.Context(), admin.FoundOptions{Wait: cluster.Timeout, Without: c.IDs(admin.Extent)}))
}

// forget stops every node, and starts the coordinators and some others with nothing left of the cluster.
func forget(c *cluster.Cluster, ids ...string) {
	forgetful := slices.Concat(c.IDs(admin.Coordinator), ids)
	c.Kill(c.IDs("")...)
	c.Wipe(forgetful...)
	c.Reinstall(forgetful...)
	c.StartNodes(forgetful...)
	c.Reload()
}

// served fails if the first range gets an owner within the patience, counted from when that many nodes have joined.
func served(c *cluster.Cluster, timeout time.Duration, nodes int) error {
	c.AwaitStatus("the nodes to join", func(s *admin.Status) bool { return len(s.Streams.Nodes) == nodes })
	for began := time.Now(); time.Since(began) < timeout; time.Sleep(100 * time.Millisecond) {
		if first := c.Status().Ranges[0]; first.Owner != "" {
			return fmt.Errorf("%s serves the first range of an empty cluster", first.Owner)
		}
	}
	return nil
}

func TestAClusterThatHasNeverBeenWritableServesNothing(t *testing.T) {
	c, _ := startWithLedger(t)
	forget(c, "r1n1", "r2n1")
	foundAgain(t, c)
	must.Succeed(t, served(c, 2*time.Second, 2))
}

// initElsewhere lays out a cluster whose nodes run outside the operator's directory. Install gives each a
// new machine with a copy of its folder from there, and starts it.
func initElsewhere(t *testing.T) (c *cluster.Cluster, install func(from string)) {
	t.Parallel()
	c = cluster.InitUnfounded(t, []string{"a", "b", "c"})
	t.Cleanup(func() { c.Kill(c.IDs("")...) }) // Only this description says where they run.
	return c, func(from string) {
		for i, n := range c.Nodes {
			folder := filepath.Join(t.TempDir(), n.ID)
			must.Succeed(t, os.CopyFS(folder, os.DirFS(filepath.Join(from, n.ID))))
			c.Nodes[i].PIDFile = filepath.Join(folder, filepath.Base(n.PIDFile))
			n.Command[len(n.Command)-1] = filepath.Join(folder, "node.toml")
		}
		c.StartNodes(c.IDs("")...)
	}
}

// Every machine is given its folder from the operator's directory again, and has no other disk.
func TestFoldersThatAreCopiedAgainDoNotFoundASecondCluster(t *testing.T) {
	c, install := initElsewhere(t)
	install(c.Dir)
	c.Found()
	c.JSON(nil, "status", "--wait", cluster.Timeout.String())
	c.Kill(c.IDs("")...)
	install(c.Dir)
	checkWaiting(t, c, awaitsRebuild)
}

// The machines have their folders from an image, which was made before the first start. They have the setting with which an earlier release would found a cluster unasked.
func TestAClusterIsFoundedOnlyByItsOperatorAndOnlyOnce(t *testing.T) {
	c, install := initElsewhere(t)
	for _, id := range c.IDs(admin.Coordinator) {
		path := filepath.Join(c.Dir, id, "node.toml")
		setting := "set_up_at = " + time.Now().UTC().Format(time.RFC3339) + "\n"
		must.Succeed(t, node.WriteFile(path, append([]byte(setting), must.Get(os.ReadFile(path))...)))
	}
	image := t.TempDir()
	must.Succeed(t, os.CopyFS(image, os.DirFS(c.Dir)))
	install(image)
	checkWaiting(t, c, awaitsFounding)
	var outcome struct{ Founded, Changed bool }
	for _, first := range []bool{true, false} {
		if c.JSON(&outcome, "coordinator", "found"); !outcome.Founded || outcome.Changed != first {
			t.Errorf("strake coordinator found says %+v", outcome)
		}
	}
	c.JSON(nil, "status", "--wait", cluster.Timeout.String())

	c.Kill(c.IDs("")...)
	install(image)
	if _, err := c.Run("coordinator", "found"); err == nil || !strings.Contains(err.Error(), "has been founded already") {
		t.Errorf("strake coordinator found: %v", err)
	}
	checkWaiting(t, c, awaitsFounding)
}

// An operator who has been refused may think again, and start the last coordinator only to rebuild.
func TestAFoundingThatIsRefusedDoesNotComeAboutLater(t *testing.T) {
	t.Parallel()
	c := cluster.InitUnfounded(t, []string{"a", "b", "c"})
	c.StartNodes(c.IDs("")...)
	checkWaiting(t, c, awaitsFounding)
	for _, id := range []string{"c3", "bn1"} {
		c.Kill(id)
		if _, err := c.Run("coordinator", "found", "--wait", "2s"); err == nil || !strings.Contains(err.Error(), "no answer from") || !strings.Contains(err.Error(), id) {
			t.Fatalf("strake coordinator found: %v", err)
		}
		c.StartNodes(id)
		checkWaiting(t, c, awaitsFounding)
	}
	c.JSON(nil, "coordinator", "found")
}

func TestAFleetWithADeadMachineIsFoundedOnceThatIsNamed(t *testing.T) {
	t.Parallel()
	c := cluster.InitUnfounded(t, []string{"a", "b", "c", "d"})
	dead := c.Rack("a")
	if _, err := c.Run("coordinator", "found", "--without", "an9"); err == nil || !strings.Contains(err.Error(), `no node "an9"`) {
		t.Errorf("with a mistyped name: %v", err)
	}
	outcome := make(chan error)
	go func() { // It waits for the nodes to start.
		_, err := c.Run("coordinator", "found", "--without", strings.Join(dead, ","))
		outcome <- err
	}()
	c.StartNodes(slices.Concat(c.Rack("b"), c.Rack("c"), c.Rack("d"))...)
	must.Succeed(t, <-outcome)
	c.AwaitStatus("it to serve", (*admin.Status).Serving)
	c.StartNodes(dead...)
	c.AwaitHealthy()
}

// One storage node remembers the cluster. The directory does not, and the operator names that very node.
func TestNoClusterIsFoundedWhileANodeRemembersOne(t *testing.T) {
	c, _ := startWithLedger(t)
	forget(c, "r1n1", "r2n1", "r3n1")
	c.StartNodes("r4n1")
	checkWaiting(t, c, awaitsRebuild)
	_, err := c.Admin.Found(t.Context(), admin.FoundOptions{Wait: cluster.Timeout, Without: []string{"r4n1"}})
	if err == nil || !strings.Contains(err.Error(), "founded already, as node r4n1 records") {
		t.Errorf("founding it again: %v", err)
	}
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

// Only the fourth rack's node remembers the cluster, and it is down.
func TestThreeRacksThatHaveForgottenEverythingServeNothing(t *testing.T) {
	c, _ := startWithLedger(t)
	forget(c, "r1n1", "r2n1", "r3n1")
	checkWaiting(t, c, awaitsFounding)
}

// Each machine holds just what it did before the first start, moments after strake init.
func TestAClusterThatForgetsEverythingInItsFirstHourServesNothing(t *testing.T) {
	t.Parallel()
	c := cluster.Init(t, []string{"a", "b", "c"})
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	forget(c, c.IDs(admin.Extent)...)
	checkWaiting(t, c, awaitsFounding)
	if _, err := c.Run("coordinator", "found"); err == nil || !strings.Contains(err.Error(), "has been founded already") {
		t.Errorf("strake coordinator found: %v", err)
	}
	checkWaiting(t, c, awaitsFounding)
}

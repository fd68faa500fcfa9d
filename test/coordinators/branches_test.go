package coordinators

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

const staysOut = "has seen a recovery of which the leader knows nothing"

func awaitLogged(c *cluster.Cluster, text string, ids ...string) {
	for _, id := range ids {
		c.Await(id+" to say that it "+text, func() error {
			if !strings.Contains(string(must.Get(os.ReadFile(c.LogFile(id)))), text) {
				return errors.New("its log does not say so")
			}
			return nil
		})
	}
}

// fork is a cluster that has been recovered twice from one survivor, each time with other storage nodes running.
type fork struct {
	*cluster.Cluster
	ledger        *cluster.Ledger // It goes on in the first branch.
	first, second []string
}

// forkInTwo leaves the second recovery's leader running, and every node.
func forkInTwo(t *testing.T) fork {
	t.Parallel()
	c := cluster.Init(t, []string{"a frontend,partition,extent,coordinator", "b frontend,partition,extent,coordinator", "c frontend,partition,extent,coordinator", "d", "e"})
	f, coordinators := fork{Cluster: c, first: []string{"an1", "bn1", "cn1"}, second: []string{"dn1", "en1"}}, c.IDs(admin.Coordinator)
	c.StartNodes(slices.Concat(coordinators, f.first)...)
	c.AwaitStatus("three racks to serve", (*admin.Status).Serving)
	c.Await("a front-end", func() error { _, err := c.Clients().Blobs.CreateContainer(t.Context(), "ready", nil); return err })
	f.ledger = cluster.NewLedger(c)
	f.ledger.Record()
	c.StartNodes(f.second...)
	c.AwaitHealthy()
	c.Kill(f.second...)
	c.Restart(coordinators...) // So that each has all there is.
	awaitVoting(t, c)
	c.Kill(coordinators...)
	survive := c.SaveDisk("c3")
	var epochs []coordinator.Epoch
	for i, nodes := range [][]string{f.first, f.second} {
		c.Wipe("c1", "c2")
		survive()
		if i == 1 {
			c.Kill(f.first...)
			c.StartNodes(f.second...)
		}
		c.StartNodes(coordinators...)
		c.Reload()
		checkWaiting(t, c, "have lost their disks")
		c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
		epochs = append(epochs, c.AwaitStatus("a mirror", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == len(nodes) }).Streams.Manager)
		if i == 0 {
			f.ledger.Record()
		}
	}
	if epochs[0].Recovery() != epochs[1].Recovery() || epochs[0].Rivals(epochs[1]) {
		t.Fatalf("the epochs %v alone tell the recoveries apart", epochs)
	}
	c.StartNodes(f.first...)
	awaitLogged(c, staysOut, f.first...)
	return f
}

// branchOf returns the ID that a rebuild gives for the branch of those nodes.
func branchOf(t *testing.T, c *cluster.Cluster, nodes []string) string {
	said := awaitRefusedRebuild(t, c, "--accept-data-loss", "--keep-access")
	match := regexp.MustCompile(`([0-9a-f]{32}) on ` + strings.Join(nodes, ", ")).FindStringSubmatch(said)
	if match == nil {
		t.Fatalf("it says: %s", said)
	}
	return match[1]
}

func TestTheNodesOfAnotherBranchStayOutUntilAnOperatorChoosesTheirs(t *testing.T) {
	f := forkInTwo(t)
	for _, n := range f.Status().Streams.Nodes {
		if n.Up && slices.Contains(f.first, n.Node.ID) {
			t.Errorf("%s has joined the other branch", n.Node.ID)
		}
	}
	loseCoordinators(f.Cluster)
	branch := branchOf(t, f.Cluster, f.first)
	if said := awaitRefusedRebuild(t, f.Cluster, "--branch", branch); !strings.Contains(said, "dn1, en1 follow another branch") {
		t.Errorf("without --accept-data-loss, it says: %s", said)
	}
	f.JSON(nil, "coordinator", "rebuild", "--branch", branch, "--accept-data-loss", "--keep-access")
	f.AwaitHealthy()
	f.ledger.Check(t)
	f.ledger.Record()
	f.AwaitVerified()

	loseCoordinators(f.Cluster) // The choice lasts.
	f.Restart(f.IDs(admin.Extent)...)
	f.Await("the rebuild", func() error { _, err := f.Run("coordinator", "rebuild"); return err })
	f.AwaitHealthy()
	f.ledger.Check(t)
}

func TestTheNodesOfAnAbandonedBranchBringNoneOfItsExtentsWithThem(t *testing.T) {
	f := forkInTwo(t)
	count := func() (before, since int) {
		for _, id := range f.first {
			n, _ := f.Node(id)
			for _, r := range must.Get(stream.Inventory.Call(t.Context(), n.Member().Peer(f.Admin.Endpoint), 0)) {
				if recovery := coordinator.Epoch(r.Extent).Recovery(); recovery == 0 {
					before++
				} else if recovery == 1 {
					since++
				}
			}
		}
		return before, since
	}
	loseCoordinators(f.Cluster)
	branch := branchOf(t, f.Cluster, f.second)
	if _, since := count(); since == 0 {
		t.Fatal("the first branch has made no extent")
	}
	f.Kill(f.first[0]) // It learns of the choice as it starts.
	f.JSON(nil, "coordinator", "rebuild", "--branch", branch, "--accept-data-loss", "--keep-access")
	f.StartNodes(f.first[0])
	f.AwaitStatus("the nodes to follow", allStorageUp) // The ranges may not open: the first branch has deleted extents that the second still lists.
	if before, since := count(); before == 0 || since > 0 {
		t.Errorf("they hold %d replicas from before the branch, and %d of it", before, since)
	}
}

// One coordinator misses a rebuild, and is later the only one with a disk. The recovery must continue the
// nodes' lineage if it can hear them. If it cannot, they stay out, and a rebuild then loses nothing.
func TestARecoveryAfterARebuildThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	for _, nodesDown := range []bool{false, true} {
		t.Run(fmt.Sprint("nodes down: ", nodesDown), func(t *testing.T) {
			c, ledger := startWithLedger(t)
			c.Kill("c3")
			c.Wipe("c1", "c2")
			c.StartNodes("c1", "c2")
			c.Reload()
			c.Await("the rebuild", func() error { _, err := c.Run("coordinator", "rebuild"); return err })
			c.AwaitStatus("the nodes to follow", func(s *admin.Status) bool { return allStorageUp(s) && s.Serving() })
			ledger.Record()
			used := c.Status().Streams.Manager

			c.Wipe("c1", "c2")
			if nodesDown {
				c.Kill(c.IDs(admin.Extent)...)
			}
			c.StartNodes("c1", "c2", "c3")
			c.Reload()
			checkWaiting(t, c, "have lost their disks")
			c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
			if !nodesDown {
				now := c.AwaitStatus("the nodes to follow", allStorageUp).Streams.Manager
				if lineage := must.Get(coordinator.Lineage.Call(t.Context(), c.Admin.Leader, rpc.None{})); now.Recovery() <= used.Recovery() || len(lineage) != 2 {
					t.Errorf("the managers had epoch %d, and now have %d after %v", used, now, lineage)
				}
				return
			}
			c.StartNodes(c.IDs(admin.Extent)...)
			awaitLogged(c, staysOut, c.IDs(admin.Extent)...)
			loseCoordinators(c)
			c.JSON(nil, "coordinator", "rebuild")
			c.AwaitHealthy()
			ledger.Check(t)
		})
	}
}

func allStorageUp(s *admin.Status) bool {
	return !slices.ContainsFunc(s.Streams.Nodes, func(n stream.NodeStatus) bool { return !n.Up })
}

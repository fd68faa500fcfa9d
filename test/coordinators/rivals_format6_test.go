package coordinators

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/test/cluster"
	"strake/test/must"
)

// forceRecoveryAtFormat6 is how the commands of that format allowed a recovery with some number.
var forceRecoveryAtFormat6 = rpc.Procedure[uint64, rpc.None]{ID: 0x0103, Name: "coordinator.force-recovery"}

// startAtFormat6 runs version 0.8.0 as a cluster whose upgrade has not been finalized.
func startAtFormat6(t *testing.T, racks ...string) *cluster.Cluster {
	c := cluster.InitWith(t, cluster.Format8.Binary(t), racks, "--no-tls")
	must.Succeed(t, local.Update(c.Cluster, func() error { c.Coordinators.Format = 6; return nil }))
	for _, n := range c.Nodes {
		path := filepath.Join(c.Dir, n.ID, local.ConfigFile)
		config := must.Get(node.ReadConfig(path))
		config.Coordinators.Format = 6
		must.Succeed(t, node.WriteFile(path, config.Encode()))
	}
	c.Reload()
	c.StartNodes(c.IDs("")...)
	must.Get(cluster.RunWith(cluster.Format8.Binary(t), "coordinator", "found", "--dir", c.Dir))
	c.AwaitHealthy()
	return c
}

// upgrade stops every node, and starts some with this build. It stores that choice, or a Reload would bring the old one back.
func upgrade(t *testing.T, c *cluster.Cluster, ids ...string) {
	c.Kill(c.IDs("")...)
	must.Succeed(t, local.Update(c.Cluster, func() error { c.Install(cluster.Binary(t), c.IDs("")...); return nil }))
	c.StartNodes(ids...)
}

// recoverTwice has two recoveries from one survivor, with these numbers, each reach one half of the storage nodes at format 6.
// It leaves the second upgraded and running, and the first's nodes down.
func recoverTwice(t *testing.T, numbers ...uint64) (c *cluster.Cluster, halves [][]string, epochs []coordinator.Epoch) {
	c = startAtFormat6(t, "a", "b", "c", "d")
	coordinators, storage := c.IDs(admin.Coordinator), c.IDs(admin.Extent)
	c.Restart(coordinators...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill("c3")
	survive := c.SaveDisk("c3")
	halves = [][]string{storage[:2], storage[2:]}
	for i, number := range numbers {
		c.Wipe("c1", "c2")
		c.Kill(storage...)
		survive()
		c.StartNodes(slices.Concat(coordinators, halves[i])...)
		c.Reload()
		c.Await("the coordinators to be told", func() (err error) {
			for _, member := range c.Coordinators.Members {
				_, refusal := forceRecoveryAtFormat6.CallWithin(t.Context(), cluster.Timeout, member.Peer(c.Admin.Endpoint), number)
				err = errors.Join(err, refusal)
			}
			return err
		})
		status := c.AwaitStatus("a mirror on both nodes", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == 2 })
		epochs = append(epochs, status.Streams.Manager)
	}
	upgrade(t, c, slices.Concat(coordinators, halves[1])...)
	c.AwaitStatus("a mirror on both nodes", func(s *admin.Status) bool { return len(s.Streams.Mirror.Nodes) == 2 })
	return c, halves, epochs
}

// awaitRefusedRebuild returns what a rebuild says, once it can read every storage node.
func awaitRefusedRebuild(t *testing.T, c *cluster.Cluster, flags ...string) string {
	c.Await("every node to be read", func() error {
		if found, _ := c.Admin.Recovery().ReadMirror(t.Context()); found.Unread != nil {
			return fmt.Errorf("%v are not", found.Unread)
		}
		return nil
	})
	said, err := c.Run(append([]string{"coordinator", "rebuild"}, flags...)...)
	if err == nil {
		t.Fatalf("the rebuild went through: %s", said)
	}
	return err.Error()
}

func TestARebuildDoesNotChooseUnaskedBetweenTwoRecoveries(t *testing.T) {
	t.Parallel()
	c, halves, _ := recoverTwice(t, 120, 70)
	loseCoordinators(c)
	c.StartNodes(halves[0]...)
	want := strings.Join(halves[1], ", ") + " last followed another recovery"
	if said := awaitRefusedRebuild(t, c); !strings.Contains(said, want) || !strings.Contains(said, "Branches") {
		t.Errorf("it says: %s", said)
	}
	c.JSON(nil, "coordinator", "rebuild", "--accept-data-loss", "--keep-access")
	c.AwaitStatus("every node to be up", (*admin.Status).AllUp)
}

func TestTwoRecoveriesWithTheSameNumberAreKeptApart(t *testing.T) {
	t.Parallel()
	c, halves, epochs := recoverTwice(t, 70, 70)
	if epochs[0] == epochs[1] {
		t.Errorf("both had epoch %d", epochs[0])
	}
	c.StartNodes(halves[0]...)
	for _, id := range halves[0] {
		c.Await(id+" to be refused", func() error {
			if !strings.Contains(string(must.Get(os.ReadFile(c.LogFile(id)))), "has seen a recovery of which this leader knows nothing") {
				return errors.New("its log does not say so")
			}
			return nil
		})
	}

	loseCoordinators(c)
	want := fmt.Sprintf("%s followed one recovery, and %s another", strings.Join(halves[0], ", "), strings.Join(halves[1], ", "))
	if said := awaitRefusedRebuild(t, c, "--accept-data-loss", "--keep-access"); !strings.Contains(said, want) {
		t.Errorf("it says: %s", said)
	}
	c.Kill(halves[0]...)
	c.JSON(nil, "coordinator", "rebuild", "--accept-data-loss", "--keep-access")
	c.StartNodes(halves[0]...)
	c.AwaitStatus("every node to be up", (*admin.Status).AllUp)
}

// One coordinator misses a rebuild at format 6, which records no lineage, and is the only one with a disk after the upgrade.
// The recovery must go on from that rebuild if it can hear the nodes. If it cannot, they stay out, and a rebuild then loses nothing.
func TestARecoveryAfterARebuildAtFormat6ThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	for _, nodesDown := range []bool{false, true} {
		t.Run(fmt.Sprint("nodes down: ", nodesDown), func(t *testing.T) {
			t.Parallel()
			c := startAtFormat6(t, "a", "b", "c", "d")
			coordinators, storage := c.IDs(admin.Coordinator), c.IDs(admin.Extent)
			must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
			awaitMirror(c)
			c.Kill("c3")
			c.Wipe("c1", "c2")
			c.StartNodes("c1", "c2")
			c.Reload()
			c.Await("the rebuild", func() error {
				_, err := cluster.RunWith(cluster.Format8.Binary(t), "coordinator", "rebuild", "--dir", c.Dir)
				return err
			})
			used := c.AwaitStatus("the nodes to follow", func(s *admin.Status) bool { return allStorageUp(s) && s.Serving() }).Streams.Manager
			must.Get(c.Clients().Blobs.UploadBuffer(t.Context(), "scans", "label", []byte("kept"), nil))

			c.Wipe("c1", "c2")
			upgrade(t, c, coordinators...)
			if !nodesDown {
				c.StartNodes(storage...)
				c.Await("the nodes to tell of the rebuild", func() error {
					order, err := c.Admin.Recovery().NextRecovery(t.Context())
					if err == nil && order.Number <= used.Recovery() {
						err = fmt.Errorf("the next recovery would have the number %d", order.Number)
					}
					return err
				})
			}
			c.Reload()
			checkWaiting(t, c, "have lost their disks")
			c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
			if !nodesDown {
				if now := c.AwaitStatus("the nodes to follow", allStorageUp).Streams.Manager; now.Recovery() <= used.Recovery() {
					t.Errorf("the managers had epoch %d, and now have %d", used, now)
				}
				return
			}
			c.StartNodes(storage...)
			awaitLogged(c, "has seen a recovery of which this leader knows nothing", storage...)
			loseCoordinators(c)
			c.JSON(nil, "coordinator", "rebuild")
			c.AwaitHealthy()
			content := make([]byte, 4)
			must.Get(c.Clients().Blobs.DownloadBuffer(t.Context(), "scans", "label", content, nil))
			if string(content) != "kept" {
				t.Errorf("the blob has %q", content)
			}
		})
	}
}

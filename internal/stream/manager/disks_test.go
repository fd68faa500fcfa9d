package manager

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/stream"
	extentnode "strake/internal/stream/extent"
	"strake/internal/stream/mirror"
)

// replaceEveryDisk gives each node a new disk, and lets go of the old ones as soon as their nodes allow.
func (c *cluster) replaceEveryDisk() {
	c.Helper()
	var draining []*extentnode.Node
	for _, s := range c.nodes {
		fs, err := disktest.NewMemory(0).Mount()
		c.must(err)
		c.must(s.node.Attach(extentnode.Disk{Name: "new", FS: fs}))
		draining = append(draining, s.node)
	}
	c.await("the disks to be emptied", 10*time.Minute, func() bool {
		draining = slices.DeleteFunc(draining, func(n *extentnode.Node) bool {
			if n.Drain("") {
				return false
			}
			c.must(n.Release(""))
			n.Detach("")
			return true
		})
		return len(draining) == 0
	})
}

func TestDisksThatLeaveTogetherLeaveAWholeMirror(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		c.write(stream.Rows)
		c.await("the mirror", time.Minute, func() bool { return len(c.status().Mirror.Nodes) == len(c.nodes) })
		c.replaceEveryDisk()
		_, err := mirror.Read(c.Context(), c.client, []rpc.Node{member(0, 0), member(1, 0), member(2, 0)})
		c.must(err)
	})
}

func TestDisksThatLeaveTogetherTakeNoReplicaWithThem(t *testing.T) {
	for _, racks := range []int{3, 5} {
		t.Run(fmt.Sprint(racks, " racks"), func(t *testing.T) {
			withCluster(t, racks, 1, func(c *cluster) {
				for range 10 {
					c.write(stream.Rows, "a1", "b1", "c1")
				}
				log, _ := c.openLog()
				c.replaceEveryDisk()
				time.Sleep(time.Minute) // The manager takes the nodes' inventories.
				c.wantSealed(log, 2)
				c.awaitOrder(time.Minute)
			})
		})
	}
}

func TestADiskStaysWhileItsReplicasHaveNowhereToGo(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		c.write(stream.Rows, "a1", "b1", "c1")
		n := c.nodes["a1"].node
		for range 60 {
			n.Drain("")
			time.Sleep(time.Second)
		}
		if counts := c.status().Extents; !n.Drain("") || counts.UnderReplicated > 0 {
			c.Fatalf("the disk stays: %t; the counts are %+v", n.Drain(""), counts)
		}
		if status := c.nodeStatus("a1"); status.Full || !status.CannotEmpty {
			c.Fatalf("the node's status is %+v", status)
		}
		c.write(stream.Blobs, "a1", "b1", "c1")
		c.newTerm()
		c.add(member(0, 1))
		c.await("the disk to be emptied", time.Minute, func() bool { return n.Drain("") && n.Stats().Replicas == 0 })
		if !n.Drain("") {
			c.Error("the disk may go, though no other has the node list")
		}
		n.Keep("", false)
		if n.Disks()[0].FreeBytes == 0 {
			c.Error("the disk offers no room, though it is to stay")
		}
		c.awaitOrder(time.Minute)
	})
}

func TestADiskThatIsBeingEmptiedTakesWritesOnceItsRackIsNeeded(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		c.write(stream.Blobs, "a1", "b1", "c1")
		n := c.nodes["a1"].node
		c.await("the node to offer no room", time.Minute, func() bool { return n.Drain("") && c.nodeStatus("a1").Full })
		c.kill("d1")
		c.await("the node to offer room again", 5*time.Second, func() bool { return n.Drain("") && !c.nodeStatus("a1").Full })
		c.write(stream.Blobs)
	})
}

func TestALogDiskIsNoRoomForTheReplicasOfAnother(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		c.write(stream.Blobs, "a1", "b1", "c1")
		n := c.nodes["a1"].node
		for name, capacityBytes := range map[string]int64{"log": 1 << 40, "small": 1} {
			disk := disktest.NewMemory(0)
			disk.SetCapacity(capacityBytes)
			fs, err := disk.Mount()
			c.must(err)
			c.must(n.Attach(extentnode.Disk{Name: name, FS: fs, ForLogs: name == "log"}))
		}
		for range 100 {
			n.Drain("")
			time.Sleep(stream.HeartbeatInterval)
			if c.status().Full {
				c.Fatalf("the cluster is full, and the node's status is %+v", c.nodeStatus("a1"))
			}
		}
		if status := c.nodeStatus("a1"); !status.CannotEmpty {
			c.Errorf("the node's status is %+v", status)
		}
	})
}

func TestDisksThatLeaveTogetherTakeNoFragmentWithThem(t *testing.T) {
	withCodedCluster(t, 6, 1, func(c codedCluster) {
		c.writeCoded()
		c.replaceEveryDisk()
		time.Sleep(time.Minute) // The manager takes the nodes' inventories.
		c.awaitCoded(time.Minute)
	})
}

package mirror

import (
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/stream"
	"strake/internal/stream/extent"
	"strake/test/must"
)

// withSecondDisks gives each of three nodes another disk, which a manager has known. The term has ended.
func withSecondDisks(t *testing.T, hard bool, test func(c *cluster, second []*disktest.Memory)) {
	withCluster(t, 3, func(c *cluster) {
		var second []*disktest.Memory
		for i, n := range c.nodes {
			second = append(second, disktest.NewMemory(0))
			must.Succeed(c, n.Attach(extent.Disk{Name: "second", FS: must.Get(second[i].Mount()), Hard: hard}))
			must.Get(stream.Inventory.Call(c.Context(), c.members[i].Peer(c.endpoint), c.mirror.Epoch()))
		}
		c.endTerm()
		c.wantUnread(0, "with all their disks")
		test(c, second)
	})
}

func (c *cluster) wantUnread(want int, when string) {
	c.Helper()
	if got := c.read().Unread; len(got) != want {
		c.Errorf("%s, %d nodes should be unread, and these are: %v", when, want, got)
	}
}

func TestNoOtherDiskVouchesForOneThatHasBeenEmptied(t *testing.T) {
	for _, hard := range []bool{true, false} {
		withSecondDisks(t, hard, func(c *cluster, _ []*disktest.Memory) {
			reopen := func(disk *disktest.Memory, n *extent.Node) {
				must.Succeed(c, n.Release(""))
				disk.Crash()
				must.Succeed(c, n.Attach(extent.Disk{FS: must.Get(disk.Mount())}))
			}
			empty := []*disktest.Memory{disktest.NewMemory(1), disktest.NewMemory(2)}
			for _, when := range []string{"with empty disks", "once those have been opened again"} {
				for i, disk := range empty {
					reopen(disk, c.nodes[i])
				}
				time.Sleep(time.Minute)
				c.wantUnread(len(empty), when)
			}
		})
	}
}

func TestAFailedHardDiskHidesNoneOfTheMirror(t *testing.T) {
	withSecondDisks(t, true, func(c *cluster, hard []*disktest.Memory) {
		for _, disk := range hard {
			disk.Vanish()
		}
		time.Sleep(time.Minute)
		if disks := c.nodes[0].Disks(); disks[1].Failure == "" {
			c.Fatalf("the disks are %+v", disks)
		}
		c.wantUnread(0, "with failed hard disks")
	})
}

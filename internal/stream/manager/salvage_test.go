package manager

import (
	"testing"
	"time"

	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func TestAForcedSealKeepsWhatIsGoodOfADamagedReplica(t *testing.T) {
	withCluster(t, 3, 1, func(c *cluster) {
		blobs := c.allocate(stream.Blobs)
		c.append(blobs, 0, blobs.Replicas...)
		c.restartWith("b1", disktest.Image{})
		c.restartWith("c1", disktest.Image{})
		c.nodes["a1"].disk.FailNextSync()
		if c.tryAppend(blobs, 1, c.nodes["a1"].Member) == nil {
			c.Fatal("an append outlived the failure of its sync")
		}
		c.await("the seal to wait", time.Minute, func() bool { return c.status().Extents.Unsealable == 1 })

		call(c.office, stream.ForceSeals, rpc.None{})
		c.wantSealed(blobs, 1)
		c.awaitOrder(time.Minute)
	})
}

package manager

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
)

// missedByRebuild reports whether a rebuild would count a node that is down as unread.
func (c *cluster) missedByRebuild(id string) bool {
	found, err := mirror.Read(c.Context(), c.client, []rpc.Node{member(0, 0), member(1, 0), member(2, 0), member(3, 0)})
	c.must(err)
	return slices.Contains(found.Unread, c.nodes[id].Node)
}

func TestARebuildWantsAReplacedCoordinatorOnlyWhileItMayStore(t *testing.T) {
	for seed := range uint64(4) {
		withCluster(t, 4, 1, func(c *cluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			changeLeader := func() {
				time.Sleep(time.Duration(random.Int64N(1 << random.IntN(32))))
				c.newTerm()
			}
			c.replaced.Store("d1", true)
			for range 2 {
				c.write(stream.Rows, "b1", "c1", "d1")
				c.kill("d1")
				if !c.missedByRebuild("d1") {
					c.Fatal("a rebuild passes over a node that has replicas")
				}
				c.empty("d1")
				changeLeader()
				c.await("a rebuild to do without the node", time.Minute, func() bool { return !c.missedByRebuild("d1") })

				c.start("d1") // It still has its replica.
				changeLeader()
				call(c.leaderState, stream.Undrain, stream.Selection{Node: "d1"})
				c.awaitUp(4)
			}
		})
	}
}

func TestAnOldNodeListDoesNotRetireANodeThatHasComeBack(t *testing.T) {
	withCluster(t, 4, 1, func(c *cluster) {
		c.replaced.Store("d1", true)
		c.kill("d1")
		c.empty("d1")
		if c.missedByRebuild("d1") {
			c.Error("a rebuild wants a node whose removal has ended")
		}
		time.Sleep(5 * nodeListInterval)
		c.nodes["a1"].mute.Store(true)
		c.kill("a1")
		c.start("d1")
		call(c.leaderState, stream.Undrain, stream.Selection{Node: "d1"})
		c.await("the node to join", time.Minute, func() bool { return c.nodeStatus("d1").Up })
		c.kill("d1")
		c.start("a1")
		time.Sleep(time.Second)
		if !c.missedByRebuild("d1") {
			c.Error("a rebuild passes over a member")
		}
	})
}

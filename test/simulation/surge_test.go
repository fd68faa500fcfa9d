//go:build !race

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/internal/wire"
)

func (c *cluster) newFronts(count int) (fronts []*front) {
	for i := range count {
		fronts = append(fronts, c.newFront(fmt.Sprint("router", i), 0))
	}
	return fronts
}

// longestWaitUnder begins so many writes a second for a while, however few are answered, and repeats each until it succeeds.
// It gives up on those that still wait long after the last has begun.
func (c *cluster) longestWaitUnder(fronts []*front, perSecond, bytes int, length time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(c.ctx, length+2*maxGap)
	defer cancel()
	var clients sync.WaitGroup
	waits := make([]time.Duration, perSecond*int(length/time.Second))
	for i := range waits {
		time.Sleep(time.Second / time.Duration(perSecond))
		random := rand.New(rand.NewPCG(uint64(perSecond), uint64(i))) // Each has its own, so that their order does not matter.
		clients.Go(func() {
			began, request := time.Now(), partition.Request{
				Key:  fmt.Appendf(nil, "flood/%05d", random.IntN(10_000)),
				Args: wire.Marshal(order{Write: writeID(random.Uint64()), Padding: bytes, Ballast: make([]byte, bytes)}),
			}
			for done := false; !done; waits[i] = time.Since(began) {
				_, err := fronts[random.IntN(len(fronts))].executor.Execute(ctx, writeLedger, request)
				done = err == nil || wait.Sleep(ctx, 300*time.Millisecond) != nil
			}
		})
	}
	clients.Wait()
	return slices.Max(waits)
}

// surgeOnNarrowingLink offers a range twice what one link carries, and makes its owner's link twenty times slower
// so many milliseconds into that. The race detector would take minutes over it.
func surgeOnNarrowingLink(t *testing.T, milliseconds ...time.Duration) {
	const link, bytes, capacity = 4 << 20, 40_000, 34
	for _, at := range milliseconds {
		simulate(t, shape{Racks: 5, NodesPerRack: 3, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
			c.narrowLinks(link)
			fronts := c.newFronts(10)
			c.longestWaitUnder(fronts, capacity/10, bytes, 6*time.Second)
			owner := c.ranges()[0].Owner
			time.AfterFunc(at*time.Millisecond, func() { c.network.SetBandwidth(owner.Addr, link/20) })
			longest := c.longestWaitUnder(fronts, 2*capacity+capacity/10, bytes, 15*time.Second)
			if c.Logf("with the fault at %d ms, a write waited for %.1f s", at, longest.Seconds()); longest > maxGap {
				c.Fail()
			}
		})
	}
}

func TestASurgeIsServedInTimeThoughItsOwnersLinkNarrowsDuringTheSplit(t *testing.T) {
	surgeOnNarrowingLink(t, 1500, 1300, 1100, 650)
}

func TestASurgeIsServedInTimeThoughItsOwnersLinkNarrowsBeforeTheSplit(t *testing.T) {
	surgeOnNarrowingLink(t, 550, 400, 300, 150, 0)
}

// No router sees more than a few of the requests, so only the owner's grants can hold them back.
func TestASurgeThroughAHundredRoutersCausesNoFailover(t *testing.T) {
	const link, bytes, capacity = 4 << 20, 40_000, 34
	simulate(t, shape{Racks: 5, NodesPerRack: 3, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		c.narrowLinks(link)
		fronts, first := c.newFronts(100), c.ranges()[0].ID
		c.longestWaitUnder(fronts, capacity/10, bytes, 3*time.Second)
		longest := c.longestWaitUnder(fronts, 5*capacity, bytes, 6*time.Second)
		if failovers := c.failovers(first); failovers > 0 {
			c.Errorf("%d failovers, and a write waited for %v", failovers, longest)
		}
		c.checkService()
	})
}

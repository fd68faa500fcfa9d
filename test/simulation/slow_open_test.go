package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wire"
	"strake/test/known"
)

// fillLog writes large rows to the only range, and returns it.
func (c *cluster) fillLog(rows int) partition.Range {
	const rowBytes = 400_000
	must(ask(c, partition.SetBalancing, false))
	time.Sleep(3 * time.Second)
	before := c.rangeOf(ledgerKey(0))
	for i := range rows {
		request := partition.Request{Key: fmt.Appendf(nil, "flood/%05d", i), Args: wire.Marshal(order{Write: writeID(1<<40 + i), Padding: rowBytes})}
		must(c.operator.executor.Execute(c.ctx, writeLedger, request))
	}
	return before
}

// withLongLog leaves the only range with a log of 32 MB, just short of a flush, kills its owner, and holds every other node's link to a rate.
func withLongLog(t *testing.T, bytesPerSecond int, story func(c *cluster, before partition.Range)) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(80)
		c.node(before.Owner.ID).kill()
		for _, n := range c.nodes {
			c.network.SetBandwidth(n.addr, bytesPerSecond)
		}
		story(c, before)
	})
}

// longestGap writes to a ledger for a while.
func (c *cluster) longestGap(length time.Duration) (longest time.Duration) {
	began := time.Now()
	for last := began; time.Since(began) < length; time.Sleep(100 * time.Millisecond) {
		_, err := c.operator.write(c.ctx, 0, order{})
		if longest = max(longest, time.Since(last)); err == nil {
			last = time.Now()
		}
	}
	return longest
}

func TestALongReplayIsDoneOnceAndCostsItsServerNothing(t *testing.T) {
	withLongLog(t, 5<<20, func(c *cluster, before partition.Range) {
		if gap, failovers := c.longestGap(time.Minute), c.failovers(before.ID); gap > maxGap || failovers != 1 {
			c.Errorf("a gap of %v, and %d failovers", gap, failovers)
		}
	})
}

func TestALogIsNoLongerThanANarrowLinkCanReplayInTime(t *testing.T) {
	withLongLog(t, 2900<<10, func(c *cluster, _ partition.Range) {
		gap := c.longestGap(90 * time.Second)
		c.checkService()
		var symptom error
		if gap > maxGap {
			symptom = fmt.Errorf("a gap of %v", gap)
		}
		known.Bug(c.T, "slow-open", symptom)
	})
}

func TestAnOwnerWhoseLinkNarrowsInAFlushLosesItsRangeInTime(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(86) // The last few rows begin a flush.
		c.network.SetBandwidth(before.Owner.Addr, 1<<20)
		var symptom error
		if c.longestGap(maxGap); c.failovers(before.ID) == 0 {
			symptom = errors.New("its owner is still excused")
		}
		if c.longestGap(30 * time.Second); c.failovers(before.ID) != 1 {
			c.Errorf("%d failovers in the end", c.failovers(before.ID))
		}
		known.Bug(c.T, "excused-owner", symptom)
	})
}

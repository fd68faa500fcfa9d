package simulation

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wire"
	"strake/test/known"
)

// withLongLog leaves the only range with a log of 32 MB, just short of a flush, kills its owner, and holds every other node's link to a rate.
func withLongLog(t *testing.T, bytesPerSecond int, story func(c *cluster, before partition.Range)) {
	const rows, rowBytes = 80, 400_000
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		must(ask(c, partition.SetBalancing, false))
		time.Sleep(3 * time.Second)
		before := c.rangeOf(ledgerKey(0))
		for i := range rows {
			request := partition.Request{Key: fmt.Appendf(nil, "flood/%05d", i), Args: wire.Marshal(order{Write: writeID(1<<40 + i), Padding: rowBytes})}
			must(c.operator.executor.Execute(c.ctx, writeLedger, request))
		}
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

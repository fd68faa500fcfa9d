package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/internal/wire"
	"strake/test/margin"
)

const largeRowBytes = 400_000

// writeLargeRow has the owner make the row. Ballast makes the request as large as a client's would be.
func (c *cluster) writeLargeRow(i int, ballast []byte) error {
	request := partition.Request{Key: fmt.Appendf(nil, "flood/%05d", i), Args: wire.Marshal(order{Write: writeID(1<<40 + i), Padding: largeRowBytes, Ballast: ballast})}
	_, err := c.operator.executor.Execute(c.ctx, writeLedger, request)
	return err
}

// fillLog writes large rows to the only range, and returns it.
func (c *cluster) fillLog(rows int) partition.Range {
	must(ask(c, partition.SetBalancing, false))
	time.Sleep(3 * time.Second)
	before := c.rangeOf(ledgerKey(0))
	for i := range rows {
		must(0, c.writeLargeRow(i, nil))
	}
	return before
}

func (c *cluster) narrowLinks(bytesPerSecond int) {
	for _, n := range c.nodes {
		c.network.SetBandwidth(n.addr, bytesPerSecond)
	}
}

// withLongLog leaves the only range with a log of 32 MB, just short of a flush, kills its owner, and holds every other node's link to a rate.
func withLongLog(t *testing.T, bytesPerSecond int, story func(c *cluster, before partition.Range)) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(80)
		c.node(before.Owner.ID).kill()
		c.narrowLinks(bytesPerSecond)
		story(c, before)
	})
}

// longestGap writes to a ledger for a while.
func (c *cluster) longestGap(length time.Duration) time.Duration { return c.longestGapOf(0, length) }

func (c *cluster) longestGapOf(ledger int, length time.Duration) (longest time.Duration) {
	began := time.Now()
	for last := began; time.Since(began) < length; time.Sleep(100 * time.Millisecond) {
		_, err := c.operator.write(c.ctx, ledger, order{})
		if longest = max(longest, time.Since(last)); err == nil {
			last = time.Now()
		}
	}
	return longest
}

func TestALongReplayIsDoneOnceAndCostsItsServerNothing(t *testing.T) {
	withLongLog(t, 5<<20, func(c *cluster, before partition.Range) {
		if gap, departures := c.longestGap(time.Minute), c.departures(before.ID); gap > maxGap || departures != 1 {
			c.Errorf("a gap of %v, and %d departures", gap, departures)
		}
	})
}

func TestALogIsNoLongerThanANarrowLinkCanReplayInTime(t *testing.T) {
	withLongLog(t, 2900<<10, func(c *cluster, _ partition.Range) {
		gap := c.longestGap(90 * time.Second)
		if c.checkService(); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
	})
}

func TestAnOwnerWhoseLinkNarrowsInAFlushLosesItsRangeInTime(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(86) // The last few rows begin a flush.
		c.network.SetBandwidth(before.Owner.Addr, 1<<20)
		if c.longestGap(maxGap); c.departures(before.ID) == 0 {
			c.Error("its owner still has it")
		}
		if c.longestGap(30 * time.Second); c.departures(before.ID) != 1 {
			c.Errorf("it changed hands %d times in the end", c.departures(before.ID))
		}
	})
}

func TestALongLogIsReplayedByAServerThatHoldsIt(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(80)
		time.Sleep(2 * partition.HeartbeatInterval) // The manager hears of the log.
		c.node(before.Owner.ID).kill()
		c.narrowLinks(2900 << 10)
		if gap, failovers := c.longestGap(15*time.Second), c.failovers(before.ID); gap > 3*time.Second || failovers != 1 {
			c.Errorf("a gap of %v, and %d failovers", gap, failovers)
		}
		if n := c.departures(before.ID); n != 1 {
			c.Errorf("the range changed hands %d times", n)
		}
	})
}

func TestABulkLoadOnVeryNarrowLinksNeverStopsItsRangeForLong(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		c.fillLog(0)
		c.narrowLinks(12e6 / 8)
		ctx, stop := context.WithCancel(c.ctx)
		var clients sync.WaitGroup
		var rows atomic.Int64
		for range 8 {
			clients.Go(func() {
				for wait.Sleep(ctx, time.Millisecond) == nil {
					_ = c.writeLargeRow(int(rows.Add(1)), make([]byte, largeRowBytes)) // Too much load may be refused.
				}
			})
		}
		loaded := c.longestGap(30 * time.Second)
		stop()
		c.node(c.rangeOf(ledgerKey(0)).Owner.ID).kill()
		after := c.longestGap(30 * time.Second)
		margin.Note(c.T, "the gap", max(loaded, after), maxGap)
		if clients.Wait(); max(loaded, after) > maxGap {
			c.Errorf("a gap of %v under the load, and of %v at the failover", loaded, after)
		}
	})
}

// The links are wide, but their delays vary as a full one's would.
func TestJitterDoesNotSlowAReplayToATrickle(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 1, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		before := c.fillLog(30)
		time.Sleep(2 * partition.HeartbeatInterval) // The replicas hear that all of it was acknowledged.
		holders := c.logReplicas(before)
		for _, n := range holders {
			must(ask(c, partition.Drain, partition.DrainRequest{Server: n.addr}))
		}
		c.network.SetLatency(func(_, _ string) time.Duration { return 4*time.Millisecond + c.dice.upTo(12*time.Millisecond) })
		c.node(before.Owner.ID).kill()
		if gap := c.longestGap(maxGap); gap > 1250*time.Millisecond {
			c.Errorf("a gap of %v", gap)
		}
	})
}

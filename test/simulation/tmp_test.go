package simulation

import (
	"testing"
	"time"
)

func TestTmp(t *testing.T) {
	const link, bytes, capacity = 4 << 20, 40_000, 34
	for range 14 {
		simulate(t, shape{Racks: 5, NodesPerRack: 3, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
			c.narrowLinks(link)
			fronts := c.newFronts(10)
			c.longestWaitUnder(fronts, capacity/10, bytes, 6*time.Second)
			owner := c.ranges()[0].Owner
			t0 := time.Now()
			time.AfterFunc(650*time.Millisecond, func() { c.network.SetBandwidth(owner.Addr, link/20) })
			longest := c.longestWaitUnder(fronts, 2*capacity+capacity/10, bytes, 15*time.Second)
			c.Logf("RESULT %v", longest)
			for _, e := range c.leaders.ranges.Load().Status().Events {
				if d := time.Unix(0, e.Time).Sub(t0); d > 0 && d < 14*time.Second {
					c.Logf("EV %.1f %s %s %d %.70s", d.Seconds(), e.Kind, e.Server, len(e.To), e.Reason)
				}
			}
		})
	}
}

package manager_test

import (
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
)

func TestASplitForASurgeGoesOnThoughItsOwnerLimps(t *testing.T) {
	for version, slowStep := range map[format.Version]string{flushingSplits: "checkpoint", format.Newest: "release"} {
		simulateAt(t, version, 8, func(c *cluster) {
			time.Sleep(5 * time.Second)
			c.delayStep(slowStep, 4*time.Second)
			c.with(func() { c.demand = evenLoad(3000) })
			time.Sleep(time.Second)
			c.slow(c.rangeAt("k").Owner.ID)
			time.Sleep(3 * time.Second)
			if moves := c.count(partition.EventMove); moves > 0 {
				c.t.Errorf("the split gave way to %d moves", moves)
			}
			c.eventually(2*time.Second, "the range is split", func() bool { return len(c.status().Ranges) > 1 })
		})
	}
}

func TestThePartsOfAnExhaustedServersRangeGetAServerEach(t *testing.T) {
	simulate(t, 20, func(c *cluster) {
		time.Sleep(5 * time.Second)
		exhausted := c.rangeAt("k").Owner.ID
		c.with(func() { c.demand, c.exhausted = evenLoad(1500), exhausted })
		c.eventually(3*time.Second, "the range is split", func() bool { return len(c.status().Ranges) > 1 })
		for _, s := range c.status().Servers {
			if s.Ranges > 1 || s.Ranges > 0 && s.Node.ID == exhausted {
				c.t.Errorf("%s has %d parts", s.Node.ID, s.Ranges)
			}
		}
	})
}

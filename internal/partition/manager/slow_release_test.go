package manager_test

import (
	"testing"
	"time"

	"strake/internal/partition"
)

func TestASplitWhoseOwnerSealsItsLogEndsAsAMove(t *testing.T) {
	simulateAt(t, flushingSplits, 5, func(c *cluster) {
		time.Sleep(5 * time.Second)
		c.with(func() { c.sealsLog = true })
		c.must(c.split("k", "m")) // It is tried again.
		if gap := c.gap("k"); gap > 200*time.Millisecond || len(c.status().Ranges) != 2 || c.count(partition.EventMove) != 1 || c.count(partition.EventFailover) != 0 {
			c.t.Errorf("a write took %v: %+v", gap, c.status().Events)
		}
	})
}

func TestTheSplitOfASurgeGoesOnAtTheNextOwnerAtOnce(t *testing.T) {
	withQueuesAt(t, flushingSplits, 20, func(c *cluster) {
		c.with(func() { c.sealsLog = true })
		c.offer(3*capacity, "k", 200)
		c.eventually(time.Second, "all is served", c.serves(3*capacity))
		if c.count(partition.EventMove) != 1 {
			c.t.Errorf("%+v", c.status().Events)
		}
	})
}

func TestAReleaseThatMakesProgressIsNoFailover(t *testing.T) {
	for name, story := range map[string]func(c *cluster){
		"a split": func(c *cluster) {
			c.delayStep("release", 6*time.Second)
			c.must(c.split("k", "m"))
		},
		"a move from a slow owner": func(c *cluster) {
			const takes = 2 * time.Second
			c.delayStep("release", takes)
			before := c.rangeAt("k")
			c.slow(before.Owner.ID)
			c.awaitDeparture(slowOwnerRelief+takes, before)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, func(c *cluster) {
				time.Sleep(5 * time.Second)
				c.with(func() { c.releasesProgress = true })
				story(c)
				if c.count(partition.EventFailover) != 0 {
					c.t.Errorf("%+v", c.status().Events)
				}
			})
		})
	}
}

func TestASlowOwnerThatMakesProgressForEverIsFenced(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		time.Sleep(5 * time.Second)
		c.with(func() { c.releasesProgress = true })
		c.delayStep("release", time.Minute)
		before := c.rangeAt("k")
		c.slow(before.Owner.ID)
		c.awaitDeparture(slowOwnerRelief+2*time.Second, before)
	})
}

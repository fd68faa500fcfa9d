package manager_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
)

func TestRangesAreSplitAsSoonAsTheirOwnersReportASurge(t *testing.T) {
	simulate(t, 40, func(c *cluster) {
		c.must(c.split("", "b", "c"))
		for i, key := range []string{"a", "b", "c"} {
			c.must(c.move(key, fmt.Sprint("s", i)))
		}
		time.Sleep(10 * time.Second)
		surgeAt := func(key string) partition.Surge {
			surge := partition.Surge{Assignment: c.rangeAt(key).Assignment(), Excess: 3, Delay: 40 * time.Millisecond, RequestsPerSecond: 1000, Load: 0.02}
			for i := range 200 {
				surge.Samples = append(surge.Samples, fmt.Appendf(nil, "%s%03d", key, i*37%200))
			}
			return surge
		}
		stale := surgeAt("c")
		stale.Assignment.Epoch--
		for _, surge := range []partition.Surge{surgeAt("a"), surgeAt("b"), stale} {
			if _, err := partition.ReportSurge.Call(c.ctx, c.leader, surge); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(3*stepTime + time.Millisecond)
		if splits := c.count(partition.EventSplit) - 1; splits != 2 || c.rangeAt("a000").ID == c.rangeAt("a199").ID {
			t.Errorf("there were %d splits: %+v", splits, c.status().Ranges)
		}
	})
}

func TestAResigningLeaderWaitsForASlowChangeOnlyWhileItHearsTheOwner(t *testing.T) {
	const slowStep = 2500 * time.Millisecond
	for _, isHeard := range []bool{true, false} {
		simulate(t, 3, func(c *cluster) {
			c.must(c.move("k", "s0"))
			c.delayStep("release", slowStep)
			go c.split("k", "m")
			c.eventually(time.Second, "the range has stopped", func() bool { return c.rangeAt("k").Condition == partition.RangeClosing })
			if !isHeard {
				c.network.Cut("s0", coordinators[0])
			}
			resigning, resume := context.WithCancel(c.ctx)
			defer resume()
			began := time.Now()
			c.services[0].Settle(resigning)
			if took := time.Since(began); isHeard && c.count(partition.EventSplit) != 1 || !isHeard && took > time.Second {
				t.Errorf("the owner is heard: %t. After %v the ranges are %+v", isHeard, took, c.status().Ranges)
			}
		})
	}
}

package manager_test

import (
	"testing"
	"time"

	"strake/internal/partition/keys"
)

// A delay fails no test of bandwidth, so nothing is known of the other links.
func TestAnExcusedOwnersRangeTriesOneOtherServer(t *testing.T) {
	for name, follows := range map[string]bool{"the owner is sick": false, "the load is too much for any": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(c *cluster) {
				time.Sleep(5 * time.Second)
				before := c.rangeAt("k")
				c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 2500, nil } })
				c.slow(before.Owner.ID)
				if time.Sleep(25 * time.Second); c.rangeAt("k").Epoch != before.Epoch {
					c.t.Fatal("it was not excused for long enough to split")
				}
				c.eventually(10*time.Second, "the range has left", func() bool { return c.rangeAt("k").Epoch != before.Epoch })
				for range 600 {
					if time.Sleep(100 * time.Millisecond); follows {
						c.slow(c.rangeAt("k").Owner.ID)
					}
				}
				if moves := c.rangeAt("k").Epoch - before.Epoch; moves != 1 {
					c.t.Errorf("it moved %d times, want 1: %+v", moves, c.status().Events)
				}
			})
		})
	}
}

package manager_test

import (
	"testing"
	"time"

	"strake/internal/partition"
)

func TestARangeStaysWithAnOwnerWhoseLinkIsFull(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		const rate = 10 << 20
		for _, s := range c.status().Servers {
			c.network.SetBandwidth(s.Node.Addr, rate)
		}
		c.with(func() { c.carried = 0.9 * rate })
		time.Sleep(2 * time.Second)
		c.offer(3*capacity, "k", 1)
		owner := c.rangeAt("k").Owner.ID
		c.slow(owner)
		if time.Sleep(time.Minute); c.changes()+c.count(partition.EventServerFailSlow) > 0 {
			c.t.Fatalf("%+v", c.status().Events)
		}
		before := c.rangeAt("k")
		c.with(func() { c.carried = rate / 10 }) // It has narrowed.
		c.awaitDeparture(slowOwnerRelief, before)
	})
}

func TestARangeLeavesFourFaultyOwnersInARowIfTheirLinksHaveRoom(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		c.with(func() { c.capacity = func(string) float64 { return capacity / 50 } })
		for range 4 {
			before := c.rangeAt("k")
			c.slow(before.Owner.ID)
			c.awaitDeparture(10*time.Second, before)
		}
		before := c.rangeAt("k") // The range may be the cause after all.
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(250 * time.Millisecond) {
			c.slow(c.rangeAt("k").Owner.ID)
		}
		if moves := c.rangeAt("k").Epoch - before.Epoch; moves > 1 {
			c.t.Errorf("it moved %d more times in a minute", moves)
		}
	})
}

func TestTheSplitOfASurgeGoesOnAtOnceAfterAFailover(t *testing.T) {
	simulate(t, 20, func(c *cluster) {
		c.with(func() { c.capacity = func(string) float64 { return capacity } })
		c.offer(capacity/4, "k", 200)
		time.Sleep(20 * time.Second)
		first := c.rangeAt("k").Owner.ID
		c.with(func() {
			c.onOrder = func(step string, s *server) {
				if step == "release" && s.self.ID == first {
					s.kill()
				}
			}
		})
		c.offer(3*capacity, "k", 200)
		c.eventually(5*time.Second, "the range has failed over", func() bool { return c.count(partition.EventFailover) == 1 })
		c.eventually(time.Second/2, "it has been split", func() bool { return c.count(partition.EventSplit) == 1 })
	})
}

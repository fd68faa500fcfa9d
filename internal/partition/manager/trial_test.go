package manager_test

import (
	"testing"
	"time"

	"strake/internal/partition"
)

// hamper leaves one server a part of what a range is offered. No probe finds it slow, and all others are sound.
func (c *cluster) hamper(id string, requestsPerSecond float64) {
	c.with(func() {
		c.capacity = func(server string) float64 {
			if server == id {
				return requestsPerSecond
			}
			return capacity
		}
	})
}

func TestARangeThatHasBeenCarriedLeavesEachOwnerThatKeepsItsRequestsForSeconds(t *testing.T) {
	for name, linksAreFull := range map[string]bool{"during its rest": false, "though other traffic fills the link": true} {
		t.Run(name, func(t *testing.T) {
			withQueues(t, 8, func(c *cluster) {
				c.offer(capacity/4, "k", 1) // No split can relieve it.
				if linksAreFull {
					const rate = 10 << 20
					for _, s := range c.status().Servers {
						c.network.SetBandwidth(s.Node.Addr, rate)
					}
					c.with(func() { c.carried = 0.9 * rate })
					c.slow(c.rangeAt("k").Owner.ID) // So that the links are measured.
					time.Sleep(3 * time.Second)
					c.slow()
				}
				for range 6 {
					time.Sleep(6 * time.Second)
					before := c.rangeAt("k")
					c.hamper(before.Owner.ID, 0.7*capacity/4)
					c.awaitDeparture(3*time.Second, before)
				}
			})
		})
	}
}

func TestATrialThatDoesNotHelpIsNotRepeatedDuringTheRest(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		c.with(func() { c.capacity = func(string) float64 { return 0.7 * capacity / 4 } })
		if time.Sleep(25 * time.Second); c.changes() != 1 {
			t.Errorf("want one move: %+v", c.status().Events)
		}
	})
}

func TestARangeThatArrivesAtASlowOwnerSoonLeavesIfOthersCarryFarMore(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.must(c.split("k", "k020"))
		c.must(c.move("k020", "s0"))
		c.must(c.move("k", "s1"))
		time.Sleep(10 * time.Second)
		light := c.rangeAt("k")
		c.with(func() {
			c.capacity = func(id string) float64 {
				if id == "s0" {
					return capacity
				}
				return 0.7 * light.RequestsPerSecond
			}
		})
		for range 4 {
			c.awaitDeparture(2*time.Second, c.rangeAt("k"))
		}
		if time.Sleep(time.Minute); c.count(partition.EventMove) != 2+4 {
			t.Errorf("want the operator's two moves, and four trials: %+v", c.status().Events)
		}
	})
}

func TestAServerThatHasBeenEmptiedForItsQueueIsNotTheNextChoice(t *testing.T) {
	withQueues(t, 4, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		first := c.rangeAt("k")
		c.hamper(first.Owner.ID, capacity/20)
		c.awaitDeparture(3*time.Second, first)
		time.Sleep(20 * time.Second)
		second := c.rangeAt("k")
		c.hamper(second.Owner.ID, capacity/20)
		c.awaitDeparture(3*time.Second, second)
		if c.rangeAt("k").Owner == first.Owner {
			t.Errorf("it went back: %+v", c.status().Events)
		}
	})
}

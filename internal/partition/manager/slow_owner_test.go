package manager_test

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// slowOwnerRelief is how soon a range must leave an owner that has turned slow.
const slowOwnerRelief = 3500 * time.Millisecond

func (c *cluster) count(kind partition.EventKind) (n int) {
	for _, event := range c.status().Events {
		if event.Kind == kind {
			n++
		}
	}
	return n
}

func (c *cluster) awaitDeparture(within time.Duration, before partition.RangeStatus) {
	c.t.Helper()
	c.eventually(within, "the range has left", func() bool { return c.rangeAt("k").Owner != before.Owner })
}

func TestNothingThatASlowOwnerIsDoingKeepsItsRangeThere(t *testing.T) {
	for name, prepare := range map[string]func(*cluster){
		"it is flushing": func(c *cluster) {
			c.with(func() { c.logBytes = 60 << 20 })
			time.Sleep(4 * time.Second)
		},
		"it has just replayed a long log": func(c *cluster) {
			const takes = 4 * time.Second
			c.with(func() { c.logBytes = 48 << 20 })
			c.failOverSlowly(takes, replayAt(12<<20, takes))
			time.Sleep(takes + time.Second)
			c.with(func() { c.onOrder = nil })
		},
		"it carries more than any server has": func(c *cluster) {
			c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 2500, nil } })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(c *cluster) {
				time.Sleep(5 * time.Second)
				prepare(c)
				before, failovers := c.rangeAt("k"), c.count(partition.EventFailover)
				c.slow(before.Owner.ID)
				c.awaitDeparture(slowOwnerRelief, before)
				time.Sleep(time.Minute)
				if c.rangeAt("k").Epoch != before.Epoch+1 || c.count(partition.EventFailover) != failovers {
					c.t.Errorf("want one move and no failover: %+v", c.status().Events)
				}
			})
		})
	}
}

func TestASlowOwnerThatDoesNotHandOverIsFenced(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		time.Sleep(5 * time.Second)
		c.delayStep("release", time.Minute)
		before := c.rangeAt("k")
		c.slow(before.Owner.ID)
		c.awaitDeparture(slowOwnerRelief, before)
		if gap := c.gap("k"); gap > 100*time.Millisecond || c.count(partition.EventFailover) != 1 {
			c.t.Errorf("a write took %v: %+v", gap, c.status().Events)
		}
	})
}

func (c *cluster) delayStep(step string, by time.Duration) {
	c.with(func() {
		c.onOrder = func(procedure string, _ *server) {
			if procedure == step {
				time.Sleep(by)
			}
		}
	})
}

// overwhelm makes a server slow as its own load would, by taking all its processors.
func (c *cluster) overwhelm(id string) {
	c.slow(id)
	c.with(func() { c.exhausted = id })
}

func TestARangeThatMakesEveryOwnerSlowMovesEverMoreSeldom(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		time.Sleep(5 * time.Second)
		before, began := c.rangeAt("k"), time.Now()
		for _, want := range []struct{ seconds, moves int }{{4, 1}, {30, 1}, {35, 2}, {90, 2}, {96, 3}} {
			for ; time.Since(began) < time.Duration(want.seconds)*time.Second; time.Sleep(250 * time.Millisecond) {
				c.overwhelm(c.rangeAt("k").Owner.ID)
			}
			if moves := int(c.rangeAt("k").Epoch - before.Epoch); moves != want.moves || c.count(partition.EventFailover) > 0 {
				c.t.Fatalf("in %d s it moved %d times, want %d and no failover", want.seconds, moves, want.moves)
			}
		}
	})
}

func TestARangeLeavesASecondFaultyOwnerInTime(t *testing.T) {
	for _, servers := range []int{5, 8} {
		simulate(t, servers, func(c *cluster) {
			time.Sleep(5 * time.Second)
			first := c.rangeAt("k")
			c.slow(first.Owner.ID)
			c.awaitDeparture(slowOwnerRelief, first)
			second := c.rangeAt("k")
			c.slow(first.Owner.ID, second.Owner.ID)
			c.awaitDeparture(8*time.Second, second)
		})
	}
}

func TestARangeStaysWithAnOwnerThatOnlyItsReplaySlowed(t *testing.T) {
	simulate(t, 8, func(c *cluster) {
		const takes = 4 * time.Second
		opening := c.failOverSlowly(takes, replayAt(12<<20, takes))
		c.slow(opening.Owner.ID)
		time.Sleep(takes)
		c.slow()
		if time.Sleep(10 * time.Second); c.rangeAt("k").Epoch != opening.Epoch {
			c.t.Errorf("it was moved: %+v", c.status().Events)
		}
	})
}

// cripple makes one server fail-slow, and leaves it a fiftieth of its capacity. All others are sound.
func (c *cluster) cripple(id string) { c.weaken(id, capacity/50) }

func (c *cluster) weaken(id string, left float64) {
	c.slow(id)
	c.with(func() {
		c.capacity = func(server string) float64 {
			if server == id {
				return left
			}
			return capacity
		}
	})
}

func TestARangeLeavesASecondFaultyOwnerThoughTheFirstHasRecovered(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second, 12 * time.Second} {
		withQueues(t, 8, func(c *cluster) {
			c.offer(capacity/4, "k", 1) // No split can relieve it.
			first := c.rangeAt("k")
			c.cripple(first.Owner.ID)
			c.awaitDeparture(slowOwnerRelief, first)
			c.cripple("")
			time.Sleep(after)
			second := c.rangeAt("k")
			c.cripple(second.Owner.ID)
			c.awaitDeparture(8*time.Second, second)
		})
	}
}

func TestARangeThatHasJustMovedLeavesAnyFaultyOwner(t *testing.T) {
	for name, tc := range map[string]struct {
		earlierOwners int
		lastCapacity  float64
	}{
		"it serves half of the load": {1, capacity / 8},
		"it is the third in a row":   {2, capacity / 50},
	} {
		t.Run(name, func(t *testing.T) {
			withQueues(t, 8, func(c *cluster) {
				c.offer(capacity/4, "k", 1)
				for range tc.earlierOwners {
					before := c.rangeAt("k")
					c.slow(before.Owner.ID)
					c.with(func() { c.capacity = func(string) float64 { return capacity / 50 } }) // The next one never serves it well.
					c.awaitDeparture(8*time.Second, before)
				}
				last := c.rangeAt("k")
				c.weaken(last.Owner.ID, tc.lastCapacity)
				c.awaitDeparture(8*time.Second, last)
			})
		})
	}
}

func TestAPartLeavesAFaultyOwnerJustAfterItsSplit(t *testing.T) {
	for _, unnoticed := range []time.Duration{0, 4 * time.Second} { // By then the owner has been told to split it again.
		withQueues(t, 20, func(c *cluster) {
			c.offer(3*capacity, "k", 200)
			c.eventually(time.Second, "all is served", c.serves(3*capacity))
			c.delayStep("checkpoint", time.Minute)
			part := c.rangeAt("k")
			c.cripple(part.Owner.ID)
			c.slow()
			time.Sleep(unnoticed)
			c.slow(part.Owner.ID)
			c.awaitDeparture(slowOwnerRelief, part)
		})
	}
}

func TestARangeThatCripplesEveryOwnerDoesNotGoRound(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		c.with(func() { c.capacity = func(string) float64 { return capacity / 50 } })
		before := c.rangeAt("k")
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(250 * time.Millisecond) {
			c.overwhelm(c.rangeAt("k").Owner.ID)
		}
		if moves := c.rangeAt("k").Epoch - before.Epoch; moves > 2 {
			c.t.Errorf("it moved %d times in a minute", moves)
		}
	})
}

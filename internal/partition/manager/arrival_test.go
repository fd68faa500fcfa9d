package manager_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// limit leaves the given servers so many requests a second, and calls none of them fail-slow.
func (c *cluster) limit(left float64, ids ...string) {
	c.with(func() {
		c.capacity = func(id string) float64 {
			if slices.Contains(ids, id) {
				return left
			}
			return capacity
		}
	})
}

func TestARangeThatHasJustMovedLeavesAnOwnerThatServesLittleThoughItAnswersProbes(t *testing.T) {
	for _, count := range []int{1, 200} {
		t.Run(fmt.Sprint(count, " keys"), func(t *testing.T) {
			withQueuesAt(t, flushingSplits, 8, func(c *cluster) {
				c.offer(capacity/4, "k", count)
				c.delayStep("checkpoint", time.Minute) // No split could end there.
				first := c.rangeAt("k")
				c.with(func() { c.capacity = func(string) float64 { return capacity / 40 } })
				c.awaitDeparture(1500*time.Millisecond, first)
				second, arrived := c.rangeAt("k"), time.Now()
				c.limit(capacity/40, first.Owner.ID, second.Owner.ID)
				c.awaitDeparture(time.Minute, second)
				if stayed := time.Since(arrived); stayed > 1750*time.Millisecond {
					c.t.Errorf("it stayed for %v", stayed)
				}
				c.eventually(time.Second, "all is served", c.serves(capacity/4))
				if time.Sleep(5 * time.Second); c.changes() != 2 {
					c.t.Errorf("want two moves: %+v", c.status().Events)
				}
			})
		})
	}
}

// A split that needs no flush ends even there, so the range may leave in parts.
func TestAllIsSoonServedThoughARangeThatCanBeSplitMeetsTwoOwnersThatServeLittle(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(capacity/4, "k", 200)
		first := c.rangeAt("k")
		c.with(func() { c.capacity = func(string) float64 { return capacity / 40 } })
		c.awaitDeparture(1500*time.Millisecond, first)
		c.limit(capacity/40, first.Owner.ID, c.rangeAt("k").Owner.ID)
		c.eventually(2750*time.Millisecond, "all is served", c.serves(capacity/4))
		changes := c.changes()
		if time.Sleep(5 * time.Second); c.changes() != changes || changes > 3 {
			c.t.Errorf("%d changes were followed by more: %+v", changes, c.status().Events)
		}
	})
}

func TestARangeThatEveryOwnerServesLittleOfSoonRests(t *testing.T) {
	withQueues(t, 12, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		c.with(func() { c.capacity = func(string) float64 { return capacity / 40 } })
		if time.Sleep(20 * time.Second); c.changes() > 4 {
			c.t.Errorf("it moved %d times", c.changes())
		}
	})
}

// The first report covers a moment, and the queue is as old as the requests that waited for the last owner.
func TestANewOwnerIsNotJudgedByItsFirstMoments(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(capacity/4, "k", 1)
		first := c.rangeAt("k")
		c.with(func() { c.capacity = func(string) float64 { return capacity / 40 } })
		c.awaitDeparture(1500*time.Millisecond, first)
		second := c.server(c.rangeAt("k").Owner.ID)
		c.with(func() { second.unqueuedAt = time.Now().Add(-1500 * time.Millisecond) })
		time.Sleep(750 * time.Millisecond)
		c.limit(capacity/40, first.Owner.ID)
		if time.Sleep(5 * time.Second); c.changes() != 1 {
			c.t.Errorf("want one move: %+v", c.status().Events)
		}
	})
}

func TestARangeCountsAgainstItsNextServerWhileItsMoveIsBeingPrepared(t *testing.T) {
	simulate(t, 12, func(c *cluster) {
		c.must(c.split("", "m"))
		c.must(c.move("a", "s0"))
		c.must(c.move("m", "s1"))
		c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 400, nil } })
		time.Sleep(3 * time.Second)
		c.delayStep("checkpoint", time.Second)
		var drains sync.WaitGroup
		for _, id := range []string{"s0", "s1"} {
			drains.Go(func() {
				if _, err := partition.Drain.Call(c.ctx, c.leader, partition.DrainRequest{Server: id}); err != nil {
					c.t.Error(err)
				}
			})
			time.Sleep(300 * time.Millisecond)
		}
		drains.Wait()
		c.eventually(5*time.Second, "both have left", func() bool { return c.rangeAt("a").Owner.ID != "s0" && c.rangeAt("m").Owner.ID != "s1" })
		if heir := c.rangeAt("a").Owner; heir == c.rangeAt("m").Owner {
			c.t.Errorf("both went to %s", heir.ID)
		}
	})
}

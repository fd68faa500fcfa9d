package manager_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// capacity is how many requests a second a sound server answers. It is too few for the estimates of load to act on.
const capacity = 100

// queue serves a server's ranges as far as its capacity goes, in proportion to their demand. The rest waits.
func (s *server) queue(report *partition.ServerReport) {
	const requestBytes = 1 << 10
	var offered float64
	for _, r := range report.Ranges {
		offered += r.RequestsPerSecond
	}
	served := s.capacity(s.self.ID) / offered
	if served >= 1 {
		s.unqueuedAt = time.Now()
		return
	}
	for i := range report.Ranges {
		r, lasted := &report.Ranges[i], time.Since(s.unqueuedAt)
		if r.RequestsPerSecond > 0 {
			work := r.RequestsPerSecond * requestBytes
			report.Queues = append(report.Queues, partition.RangeQueue{Range: r.Assignment.Range, Lasted: lasted, Delay: lasted, Offered: work, Served: served * work})
			r.RequestsPerSecond, r.Load = served*r.RequestsPerSecond, served*r.Load
			_, r.Samples = s.demand(s.held[r.Assignment].Bounds)
		}
	}
}

// offer spreads requests evenly over so many keys that begin with prefix.
func (c *cluster) offer(requestsPerSecond float64, prefix string, count int) {
	random := rand.New(rand.NewPCG(1, 1))
	all := make([][]byte, count)
	for i := range all {
		all[i] = fmt.Appendf(nil, "%s%03d", prefix, i)
	}
	c.with(func() {
		c.demand = func(bounds keys.Interval) (float64, [][]byte) {
			var inside, samples [][]byte
			if bounds.Overlaps(keys.Interval{Start: all[0], End: []byte(prefix + "~")}) {
				for _, key := range all {
					if bounds.Contains(key) {
						inside = append(inside, key)
					}
				}
			}
			for len(inside) > 0 && len(samples) < 100 {
				samples = append(samples, inside[random.IntN(len(inside))])
			}
			return requestsPerSecond * float64(len(inside)) / float64(count), samples
		}
	})
}

// withQueues runs a test on servers that have long carried a light load on keys that begin with k.
func withQueues(t *testing.T, servers int, test func(c *cluster)) {
	withQueuesAt(t, format.Newest, servers, test)
}

func withQueuesAt(t *testing.T, version format.Version, servers int, test func(c *cluster)) {
	simulateAt(t, version, servers, func(c *cluster) {
		c.with(func() { c.capacity = func(string) float64 { return capacity } })
		c.offer(capacity/4, "k", 200)
		time.Sleep(20 * time.Second)
		test(c)
		if failovers := c.count(partition.EventFailover); failovers > 0 {
			c.t.Errorf("there were %d failovers", failovers)
		}
	})
}

// serves reports whether the ranges together answer so many requests a second.
func (c *cluster) serves(requestsPerSecond float64) func() bool {
	return func() bool {
		var sum float64
		for _, r := range c.status().Ranges {
			sum += r.RequestsPerSecond
		}
		return sum > 0.999*requestsPerSecond
	}
}

func (c *cluster) changes() int {
	return c.count(partition.EventSplit) + c.count(partition.EventMove) + c.count(partition.EventMerge)
}

func TestASaturatedOwnersRangeIsSpreadAndThenLeftAlone(t *testing.T) {
	for times, within := range map[float64]time.Duration{1.5: time.Second, 3: time.Second, 10: 5 * time.Second} {
		withQueues(t, 40, func(c *cluster) {
			c.offer(times*capacity, "k", 200)
			c.eventually(within, "all is served", c.serves(times*capacity))
			changes := c.changes()
			if time.Sleep(15 * time.Second); c.changes() != changes || changes > 3 {
				c.t.Errorf("at %g times the capacity there were %d changes, and then %d more", times, changes, c.changes()-changes)
			}
		})
	}
}

func TestAnOwnerThatServesFarLessThanItDidIsRelievedWithoutAFlush(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		before := c.rangeAt("k")
		c.delayStep("checkpoint", time.Minute)
		c.with(func() {
			c.capacity = func(id string) float64 {
				if id == before.Owner.ID {
					return capacity / 20
				}
				return capacity
			}
		})
		c.awaitDeparture(1500*time.Millisecond, before)
		if time.Sleep(time.Minute); c.changes() != 1 || c.count(partition.EventMove) != 1 {
			c.t.Errorf("want one move: %+v", c.status().Events)
		}
	})
}

func TestASlowOwnerUnderASurgeGetsOnlySoLongToSplit(t *testing.T) {
	for flush, want := range map[time.Duration]partition.EventKind{4 * time.Second: partition.EventSplit, time.Minute: partition.EventMove} {
		withQueuesAt(t, flushingSplits, 20, func(c *cluster) {
			before := c.rangeAt("k")
			c.delayStep("checkpoint", flush)
			c.offer(3*capacity, "k", 200)
			c.slow(before.Owner.ID)
			c.awaitDeparture(8*time.Second, before)
			if c.changes() != 1 || c.count(want) != 1 {
				c.t.Errorf("with a flush of %v, want one %s: %+v", flush, want, c.status().Events)
			}
		})
	}
}

func TestAKeyThatSaturatesEveryOwnerTriesAnotherEverMoreSeldom(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.offer(3*capacity, "k", 1)
		for i, wait := range []time.Duration{3 * time.Second, 30 * time.Second, time.Minute} {
			if time.Sleep(wait); c.changes() != i {
				c.t.Fatalf("want %d changes: %+v", i, c.status().Events)
			}
		}
	})
}

func TestNothingChangesWhileEveryServerIsSaturated(t *testing.T) {
	withQueues(t, 5, func(c *cluster) {
		c.with(func() { c.capacity = func(string) float64 { return capacity / 3 } })
		c.offer(4*capacity, "k", 200)
		time.Sleep(2 * time.Minute)
		if ranges := len(c.status().Ranges); c.changes() != 1 || ranges != 5 {
			c.t.Errorf("there are %d ranges, want one split into 5: %+v", ranges, c.status().Events)
		}
	})
}

func TestAQueueSendsNothingToServersOfTheSameMachine(t *testing.T) {
	withQueues(t, 1, func(c *cluster) {
		for i := range 4 {
			c.startOn(rpc.Node{ID: fmt.Sprint("n", i), Rack: fmt.Sprint("r", i), Addr: fmt.Sprint("s0:", i)}, 0, time.Now())
		}
		c.offer(3*capacity, "k", 200)
		if time.Sleep(time.Minute); c.changes() != 0 {
			c.t.Errorf("%+v", c.status().Events)
		}
	})
}

func TestAHotPrefixThatKeepsMovingLeavesABoundedNumberOfRanges(t *testing.T) {
	const servers, surges, most = 24, 30, 100
	withQueues(t, servers, func(c *cluster) {
		for surge := range surges {
			c.offer(3*capacity, fmt.Sprintf("p%02d/", surge*7%surges), 200)
			time.Sleep(5 * time.Second)
			if ranges := len(c.status().Ranges); ranges > most || !c.serves(3*capacity)() {
				c.t.Fatalf("after %d surges there are %d ranges, or the last is not served", surge+1, ranges)
			}
		}
		if splits := c.count(partition.EventSplit); splits < surges {
			c.t.Errorf("there were only %d splits", splits)
		}
	})
}

func TestTheRangesOfASurgeAreMergedOnceItHasPassed(t *testing.T) {
	withQueues(t, 5, func(c *cluster) {
		c.offer(1.5*capacity, "k", 200)
		if time.Sleep(5 * time.Minute); c.changes() != 1 {
			c.t.Fatalf("while it lasted: %+v", c.status().Events)
		}
		c.offer(0, "k", 200)
		if time.Sleep(12 * time.Minute); len(c.status().Ranges) != 1 {
			c.t.Errorf("%d ranges are left", len(c.status().Ranges))
		}
	})
}

// A split that shares its log stops its range at once, and so no report comes meanwhile.
func TestASplitWhoseOwnerSaturatesMeanwhileGivesEachPartAServer(t *testing.T) {
	withQueuesAt(t, flushingSplits, 24, func(c *cluster) {
		c.with(func() {
			c.capacity = func(string) float64 { return 100 * capacity }
			c.onOrder = func(step string, _ *server) {
				if step == "checkpoint" {
					c.with(func() { c.capacity = func(string) float64 { return 3 * capacity } })
					time.Sleep(time.Second)
				}
			}
		})
		c.offer(15*capacity, "k", 200)
		c.eventually(5*time.Second, "it is split", func() bool { return c.changes() > 0 })
		for _, s := range c.status().Servers {
			if s.Ranges > 1 {
				c.t.Errorf("%s has %d parts", s.Node.ID, s.Ranges)
			}
		}
	})
}

func TestALongLogIsReplayedElsewhereBeforeItsOwnerIsFoundSlow(t *testing.T) {
	withQueues(t, 8, func(c *cluster) {
		c.with(func() { c.logBytes = 8 << 20 })
		before := c.rangeAt("k")
		c.with(func() {
			c.capacity = func(id string) float64 {
				if id == before.Owner.ID {
					return capacity / 20
				}
				return capacity
			}
		})
		var heir string
		c.eventually(750*time.Millisecond, "another server stands by", func() bool {
			c.with(func() {
				for id, s := range c.servers {
					if len(s.stoodBy) > 0 {
						heir = id
					}
				}
			})
			return heir != ""
		})
		c.awaitDeparture(time.Second, before)
		if owner := c.rangeAt("k").Owner.ID; owner != heir {
			c.t.Errorf("%s stood by, and the range went to %s", heir, owner)
		}
	})
}

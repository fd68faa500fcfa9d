//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/test/known"
	"strake/test/margin"
)

func TestWritesAreServedInTimeThoughARackIsLostFromBusyLinks(t *testing.T) {
	const link, bytes, perSecond, admitted = 4 << 20, 40_000, 130, 40 * time.Second
	simulate(t, shape{Racks: 5, NodesPerRack: 3, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		c.narrowLinks(link)
		fronts := c.newFronts(10)
		c.longestWaitUnder(fronts, 3, bytes, 3*time.Second)
		c.longestWaitUnder(fronts, perSecond, bytes, 15*time.Second)
		load := later(func() (view, error) {
			longest := c.longestWaitUnder(fronts, perSecond+1, bytes, 35*time.Second)
			if longest > admitted {
				c.Errorf("a write waited for %v, which is more than the known issue admits", longest)
			} else if longest > maxGap {
				return view{}, fmt.Errorf("a write waited for %v", longest)
			}
			return view{}, nil
		})
		time.Sleep(2 * time.Second)
		for _, n := range c.rack("c") {
			n.kill()
		}
		known.Bug(c.T, "busy-links", load())
	})
}

func TestRangesThatHavePiledUpOnOneNodeAreServedInTime(t *testing.T) {
	const ranges, link, bytes, perSecond = 53, 4 << 20, 40_000, 60
	for _, dies := range []bool{false, true} {
		simulate(t, shape{Racks: 5, NodesPerRack: 2, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
			split := partition.SplitRequest{Range: c.ranges()[0].ID}
			for i := 1; i < ranges; i++ {
				split.At = append(split.At, fmt.Appendf(nil, "flood/%05d", i*(10_000/ranges)))
			}
			must(ask(c, partition.Split, split))
			c.narrowLinks(link)
			fronts, owner := c.newFronts(10), c.owner(0)
			var longest time.Duration
			load := later(func() (view, error) {
				longest = c.longestWaitUnder(fronts, perSecond, bytes, 2*maxGap)
				return view{}, nil
			})
			if time.Sleep(time.Second); dies {
				owner.kill()
			}
			must(0, load())
			if margin.Note(c.T, "the longest wait", longest, maxGap); longest > maxGap {
				c.Errorf("a write waited for %v", longest)
			}
		})
	}
}

// Rows of this size hold a probe up for longer than a sound node may take.
func TestASoundOwnerWhoseLinkOneKeyFillsIsNotCalledLimping(t *testing.T) {
	simulate(t, shape{Racks: 5, NodesPerRack: 1, MemoryBytes: 1 << 30, FullJournals: true, Latency: scenarioLatency}, 1, func(c *cluster) {
		c.narrowLinks(narrowLink)
		time.Sleep(3 * time.Second)
		first := c.ranges()[0]
		(&flood{clients: 64, keys: 1, bytes: 60_000}).run(c, 15*time.Second)
		if c.failovers(first.ID) > 0 || c.departures(first.ID) > 2 {
			c.Error("the range was failed over, or passed round")
		}
		for _, event := range c.leaders.ranges.Load().Status().Events {
			if event.Kind == partition.EventServerFailSlow {
				c.Errorf("%s is called limping: %s", event.Server, event.Reason)
			}
		}
	})
}

//go:build !race

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wait"
	"strake/test/known"
)

// reshapeFlood gives each operator a range of the flood's keys, which it splits, merges and moves until stop is called.
func (c *cluster) reshapeFlood(operators int) (stop func()) {
	const keys = 10_000
	split := partition.SplitRequest{Range: c.ranges()[0].ID}
	for i := range operators {
		split.At = append(split.At, fmt.Appendf(nil, "flood/%05d", i*keys/operators))
	}
	must(ask(c, partition.Split, split))
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	for i, start := range split.At {
		random, middle := rand.New(rand.NewPCG(uint64(i), 0)), fmt.Appendf(nil, "flood/%05d", (i*keys+keys/2)/operators)
		group.Go(func() {
			for wait.Sleep(ctx, upTo(random, 200*time.Millisecond)) == nil {
				change := reshaping{"move", start, oneOf(random, c.nodes...).addr}
				if c.rangeOf(start).ID != c.rangeOf(middle).ID {
					change.Verb = "merge"
				} else if random.IntN(2) == 0 {
					change = reshaping{"split", middle, ""}
				}
				_ = change.carryOut(c) // The operator may not hear how it ended.
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// blamesOwner tells a failover for making no progress from one that only opens again what the last leader left unopened.
func blamesOwner(e partition.Event) bool {
	return e.Kind == partition.EventFailover && (strings.Contains(e.Reason, "cannot write") || strings.Contains(e.Reason, "taking too long"))
}

// No owner has a fault. Only the leaders are slow, and an owner needs one for every new extent.
func TestOwnersThatWaitForAStarvedLeaderAreNotFailedOver(t *testing.T) {
	const routers, operators, leadersLink, commit, terms = 5, 8, 8000, 300 * time.Millisecond, 6
	var longest time.Duration
	var blamed []string
	simulate(t, shape{Racks: 5, NodesPerRack: 1, MemoryBytes: 64 << 20, Latency: 5 * time.Millisecond}, 1, func(c *cluster) {
		must(ask(c, partition.SetBalancing, false))
		fronts := c.newFronts(routers)
		time.Sleep(3 * time.Second)
		defer c.reshapeFlood(operators)()
		for _, addr := range coordinatorAddrs {
			c.network.SetBandwidth(addr, leadersLink)
		}
		c.leaders.diskDelay.Store(int64(commit))
		c.leaders.serialCommits.Store(true)
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() { longest = c.longestWaitUnder(fronts, 100, 10, 30*time.Second) })
		for range terms {
			time.Sleep(4 * time.Second)
			manager := c.leaders.ranges.Load()
			c.resign()
			for _, event := range manager.Status().Events {
				if blamesOwner(event) {
					blamed = append(blamed, event.Reason)
				}
			}
		}
	})
	var symptom error
	if len(blamed) > 0 {
		symptom = fmt.Errorf("%d ranges of sound owners were failed over, the first because %s", len(blamed), blamed[0])
	}
	if longest > maxGap {
		symptom = errors.Join(symptom, fmt.Errorf("a write waited for %v", longest))
	}
	known.Bug(t, "starved-leader-blames-owners", symptom)
}

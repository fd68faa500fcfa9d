package simulation

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// resign is what a leader does that gives way of its own accord.
func (c *cluster) resign() {
	ctx, resume := context.WithCancel(c.ctx)
	defer resume()
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		c.leaders.service.Load().Settle(ctx)
	}()
	wait.Within(ctx, settled, time.Second)
	c.replaceLeader()
}

func (c *cluster) replaceLeader() {
	const electionTime = 50 * time.Millisecond
	c.killLeader()
	time.Sleep(electionTime)
	c.elect(0)
}

// longestStop keeps writing to the first two ledgers, and returns the longest that either went without a write.
func (c *cluster) longestStop(during func()) time.Duration {
	var stops [2]time.Duration
	var writers sync.WaitGroup
	over := make(chan struct{})
	for ledger := range stops {
		writers.Go(func() {
			for last := time.Now(); !wait.Closed(over); time.Sleep(10 * time.Millisecond) {
				_, err := c.operator.write(c.ctx, ledger, order{})
				if stops[ledger] = max(stops[ledger], time.Since(last)); err == nil {
					last = time.Now()
				}
			}
		})
	}
	during()
	close(over)
	writers.Wait()
	return slices.Max(stops[:])
}

// interruptChange has the leader leave at some moment after a change was ordered.
func (c *cluster) interruptChange(verb string, moment time.Duration, leave func(*cluster)) (stop time.Duration, failovers int) {
	const commitTime = 40 * time.Millisecond
	must(ask(c, partition.SetBalancing, false))
	time.Sleep(3 * time.Second)
	change := reshaping{verb, ledgerKey(1), ""}
	if verb != "split" {
		c.reshape("split", ledgerKey(1), "")
		change = reshaping{verb, ledgerKey(0), c.another(0).addr}
	}
	time.Sleep(4 * time.Second) // Idle servers rest.
	c.leaders.diskDelay.Store(int64(commitTime))
	stop = c.longestStop(func() {
		time.Sleep(100 * time.Millisecond)
		var ordered sync.WaitGroup
		ordered.Go(func() { _ = change.carryOut(c) }) // The operator may not hear how it ended.
		time.Sleep(moment)
		leave(c)
		ordered.Wait()
		time.Sleep(100 * time.Millisecond)
	})
	for _, event := range must(ask(c, partition.Status, rpc.None{})).Events {
		if event.Kind == partition.EventFailover {
			failovers++
		}
	}
	return stop, failovers
}

// The moments are closer together than a commit takes, and span a change from its preparation until its ranges are open.
func TestAChangeOfLeaderStopsNoRangeForLong(t *testing.T) {
	const firstMoment, step, lastMoment = 20 * time.Millisecond, 35 * time.Millisecond, 230 * time.Millisecond
	for name, tc := range map[string]struct {
		leave     func(*cluster)
		upgrading bool
		maxStop   time.Duration
		failsOver bool
	}{
		"it resigns, before format 9": {(*cluster).resign, true, 150 * time.Millisecond, false},
		"it dies":                     {(*cluster).replaceLeader, false, 400 * time.Millisecond, true},
	} {
		for _, verb := range []string{"split", "move", "merge"} {
			t.Run(name+"/"+verb, func(t *testing.T) {
				t.Parallel()
				s, all := shape{Racks: 5, NodesPerRack: 1, MemoryBytes: 64 << 20, Latency: scenarioLatency, Upgrading: tc.upgrading}, 0
				for moment := firstMoment; moment <= lastMoment; moment += step {
					simulate(t, s, 1, func(c *cluster) {
						stop, failovers := c.interruptChange(verb, moment, tc.leave)
						if all += failovers; stop > tc.maxStop {
							c.Errorf("leaving after %v stopped a range for %v", moment, stop)
						}
					})
				}
				missedTheStop := all == 0 && tc.failsOver && verb != "move" // A move does not stop for its commit.
				if all > 0 && !tc.failsOver || missedTheStop {
					t.Errorf("there were %d failovers", all)
				}
			})
		}
	}
}

func TestAnOwnerThatHasListedItsRangesRefusesTheLastLeader(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		r, term := c.rangeOf(ledgerKey(0)), must(ask(c, partition.Status, rpc.None{})).Manager
		owner := c.operator.endpoint.Peer(r.Owner.Addr)
		if listed := must(call(c, owner, partition.ListRanges, term+1)); !slices.Equal(listed, []partition.Assignment{r.Assignment()}) {
			c.Errorf("the owner of %v listed %v", r.Assignment(), listed)
		}
		_, yieldErr := call(c, owner, partition.Yield, partition.Order{Manager: term, Assignment: r.Assignment()})
		_, listErr := call(c, owner, partition.ListRanges, term)
		if rpc.CodeOf(yieldErr) != rpc.Fenced || rpc.CodeOf(listErr) != rpc.Fenced {
			c.Errorf("the last leader's orders ended with %v and %v", yieldErr, listErr)
		}
	})
}

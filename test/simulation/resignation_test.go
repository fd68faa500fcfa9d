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
	wait.Within(ctx, settled, 4*time.Second)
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

// interruptedCommit is how long a commit takes during interruptChange.
const interruptedCommit = 40 * time.Millisecond

// changeMoment is a time after a change was ordered, or after a move's commit was submitted.
type changeMoment struct {
	after      time.Duration
	fromSubmit bool
}

// momentsOf are closer together than a commit takes, and span a change from its preparation until its ranges are open.
// A move stops only for the few milliseconds after its commit, so more are aimed at those.
func momentsOf(verb string) (moments []changeMoment) {
	for after := 20 * time.Millisecond; after <= 230*time.Millisecond; after += 35 * time.Millisecond {
		moments = append(moments, changeMoment{after: after})
	}
	for off := -6 * time.Millisecond; verb == "move" && off <= 2*time.Millisecond; off += 2 * time.Millisecond {
		moments = append(moments, changeMoment{interruptedCommit + off, true})
	}
	return moments
}

// interruptChange has the leader leave at some moment of a change.
func (c *cluster) interruptChange(verb string, moment changeMoment, leave func(*cluster)) (stop time.Duration, failovers int) {
	must(ask(c, partition.SetBalancing, false))
	time.Sleep(3 * time.Second)
	change := reshaping{verb, ledgerKey(1), ""}
	if verb != "split" {
		c.reshape("split", ledgerKey(1), "")
		change = reshaping{verb, ledgerKey(0), c.another(0).addr}
	}
	time.Sleep(4 * time.Second) // Idle servers rest.
	c.leaders.diskDelay.Store(int64(interruptedCommit))
	stop = c.longestStop(func() {
		time.Sleep(100 * time.Millisecond)
		var ordered sync.WaitGroup
		from, began := c.owner(0), time.Now()
		ordered.Go(func() { _ = change.carryOut(c) }) // The operator may not hear how it ended.
		for moment.fromSubmit && c.owner(0) == from && time.Since(began) < maxGap {
			time.Sleep(time.Millisecond / 4)
		}
		time.Sleep(moment.after)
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

func TestAChangeOfLeaderStopsNoRangeForLong(t *testing.T) {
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
				for _, moment := range momentsOf(verb) {
					simulate(t, s, 1, func(c *cluster) {
						stop, failovers := c.interruptChange(verb, moment, tc.leave)
						if all += failovers; stop > tc.maxStop {
							c.Errorf("leaving at %+v stopped a range for %v", moment, stop)
						}
					})
				}
				if all > 0 != tc.failsOver { // If a death causes none, every moment has missed the stop.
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

// As on a leader whose link is full, the split's yield, commit and open take well over a second together.
func TestASlowLeaderThatResignsFailsNoRangeOver(t *testing.T) {
	const commit, mostPerHop = 900 * time.Millisecond, 250 * time.Millisecond
	scenario(t, 5, func(c *cluster) {
		c.leaders.diskDelay.Store(int64(commit))
		c.hosts[c.leaders.addr()].slowness.Store(int64(mostPerHop))
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		for began := time.Now(); c.ranges()[0].Condition == partition.RangeServing && time.Since(began) < maxGap; {
			time.Sleep(time.Millisecond)
		}
		c.resign()
		_ = split() // The operator may not hear how it ended.
		time.Sleep(3 * time.Second)
		status := must(ask(c, partition.Status, rpc.None{}))
		if len(status.Ranges) != 2 || slices.ContainsFunc(status.Events, func(e partition.Event) bool { return e.Kind == partition.EventFailover }) {
			c.Errorf("the ranges are %+v, after %+v", status.Ranges, status.Events)
		}
		c.checkService()
	})
}

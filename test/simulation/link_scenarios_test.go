package simulation

import (
	"strings"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

const (
	smallPacketBytes = 1400
	lastingFault     = 2 * time.Minute
)

// partialCuts are the ways in which a host's links can fail while some of its traffic gets through.
func partialCuts(addr string) map[string]rpctest.Filter {
	const anywhere = rpctest.Anywhere
	return map[string]rpctest.Filter{
		"calls to it":           {From: anywhere, To: addr, CallsOnly: true},
		"calls from it":         {From: addr, To: anywhere, CallsOnly: true},
		"packets to it":         {From: anywhere, To: addr},
		"packets from it":       {From: addr, To: anywhere},
		"large calls to it":     {From: anywhere, To: addr, CallsOnly: true, OverBytes: smallPacketBytes},
		"large packets to it":   {From: anywhere, To: addr, OverBytes: smallPacketBytes},
		"large packets from it": {From: addr, To: anywhere, OverBytes: smallPacketBytes},
	}
}

func TestAnOwnersLinksFailPartlyForMinutes(t *testing.T) {
	for name := range partialCuts("") {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				c.network.Block(partialCuts(c.owner(0).addr)[name])
				for began := time.Now(); time.Since(began) < lastingFault; time.Sleep(time.Second) {
					c.mustWriteWith(0, order{Padding: 2 * smallPacketBytes, Ballast: make([]byte, 2*smallPacketBytes)})
					c.mustRead(0)
				}
				c.heal()
				c.checkService()
				c.checkRepair()
			})
		})
	}
}

func TestANodeThatOnlyTheLeaderCannotHearIsNotRepaired(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		c.mustWrite(0)
		unheard := c.logReplicas(c.rangeOf(ledgerKey(0)))[0]
		c.network.Cut(unheard.addr, c.leaders.addr())
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
			c.mustWrite(0)
		}
		status, err := stream.Status.Call(c.ctx, c.operator.leader, rpc.None{})
		for _, event := range status.Events {
			if strings.Contains(event.Text, "is down") || strings.Contains(event.Text, "repairing") {
				c.Errorf("the stream manager says: %s", event.Text)
			}
		}
		if err != nil {
			c.Error(err)
		}
		c.heal()
		c.checkService()
		c.checkRepair()
	})
}

// The old owner still answers the fence, and has a tail that nobody can fetch. The third replica is not there to outvote it.
func TestAnOwnerLosesItsLargePacketsWhileAnotherReplicaIsAway(t *testing.T) {
	for _, away := range []time.Duration{3 * time.Second, 6 * time.Second, time.Minute} {
		t.Run(away.String(), func(t *testing.T) {
			scenario(t, 6, func(c *cluster) {
				large := order{Padding: 2 * smallPacketBytes}
				c.mustWriteWith(0, large)
				owner, second := c.owner(0), c.logReplicas(c.rangeOf(ledgerKey(0)))[0]
				var began time.Time
				pending := c.amidWrite(c.sendingOnce(0), large, func() {
					began = time.Now()
					c.network.Block(partialCuts(owner.addr)["large packets from it"])
					c.network.Isolate(second.addr)
					time.AfterFunc(away, func() {
						c.network.Mend(second.addr, rpctest.Anywhere)
						c.network.Mend(rpctest.Anywhere, second.addr)
					})
				})
				c.mustWriteWith(0, large)
				if gap := time.Since(began); gap > maxGap {
					c.Errorf("the range took no write for %v", gap)
				}
				_ = pending() // It may have taken its place or not.
				time.Sleep(away)
				c.heal()
				c.checkService()
				c.checkRepair()
			})
		})
	}
}

// The replay's read of the tail would otherwise run to its timeout, and then to that of one more try.
func TestAReplayStopsReadingATailOnceItHasBeenGivenUp(t *testing.T) {
	scenario(t, 6, func(c *cluster) {
		large := order{Padding: 2 * smallPacketBytes}
		c.mustWriteWith(0, large)
		old := c.rangeOf(ledgerKey(0))
		log, others := must(ask(c, stream.OpenLogs, stream.SetID(old.ID)))[0].ID, c.logReplicas(old)
		second, third := others[0], others[1]
		// A fence does not wait for an ailing node, so the seal has the owner's tail only if the owner answers first.
		c.network.SetLatency(func(from, to string) time.Duration {
			if from == third.addr && to == c.leaders.addr() {
				return 10 * time.Millisecond
			}
			return c.latency(from, to)
		})
		pending := c.amidWrite(c.sendingOnce(0), large, func() {
			c.network.Block(partialCuts(old.Owner.Addr)["large packets from it"])
			c.network.Isolate(second.addr)
		})
		for began, longest := time.Now(), int64(0); ; time.Sleep(10 * time.Millisecond) {
			found := must(ask(c, stream.Locate, []stream.ExtentID{log}))
			if len(found) == 0 {
				c.Fatal("the log is gone, and was not seen to lose its tail")
			}
			length := found[0].Length
			if length < longest {
				break
			} else if longest = length; time.Since(began) > maxGap {
				c.Fatal("the tail was not given up")
			}
		}
		truncated := time.Now()
		c.mustWriteWith(0, large)
		if took := time.Since(truncated); took > 500*time.Millisecond {
			c.Errorf("the range took no write for %v more", took)
		}
		_ = pending() // It may have taken its place or not.
		c.heal()
	})
}

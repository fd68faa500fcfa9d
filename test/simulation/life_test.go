package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// The limits that docs/reference/late-writes.md states.
const (
	maxLife     = 10 * time.Second
	afterHangUp = time.Second // And as long again as the client had waited.
)

// caller is a client that hangs up when its patience runs out.
type caller struct {
	arrived, began time.Time
	timeout        time.Duration
	left           chan struct{}
}

// asCaller is for a request that has already spent some time in a socket.
func asCaller(ctx context.Context, inSocket, timeout time.Duration) context.Context {
	c := &caller{time.Now().Add(-inSocket), time.Now(), timeout, make(chan struct{})}
	time.AfterFunc(timeout, func() { close(c.left) })
	return partition.WithCaller(ctx, c)
}

func (c *caller) Arrived() time.Time       { return c.arrived }
func (c *caller) Confirm(time.Time) bool   { return true }
func (c *caller) Left() bool               { return wait.Closed(c.left) }
func (c *caller) Leaving() <-chan struct{} { return c.left }

// writesEnd is when the caller's write has taken its place, or never will.
func (c *caller) writesEnd() time.Time {
	return c.began.Add(min(2*c.timeout+afterHangUp, maxLife-c.began.Sub(c.arrived)))
}

// hangUpAndRetry is a client that does not wait for a slow write, but makes another at the next front-end.
func (l load) hangUpAndRetry(ctx context.Context, c *cluster, random *rand.Rand) {
	var abandoned sync.WaitGroup
	defer abandoned.Wait()
	ledger := 0
	for turn := 0; wait.Sleep(ctx, upTo(random, maxThinkTime)) == nil; turn++ {
		f, target, o := c.fronts[turn%len(c.fronts)], ledger, order{Padding: random.IntN(l.MaxPadding)}
		timeout := upTo(random, time.Second)
		request := asCaller(ctx, oneOf(random, 0, 0, 0, upTo(random, maxLife+time.Second)), timeout)
		answered := make(chan error, 1)
		abandoned.Go(func() { _, err := f.write(request, target, o); answered <- err })
		if err, inTime := wait.Within(ctx, answered, timeout); !inTime {
			c.count("hang-ups", 1)
		} else if err == nil {
			ledger = skewedLedger(random)
		}
	}
}

func (c *cluster) expectHead(ledger int, want uint64) {
	if v := c.mustRead(ledger); v.Head != want {
		c.Errorf("ledger %d is %+v, and should be at version %d", ledger, v, want)
	}
}

func TestAWriteThatWasGivenUpOnDoesNotComeBack(t *testing.T) {
	const forEver = 30 * time.Second
	for name, tc := range map[string]struct {
		inSocket, timeout time.Duration
		stall             time.Duration // Of the command, at its owner.
		cutFor            time.Duration // The link to the owner, and every way round it.
		want              rpc.Code
	}{
		"answered 500, on a link that heals":      {0, forEver, 0, 20 * time.Second, rpc.Unknown},
		"hung up, on a link that heals":           {0, 300 * time.Millisecond, 0, 1200 * time.Millisecond, rpc.Expired},
		"hung up, while the owner is at work":     {0, 300 * time.Millisecond, 600 * time.Millisecond, 0, rpc.Expired},
		"too old when it leaves the socket":       {maxLife, forEver, 0, 0, rpc.Expired},
		"too old by the time that its turn comes": {maxLife - 1100*time.Millisecond, forEver, 600 * time.Millisecond, 0, rpc.Expired},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(c *cluster) {
				f := c.fronts[0]
				must(f.write(c.ctx, 1, order{})) // It has read the owner's clock.
				if tc.cutFor > 0 {
					for _, n := range c.nodes {
						c.network.Cut(frontAddrs[0], n.addr)
					}
					time.AfterFunc(tc.cutFor, c.network.Heal)
				}
				_, err := f.write(asCaller(c.ctx, tc.inSocket, tc.timeout), 0, order{StallAfter: tc.stall})
				if rpc.CodeOf(err) != tc.want {
					c.Errorf("the write gave code %d: %v", rpc.CodeOf(err), err)
				}
				c.mustWrite(0)
				time.Sleep(forEver)
				c.expectHead(0, 2)
			})
		})
	}
}

// The router is told to give up, and the link heals while the attempt could still be applied.
func TestAnUnknownOutcomeIsNotReportedWhileTheAttemptLives(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		f, owner := c.fronts[0], c.owner(0)
		must(f.write(c.ctx, 1, order{}))
		ctx, cancel := context.WithCancel(c.ctx)
		time.AfterFunc(100*time.Millisecond, cancel)
		c.network.Cut(frontAddrs[0], owner.addr)
		time.AfterFunc(600*time.Millisecond, c.network.Heal)
		_, _ = f.write(ctx, 0, order{})
		c.mustWrite(0)
		time.Sleep(time.Second)
		c.mustRead(0)
	})
}

func TestAWriteInDoubtIsAppliedOnceAndAnsweredTruly(t *testing.T) {
	const itself, itsAnswer = "it is lost", "its answer is lost"
	killOwner := func(c *cluster) { c.owner(0).cutPower() }
	for name, tc := range map[string]struct {
		meanwhile func(*cluster) // While the front-end can neither hear nor ask anybody.
		forgotten []string       // The losses that leave the outcome unknown.
	}{
		"the connection breaks": {func(*cluster) {}, nil},
		"the owner dies":        {killOwner, nil},
		"the owner stalls": {func(c *cluster) {
			old := c.rangeOf(ledgerKey(0))
			c.network.Isolate(old.Owner.Addr)
			c.awaitNewOwner(old)
			c.mustRead(0)
		}, nil},
		"the owner dies after a checkpoint": {func(c *cluster) {
			r := c.rangeOf(ledgerKey(0))
			asManager := partition.Order{Manager: must(ask(c, partition.Status, rpc.None{})).Manager, Assignment: r.Assignment()}
			must(call(c, c.operator.endpoint.Peer(r.Owner.Addr), partition.Checkpoint, asManager))
			killOwner(c)
		}, []string{itsAnswer}},
		"the range moves":  {func(c *cluster) { c.reshape("move", nil, c.another(0).addr) }, []string{itsAnswer}},
		"the range splits": {func(c *cluster) { c.reshape("split", ledgerKey(0), "") }, []string{itsAnswer}},
		"it splits and merges": {func(c *cluster) {
			c.reshape("split", ledgerKey(1), "")
			c.reshape("merge", nil, "")
		}, []string{itsAnswer}},
		"the next owner makes a checkpoint and dies too": {func(c *cluster) {
			killOwner(c)
			c.mustRead(0)
			time.Sleep(100 * time.Millisecond)
			killOwner(c)
		}, []string{itself, itsAnswer}},
	} {
		for _, loss := range []string{itself, itsAnswer} {
			t.Run(name+" and "+loss, func(t *testing.T) {
				scenario(t, 5, func(c *cluster) {
					f := c.fronts[0]
					must(f.write(c.ctx, 1, order{}))
					for _, n := range c.nodes {
						if c.network.Cut(n.addr, frontAddrs[0]); loss == itself {
							c.network.Cut(frontAddrs[0], n.addr)
						}
					}
					outcome := later(func() (view, error) { return f.write(c.ctx, 0, order{}) })
					time.Sleep(100 * time.Millisecond)
					tc.meanwhile(c)
					c.mustRead(0)
					c.network.Reset(func(from, _ string) bool { return from == frontAddrs[0] })
					c.network.Heal()

					err := outcome()
					if err != nil && (rpc.CodeOf(err) != rpc.Unknown || !slices.Contains(tc.forgotten, loss)) {
						c.Errorf("the write gave %v", err)
					}
					if err != nil && loss == itself {
						c.expectHead(0, 1)
					} else {
						c.expectHead(0, 2)
					}
				})
			})
		}
	}
}

func TestAWriteIsNotSaidToBeAppliedBeforeItIsDurable(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		owner := c.owner(0)
		synced := owner.disk.Snapshot()
		outcome := later(func() (view, error) { return c.fronts[0].write(c.ctx, 0, order{StallBefore: untilCutOff}) })
		c.cutOffDuringWrites(owner)
		c.network.Reset(func(from, _ string) bool { return from == frontAddrs[0] })
		time.Sleep(500 * time.Millisecond)
		owner.cutPower()
		owner.disk.Restore(synced)
		c.heal()
		if err := outcome(); err != nil {
			c.Errorf("the write gave %v", err)
		}
		c.expectHead(0, 2)
	})
}

func TestAFailoverUnderLoadCostsNoErrorAndNoDelayOfTheRouters(t *testing.T) {
	for name, harm := range map[string]func(*cluster, *node){
		"the owner dies":   func(_ *cluster, n *node) { n.cutPower() },
		"the owner stalls": func(c *cluster, n *node) { c.network.Isolate(n.addr) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				var mu sync.Mutex
				var answeredAt []time.Time
				var writers sync.WaitGroup
				old, began := c.rangeOf(ledgerKey(0)), time.Now()
				time.AfterFunc(50*time.Millisecond, func() { harm(c, c.node(old.Owner.ID)) })
				for i := 0; time.Since(began) < 3*time.Second; i++ {
					writers.Go(func() {
						sent := time.Now()
						if _, err := c.operator.write(c.ctx, i%ledgers, order{}); err != nil {
							c.Errorf("a write gave %v", err)
						}
						mu.Lock()
						defer mu.Unlock()
						if time.Since(sent) > 30*time.Millisecond {
							answeredAt = append(answeredAt, time.Now())
						}
					})
					time.Sleep(min(time.Millisecond+time.Since(began)/20, 10*time.Millisecond))
				}
				writers.Wait()
				if spread := answeredAt[len(answeredAt)-1].Sub(answeredAt[0]); spread > 20*scenarioLatency {
					c.Errorf("the %d writes that had to wait were answered over %v", len(answeredAt), spread)
				}
			})
		})
	}
}

func TestADrainUnderLoadIsQuickAndHardlyFelt(t *testing.T) {
	const longestDrain, longestWait = 100 * time.Millisecond, 30 * scenarioLatency
	scenario(t, 4, func(c *cluster) {
		for ledger := 1; ledger < ledgers; ledger++ {
			c.reshape("split", ledgerKey(ledger), "")
		}
		leaving := c.owner(0)
		for ledger := range ledgers {
			defer c.repeat(func(context.Context) {
				sent := time.Now()
				if _, err := c.operator.write(c.ctx, ledger, order{}); err != nil || time.Since(sent) > longestWait {
					c.Errorf("a write took %v, and gave %v", time.Since(sent), err)
				}
			})()
		}
		time.Sleep(time.Second)
		began := time.Now()
		must(ask(c, partition.Drain, partition.DrainRequest{Server: leaving.addr, UntilRestart: true}))
		if took := time.Since(began); took > longestDrain {
			c.Errorf("the drain took %v", took)
		}
		leaving.kill()
		time.Sleep(time.Second)
	})
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/known"
	"strake/test/margin"
)

// slowLeader delays all the leader's links each way, and so its commits, until the returned function is called.
func (c *cluster) slowLeader(delay time.Duration) (mend func()) {
	leader := c.leaders.addr()
	c.network.SetLatency(func(from, to string) time.Duration {
		if from == leader || to == leader {
			return delay
		}
		return c.latency(from, to)
	})
	c.leaders.syncDelay.Store(int64(2 * delay)) // Each leg then takes the delay, on average.
	time.Sleep(5 * time.Second)
	return func() {
		c.network.SetLatency(c.latency)
		c.leaders.syncDelay.Store(0)
	}
}

// A leader bears a delay of up to 0.4 s each way once many others have given way. The simulation has no elections, so here it stays.
func TestASplitUnderTheSlowestLeaderThatIsBorneEndsInTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		mend := c.slowLeader(390 * time.Millisecond)
		change := reshaping{"split", ledgerKey(1), ""}
		split := later(func() (view, error) { return view{}, change.carryOut(c) })
		if gap := c.longestGap(4 * maxGap); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
		_ = split() // The operator may have stopped waiting.
		c.mustWrite(0)
		if gap := c.longestGap(6 * maxGap); gap > maxGap {
			c.Errorf("a later gap of %v", gap)
		}
		mend()
		c.mustWrite(0)
		if c.rangeOf(ledgerKey(0)).ID == c.rangeOf(ledgerKey(1)).ID {
			if err := change.carryOut(c); err != nil {
				c.Errorf("under a sound leader: %v", err)
			}
		}
	})
}

func TestASplitUnderALeaderThatIsJustQuickEnoughEndsInTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		defer c.slowLeader(120 * time.Millisecond)()
		c.leaders.syncDelay.Store(int64(120 * time.Millisecond)) // No commit takes a quarter of a second.
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		if gap, err := c.longestGap(2*maxGap), split(); gap > maxGap || err != nil {
			c.Errorf("a gap of %v, and the split gave %v", gap, err)
		}
	})
}

func TestAMoveAndADrainUnderASlowLeaderEndInTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		defer c.slowLeader(390 * time.Millisecond)()
		before := c.rangeOf(ledgerKey(0))
		move := later(func() (view, error) {
			return view{}, reshaping{"move", ledgerKey(0), c.logReplicas(before)[0].addr}.carryOut(c)
		})
		gap, err := c.longestGap(3*maxGap), move()
		operatorLeft := err != nil && strings.HasSuffix(err.Error(), "ranges.move: "+context.DeadlineExceeded.Error())
		if gap > time.Second || err != nil && !operatorLeft || c.owner(0).addr == before.Owner.Addr {
			c.Errorf("a gap of %v, and the move gave %v", gap, err)
		}
		before = c.rangeOf(ledgerKey(0))
		drain := later(func() (view, error) {
			_, err := ask(c, partition.Drain, partition.DrainRequest{Server: before.Owner.ID})
			return view{}, err
		})
		c.await("the range leaves", 6*maxGap, func() error {
			if c.owner(0).addr == before.Owner.Addr {
				return errors.New("it has not")
			}
			return nil
		})
		_ = drain() // The operator may have stopped waiting.
	})
}

// The range goes back to its owner, for which no log was prepared. So the manager fences the old one after all.
func TestAMoveUnderASlowLeaderWhoseTargetDiesEndsInTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		defer c.slowLeader(390 * time.Millisecond)()
		to := c.another(0)
		move := later(func() (view, error) { return view{}, reshaping{"move", ledgerKey(0), to.addr}.carryOut(c) })
		time.AfterFunc(1500*time.Millisecond, to.kill)
		if gap := c.longestGap(3 * maxGap); gap > maxGap/2 {
			c.Errorf("a gap of %v", gap)
		}
		_ = move() // It fails.
	})
}

// Under such a leader the new owner serves before the old one's seals are committed.
func TestAMoveUnderASlowLeaderSurvivesACrashOnEitherSideOfTheYield(t *testing.T) {
	for name, tc := range map[string]struct{ yielded, oldDies, newDies, leaderDies bool }{
		"the old owner, before":               {oldDies: true},
		"the new owner, before":               {newDies: true},
		"the leader, before":                  {leaderDies: true},
		"the leader, after":                   {yielded: true, leaderDies: true},
		"the new owner and the leader, after": {yielded: true, newDies: true, leaderDies: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				mend := c.slowLeader(150 * time.Millisecond)
				from, to := c.owner(0), c.another(0)
				move := later(func() (view, error) { return view{}, reshaping{"move", ledgerKey(0), to.addr}.carryOut(c) })
				c.await("the move is submitted", maxGap, func() error {
					if c.owner(0) == from {
						return errors.New("it is not")
					}
					return nil
				})
				stop := c.repeat(func(ctx context.Context) {
					_, _ = c.operator.write(ctx, 0, order{BlobBytes: 1000}) // The history checks any answer.
					time.Sleep(50 * time.Millisecond)
				})
				if tc.yielded {
					c.await("the new owner serves", maxGap, func() error {
						_, err := call(c, c.operator.endpoint.Peer(to.addr), partition.Describe, c.rangeOf(ledgerKey(0)).Assignment())
						return err
					})
				}
				if tc.oldDies {
					from.kill()
				}
				if tc.newDies {
					to.kill()
				}
				if tc.leaderDies {
					c.elect(0)
				}
				mend()
				_ = move() // It may have been cut short.
				stop()
				c.checkService()
			})
		})
	}
}

func TestAMoveUnderASlowLeaderSurvivesACrashAtAnyPoint(t *testing.T) {
	crashes := map[string]func(c *cluster, from, to *node){
		"the old owner": func(_ *cluster, from, _ *node) { from.kill() },
		"the new owner": func(_ *cluster, _, to *node) { to.kill() },
		"the leader":    func(c *cluster, _, _ *node) { c.elect(0) },
		"the new owner and the leader": func(c *cluster, _, to *node) {
			to.kill()
			c.elect(0)
		},
	}
	for name, crash := range crashes {
		t.Run(name, func(t *testing.T) {
			for after := time.Duration(0); after < 4*time.Second; after += 700 * time.Millisecond {
				scenario(t, 5, func(c *cluster) {
					mend := c.slowLeader(390 * time.Millisecond)
					from, to := c.owner(0), c.another(0)
					stop := c.repeat(func(ctx context.Context) {
						_, _ = c.operator.write(ctx, 0, order{BlobBytes: 1000}) // The history checks any answer.
						time.Sleep(50 * time.Millisecond)
					})
					move := later(func() (view, error) { return view{}, reshaping{"move", ledgerKey(0), to.addr}.carryOut(c) })
					c.await("the move is submitted", 3*maxGap, func() error {
						if c.owner(0) == from {
							return errors.New("it is not")
						}
						return nil
					})
					time.Sleep(after)
					crash(c, from, to)
					mend()
					_ = move() // It may have been cut short.
					stop()
					c.checkService()
				})
			}
		})
	}
}

func TestARangeSplitsThoughEveryCoordinatorsDiskIsSlow(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		const commitTime = 1500 * time.Millisecond // As with real syncs of 0.45 s.
		c.leaders.diskDelay.Store(int64(commitTime))
		defer c.leaders.diskDelay.Store(0)
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		if gap, err := c.longestGap(5*maxGap), split(); gap > commitTime+time.Second/4 || err != nil {
			c.Errorf("a gap of %v, and the split gave %v", gap, err)
		}
	})
}

// The range has just stopped when the disks turn slow.
func TestASplitEndsInTimeThoughTheCoordinatorsDisksTurnSlowDuringIt(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		for began := time.Now(); c.ranges()[0].Handover == 0; time.Sleep(scenarioLatency / 10) {
			if time.Since(began) > maxGap {
				c.Fatal("the split has not begun")
			}
		}
		c.leaders.diskDelay.Store(int64(3 * time.Second)) // Far less will do with real ones, where each commit waits for the one before.
		if gap := c.longestGap(2 * maxGap); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
		c.leaders.diskDelay.Store(0)
		_ = split() // The operator may have stopped waiting.
		c.mustWrite(0)
		c.mustWrite(1)
	})
}

// keepCommitting leaves the leader no moment without a commit under way, as a load of blobs does on slow disks.
func (c *cluster) keepCommitting() (stop func()) {
	return c.repeat(func(ctx context.Context) {
		go partition.SetBalancing.Call(ctx, c.operator.leader, false)
		time.Sleep(50 * time.Millisecond)
	})
}

func TestARangeSplitsUnderALeaderThatIsAlwaysCommitting(t *testing.T) {
	for name, tc := range map[string]struct {
		disks, links time.Duration
	}{
		"busy disks":                        {disks: 400 * time.Millisecond},
		"busier disks":                      {disks: 950 * time.Millisecond},
		"slow disks":                        {disks: 1500 * time.Millisecond},
		"slow links, and commits under 1 s": {links: 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 5, func(c *cluster) {
				if tc.links > 0 {
					defer c.slowLeader(tc.links)()
				}
				c.leaders.diskDelay.Store(int64(tc.disks))
				defer c.leaders.diskDelay.Store(0)
				defer c.keepCommitting()()
				time.Sleep(2 * time.Second)
				request := partition.SplitRequest{Range: c.rangeOf(ledgerKey(1)).ID, At: [][]byte{ledgerKey(1)}}
				split := later(func() (view, error) {
					_, err := partition.Split.Call(c.ctx, c.operator.leader, request)
					return view{}, err
				})
				gap, err := c.longestGap(4*maxGap), split()
				if gap > maxGap || err != nil {
					c.Errorf("a gap of %v, and the split gave %v", gap, err)
				}
			})
		})
	}
}

func TestManySplitsAtOnceSucceedOnBusyDisks(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		const changes = 24
		key := func(i int) []byte { return keys.Boundary(fmt.Appendf(nil, "scattered%02d", i)) }
		for i := range changes {
			c.reshape("split", key(2*i), "")
		}
		c.leaders.diskDelay.Store(int64(400 * time.Millisecond))
		defer c.leaders.diskDelay.Store(0)
		var splits errgroup.Group
		for i := range changes {
			request := partition.SplitRequest{Range: c.rangeOf(key(2 * i)).ID, At: [][]byte{key(2*i + 1)}}
			splits.Go(func() error {
				time.Sleep(time.Duration(i) * 130 * time.Millisecond)
				_, err := partition.Split.Call(c.ctx, c.operator.leader, request)
				return err
			})
		}
		if err := splits.Wait(); err != nil {
			c.Errorf("a split gave %v", err)
		}
	})
}

func TestADrainSucceedsDuringASplitUnderASlowLeader(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		c.leaders.syncDelay.Store(int64(350 * time.Millisecond))
		defer c.leaders.syncDelay.Store(0)
		owner := c.rangeOf(ledgerKey(0)).Owner
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		time.Sleep(time.Second)
		if _, err := ask(c, partition.Drain, partition.DrainRequest{Server: owner.ID}); err != nil {
			c.Errorf("the drain gave %v", err)
		}
		_ = split() // The operator may have stopped waiting.
	})
}

// A node that is stopping waits only 5 s for its ranges to leave.
func TestADrainBeginsAtOnceThoughOneSlowCommitHasDelayedASplit(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		const stall = 2 * time.Second
		owner := c.rangeOf(ledgerKey(0)).Owner
		c.leaders.diskDelay.Store(int64(stall))
		split := later(func() (view, error) { return view{}, reshaping{"split", ledgerKey(1), ""}.carryOut(c) })
		time.Sleep(stall / 8)
		c.leaders.diskDelay.Store(0)
		time.Sleep(stall)
		began := time.Now()
		if _, err := ask(c, partition.Drain, partition.DrainRequest{Server: owner.ID}); err != nil || time.Since(began) > time.Second {
			c.Errorf("the drain gave %v after %v", err, time.Since(began))
		}
		_ = split() // It may have been sent again.
	})
}

// failOverUnder kills an owner under a slow leader, and returns the longest gap.
func (c *cluster) failOverUnder(delay time.Duration) time.Duration {
	defer c.slowLeader(delay)()
	c.owner(0).kill()
	gap := c.longestGap(4 * maxGap)
	c.mustWrite(0)
	return gap
}

// No leader bears over 0.2 s each way unless the lead has gone all round for nothing.
func TestAFailoverUnderASlowLeaderEndsInTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		if gap := c.failOverUnder(200 * time.Millisecond); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
	})
}

// How long such a failover takes is partly chance. All must end in time.
func TestAFailoverEndsInTimeThoughEveryLeaderIsVerySlow(t *testing.T) {
	for range 20 {
		scenario(t, 5, func(c *cluster) {
			if gap := c.failOverUnder(390 * time.Millisecond); gap > maxGap {
				c.Errorf("a gap of %v", gap)
			}
		})
	}
}

func TestAFailoverEndsInTimeThoughTheLeaderIsNearlyASecondAway(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		gap := c.failOverUnder(900 * time.Millisecond)
		if margin.Note(c.T, "the gap", gap, maxGap); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
	})
}

func TestAFailoverEndsInTimeThoughEveryCoordinatorsDiskIsVerySlow(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		c.leaders.diskDelay.Store(int64(3 * time.Second)) // Far less will do with real ones, where each commit waits for the one before.
		c.owner(0).kill()
		if gap := c.longestGap(4 * maxGap); gap > maxGap {
			c.Errorf("a gap of %v", gap)
		}
		c.leaders.diskDelay.Store(0)
		c.mustWrite(0)
	})
}

// No answer of such a leader reaches a restarted server in time, so that has neither the time nor peers to watch.
func TestAFailoverUnderAVerySlowLeaderPassesOverServersThatLackTheTime(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		defer c.slowLeader(900 * time.Millisecond)()
		owner, restarted := c.owner(0), 0
		for _, n := range c.nodes {
			if n != owner && restarted < 2 {
				restarted++
				n.kill()
				n.start()
				time.Sleep(4 * maxGap)
			}
		}
		owner.kill()
		gap := c.longestGap(2 * maxGap)
		failovers, admitted := c.failovers(c.rangeOf(ledgerKey(0)).ID), maxGap+2*time.Second
		if margin.Note(c.T, "the gap", gap, admitted); failovers != 1 || gap > admitted {
			c.Errorf("a gap of %v and %d failovers", gap, failovers)
		}
		var symptom error
		if gap > maxGap {
			symptom = fmt.Errorf("a gap of %v", gap)
		}
		known.Bug(c.T, "patient-leader", symptom)
	})
}

// Servers need over 4 s to find such a leader, so the failover is late. But it is made only once.
func TestANewLeaderThatIsNearlyASecondAwayEndsAFailoverAtItsFirstAttempt(t *testing.T) {
	// This is what the known issue admits, to the nearest second.
	const oneAttempt = 15*time.Second + time.Second/2
	for _, terms := range []time.Duration{1, 2} {
		scenario(t, 5, func(c *cluster) {
			var gap time.Duration
			c.leadRoundFor(terms*shortTerm, func() { gap = c.longestGap(4 * maxGap) })
			margin.Note(c.T, "the gap", gap, terms*shortTerm+oneAttempt)
			if failovers := c.failovers(c.rangeOf(ledgerKey(0)).ID); failovers != 1 || gap > terms*shortTerm+oneAttempt {
				c.Errorf("after %d changes of leader, a gap of %v and %d failovers", terms, gap, failovers)
			}
			var symptom error
			if gap > maxGap {
				symptom = fmt.Errorf("a gap of %v, which ended %v after the last change of leader", gap, gap-terms*shortTerm)
			}
			known.Bug(c.T, "patient-leader", symptom)
		})
	}
}

const shortTerm = 4 * time.Second

func (c *cluster) leadRound(watch func()) { c.leadRoundFor(4*maxGap, watch) }

// leadRoundFor kills an owner, and passes the lead on for a while. A delay follows the lead until watch has returned too.
// The simulation has no elections, so the lead is passed by hand, as often as real leaders gave way under this delay.
func (c *cluster) leadRoundFor(length time.Duration, watch func()) {
	const delay = 900 * time.Millisecond
	owner := c.owner(0)
	var leader atomic.Value
	leader.Store(c.leaders.addr())
	c.network.SetLatency(func(from, to string) time.Duration {
		if at := leader.Load(); from == at || to == at {
			return delay
		}
		return c.latency(from, to)
	})
	owner.kill()
	watched := later(func() (view, error) { watch(); return view{}, nil })
	for range length / shortTerm {
		time.Sleep(shortTerm)
		c.elect(0)
		leader.Store(c.leaders.addr())
	}
	_ = watched()
	c.network.SetLatency(c.latency)
	c.mustWrite(0)
}

func TestAFailoverEndsInTimeThoughADelayFollowsTheLeadRound(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		var gap time.Duration
		c.leadRound(func() { gap = c.longestGap(4 * maxGap) })
		var symptom error
		if gap > maxGap {
			symptom = fmt.Errorf("a gap of %v", gap)
		}
		if admitted := 4*maxGap + maxGap/2; gap > admitted {
			c.Errorf("a gap of %v, which outlasts the delay by over 5 s", gap)
		}
		known.Bug(c.T, "patient-leader", symptom)
	})
}

// The table's name is looked up in a range that has stopped.
func TestAKeyIsLocatedThoughADelayFollowsTheLeadRound(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		must(c.operator.tables.Create(c.ctx, account, catalog.Entry{Name: tableName}))
		client := &admin.Client{Endpoint: c.operator.endpoint, Leader: coordinator.NewLeader(c.operator.endpoint, coordinatorAddrs)}
		locate := func() error {
			_, err := client.Locate(c.ctx, account, admin.TableKey(tableName, "leith"))
			return err
		}
		var symptom error
		c.leadRound(func() { symptom = locate() })
		if symptom != nil && rpc.CodeOf(symptom) != rpc.Unavailable {
			c.Errorf("it failed for another reason than a stopped range: %v", symptom)
		}
		c.await("it is located once the delay has ended", maxGap, locate)
		known.Bug(c.T, "patient-leader", symptom)
	})
}

// It has called every server down by the time that the first finds it.
func TestANewLeaderThatIsNearlyASecondAwayTakesNoRangeFromALiveOwner(t *testing.T) {
	scenario(t, 5, func(c *cluster) {
		for i, n := range c.nodes {
			key := ledgerKey(i + 1)
			if err := errors.Join(reshaping{"split", key, ""}.carryOut(c), reshaping{"move", key, n.addr}.carryOut(c)); err != nil {
				c.Fatal(err)
			}
		}
		next := coordinatorAddrs[(c.leaders.member()+1)%len(coordinatorAddrs)]
		c.network.SetLatency(func(from, to string) time.Duration {
			switch {
			case from != next && to != next:
				return c.latency(from, to)
			case from == c.nodes[0].addr:
				return 890 * time.Millisecond
			}
			return 900 * time.Millisecond
		})
		before := c.ranges()
		c.elect(0)
		time.Sleep(2 * maxGap)
		for i, r := range c.ranges() {
			if r.Assignment() != before[i].Assignment() {
				c.Errorf("range %d has gone from %s to %s", r.ID, before[i].Owner.ID, r.Owner.ID)
			}
		}
	})
}

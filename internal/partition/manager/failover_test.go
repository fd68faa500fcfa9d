package manager_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
)

func TestOwnerFailures(t *testing.T) {
	for name, tc := range map[string]struct {
		fault  func(c *cluster, owner string)
		within time.Duration
	}{
		"killed":    {func(c *cluster, id string) { c.server(id).kill() }, 300 * time.Millisecond},
		"restarted": {(*cluster).restartServer, 500 * time.Millisecond},
		"stalled":   {func(c *cluster, id string) { c.network.Isolate(id) }, time.Second},
		"takes no calls": {
			func(c *cluster, id string) {
				c.network.Block(rpctest.Filter{From: rpctest.Anywhere, To: id, CallsOnly: true})
			}, time.Second,
		},
		"let go": {func(c *cluster, id string) { c.with(func() { clear(c.servers[id].held) }) }, time.Second},
		"cut off from the extent nodes": {
			func(c *cluster, id string) { c.with(func() { c.servers[id].cutFromData = true }) }, 3 * time.Second,
		},
		"killed with the leader": {
			func(c *cluster, id string) {
				c.server(id).kill()
				c.newTerm()
			}, time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, func(c *cluster) {
				time.Sleep(5 * time.Second)
				before := c.rangeAt("k")
				tc.fault(c, before.Owner.ID)
				time.Sleep(time.Millisecond)
				if gap := c.gap("k"); gap > tc.within {
					c.t.Errorf("the gap was %v, want at most %v", gap, tc.within)
				}
				time.Sleep(10 * time.Second)
				if after := c.rangeAt("k"); after.Epoch != before.Epoch+1 {
					c.t.Errorf("the epoch went from %d to %d, want one assignment", before.Epoch, after.Epoch)
				}
			})
		})
	}
}

func TestAStalledOwnerIsToldToAbandon(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		owner := c.server(c.rangeAt("k").Owner.ID)
		c.network.Isolate(owner.self.Addr)
		time.Sleep(30 * time.Second)
		c.network.Heal()
		c.eventually(3*time.Second, "the old owner has let go", func() (empty bool) {
			c.with(func() { empty = len(owner.held) == 0 })
			return empty
		})
	})
}

func TestASilentServersRangesGoToThoseThatStoodBy(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		owner := c.must(c.split("", "b", "c", "d", "e", "f"))[0].Owner.ID
		time.Sleep(2 * time.Second) // They probe each other.
		c.network.Isolate(owner)
		c.gap("a")
		c.awaitServing()
		for _, r := range c.status().Ranges {
			c.with(func() {
				if !slices.Contains(c.servers[r.Owner.ID].stoodBy, r.Assignment()) {
					t.Errorf("%s was given %v unprepared", r.Owner.ID, r.Assignment())
				}
			})
		}
	})
}

func TestADeadServersRangesAreSpread(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		owner := c.must(c.split("", "b", "c", "d", "e", "f"))[0].Owner.ID
		c.server(owner).kill()
		c.gap("a")
		c.awaitServing()
		for _, s := range c.status().Servers {
			if s.Node.ID != owner && s.Ranges != 2 {
				c.t.Errorf("%s has %d of the six ranges, want 2", s.Node.ID, s.Ranges)
			}
		}
	})
}

func TestANewManagerSpreadsADeadServersRangesOverThoseThatAreSlowToFindIt(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		c.must(c.split("", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"))
		for _, key := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			c.must(c.move(key, "s0"))
		}
		for i, key := range []string{"i", "j", "k", "l"} {
			c.must(c.move(key, fmt.Sprint("s", i+1)))
		}
		c.with(func() { c.endTerm() })
		c.server("s0").kill()
		c.network.SetLatency(func(from, to string) time.Duration {
			if (from == "s3" || from == "s4") && to == coordinators[1] {
				return 50 * time.Millisecond
			}
			return 0
		})
		time.Sleep(time.Second)
		c.newTerm()
		c.gap("a")
		c.awaitServing()
		for _, s := range c.status().Servers[1:] {
			if s.Ranges != 3 {
				c.t.Errorf("%s has %d of the twelve ranges, want 3", s.Node.ID, s.Ranges)
			}
		}
	})
}

func TestSettledRangesAreLeftAlone(t *testing.T) {
	for name, disturb := range map[string]func(c *cluster){
		"new term": (*cluster).newTerm,
		"no leader for a while": func(c *cluster) {
			c.with(func() { c.endTerm() })
			time.Sleep(5 * time.Second)
			if gap := c.gap("a"); gap > 10*time.Millisecond {
				c.t.Errorf("without a manager a write took %v", gap)
			}
			c.newTerm()
		},
		"the leader is cut off": func(c *cluster) {
			for _, owner := range []string{"s0", "s1", "s2"} {
				c.network.Cut(owner, coordinators[0])
			}
			time.Sleep(2500 * time.Millisecond)
			c.network.Heal()
		},
		"late heartbeats": func(c *cluster) {
			c.network.Cut("s1", coordinators[0])
			time.Sleep(3 * time.Second)
			c.network.Heal()
		},
		"a short pause": func(c *cluster) {
			c.network.Isolate("s1")
			time.Sleep(250 * time.Millisecond)
			c.network.Heal()
		},
		"too few racks": func(c *cluster) {
			c.with(func() { c.unwritable = true })
			time.Sleep(time.Minute)
			if r := c.rangeAt("a"); r.Condition != partition.RangeReadOnly {
				c.t.Errorf("the range is %s", r.Condition)
			}
			c.with(func() { c.unwritable = false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, func(c *cluster) {
				c.must(c.split("", "b", "c"))
				for i, key := range []string{"a", "b", "c"} {
					c.must(c.move(key, fmt.Sprint("s", i)))
				}
				before := c.assignments()
				disturb(c)
				time.Sleep(30 * time.Second)
				if after := c.assignments(); !slices.Equal(before, after) {
					c.t.Errorf("the assignments went from %v to %v: %+v", before, after, c.status().Events)
				}
			})
		})
	}
}

func TestARecoveryReopensEachRangeOnlyOnce(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		assignmentsInNextTerm := func() []partition.Assignment {
			c.newTerm()
			time.Sleep(10 * time.Second)
			return c.assignments()
		}
		before := c.assignments()
		c.recoveries++
		if after := assignmentsInNextTerm(); slices.Equal(before, after) {
			t.Errorf("the assignments %v outlived a recovery", before)
		}

		c.must(c.split("", "b", "c"))
		before = c.assignments()
		if after := assignmentsInNextTerm(); !slices.Equal(before, after) {
			t.Errorf("a mere change of leader took the assignments from %v to %v", before, after)
		}
	})
}

// Another recovery may have the same number, and so the same minimum version.
func TestEpochsAndIDsGoOnFromWhereARecoveryBegins(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		c.recoveries++
		c.newTerm()
		time.Sleep(10 * time.Second)
		began := uint64(c.status().Manager)
		if epoch := c.rangeAt("k").Epoch; uint64(epoch) < began {
			t.Errorf("a range has epoch %d, and the recovery began at %d", epoch, began)
		}
		for _, r := range c.must(c.split("", "b")) {
			if r.ID > coordinator.RecoveryStride && uint64(r.ID) <= began {
				t.Errorf("a range has ID %d, and the recovery began at %d", r.ID, began)
			}
		}
	})
}

func TestOpensBackOffDuringAnOutage(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		before := c.rangeAt("k")
		c.with(func() { c.unwritable = true })
		c.server(before.Owner.ID).kill()
		time.Sleep(time.Minute)
		if tries := c.rangeAt("k").Epoch - before.Epoch; tries > 25 {
			c.t.Errorf("%d assignments in a minute", tries)
		}
		c.with(func() { c.unwritable = false })
		if gap := c.gap("k"); gap > 500*time.Millisecond {
			c.t.Errorf("recovery took %v", gap)
		}
	})
}

func TestAFailureAtEachStepOfEachChange(t *testing.T) {
	changes := map[string]func(c *cluster) ([]partition.RangeStatus, error){
		"split": func(c *cluster) ([]partition.RangeStatus, error) { return c.split("a", "c", "e") },
		"merge": func(c *cluster) ([]partition.RangeStatus, error) { return c.merge("a") },
		"move":  func(c *cluster) ([]partition.RangeStatus, error) { return c.move("a", "s2") },
	}
	changes["split that flushes"] = changes["split"]
	faults := map[string]func(c *cluster, s *server){
		"server dies":   func(_ *cluster, s *server) { s.kill() },
		"server stalls": func(c *cluster, s *server) { c.network.Isolate(s.self.Addr) },
		"manager dies":  func(c *cluster, _ *server) { c.newTerm() },
	}
	for changeName, change := range changes {
		version, firstStep := format.Newest, "checkpoint"
		switch changeName {
		case "split":
			firstStep = "stand by"
		case "split that flushes":
			version = flushingSplits
		}
		for faultName, fault := range faults {
			for _, step := range []string{firstStep, "release", "open"} {
				t.Run(changeName+"/"+faultName+"/"+step, func(t *testing.T) {
					simulateAt(t, version, 4, func(c *cluster) {
						c.must(c.split("", "m"))
						c.must(c.move("a", "s0"))
						c.must(c.move("m", "s1"))
						struck, once := make(chan struct{}), new(sync.Once)
						c.with(func() {
							c.onOrder = func(procedure string, s *server) {
								if procedure == step {
									once.Do(func() { fault(c, s); close(struck) })
								}
							}
						})
						go change(c)
						if _, reached := wait.Within(c.t.Context(), struck, time.Minute); !reached {
							c.t.Fatal("the change never took that step")
						}
						time.Sleep(time.Millisecond)
						if gap := c.gap("a") + c.gap("d") + c.gap("f") + c.gap("z"); gap > 2500*time.Millisecond {
							c.t.Errorf("the gap was %v", gap)
						}
						c.awaitServing()
					})
				})
			}
		}
	}
}

// In a storm of changes and faults, each write must be applied once if it
// succeeded, never if it was said not to be, and at most once otherwise.
func TestStorm(t *testing.T) {
	const servers, writers, duration = 5, 4, time.Minute
	for seed := range uint64(4) {
		simulate(t, servers, func(c *cluster) {
			end := time.Now().Add(duration)
			var running sync.WaitGroup
			repeat := func(id int, pause time.Duration, act func(random *rand.Rand, key, server string)) {
				random := rand.New(rand.NewPCG(seed, uint64(id)))
				running.Go(func() {
					for time.Now().Before(end) {
						act(random, string(rune('a'+random.IntN(26))), fmt.Sprint("s", random.IntN(servers)))
						time.Sleep(time.Duration(random.Int64N(int64(2 * pause))))
					}
				})
			}
			outcomes := map[string]error{}
			for id := range writers {
				repeat(id, 20*time.Millisecond, func(random *rand.Rand, key, _ string) {
					name, began := fmt.Sprint(random.Uint64()), time.Now()
					_, err := c.router.Execute(c.ctx, write, partition.Request{Key: []byte(key), Args: []byte(name)})
					if took := time.Since(began); took > 7*time.Second {
						c.t.Errorf("a write took %v", took)
					}
					c.with(func() { outcomes[name] = err })
				})
			}
			repeat(writers, 100*time.Millisecond, func(_ *rand.Rand, key, _ string) { _, _ = c.split(key, key) })
			repeat(writers+1, 200*time.Millisecond, func(_ *rand.Rand, key, _ string) { _, _ = c.merge(key) })
			repeat(writers+2, 100*time.Millisecond, func(_ *rand.Rand, key, to string) { _, _ = c.move(key, to) })
			repeat(writers+3, 1500*time.Millisecond, func(random *rand.Rand, _, server string) {
				[]func(){
					c.newTerm, func() { c.restartServer(server) }, func() { c.network.Isolate(server) }, c.network.Heal,
				}[random.IntN(4)]()
			})
			running.Wait()
			c.network.Heal()
			time.Sleep(10 * time.Second)
			c.awaitServing()
			c.with(func() {
				for name, err := range outcomes {
					if n := c.applied[name]; n > 1 || (err == nil && n == 0) || (rpc.NotApplied(err) && n > 0) {
						c.t.Errorf("seed %d: a write was applied %d times, and its outcome was %v", seed, n, err)
					}
				}
			})
			for _, r := range c.status().Ranges {
				if _, err := c.router.Execute(c.ctx, read, partition.Request{Key: r.Bounds.Start}); err != nil {
					c.t.Errorf("seed %d: %v is not served: %v", seed, r.Bounds, err)
				}
			}
		})
	}
}

func TestOneWrongClockChangesNothing(t *testing.T) {
	simulate(t, 2, func(c *cluster) {
		c.startServer("fast", time.Hour)
		c.newTerm()
		time.Sleep(5 * time.Second)
		c.with(func() {
			if lag := time.Since(time.Unix(0, c.servers["fast"].told.Calendar())); lag < 0 || lag > partition.HeartbeatInterval {
				c.t.Errorf("cluster time lags by %v", lag)
			}
		})
		if offset := c.status().Servers[0].ClockOffset; offset != time.Hour {
			c.t.Errorf("the fast clock is said to be off by %v", offset)
		}
	})
}

// Three servers and the leader make four clocks, and the leader may share a server's fault.
func TestAWrongClockAtTheLeaderCannotTieTheVote(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		simulate(t, 2, func(c *cluster) {
			c.startServer("wrong", skew)
			c.endTerm()
			c.leaderSkew.Store(int64(skew))
			c.newTerm()
			time.Sleep(5 * time.Second)
			c.with(func() {
				if lag := time.Since(time.Unix(0, c.servers["s0"].told.Calendar())); lag < 0 || lag > partition.HeartbeatInterval {
					c.t.Errorf("with two clocks off by %v, cluster time lags by %v", skew, lag)
				}
			})
		})
	}
}

func TestSlowHeartbeatsDoNotSetTheTimeBack(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		time.Sleep(5 * time.Second)
		c.network.SetLatency(func(from, _ string) time.Duration {
			if from == "s1" || from == "s2" || from == "s3" {
				return 600 * time.Millisecond
			}
			return 0
		})
		for range 30 {
			time.Sleep(time.Second)
			c.with(func() {
				if lag := time.Since(time.Unix(0, c.servers["s0"].told.Calendar())); lag < 0 || lag > partition.HeartbeatInterval {
					c.t.Fatalf("cluster time lags by %v", lag)
				}
			})
		}
	})
}

// Only one clock is wrong at a time, and no heartbeat is ever prompt.
func TestASlowServerTakesBackAWrongVote(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		c.network.SetLatency(func(_, _ string) time.Duration { return 60 * time.Millisecond })
		time.Sleep(5 * time.Second)
		for _, id := range []string{"s1", "s2", "s3"} {
			for _, skew := range []time.Duration{48 * time.Hour, 0} {
				c.with(func() { c.servers[id].clockSkew = skew })
				time.Sleep(5 * time.Second)
			}
		}
		c.with(func() {
			if lag := time.Since(time.Unix(0, c.servers["s0"].told.Calendar())); lag.Abs() > 2*partition.HeartbeatInterval {
				c.t.Errorf("cluster time lags by %v", lag)
			}
		})
	})
}

// The manager cannot tell which of two boots is the later, except by which goes on.
func TestALateHeartbeatFromADeadRunDoesNotBarTheLiveOne(t *testing.T) {
	simulate(t, 3, func(c *cluster) {
		const deadBoot = 1 << 40
		_, err := partition.Heartbeat.Call(c.ctx, c.leader, partition.ServerReport{Node: c.server("s0").self, ProcessIncarnation: deadBoot})
		if err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		c.must(c.move("k", "s1"))
		c.must(c.move("k", "s0"))
	})
}

// Its heartbeats are as late as its probes, so only the backlog that it reports can explain that.
func TestAnOverloadedServerHasLonger(t *testing.T) {
	simulate(t, 4, func(c *cluster) {
		time.Sleep(5 * time.Second)
		before := c.rangeAt("k")
		owner := c.server(before.Owner.ID)
		for _, silence := range []time.Duration{800 * time.Millisecond, 2 * time.Second} {
			owner.backlog.Store(int64(400 * time.Millisecond))
			time.Sleep(time.Second)
			c.network.Isolate(before.Owner.Addr)
			time.Sleep(silence)
			c.network.Heal()
			time.Sleep(3 * time.Second)
		}
		if after := c.rangeAt("k"); after.Epoch != before.Epoch {
			c.t.Errorf("a server that was only ever late lost its range")
		}
		c.network.Isolate(before.Owner.Addr)
		if gap := c.gap("k"); gap > 5*time.Second {
			c.t.Errorf("once it had stalled for good, the gap was %v", gap)
		}
	})
}

func (c *cluster) slow(ids ...string) {
	c.network.SetLatency(func(from, _ string) time.Duration {
		if slices.Contains(ids, from) {
			return 60 * time.Millisecond
		}
		return 0
	})
}

func TestASlowServerLosesItsRangesAndGetsNoneBack(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		victim := c.must(c.split("", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"))[0].Owner.ID
		owns := func() bool {
			return slices.ContainsFunc(c.status().Ranges, func(r partition.RangeStatus) bool { return r.Owner.ID == victim })
		}
		c.slow(victim)
		c.eventually(2500*time.Millisecond, "the slow server has no range", func() bool { return !owns() })
		c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 20_000, nil } })
		for range 100 {
			if time.Sleep(200 * time.Millisecond); owns() {
				c.t.Fatalf("it was given a range: %+v", c.status().Events)
			}
		}
		c.slow()
		if time.Sleep(machineProbation - time.Second); owns() {
			c.t.Fatalf("it was forgiven too soon: %+v", c.status().Events)
		}
		c.eventually(10*time.Second, "it has a range again", owns)
	})
}

func TestAMoveThatASlowServerCannotPrepareDoesNotKeepTheRangeThere(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		victim := c.rangeAt("k").Owner.ID
		c.with(func() {
			c.onOrder = func(procedure string, _ *server) {
				if procedure == "checkpoint" {
					time.Sleep(30 * time.Second)
				}
			}
		})
		to := "s0"
		if victim == to {
			to = "s1"
		}
		go c.move("k", to)
		time.Sleep(time.Second)
		c.slow(victim)
		c.eventually(2500*time.Millisecond, "the range has left", func() bool { return c.rangeAt("k").Owner.ID != victim })
	})
}

func TestARangeThatMakesEachOwnerSlowIsNotPassedAround(t *testing.T) {
	simulate(t, 8, func(c *cluster) {
		before := c.rangeAt("k")
		for range 300 {
			c.overwhelm(c.rangeAt("k").Owner.ID)
			time.Sleep(100 * time.Millisecond)
		}
		if moves := c.rangeAt("k").Epoch - before.Epoch; moves != 1 {
			c.t.Errorf("it moved %d times, want 1", moves)
		}
	})
}

// The server can open a range, by way of the manager, but no other storage node can reach it.
func TestAPartlyCutServerIsGivenNoRanges(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		c.must(c.split("", "b", "c", "d", "e", "f", "g", "h", "i", "j"))
		c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 20_000, nil } })
		time.Sleep(20 * time.Second)
		for i := range 4 {
			c.network.Cut("s4", fmt.Sprint("s", i))
			c.network.Cut(fmt.Sprint("s", i), "s4")
		}
		time.Sleep(time.Second)
		for range 200 {
			if time.Sleep(200 * time.Millisecond); c.status().Servers[4].Ranges > 0 {
				c.t.Fatalf("it has a range: %+v", c.status().Events)
			}
		}
	})
}

// The owner's own backlog is too short to explain its slowness, as when the kernel keeps it waiting.
func TestABusyServerIsNotFailedOverWhileNobodyHasAProcessorToSpare(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 20_000, nil } })
		setBacklogs := func(backlog time.Duration) {
			for i := range 5 {
				c.server(fmt.Sprint("s", i)).backlog.Store(int64(backlog))
			}
		}
		setBacklogs(time.Microsecond)
		time.Sleep(10 * time.Second)
		before := c.rangeAt("k")
		c.slow(before.Owner.ID)
		if time.Sleep(20 * time.Second); c.rangeAt("k").Epoch != before.Epoch {
			c.t.Fatalf("it lost its range: %+v", c.status().Events)
		}
		setBacklogs(0)
		c.eventually(5*time.Second, "it is relieved once there is room", func() bool { return c.rangeAt("k").Owner != before.Owner })
	})
}

func TestRangesDoNotPileOntoTheOnlyServerThatIsNotOnProbation(t *testing.T) {
	simulate(t, 5, func(c *cluster) {
		time.Sleep(5 * time.Second)
		if _, err := partition.SetBalancing.Call(c.ctx, c.leader, false); err != nil {
			c.t.Fatal(err)
		}
		c.with(func() { c.demand = func(keys.Interval) (float64, [][]byte) { return 1000, nil } })
		c.must(c.split("a", "b", "c", "d", "e", "f", "g", "h"))
		time.Sleep(5 * time.Second)
		owner := c.rangeAt("a").Owner.ID
		others := slices.DeleteFunc([]string{"s0", "s1", "s2", "s3", "s4"}, func(id string) bool { return id == owner })
		for _, id := range others[1:] {
			c.restartServer(id)
		}
		time.Sleep(2 * time.Second)
		c.server(owner).kill()
		time.Sleep(2 * time.Second)
		owned := map[string]int{}
		for _, r := range c.status().Ranges {
			owned[r.Owner.ID]++
		}
		if owned[owner] > 0 || owned[others[0]] > 3 {
			c.t.Errorf("the servers have %v", owned)
		}
	})
}

func TestTheFirstServerToReturnFromAnOutageIsNotGivenEveryRange(t *testing.T) {
	const servers = 8
	simulate(t, servers, func(c *cluster) {
		c.must(c.split("", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p"))
		for i := range 2 * servers {
			c.must(c.move(string(rune('a'+i)), fmt.Sprint("s", i%servers)))
		}
		for i := range servers {
			c.server(fmt.Sprint("s", i)).kill()
		}
		time.Sleep(12 * time.Second)
		for i := range servers - 1 { // The last never returns.
			c.startServer(fmt.Sprint("s", i), 0)
			time.Sleep(200 * time.Millisecond)
		}
		if gap := c.gap("p"); gap > 1500*time.Millisecond {
			t.Errorf("a write waited for %v after the last had started", gap)
		}
		c.awaitServing()
		for _, s := range c.status().Servers {
			if s.Ranges > 4 {
				t.Errorf("%s has %d of the 16 ranges", s.Node.ID, s.Ranges)
			}
		}
	})
}

package links

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	anywhere    = rpctest.Anywhere
	smallPacket = 1400
)

// world is five racks, each with a coordinator and a node, in virtual time. The lead passes as the monitors advise.
type world struct {
	t        *testing.T
	ctx      context.Context
	network  *rpctest.Network
	monitors map[string]*Monitor
	leader   atomic.Value
	backlog  atomic.Int64 // The leader's.
	disks    sync.Map     // The DiskTimes of each coordinator.
	frames   atomic.Int64 // Every machine's MTU.
	changes  int
}

func simulate(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		w := &world{t: t, ctx: ctx, network: rpctest.NewNetwork(), monitors: map[string]*Monitor{}}
		w.leader.Store("c1")
		var members []coordinator.Member
		var nodes []string
		for rack := 1; rack <= 5; rack++ {
			members, nodes = append(members, coordinator.Member{ID: fmt.Sprint("c", rack), Addr: fmt.Sprint("c", rack)}), append(nodes, fmt.Sprint("n", rack))
		}
		membership := coordinator.NewMembershipKeeper(coordinator.Membership{Members: members}, nil)
		for _, addr := range append(membership.Current().Addrs(), nodes...) {
			endpoint := w.network.Endpoint(t, addr)
			context.AfterFunc(ctx, endpoint.Close)
			if Answer(endpoint, membership); addr[0] == 'c' {
				w.monitors[addr] = w.newMonitor(Config{ID: addr, Endpoint: endpoint, Membership: membership, Nodes: func() []string { return nodes }})
				go w.monitors[addr].Run(ctx)
				time.Sleep(93 * time.Millisecond)
			}
		}
		w.pass(5 * time.Second)
		test(w)
	})
}

func (w *world) newMonitor(config Config) *Monitor {
	config.Fitness = func() Fitness {
		disk, _ := w.disks.LoadOrStore(config.ID, DiskTimes{Quickest: time.Millisecond, Slowest: 5 * time.Millisecond})
		return Fitness{Voting: true, Able: true, Leading: w.leader.Load() == config.ID, Disk: disk.(DiskTimes)}
	}
	config.FrameBytes = func() int { return int(w.frames.Load()) }
	config.Backlog = func() time.Duration {
		if w.leader.Load() != config.ID {
			return 0
		}
		return time.Duration(w.backlog.Load())
	}
	return NewMonitor(config)
}

func (w *world) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		leader := w.leader.Load().(string)
		successor := w.monitors[leader].Advice().Successor
		if successor == "" && w.monitors[leader].ResignBlindly() {
			successor = fmt.Sprint("c", int(leader[1]-'0')%5+1)
		}
		if successor != "" {
			w.leader.Store(successor)
			w.changes++
		}
	}
}

func (w *world) block(filters ...rpctest.Filter) {
	for _, f := range filters {
		w.network.Block(f)
	}
}

// slowDisks makes one probe slow, and two probes later the quickest of the three as slow as given.
func (w *world) slowDisks(quickest time.Duration, ids ...string) {
	for _, quickest := range []time.Duration{time.Millisecond, quickest} {
		for _, id := range ids {
			w.disks.Store(id, DiskTimes{Quickest: quickest, Slowest: 2 * time.Second})
		}
		w.pass(2 * time.Second)
	}
}

// delay adds to each write between one of some and one of others, or any host if there are no others.
func (w *world) delay(by func() time.Duration, some, others string) {
	among := func(addr, list string) bool { return list == "" || slices.Contains(strings.Fields(list), addr) }
	w.network.SetLatency(func(from, to string) time.Duration {
		if among(from, some) && among(to, others) || among(to, some) && among(from, others) {
			return by()
		}
		return 0
	})
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// lossy has one write in five wait for a retransmission.
func lossy() func() time.Duration {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if random.IntN(5) > 0 {
			return 0
		}
		return 200 * time.Millisecond
	}
}

func TestALeaderWithBadLinksGivesWayOnce(t *testing.T) {
	type f = rpctest.Filter
	const soon = 3 * time.Second
	for name, tc := range map[string]struct {
		harm   func(*world)
		within time.Duration
	}{
		"calls to it":           {func(w *world) { w.block(f{From: anywhere, To: "c1", CallsOnly: true}) }, soon},
		"calls from it":         {func(w *world) { w.block(f{From: "c1", To: anywhere, CallsOnly: true}) }, soon},
		"all but Raft":          {func(w *world) { w.network.Isolate("c1") }, soon},
		"large packets to it":   {func(w *world) { w.block(f{From: anywhere, To: "c1", OverBytes: smallPacket}) }, soon},
		"large packets from it": {func(w *world) { w.block(f{From: "c1", To: anywhere, OverBytes: smallPacket}) }, soon},
		"its disk":              {func(w *world) { w.slowDisks(450*time.Millisecond, "c1") }, soon},
		"calls from one node":   {func(w *world) { w.block(f{From: "n2", To: "c1", CallsOnly: true}) }, soon},
		"slow":                  {func(w *world) { w.delay(always(30*time.Millisecond), "c1", "") }, soon},
		"very slow":             {func(w *world) { w.delay(always(600*time.Millisecond), "c1", "") }, soon},
		"narrow":                {func(w *world) { w.network.SetBandwidth("c1", 20_000) }, soon},
		"full, to two racks":    {func(w *world) { w.delay(always(300*time.Millisecond), "c1 n1", "c2 n2 c3 n3") }, soon},
		"lossy":                 {func(w *world) { w.delay(lossy(), "c1", "") }, 3 * soon},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				tc.harm(w)
				if w.pass(tc.within); w.leader.Load() == "c1" {
					t.Fatal("it still leads")
				}
				if w.pass(30 * time.Second); w.changes != 1 {
					t.Errorf("the lead has passed %d times", w.changes)
				}
				if name != "lossy" && w.monitors["c1"].Advice().Trouble == "" {
					t.Error("it would lead again")
				}
				w.network.Heal()
				w.network.SetLatency(nil)
				w.network.SetBandwidth("c1", 1<<30)
				w.disks.Clear()
				if w.pass(10 * time.Second); w.monitors["c1"].Advice().Trouble != "" {
					t.Error("it has not recovered")
				}
			})
		})
	}
}

func TestALeaderThatAloneLosesJumboFramesGivesWay(t *testing.T) {
	const frameBytes, passes = 9000, 8950
	for name, tc := range map[string]struct {
		from, to string
		changes  int
	}{
		"to it":      {anywhere, "c1", 1},
		"from it":    {"c1", anywhere, 1},
		"everywhere": {anywhere, anywhere, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.frames.Store(frameBytes) // The monitors are running already.
				w.pass(3 * time.Second)
				w.block(rpctest.Filter{From: tc.from, To: tc.to, OverBytes: passes})
				for _, d := range []time.Duration{3 * time.Second, 30 * time.Second} {
					if w.pass(d); w.changes != tc.changes {
						t.Errorf("in another %v the lead has passed %d times", d, w.changes)
					}
				}
			})
		})
	}
}

// answerNodes has many callers each ask c1 for a kilobyte, and then pause, until the test ends.
func (w *world) answerNodes(callers int, pause time.Duration) {
	heartbeat, from := rpc.Method{ID: 0x7f01, Name: "heartbeat"}, w.network.Endpoint(w.t, fmt.Sprint("callers", callers))
	w.monitors["c1"].config.Endpoint.Handle(heartbeat, func(call rpc.Call, _ []byte) { call.Reply(make([]byte, 1000)) })
	for i := range callers {
		go func() {
			for next := pause * time.Duration(i) / time.Duration(callers); wait.Sleep(w.ctx, next) == nil; {
				began := time.Now()
				_, _ = from.Peer("c1").Call(w.ctx, heartbeat, nil, nil)
				next = pause - time.Since(began)
			}
		}()
	}
}

func TestALeaderTellsItsOwnTrafficFromABadLink(t *testing.T) {
	const link, pause = 300_000, 250 * time.Millisecond
	for name, tc := range map[string]struct {
		harm    func(*world)
		changes int
	}{
		"more callers fill its link": {func(w *world) { w.answerNodes(100, pause) }, 0},
		"its link narrows":           {func(w *world) { w.network.SetBandwidth("c1", link/6) }, 1},
		"it is slow to two racks":    {func(w *world) { w.delay(always(300*time.Millisecond), "c1 n1", "c2 n2 c3 n3") }, 1},
		"it loses large packets": {func(w *world) {
			w.block(rpctest.Filter{From: anywhere, To: "c1", OverBytes: smallPacket})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.network.SetBandwidth("c1", link)
				w.answerNodes(32, pause)
				w.pass(10 * time.Second)
				tc.harm(w)
				for _, d := range []time.Duration{4 * time.Second, 10 * time.Second} {
					if w.pass(d); w.changes != tc.changes {
						t.Errorf("in another %v the lead has passed %d times", d, w.changes)
					}
				}
			})
		})
	}
}

func TestOtherTroubleLeavesTheLeadAlone(t *testing.T) {
	for name, harm := range map[string]func(*world){
		"two racks are cut off": func(w *world) {
			for _, addr := range []string{"c2", "n2", "c3", "n3"} {
				w.network.Isolate(addr)
			}
		},
		"every node is cut off": func(w *world) {
			for rack := 1; rack <= 5; rack++ {
				w.network.Isolate(fmt.Sprint("n", rack))
			}
		},
		"another rack is slow": func(w *world) { w.delay(always(300*time.Millisecond), "c2 n2", "") },
		"a node is lossy":      func(w *world) { w.delay(lossy(), "n2", "") },
		"all are slow":         func(w *world) { w.delay(always(200*time.Millisecond), "", "") },
		"all lose large packets": func(w *world) {
			w.block(rpctest.Filter{From: anywhere, To: anywhere, OverBytes: smallPacket})
		},
		"all disks are slow":                  func(w *world) { w.slowDisks(450*time.Millisecond, "c1", "c2", "c3", "c4", "c5") },
		"the leader's disk has had one pause": func(w *world) { w.slowDisks(time.Millisecond, "c1") },
		"the leader is busy": func(w *world) {
			w.backlog.Store(int64(20 * time.Millisecond))
			w.delay(always(50*time.Millisecond), "c1", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				harm(w)
				w.pass(30 * time.Second)
				w.network.Heal()
				w.network.SetLatency(nil)
				if w.pass(10 * time.Second); w.changes > 0 {
					t.Errorf("the lead has passed %d times", w.changes)
				}
			})
		})
	}
}

// Such a coordinator has seen only a moment of the node's silence.
func TestACoordinatorThatRestartsWhileANodeIsDownLeavesTheLeadAlone(t *testing.T) {
	simulate(t, func(w *world) {
		w.network.Isolate("n2")
		w.pass(30 * time.Second)
		restarted := w.monitors["c3"]
		restarted.mu.Lock()
		restarted.targets = nil
		restarted.mu.Unlock()
		if w.pass(30 * time.Second); w.changes > 0 {
			t.Errorf("the lead has passed %d times", w.changes)
		}
	})
}

func TestTroubleThatFollowsTheLeadIsSoonBorne(t *testing.T) {
	simulate(t, func(w *world) {
		w.network.SetLatency(func(from, _ string) time.Duration {
			if from == w.leader.Load() {
				return 150 * time.Millisecond
			}
			return 0
		})
		if w.pass(time.Minute); w.changes > 2 {
			t.Errorf("the lead has passed %d times", w.changes)
		}
	})
}

func (w *world) delayWhoeverLeads(from, to time.Duration) {
	w.network.SetLatency(func(sender, receiver string) time.Duration {
		return map[any]time.Duration{sender: from, receiver: to}[w.leader.Load()]
	})
}

func TestGreatTroubleThatFollowsTheLeadMovesItSeldom(t *testing.T) {
	for _, delay := range [][2]time.Duration{{450 * time.Millisecond, 0}, {900 * time.Millisecond, 900 * time.Millisecond}} {
		simulate(t, func(w *world) {
			w.delayWhoeverLeads(delay[0], delay[1])
			for _, d := range []time.Duration{8 * time.Second, resignationMemory + time.Minute} {
				if w.pass(d); w.changes != futileResignations {
					t.Errorf("with delays of %v, in another %v the lead has passed %d times", delay, d, w.changes)
				}
			}
		})
	}
}

func TestALeaderThatBearsTroubleWhichFollowsTheLeadBearsNoOther(t *testing.T) {
	for name, tc := range map[string]struct {
		harm   func(w *world, leader string)
		within time.Duration
	}{
		"it is cut off": {func(w *world, leader string) { w.network.Isolate(leader) }, 8 * time.Second},
		"that ends, and then its own links turn slow": {func(w *world, leader string) {
			w.network.SetLatency(nil)
			w.pass(8 * time.Second)
			w.delay(always(390*time.Millisecond), leader, "")
		}, 4 * time.Second},
	} {
		simulate(t, func(w *world) {
			w.delayWhoeverLeads(900*time.Millisecond, 900*time.Millisecond)
			w.pass(20 * time.Second)
			leader := w.leader.Load().(string)
			tc.harm(w, leader)
			if w.pass(tc.within); w.leader.Load() == leader {
				t.Errorf("%s: it still leads", name)
			}
		})
	}
}

func TestEquallySlowCoordinatorsLeaveTheLeadAloneForGood(t *testing.T) {
	simulate(t, func(w *world) {
		w.delay(always(390*time.Millisecond), "", "")
		w.slowDisks(3*450*time.Millisecond, "c1", "c2", "c3", "c4", "c5")
		if w.pass(90 * time.Second); w.changes > 0 {
			t.Errorf("the lead has passed %d times", w.changes)
		}
	})
}

// A leader under which a failover would be late gives way at once. One under which only a split would be does within a minute.
func TestAfterFourLeadersHaveGivenWayASlowOneStillDoes(t *testing.T) {
	const earlier, soon = 4, 4 * time.Second
	for name, tc := range map[string]struct {
		harm   func(w *world, leader string)
		within time.Duration
	}{
		"its links":          {func(w *world, leader string) { w.delay(always(390*time.Millisecond), leader, "") }, soon},
		"its links, by less": {func(w *world, leader string) { w.delay(always(190*time.Millisecond), leader, "") }, time.Minute},
		"its disk":           {func(w *world, leader string) { w.slowDisks(3*450*time.Millisecond, leader) }, soon}, // A probe makes three syncs.
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				for range earlier {
					w.block(rpctest.Filter{From: anywhere, To: w.leader.Load().(string), CallsOnly: true})
					w.pass(6 * time.Second)
					w.network.Heal()
					w.pass(10 * time.Second)
				}
				if w.changes != earlier {
					t.Fatalf("the lead has passed %d times", w.changes)
				}
				tc.harm(w, w.leader.Load().(string))
				if w.pass(tc.within); w.changes == earlier {
					t.Errorf("it still leads after %v", tc.within)
				}
				if w.pass(20 * time.Second); w.changes != earlier+1 {
					t.Errorf("the lead has passed %d times", w.changes)
				}
			})
		})
	}
}

// It knows of no leader during each election, which says nothing about its links.
func TestALongIsolatedCoordinatorGivesWayHoweverOftenItIsElected(t *testing.T) {
	simulate(t, func(w *world) {
		w.network.Isolate("c1")
		for term := 1; term <= 3; term++ {
			w.leader.Store("c1")
			if w.pass(3 * time.Second); w.leader.Load() == "c1" {
				t.Fatalf("it keeps the lead in its term %d", term)
			}
			w.pass(20 * time.Second)
			w.monitors["c1"].endRound(Fitness{}, 0, len(w.monitors)-1)
		}
	})
}

// None of them can tell that the others are as isolated, so each must let the others try.
func TestTheLeadPassesEverMoreSeldomWhileEveryCoordinatorIsIsolated(t *testing.T) {
	simulate(t, func(w *world) {
		for id := range w.monitors {
			w.network.Isolate(id)
		}
		w.pass(140 * time.Second)
		early := w.changes
		if w.pass(6 * time.Minute); early > 4*len(w.monitors) || w.changes > early {
			t.Errorf("the lead changed %d times, and %d more in the next six minutes", early, w.changes-early)
		}
	})
}

func TestAReportFitsInASmallPacket(t *testing.T) {
	r := report{ID: "coordinator-5", Round: 1 << 30, Echo: 1 << 30, Backlog: time.Second}
	for range 4 + maxNodes {
		r.Links = append(r.Links, link{Addr: strings.Repeat("h", 100), Millis: slices.Repeat([]uint16{60_000}, windowRounds)})
	}
	const framing = 100 // With TLS.
	if bytes := len(wire.Marshal(r)); bytes+framing > smallPacket {
		t.Errorf("it has %d bytes", bytes)
	}
}

func TestWhileAllIsWellOnlyTheLeaderProbesNodes(t *testing.T) {
	simulate(t, func(w *world) {
		w.delay(always(300*time.Millisecond), "n2", "")
		w.pass(2 * time.Second)
		w.network.SetLatency(nil)
		w.pass(6 * time.Second)
		for id, m := range w.monitors {
			if probesNodes := len(m.reportTo("").Links) > len(w.monitors)-1; probesNodes != (id == "c1") {
				t.Errorf("that %s probes nodes is %t", id, probesNodes)
			}
		}
	})
}

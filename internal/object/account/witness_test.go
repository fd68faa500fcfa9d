package account

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wait"
	"strake/test/must"
)

// settling is ample for a panel to be replaced, and for all to hear of it.
const settling = 20 * time.Second

// court is a leader, a front-end, and storage nodes that are named by letters and each in a rack of its own.
type court struct {
	*rpctest.Network
	t        *testing.T
	stored   coordinatortest.Memory
	leader   *rpc.Endpoint
	service  *RegisterService
	announce Announcer
	front    *Witness
	stops    map[string]func()
	deafen   map[string]func()      // The node asks the leader no more, but can still be told.
	securing atomic.Pointer[func()] // Called once, when the leader next secures anything.
	fit, all atomic.Pointer[string]
}

func inCourt(t *testing.T, fit, all string, test func(*testing.T, *court)) {
	synctest.Test(t, func(t *testing.T) {
		c := &court{Network: rpctest.NewNetwork(), t: t, stops: map[string]func(){}, deafen: map[string]func(){}}
		c.fit.Store(&fit)
		c.all.Store(&all)
		c.leader = c.Endpoint(t, "leader")
		c.service, c.announce = NewRegisterService(c.leader), AnnounceTo(c.leader.Peer("leader"))
		c.elect()
		for _, id := range all {
			c.start(string(id))
		}
		c.front = c.start("front")
		time.Sleep(settling)
		test(t, c)
		time.Sleep(witnessTimeout)
	})
}

func members(ids string) (list []coordinator.Member) {
	for _, id := range ids {
		list = append(list, coordinator.Member{ID: string(id), Rack: string(id), Addr: string(id)})
	}
	return list
}

func (c *court) elect() {
	term, register := c.stored.Begin(c.t.Context()), c.service.Standby()
	must.Succeed(c.t, c.stored.Load(register))
	register.Nodes = func() (fit, all []coordinator.Member) { return members(*c.fit.Load()), members(*c.all.Load()) }
	register.Lead(term, func(ctx context.Context) error {
		if meanwhile := c.securing.Swap(nil); meanwhile != nil {
			(*meanwhile)()
		}
		return term.Sync(ctx)
	})
}

// start restarts a node that runs.
func (c *court) start(id string) *Witness {
	if stop := c.stops[id]; stop != nil {
		stop()
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	endpoint := c.Endpoint(c.t, id)
	w := NewWitness(endpoint, endpoint.Peer("leader"))
	go w.Run(ctx)
	c.deafen[id], c.stops[id] = cancel, func() { cancel(); endpoint.Close() }
	return w
}

// cut keeps the leader and some nodes from hearing each other.
func (c *court) cut(ids ...string) {
	for _, id := range ids {
		c.Cut("leader", id)
		c.Cut(id, "leader")
	}
}

func (c *court) expect(what string, version uint64, want bool) {
	c.t.Helper()
	if got := c.front.Unchanged(c.t.Context(), version); got != want {
		c.t.Errorf("%s: got %t for version %d", what, got, version)
	}
}

func TestAWitnessThatHasRestartedSaysNothingUntilItIsTold(t *testing.T) {
	inCourt(t, "abc", "abc", func(t *testing.T, c *court) {
		c.cut("a")
		must.Get(c.announce(t.Context(), 1))
		c.cut("b", "c")
		c.start("b")
		c.start("c")
		c.expect("having forgotten", 0, false)
		c.Heal()
		time.Sleep(settling)
		c.expect("having been told", 0, false)
		c.expect("having been told", 1, true)
	})
}

func TestAPanelThatHasBeenReplacedVouchesForNothing(t *testing.T) {
	inCourt(t, "abc", "abcdef", func(t *testing.T, c *court) {
		c.cut("front")
		c.fit.Store(new("def"))
		time.Sleep(settling)
		c.cut("a", "b", "c")
		must.Get(c.announce(t.Context(), 1))
		c.expect("the old panel", 0, false)
		c.Heal()
		time.Sleep(settling)
		c.Isolate("leader")
		c.expect("the new panel", 1, true)
	})
}

func TestAChangeThatIsMadeWhileThePanelIsReplacedReachesTheNext(t *testing.T) {
	inCourt(t, "abc", "abcdef", func(t *testing.T, c *court) {
		for _, id := range "def" {
			c.deafen[string(id)]()
		}
		c.securing.Store(new(func() { must.Get(c.announce(t.Context(), 1)) }))
		c.fit.Store(new("def"))
		time.Sleep(settling)
		c.expect("the new panel", 0, false)
		c.expect("the new panel", 1, true)
	})
}

func TestAChangeWaitsForMostWitnessesUnlessTheyAreRemoved(t *testing.T) {
	inCourt(t, "abc", "abcde", func(t *testing.T, c *court) {
		c.cut("a", "b")
		c.fit.Store(new("cde"))
		for _, all := range []string{"abcde", "bcde"} {
			c.all.Store(&all)
			c.elect()
			time.Sleep(settling)
			if _, err := c.announce(t.Context(), 1); err == nil {
				t.Errorf("among %s, a change may be stored that two of three witnesses deny", all)
			}
		}
		c.all.Store(new("cde"))
		must.Get(c.announce(t.Context(), 1))
		time.Sleep(settling)
		c.expect("the next panel", 1, true)
	})
}

// Front-ends that are stuck at every panel there has been keep asking about the version before the latest.
func TestNoPanelVouchesForAVersionThatHasBeenPassed(t *testing.T) {
	const nodes, steps = "abcdefg", 150
	for seed := range uint64(10) {
		inCourt(t, "abc", nodes, func(t *testing.T, c *court) {
			random := rand.New(rand.NewPCG(seed, 0))
			anyNode := func() string { return string(nodes[random.IntN(len(nodes))]) }
			var passed atomic.Uint64
			var changing sync.WaitGroup
			ctx, cancel := context.WithCancel(t.Context())
			defer changing.Wait()
			defer cancel()
			changing.Go(func() {
				for wait.Sleep(ctx, 1700*time.Millisecond) == nil {
					if _, err := c.announce(ctx, passed.Load()+1); err == nil {
						passed.Add(1)
					}
				}
			})
			panels := map[uint64]panel{}
			for range steps {
				switch random.IntN(6) {
				case 0:
					c.Heal()
				case 1:
					c.start(anyNode())
				case 2:
					c.elect()
				case 3:
					c.fit.Store(new(anyNode() + anyNode() + anyNode() + anyNode() + anyNode()))
				default:
					c.cut(anyNode())
				}
				time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
				c.front.mu.Lock()
				panels[c.front.panel.Number] = c.front.panel
				c.front.mu.Unlock()
				for _, p := range panels {
					if latest := passed.Load(); latest > 0 && (&Witness{endpoint: c.front.endpoint, panel: p}).Unchanged(ctx, latest-1) {
						t.Fatalf("seed %d: %v vouches for the version before %d", seed, p, latest)
					}
				}
			}
			if len(panels) < 2 || passed.Load() < 2 {
				t.Errorf("seed %d: there were only %d panels and %d changes", seed, len(panels), passed.Load())
			}
		})
	}
}

func TestAPanelKeepsItsWitnessesAndHasOneFromEachRack(t *testing.T) {
	fit := slices.Concat([]coordinator.Member{{ID: "b2", Rack: "b"}}, members("abcdef"))
	if got, want := choosePanel(members("xbf"), fit), members("bfacd"); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

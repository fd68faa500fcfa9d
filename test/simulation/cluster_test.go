package simulation

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/clock"
	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
)

// shape is what a cluster is made of.
type shape struct {
	Racks, NodesPerRack int
	MoreDisks           int           // That each node has besides one.
	HardDisks           bool          // Each has one besides.
	MemoryBytes         int64         // Of each partition server.
	FullJournals        bool          // Extent nodes have journals of the usual size.
	Latency             time.Duration // The most that a healthy hop or sync takes.
	Upgrading           bool          // The cluster has the format before the newest, until it is finalized.
	Outbox              bool          // Every write to a ledger emits an outbox entry.
}

// cluster is one simulated world. Only the test's own goroutine injects faults.
type cluster struct {
	*testing.T
	shape
	ctx     context.Context
	began   time.Time
	network *rpctest.Network
	dice    *dice
	inbox   inbox
	log     *slog.Logger

	nodes    []*node
	hostsMu  sync.Mutex              // Guards hosts against the network's goroutines, when a machine is replaced.
	hosts    map[string]*host        // Nodes, coordinators and front-ends, by address.
	gates    map[string]*format.Gate // By address. hostsMu guards it.
	leaders  leaders
	fronts   [2]*front // The second hears of changes to the map late.
	operator *front    // No fault touches it.
	history  history
	erasure  stream.ErasurePolicy // Zero unless the test has set one.

	masterKeys masterKeyFile

	countsMu sync.Mutex
	counts   map[string]int
}

// host is what any machine can suffer, whatever runs on it.
type host struct {
	addr      string
	clockSkew *atomic.Int64 // A coordinator shares that of a storage node.
	slowness  atomic.Int64  // The most that it adds to a hop.
	stopwatch stopwatch
}

func (h *host) wallClock() time.Time { return time.Now().Add(time.Duration(h.clockSkew.Load())) }

// dice is randomness for many goroutines at once.
type dice struct {
	mu     sync.Mutex
	random *rand.Rand
}

func (d *dice) upTo(limit time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Duration(d.random.Int64N(int64(limit) + 1))
}

func (d *dice) oneIn(n int) bool { return d.upTo(time.Duration(n-1)) == 0 }

// simulate runs test on a new cluster, once that serves.
func simulate(t *testing.T, s shape, seed uint64, test func(*cluster)) {
	var logged bytes.Buffer
	defer func() {
		if t.Failed() || *oneSeed != 0 && testing.Verbose() {
			t.Log("the cluster's log:\n" + logged.String())
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		c := &cluster{
			T: t, shape: s, ctx: ctx, began: time.Now(), network: rpctest.NewNetwork(),
			dice: &dice{random: rand.New(rand.NewPCG(seed, 1))}, hosts: map[string]*host{}, counts: map[string]int{},
			gates: map[string]*format.Gate{},
		}
		c.log = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{ReplaceAttr: c.elapsedForTime}))
		defer time.Sleep(time.Minute) // A goroutine that is left after this fails the test.
		defer stop()
		c.build(seed)
		c.mustWrite(0)
		test(c)
	})
}

func (c *cluster) elapsedForTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.String("at", fmt.Sprintf("%.4f", time.Since(c.began).Seconds()))
	}
	return a
}

func (c *cluster) build(seed uint64) {
	for i := range c.Racks * c.NodesPerRack {
		rack := string(rune('a' + i%c.Racks))
		id := fmt.Sprint(rack, 1+i/c.Racks)
		c.nodes = append(c.nodes, c.newNode(rpc.Node{ID: id, Rack: rack, Addr: id}, seed<<8+uint64(i)))
	}
	for _, addr := range slices.Concat(coordinatorAddrs, frontAddrs) {
		c.hosts[addr] = &host{addr: addr, clockSkew: new(atomic.Int64)}
	}
	for i, addr := range coordinatorAddrs {
		c.hosts[addr].clockSkew = c.nodes[i%len(c.nodes)].clockSkew
	}
	c.network.SetLatency(c.latency)
	c.history.init(c)
	c.masterKeys.add()
	c.elect(0)
	for _, n := range c.nodes {
		n.start()
	}
	c.fronts = [...]*front{c.newFront(frontAddrs[0], 0), c.newFront(frontAddrs[1], maxMapLag)}
	c.operator = c.newFront("operator", 0)
}

func (c *cluster) latency(from, to string) time.Duration {
	c.hostsMu.Lock()
	defer c.hostsMu.Unlock()
	limit := c.Latency
	for _, addr := range [...]string{from, to} {
		if h := c.hosts[addr]; h != nil {
			limit += time.Duration(h.slowness.Load())
		}
	}
	return c.dice.upTo(limit)
}

// listen starts a process at addr, which lasts until ctx ends.
func (c *cluster) listen(ctx context.Context, addr string) *rpc.Endpoint {
	endpoint := c.network.Endpoint(c, addr, func(endpoint *rpc.Endpoint) {
		c.hostsMu.Lock()
		defer c.hostsMu.Unlock()
		endpoint.SetFormat(c.gateOf(addr))
		if h := c.hosts[addr]; h != nil {
			endpoint.SetClock(clock.NewDeadline(h.stopwatch.source()))
		}
	})
	context.AfterFunc(ctx, endpoint.Close)
	return endpoint
}

// addrs lists every machine.
func (c *cluster) addrs() []string {
	addrs := slices.Concat(coordinatorAddrs, frontAddrs, []string{"operator"})
	for _, n := range c.nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

// violation fails the test, in the name of the check that noticed.
func (c *cluster) violation(check, format string, args ...any) {
	const mostReported = 5
	if c.count("violations", 1) <= mostReported {
		text := fmt.Sprintf(format, args...)
		c.log.Error("VIOLATION", "check", check, "detail", text)
		c.Errorf("VIOLATION [%s] at %v: %s", check, time.Since(c.began), text)
	}
}

func (c *cluster) count(what string, n int) int {
	c.countsMu.Lock()
	defer c.countsMu.Unlock()
	c.counts[what] += n
	return c.counts[what]
}

// await ends the test unless condition comes to return nil in time.
func (c *cluster) await(check string, limit time.Duration, condition func() error) {
	deadline := time.Now().Add(limit)
	for err := condition(); err != nil; err = condition() {
		if time.Now().After(deadline) {
			c.violation(check, "after %v: %v", limit, err)
			c.FailNow()
		}
		time.Sleep(min(limit/20, time.Second))
	}
}

// ask calls a manager as an operator does.
func ask[Request, Response any](c *cluster, p rpc.Procedure[Request, Response], request Request) (Response, error) {
	return call(c, c.operator.leader, p, request)
}

func call[Request, Response any](c *cluster, callee rpc.Caller, p rpc.Procedure[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	return p.Call(ctx, callee, request)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ranges is the map as the latest manager has it.
func (c *cluster) ranges() partition.Map[partition.RangeStatus] {
	ranges := partition.Map[partition.RangeStatus](c.leaders.ranges.Load().Status().Ranges)
	if !ranges.Covers() {
		c.violation("whole map", "the map has a hole or an overlap: %+v", ranges)
	}
	return ranges
}

func (c *cluster) rangeOf(key []byte) partition.Range {
	ranges := c.ranges()
	return ranges[ranges.Find(key)].Range
}

// node returns nil for an unknown ID.
func (c *cluster) node(id string) *node {
	if i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.addr == id }); i >= 0 {
		return c.nodes[i]
	}
	return nil
}

func (c *cluster) rack(name string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !strings.HasPrefix(n.addr, name) })
}

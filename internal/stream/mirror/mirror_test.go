package mirror

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/disk/disktest"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/extent"
	"strake/test/must"
)

var quiet = slog.New(slog.DiscardHandler)

// cluster is a mirror and real extent nodes, one in each rack, in virtual time.
type cluster struct {
	*testing.T
	network  *rpctest.Network
	endpoint *rpc.Endpoint
	store    coordinatortest.Memory
	mirror   *Mirror
	endTerm  context.CancelFunc
	members  []rpc.Node
	up       atomic.Pointer[[]rpc.Node] // Those that the mirror may use.
	disks    map[string]*disktest.Memory
	served   []*rpc.Endpoint // By the members.
	nodes    []*extent.Node  // Of the members.
	written  map[string]string
	lineages sync.Map // The membership.Lineage that each node follows, by its ID.
}

func withCluster(t *testing.T, racks int, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		c := &cluster{T: t, network: rpctest.NewNetwork(), disks: map[string]*disktest.Memory{}, written: map[string]string{}}
		c.endpoint = c.network.Endpoint(t, "leader")
		defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
		defer c.endpoint.Close()
		defer stop()
		for i := range racks {
			id := string(rune('a'+i%26)) + strings.Repeat("+", i/26)
			self, endpoint := rpc.Node{ID: id, Rack: id, Addr: id}, c.network.Endpoint(t, id)
			c.members, c.disks[id] = append(c.members, self), disktest.NewMemory(uint64(i))
			endpoint.Identify(rpc.Identity{Incarnation: 1})
			c.served = append(c.served, endpoint)
			context.AfterFunc(ctx, endpoint.Close)
			node := must.Get(extent.Open(extent.Config{
				Self: self, Disks: []extent.Disk{{FS: must.Get(c.disks[id].Mount())}}, Endpoint: endpoint, Leader: endpoint.Peer("leader"), Log: quiet,
				Lineage: func() membership.Lineage {
					lineage, _ := c.lineages.LoadOrStore(id, membership.Lineage(nil))
					return lineage.(membership.Lineage)
				},
			}))
			c.nodes = append(c.nodes, node)
			go func() { _ = node.Run(ctx) }()
		}
		c.up.Store(&c.members)
		c.newTerm()
		defer func() { c.endTerm() }()
		c.write()
		time.Sleep(3 * leastDelay)
		test(c)
	})
}

func (c *cluster) newTerm() {
	c.newTermAs(func(term coordinator.Term) coordinator.Term { return term })
}

func (c *cluster) newTermAs(wrap func(coordinator.Term) coordinator.Term) {
	ctx, end := context.WithCancel(c.Context())
	term, standby := c.store.Begin(ctx), new(Standby)
	must.Succeed(c, c.store.Load(standby))
	c.mirror = standby.Lead(wrap(term), Config{
		Endpoint: c.endpoint, Log: quiet,
		Nodes:   func() []rpc.Node { return slices.Clone(*c.up.Load()) },
		Members: func() []rpc.Node { return slices.Clone(c.members) },
	})
	c.endTerm = end
	go c.mirror.Run()
}

func (c *cluster) submit(bytes int) {
	key := "key" + strconv.Itoa(len(c.written))
	c.written[key] = fmt.Sprintf("%0*d", bytes, c.mirror.Epoch())
	c.mirror.Submit(coordinator.Op{Key: key, Value: []byte(c.written[key])})
}

// submitLarge makes one change of many records, since fmt pads none beyond a million bytes.
func (c *cluster) submitLarge(bytes int) {
	const each = 512 << 10
	for range bytes / each {
		c.submit(each)
	}
}

// write returns how long the Sync took.
func (c *cluster) write() time.Duration {
	began := time.Now()
	c.submit(100)
	must.Succeed(c, c.mirror.Sync(c.Context()))
	return time.Since(began)
}

// writeInVain makes a change that is committed, and whose Sync must fail in time.
func (c *cluster) writeInVain() {
	c.Helper()
	began := time.Now()
	c.submit(100)
	if err := c.mirror.Sync(c.Context()); err == nil || time.Since(began) > syncLimit+blockingAfter {
		c.Errorf("a Sync took %v, and gave %v", time.Since(began), err)
	}
}

func (c *cluster) read(without ...string) Finding {
	asked := slices.DeleteFunc(slices.Clone(c.members), func(n rpc.Node) bool { return slices.Contains(without, n.ID) })
	return must.Get(Read(c.Context(), c.endpoint, asked))
}

// checkWhole ends the term first, so that nothing more reaches the nodes.
func (c *cluster) checkWhole(without ...string) {
	c.Helper()
	c.endTerm()
	found, records := c.read(without...), map[string]string{}
	for _, ops := range slices.Concat(found.State.Chunks, found.State.Changes) {
		must.Succeed(c, coordinator.DecodeOps(ops, func(op coordinator.Op) error {
			records[op.Key] = string(op.Value)
			return nil
		}))
	}
	if delete(records, recordKey); found.Gap || !maps.Equal(records, c.written) {
		c.Errorf("without %v, the mirror has %d of %d records; with a gap: %t", without, len(records), len(c.written), found.Gap)
	}
}

func TestAnyTwoRacksMayBeMissing(t *testing.T) {
	withCluster(t, 5, func(c *cluster) {
		for _, disk := range c.disks {
			disk.SetLatency(5 * time.Millisecond)
		}
		c.submitLarge(3 * readBytes) // One entry that takes many appends, and many reads.
		c.write()
		for i, a := range c.members {
			for _, b := range c.members[:i] {
				c.checkWhole(a.ID, b.ID)
			}
		}
	})
}

func TestSlowNodesDoNotHoldUpTheManagers(t *testing.T) {
	for slow, limit := range []time.Duration{0, 0, 3 * blockingAfter, 3 * blockingAfter} {
		withCluster(t, 7, func(c *cluster) {
			stalled := c.mirror.Status().Nodes[:slow]
			for _, id := range stalled {
				c.network.Isolate(id)
			}
			if took := c.write(); took > limit {
				c.Errorf("with %d nodes stalled, a Sync took %v", slow, took)
			}
			time.Sleep(time.Minute)
			if whole := c.mirror.Status().Nodes; len(whole) < stream.Replicas {
				c.Errorf("with %v stalled, the mirror is on %v", stalled, whole)
			}
			c.checkWhole(stalled...)
		})
	}
}

func TestTheQuickestRackAloneIsNoQuorum(t *testing.T) {
	const latency = creatingTime + 2*blockingAfter // So a replacement is late too.
	for _, racks := range []int{stream.Replicas, Width, 100} {
		for writes := 1; writes < 40; writes += 12 { // Some follow a new snapshot.
			withCluster(t, racks, func(c *cluster) {
				quick := c.mirror.Status().Nodes[0]
				for id, disk := range c.disks {
					if id != quick {
						disk.SetLatency(latency)
					}
				}
				for range writes {
					time.Sleep(creatingTime)
					if took := c.write(); took >= syncTimeout {
						c.Errorf("on %d racks, a Sync took %v", racks, took)
					}
				}
				c.checkWhole(quick)
			})
		}
	}
}

// deposed is a term that ends as its first change is read back, before the Sync of that has returned.
type deposed struct {
	coordinator.Term
	end context.CancelFunc
}

func (d deposed) Sync(ctx context.Context) error {
	defer time.Sleep(2 * tickInterval)
	return d.Term.Sync(ctx)
}

func (d deposed) Change(ctx context.Context, sequence uint64) ([]byte, error) {
	d.end()
	return d.Term.Change(ctx, sequence)
}

func TestAChangeIsNotSkippedBecauseItsTermHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		term := deposed{new(coordinatortest.Memory).Begin(ctx), end}
		m := new(Standby).Lead(term, Config{Log: quiet, Nodes: func() []rpc.Node { return []rpc.Node{{Rack: "a"}, {Rack: "b"}} }})
		time.AfterFunc(tickInterval, m.queueChanges)
		if m.Submit(coordinator.Op{Key: "key", Value: []byte("value")}); m.Sync(t.Context()) == nil {
			t.Error("a change that no node has may be acted on")
		}
	})
}

func TestReplicasThatFailDoNotLowerTheQuorum(t *testing.T) {
	withCluster(t, 5, func(c *cluster) {
		for _, id := range c.mirror.Status().Nodes[:3] {
			c.disks[id].FailSyncs(true)
		}
		if c.writeInVain(); len(c.mirror.Status().Nodes) > 0 {
			c.Errorf("a change that two nodes have counts as mirrored, on %v", c.mirror.Status().Nodes)
		}
	})
}

func TestChangesMadeWithOneRackUpReachTheOthersLater(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.up.Store(new(c.members[:1]))
		time.Sleep(3 * leastDelay)
		c.submit(100)
		began := time.Now()
		if mirrored, err := c.mirror.TrySync(c.Context()); mirrored || err != nil || time.Since(began) > 0 {
			c.Errorf("a TrySync took %v, and gave %t, %v", time.Since(began), mirrored, err)
		}
		c.writeInVain()
		time.Sleep(3 * leastDelay)
		c.up.Store(&c.members)
		c.write()
		c.checkWhole("a")
	})
}

func TestNoSyncSucceedsWithoutAnyNodeAndTheMirrorCatchesUp(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.network.Isolate("leader")
		c.writeInVain()
		if status := c.mirror.Status(); len(status.Nodes) > 0 || status.BehindFor == 0 {
			c.Errorf("the mirror is said to be %+v", status)
		}
		for range 3 { // The coordinators fold away changes that the mirror never had.
			c.newTerm()
			c.writeInVain()
		}
		c.network.Heal()
		time.Sleep(3 * callTimeout)
		if status := c.mirror.Status(); status.BehindFor > 0 {
			c.Errorf("the mirror is said to be %+v", status)
		}
		c.checkWhole()
	})
}

func TestANewTermSendsWhatTheLastOneHadOnlyCommitted(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.submit(100)
		must.Succeed(c, c.mirror.Term.Sync(c.Context()))
		c.newTerm()
		c.write()
		c.checkWhole()
	})
}

func TestChangesFromBeforeAForcedRecoveryAreNotMixedIn(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		recoverFrom, known := c.store.Survivor(), maps.Clone(c.written)
		for range 20 {
			c.write()
		}
		recoverFrom()
		c.network.Isolate("a") // It keeps the replica from before.
		c.written = known
		c.newTerm()
		time.Sleep(time.Second)
		c.write()
		c.endTerm()
		c.network.Heal()
		if c.checkWhole(); c.read().Recovery != 2 {
			c.Errorf("the next recovery would be number %d", c.read().Recovery)
		}
	})
}

func TestMissingChangesAreReported(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.up.Store(new(c.members[1:])) // The first keeps its snapshot, and misses a change.
		time.Sleep(2 * tickInterval)
		c.write()
		c.up.Store(&c.members)
		c.write()
		time.Sleep(ejectDuration + tickInterval) // It has a new replica, and no new snapshot yet.
		c.write()
		time.Sleep(blockingAfter)
		c.endTerm()
		if !c.read("b", "c", "d").Gap {
			c.Error("a node that missed some changes passes for a whole mirror")
		}
		c.checkWhole()
	})
}

func TestTheMirrorDoesNotGrowWithItsChanges(t *testing.T) {
	withCluster(t, 5, func(c *cluster) {
		for i := range 600 {
			c.written["large"] = fmt.Sprintf("%0*d", 100_000, i)
			c.mirror.Submit(coordinator.Op{Key: "large", Value: []byte(c.written["large"])})
			if c.write(); i%200 == 0 {
				c.newTerm()
			}
			time.Sleep(100 * time.Millisecond)
		}
		var held int64
		for _, n := range c.members {
			for _, r := range must.Get(stream.ListMirror.CallWithin(c.Context(), callTimeout, c.endpoint.Peer(n.Addr), rpc.None{})).Replicas {
				held += r.Length
			}
		}
		if held > Width*leastChangeBytes*3/2 {
			c.Errorf("the nodes hold %d bytes", held)
		}
		c.checkWhole()
	})
}

// Neither recovery knew of the other, and the later drew the lower number.
func TestNodesThatFollowedARecoveryWithALowerNumberAreReported(t *testing.T) {
	withCluster(t, 5, func(c *cluster) {
		c.endTerm()
		from, goBack := c.read().Rebuild, c.store.Copy()
		recoverOn := func(nodes []rpc.Node, number uint64) {
			goBack()
			from.Recovery = number
			must.Succeed(c, c.store.Rebuild(from))
			c.up.Store(&nodes)
			c.newTerm()
			c.write()
			c.endTerm()
		}
		recoverOn(c.members[:2], 120)
		if rivals := c.read().Rivals; rivals != nil {
			c.Errorf("%v have only missed a recovery, and count as rivals", rivals)
		}
		recoverOn(c.members[2:], 70)
		if rivals := c.read().Rivals; !slices.Equal(rivals, c.members[2:]) {
			c.Errorf("the rivals are %v", rivals)
		}
		if rivals := c.read("a", "b").Rivals; rivals != nil {
			c.Errorf("%v are rivals of their own state", rivals)
		}
	})
}

func TestTheMirrorsOfTwoRecoveriesWithTheSameNumberAreNotMixed(t *testing.T) {
	withCluster(t, 4, func(c *cluster) {
		c.endTerm()
		from, goBack := c.read().Rebuild, c.store.Copy()
		from.Recovery, c.store.Format6 = 70, true
		holders := map[stream.ExtentID]string{}
		for _, nodes := range [][]rpc.Node{c.members[:2], c.members[2:]} {
			goBack()
			must.Succeed(c, c.store.Rebuild(from))
			c.up.Store(&nodes)
			c.newTerm()
			c.write()
			c.endTerm()
			for _, n := range nodes {
				for _, r := range must.Get(stream.ListMirror.Call(c.Context(), n.Peer(c.endpoint), rpc.None{})).Replicas {
					if other, taken := holders[r.Extent]; taken {
						c.Errorf("%s and %s both have %d", other, n.ID, r.Extent)
					}
					holders[r.Extent] = n.ID
				}
			}
		}
		if _, err := Read(c.Context(), c.endpoint, c.members); err == nil {
			c.Error("both were read as one")
		}
		c.read("a", "b")
		c.read("c", "d")
	})
}

// recoverApart has the first two nodes follow one recovery, and then the others a second with the same number.
// It returns the first's epoch.
func (c *cluster) recoverApart() (first coordinator.Epoch) {
	c.store.Format6 = true
	c.endTerm()
	from, goBack := c.read().Rebuild, c.store.Copy()
	for _, nodes := range [][]rpc.Node{c.members[:2], c.members[2:]} {
		goBack()
		must.Succeed(c, c.store.Rebuild(from))
		c.up.Store(&nodes)
		c.newTerm()
		c.write()
		c.endTerm()
		first = cmp.Or(first, c.mirror.Epoch())
	}
	return first
}

func TestARecoveryOfAnotherFoundingIsNoRival(t *testing.T) {
	withCluster(t, 5, func(c *cluster) {
		c.recoverApart()
		for _, endpoint := range c.served[:2] {
			endpoint.Identify(rpc.Identity{Incarnation: 2})
		}
		if found, err := Read(c.Context(), c.endpoint, c.members); err != nil || !slices.Equal(found.UnknownNodes, c.members[:2]) {
			c.Errorf("the strangers are %v: %v", found.UnknownNodes, err)
		}
	})
}

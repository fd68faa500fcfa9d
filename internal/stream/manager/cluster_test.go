package manager

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	extentnode "strake/internal/stream/extent"
)

const (
	coordinatorAddr = "coordinator"
	firstSet        = stream.SetID(1)
)

var quiet = slog.New(slog.DiscardHandler)

// leaderState is a manager, through its terms, and a client to call it with.
type leaderState struct {
	testing.TB
	network  *rpctest.Network
	store    coordinatortest.Memory
	endpoint *rpc.Endpoint
	service  *Service
	manager  *Manager
	client   *rpc.Endpoint
	shutOut  sync.Map     // Its keys are nodes.
	replaced sync.Map     // Likewise.
	losses   atomic.Int64 // Calls of BeforeLoss.
}

func newLeaderState(t testing.TB) *leaderState {
	o := &leaderState{TB: t, network: rpctest.NewNetwork()}
	o.endpoint, o.client = o.network.Endpoint(t, coordinatorAddr), o.network.Endpoint(t, "client")
	o.service = NewService(Config{Endpoint: o.endpoint, Log: quiet, ShutOut: func(id string) bool {
		_, is := o.shutOut.Load(id)
		return is
	}, Replaced: func(id string) bool {
		_, is := o.replaced.Load(id)
		return is
	}, BeforeLoss: func(context.Context, bool) error {
		o.losses.Add(1)
		return nil
	}})
	return o
}

// newTerm ends the manager wherever it is, losing what it has not synced.
func (o *leaderState) newTerm() { o.begin(o.store.Begin(o.Context())) }

func (o *leaderState) begin(term coordinator.Term) { o.must(o.beginFrom(&o.store, term)) }

func (o *leaderState) beginFrom(store *coordinatortest.Memory, term coordinator.Term) (err error) {
	standby := o.service.Standby()
	if err = store.Load(standby); err == nil {
		o.manager, err = standby.Lead(term)
	}
	return err
}

func (o *leaderState) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func try[Request, Response any](o *leaderState, procedure rpc.Procedure[Request, Response], request Request) (Response, error) {
	return procedure.Call(o.Context(), o.client.Peer(coordinatorAddr), request)
}

func call[Request, Response any](o *leaderState, procedure rpc.Procedure[Request, Response], request Request) Response {
	o.Helper()
	response, err := try(o, procedure, request)
	o.must(err)
	return response
}

func (o *leaderState) status() stream.ClusterStatus { return call(o, stream.Status, rpc.None{}) }

func (o *leaderState) await(what string, limit time.Duration, holds func() bool) {
	o.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			status := o.status()
			o.Fatalf("waited %v for %s: %+v, %+v", limit, what, status.Extents, status.Repair)
		}
	}
}

func (o *leaderState) awaitUp(nodes int) {
	o.Helper()
	o.await("the nodes to be up", time.Duration(max(1, nodes/1000))*time.Minute, func() bool {
		return len(slices.DeleteFunc(o.status().Nodes, func(n stream.NodeStatus) bool { return !n.Up })) == nodes
	})
}

// cluster is a leaderState with real extent nodes on disks in memory, in virtual time.
type cluster struct {
	*leaderState
	nodes    map[string]*server
	owner    stream.Owner // Of firstSet.
	sequence uint64
}

type server struct {
	rpc.Node
	disk     *disktest.Memory
	hard     *disktest.Memory // Nil unless it has a hard disk too.
	endpoint *rpc.Endpoint
	node     *extentnode.Node
	stop     func()      // Nil unless it runs.
	mute     atomic.Bool // It sends no heartbeats, and still answers.
	faulty   atomic.Bool // It spoils the fragments that it computes.
}

func (s *server) onEncoded(payload []byte) {
	if s.faulty.Load() {
		payload[len(payload)/2] ^= 1
	}
}

// mutable is a node's way to the manager.
type mutable struct {
	leader rpc.Caller
	mute   *atomic.Bool
}

func (m mutable) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	if m.mute.Load() {
		return nil, rpc.Errorf(rpc.Unreachable, "the node is mute")
	}
	return m.leader.Call(ctx, method, head, body)
}

func withCluster(t *testing.T, racks, perRack int, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{leaderState: newLeaderState(t), nodes: map[string]*server{}, owner: stream.Owner{Set: firstSet}}
		defer func() {
			for id := range c.nodes {
				c.kill(id)
			}
			c.endpoint.Close()
			c.client.Close()
			time.Sleep(time.Minute) // Timers that outlive their connections run out.
		}()
		c.newTerm()
		for i := range racks * perRack {
			c.add(member(i/perRack, i%perRack))
		}
		c.awaitUp(len(c.nodes))
		c.must(c.manager.Relink(nil, []stream.SetID{firstSet}))
		c.takeOver()
		test(c)
		c.checkMemory()
	})
}

func (c *cluster) add(m rpc.Node) {
	c.nodes[m.ID] = &server{Node: m, disk: disktest.NewMemory(uint64(len(c.nodes)))}
	c.start(m.ID)
}

func (c *cluster) start(ids ...string) {
	for _, id := range ids {
		s := c.nodes[id]
		fs, err := s.disk.Mount()
		c.must(err)
		disks, hard := []extentnode.Disk{{FS: fs}}, s.hard
		if hard != nil {
			fs, err := hard.Mount()
			disks = append(disks, extentnode.Disk{Name: "hard", FS: fs, Err: err, Hard: true})
		}
		endpoint := c.network.Endpoint(c, s.Addr)
		node, err := extentnode.Open(extentnode.Config{
			Self: s.Node, Disks: disks, Endpoint: endpoint, Leader: mutable{endpoint.Peer(coordinatorAddr), &s.mute}, Log: quiet,
			Limits: extentnode.Limits{ReserveBytes: 1}, OnEncoded: s.onEncoded,
		})
		c.must(err)
		ctx, cancel := context.WithCancel(c.Context())
		ended := make(chan error)
		go func() { ended <- node.Run(ctx) }()
		s.endpoint, s.node = endpoint, node
		s.stop = func() {
			endpoint.Close()
			s.disk.Crash()
			if hard != nil {
				hard.Crash()
			}
			cancel()
			<-ended
		}
	}
}

// kill cuts the nodes' power.
func (c *cluster) kill(ids ...string) {
	for _, id := range ids {
		if s := c.nodes[id]; s.stop != nil {
			s.stop()
			s.stop = nil
		}
	}
	time.Sleep(100 * time.Millisecond)
}

// restartWith restarts a node on another disk.
func (c *cluster) restartWith(id string, image disktest.Image) {
	c.kill(id)
	c.nodes[id].disk.Restore(image)
	c.start(id)
}

func (c *cluster) nextOwner() stream.Owner {
	c.owner.Epoch++
	c.sequence = 0
	return c.owner
}

func (c *cluster) takeOver() stream.SetState {
	c.Helper()
	return call(c.leaderState, stream.Acquire, c.nextOwner())
}

func (c *cluster) allocate(kind stream.Kind, prefer ...string) stream.Extent {
	c.Helper()
	return call(c.leaderState, stream.Allocate, stream.AllocateRequest{Owner: c.owner, Kind: kind, Prefer: prefer})
}

func (c *cluster) commit(request stream.CommitRequest) {
	c.Helper()
	c.sequence++
	request.Owner, request.Sequence = c.owner, c.sequence
	call(c.leaderState, stream.Commit, request)
}

// piece is the stored length of each append that the tests make.
var piece = stream.StoredBytes(1000)

func blocks(id stream.ExtentID, index int64) []byte {
	return stream.AppendBlocks(nil, bytes.Repeat([]byte{byte(int64(id) + index)}, 1000), stream.Position{Extent: id, Offset: index * piece})
}

func (c *cluster) tryAppend(e stream.Extent, index int64, to rpc.Node) error {
	head := stream.AppendHeader{Extent: e.ID, Offset: index * piece}.AppendTo(nil)
	_, err := c.client.Peer(to.Addr).Call(c.Context(), stream.Append, head, blocks(e.ID, index))
	return err
}

func (c *cluster) append(e stream.Extent, index int64, to ...rpc.Node) {
	c.Helper()
	for _, replica := range to {
		c.must(c.tryAppend(e, index, replica))
	}
}

// write makes a sealed extent of one piece.
func (c *cluster) write(kind stream.Kind, prefer ...string) stream.Extent {
	c.Helper()
	e := c.allocate(kind, prefer...)
	c.append(e, 0, e.Replicas...)
	c.commit(stream.CommitRequest{Seal: []stream.Seal{{Extent: e.ID, Length: piece}}})
	return c.locate(e.ID)
}

func (c *cluster) writeMany(count int) {
	for range count {
		c.write(stream.Blobs)
	}
}

// locate returns the zero Extent for one that is gone.
func (c *cluster) locate(id stream.ExtentID) (e stream.Extent) {
	for _, found := range call(c.leaderState, stream.Locate, []stream.ExtentID{id}) {
		e = found
	}
	return e
}

func (c *cluster) inventory(id string) []stream.ReplicaState {
	c.Helper()
	held, err := stream.Inventory.Call(c.Context(), c.client.Peer(id), 0)
	c.must(err)
	return held
}

func (c *cluster) holds(node string, id stream.ExtentID) bool {
	return slices.ContainsFunc(c.inventory(node), func(r stream.ReplicaState) bool { return r.Extent == id })
}

func (c *cluster) verify() stream.Verification {
	return call(c.leaderState, stream.Verify, stream.VerifyRequest{})
}

// awaitOrder waits until the running nodes hold three copies of every extent and
// nothing else, and then has them verified.
func (c *cluster) awaitOrder(limit time.Duration) {
	c.Helper()
	c.await("three copies of everything", limit, func() bool {
		status := c.status()
		var held int64
		for _, n := range status.Nodes {
			if running := c.nodes[n.Node.ID].stop != nil; running != n.Up {
				return false
			} else if running {
				held += int64(len(c.inventory(n.Node.ID)))
			}
		}
		return status.Extents.UnderReplicated == 0 && status.Repair.BytesLeft == 0 && held == stream.Replicas*status.Extents.Total
	})
	if v := c.verify(); !v.Clean() {
		c.Fatalf("verification found %+v", v)
	}
}

// checkMemory compares what the manager has kept up to date, change by change,
// with a count from scratch and with what a new term loads.
func (o *leaderState) checkMemory() {
	o.Helper()
	old := o.manager
	var before map[stream.ExtentID]summary
	o.must(old.decide(o.Context(), func() error {
		before = o.audit(old)
		return nil
	}))
	o.newTerm()
	o.manager.locked(func() {
		after := o.audit(o.manager)
		for id, want := range before {
			if after[id] != want {
				o.Errorf("extent %d was %+v, and was loaded as %+v", id, want, after[id])
			}
		}
		if was, is := runsOf(old.meta.deleted), runsOf(o.manager.meta.deleted); !slices.Equal(was, is) {
			o.Errorf("the deleted extents were %v, and were loaded as %v", was, is)
		}
		if len(after) != len(before) || len(o.manager.meta.sets) != len(old.meta.sets) {
			o.Errorf("%d extents in %d sets were loaded as %d in %d", len(before), len(old.meta.sets), len(after), len(o.manager.meta.sets))
		}
	})
}

type summary struct {
	record   string
	listings int32
}

func (o *leaderState) audit(m *Manager) map[stream.ExtentID]summary {
	summaries, listings := map[stream.ExtentID]summary{}, map[*extent]int32{}
	for _, s := range m.meta.sets {
		for _, e := range s.extents {
			listings[e]++
		}
	}
	var counts stream.ExtentCounts
	for id, e := range m.meta.extents {
		summaries[id] = summary{string(e.op().Value), e.listings}
		counts.Total++
		counts.Bytes += e.length
		if !e.sealed {
			counts.Open++
		}
		if e.hasReplicas() && e.health().copies() < stream.Replicas || e.coding != nil && e.coding.health().missing > 0 {
			counts.UnderReplicated++
		}
		if !e.readable() {
			counts.Lost++
		}
		if _, condemned := m.collector.collectAt[e]; e.listings != listings[e] || condemned != (e.listings == 0) || condemned != e.dropped {
			o.Errorf("extent %d counts %d listings and has %d; condemned: %t", id, e.listings, listings[e], condemned)
		}
		for slot, n := range e.holders() {
			if n.replicas[e.positions[slot]] != e {
				o.Errorf("extent %d is not in the index of %s", id, n.ID)
			}
		}
	}
	if counts != m.meta.counts {
		o.Errorf("the manager counts %+v, and has %+v", m.meta.counts, counts)
	}
	return summaries
}

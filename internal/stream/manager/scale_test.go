package manager

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// scale is the size of a simulated cluster. Each set has three open extents:
// a log, its spare, and one for blobs.
type scale struct {
	racks, perRack, sets, extents int
	coded                         int // So many of the sealed extents have only fragments.
}

const (
	openPerSet       = 3
	simulatedBytes   = 1 << 20 // Of each sealed extent.
	simulatedCopying = 20 * time.Millisecond
)

// simulated is an extent node that keeps only its list of replicas.
type simulated struct {
	member   rpc.Node
	endpoint *rpc.Endpoint
	stop     context.CancelFunc

	mu       sync.Mutex
	replicas map[stream.ExtentID]stream.ReplicaState
	copies   int
}

type fleet struct {
	*leaderState
	scale
	nodes    []*simulated
	records  []coordinator.Op // In the order that a Standby is given them.
	commands atomic.Int64
}

// newFleet places the extents as the manager would, and starts the nodes.
func newFleet(t testing.TB, size scale) *fleet {
	f := &fleet{leaderState: newLeaderState(t), scale: size}
	nodes, random := healthyNodes(size.racks, size.perRack), rand.New(rand.NewPCG(1, 0))
	for _, n := range nodes {
		f.nodes = append(f.nodes, &simulated{member: n.Node, replicas: map[stream.ExtentID]stream.ReplicaState{}})
	}
	for i := range size.extents {
		e := &extent{id: stream.ExtentID(i + 1), kind: stream.Log, writer: stream.SetID(i%size.sets + 1), writerLists: true}
		if i < size.extents-openPerSet*size.sets {
			e.kind, e.sealed, e.length = stream.Blobs, true, simulatedBytes
		}
		if i < size.coded {
			f.placeFragments(e, nodes, random)
		} else {
			e.nodes = [stream.Replicas]*node(place(nodes, wishes{kind: e.kind}, nil, nil, 0, random))
		}
		for _, n := range e.holders() {
			f.nodes[n.number].replicas[e.id] = stream.ReplicaState{Extent: e.id, Length: e.length, Sealed: e.sealed, Writable: !e.sealed}
		}
		f.records = append(f.records, e.op())
	}
	f.records = append(f.records, idsOp(stream.ExtentID(size.extents+1)))
	for _, n := range nodes {
		f.records = append(f.records, n.op())
	}
	for i := range size.sets {
		s := &set{id: stream.SetID(i + 1), epoch: 1, roots: [][]byte{make([]byte, 1024)}}
		f.records = append(f.records, s.op(), s.rootsOp(), s.linksOp())
	}
	f.records = append(f.records, policyOp(stream.NewErasurePolicy(stream.ErasureOn, time.Hour))) // Every extent keeps its form.
	f.records = coordinator.Net(f.records)
	for _, n := range f.nodes {
		f.run(n)
	}
	return f
}

func (f *fleet) placeFragments(e *extent, nodes []*node, random *rand.Rand) {
	e.coding = &coding{code: stream.CodeFor(f.racks)}
	for index, rack := range random.Perm(f.racks)[:e.coding.code.Width()] {
		n, id := nodes[rack*f.perRack+random.IntN(f.perRack)], e.fragmentID(index)
		e.coding.fragments = append(e.coding.fragments, fragment{node: n})
		f.nodes[n.number].replicas[id] = stream.ReplicaState{Extent: id, Length: e.fragmentBytes(), Sealed: true}
	}
}

func (f *fleet) load() *Standby {
	standby := f.service.Standby()
	for _, record := range f.records {
		f.must(standby.Apply(record))
	}
	return standby
}

func (f *fleet) takeLead(standby *Standby) {
	var err error
	f.manager, err = standby.Lead(f.store.Begin(f.Context()))
	f.must(err)
}

func simulate[Request, Response any](f *fleet, n *simulated, procedure rpc.Procedure[Request, Response], takes time.Duration, do func(Request) Response) {
	procedure.Serve(n.endpoint, func(ctx context.Context, request Request) (Response, error) {
		f.commands.Add(1)
		err := wait.Sleep(ctx, takes)
		n.mu.Lock()
		defer n.mu.Unlock()
		return do(request), err
	})
}

func (f *fleet) run(n *simulated) {
	n.endpoint = f.network.Endpoint(f, n.member.Addr)
	for _, method := range []rpc.Method{stream.Append, rpc.Method(stream.ConfirmOwner)} { // Only the mirror makes these calls.
		n.endpoint.Handle(method, func(call rpc.Call, _ []byte) { call.Reply(wire.Marshal(rpc.None{})) })
	}
	simulate(f, n, stream.Create, 0, func(request stream.CreateRequest) (_ rpc.None) {
		if id := request.Extents[0]; id < stream.FirstMirrorID {
			n.replicas[id] = stream.ReplicaState{Extent: id, Writable: true}
		}
		return
	})
	simulate(f, n, stream.Fence, 0, func(request stream.FenceRequest) (reports []stream.FenceReport) {
		for _, id := range request.Extents {
			reports = append(reports, stream.FenceReport{Extent: id, Standing: stream.Continuous})
		}
		return reports
	})
	simulate(f, n, stream.Settle, 0, func(request stream.SettleRequest) (_ stream.SettleResponse) {
		for _, seal := range request.Seal {
			n.replicas[seal.Extent] = stream.ReplicaState{Extent: seal.Extent, Length: seal.Length, Sealed: true}
		}
		for _, id := range request.Delete {
			delete(n.replicas, id)
		}
		return
	})
	simulate(f, n, stream.Copy, simulatedCopying, func(request stream.CopyRequest) (_ rpc.None) {
		n.replicas[request.Extent.ID] = stream.ReplicaState{Extent: request.Extent.ID, Length: request.Extent.Length, Sealed: true}
		n.copies++
		return
	})
	simulate(f, n, stream.Inventory, 0, func(coordinator.Epoch) (held []stream.ReplicaState) {
		for _, replica := range n.replicas {
			held = append(held, replica)
		}
		return held
	})
	ctx, stop := context.WithCancel(f.Context())
	n.stop = stop
	go func() {
		for wait.Sleep(ctx, stream.HeartbeatInterval) == nil {
			_, _ = stream.Heartbeat.Call(ctx, n.endpoint.Peer(coordinatorAddr), stream.NodeReport{Node: n.member, ProcessIncarnation: 1, FreeBytes: 1 << 40})
		}
	}()
}

// loseRack kills the first rack.
func (f *fleet) loseRack() (survivors []*simulated) {
	for _, n := range f.nodes[:f.perRack] {
		n.stop()
		n.endpoint.Close()
	}
	return f.nodes[f.perRack:]
}

// takeOver has some sets acquired all at once, each by an owner that then needs a log.
func (f *fleet) takeOver(sets int, epoch stream.Epoch) time.Duration {
	began := time.Now()
	var owners sync.WaitGroup
	for i := range sets {
		owners.Go(func() {
			owner := stream.Owner{Set: stream.SetID(i + 1), Epoch: epoch}
			_, err := try(f.leaderState, stream.Acquire, owner)
			if err == nil {
				_, err = try(f.leaderState, stream.Allocate, stream.AllocateRequest{Owner: owner, Kind: stream.Log})
			}
			if err != nil {
				f.Error(err)
			}
		})
	}
	owners.Wait()
	return time.Since(began)
}

func (f *fleet) counts() (counts stream.ExtentCounts) {
	f.manager.locked(func() { counts = f.manager.meta.counts })
	return counts
}

func (f *fleet) awaitRepair() {
	f.await("the loss to be counted", 5*time.Second, func() bool { return f.counts().UnderReplicated > 0 })
	f.await("repair", 2*time.Minute, func() bool { return f.counts().UnderReplicated == 0 })
}

func TestAllSurvivorsShareTheRepairOfARack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, scale{racks: 10, perRack: 4, sets: 200, extents: 10_000})
		t.Cleanup(func() { f.client.Close(); f.endpoint.Close(); time.Sleep(time.Minute) })
		f.takeLead(f.load())
		f.awaitUp(len(f.nodes))
		settled := f.commands.Load()
		if time.Sleep(10 * time.Second); f.commands.Load() != settled {
			t.Errorf("a cluster at rest was sent %d commands", f.commands.Load()-settled)
		}

		survivors := f.loseRack()
		if took := f.takeOver(f.sets/2, 2); took > time.Second {
			t.Errorf("the takeovers took %v", took)
		}
		f.awaitRepair()
		var copies []int
		for _, n := range survivors {
			n.mu.Lock()
			copies = append(copies, n.copies)
			n.mu.Unlock()
		}
		if slices.Max(copies) > 2*slices.Min(copies) {
			t.Errorf("the survivors made %v copies", copies)
		}
		f.manager.locked(func() { f.audit(f.manager) })
	})
}

func TestEveryFragmentOfALostRackIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coded = 3*fragmentsPerStep + 1
		f := newFleet(t, scale{racks: 6, perRack: 1, sets: 1, extents: coded + openPerSet, coded: coded})
		t.Cleanup(func() { f.client.Close(); f.endpoint.Close(); time.Sleep(time.Minute) })
		f.takeLead(f.load())
		f.awaitUp(len(f.nodes))
		f.loseRack()
		f.await("the loss to be counted", 10*time.Second, func() bool { return f.counts().UnderReplicated >= coded })
		f.manager.locked(func() { f.audit(f.manager) })
	})
}

func TestEveryFragmentOfALostRackIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coded = 4 * fragmentsPerStep
		f := newFleet(t, scale{racks: 7, perRack: 2, sets: 1, extents: coded + openPerSet, coded: coded})
		t.Cleanup(func() { f.client.Close(); f.endpoint.Close(); time.Sleep(time.Minute) })
		f.takeLead(f.load())
		f.awaitUp(len(f.nodes))
		f.loseRack()
		f.awaitRepair()
		f.manager.locked(func() { f.audit(f.manager) })
	})
}

// BenchmarkAMillionExtents runs once, in real time. Its CPU figures include the
// simulated nodes, and it leaves out etcd.
func BenchmarkAMillionExtents(b *testing.B) {
	benchmarkFleet(b, scale{racks: 25, perRack: 40, sets: 10_000, extents: 1_000_000})
}

// BenchmarkTenMillionExtents is the same for the largest cluster that one manager is meant for.
func BenchmarkTenMillionExtents(b *testing.B) {
	benchmarkFleet(b, scale{racks: 50, perRack: 100, sets: 20_000, extents: 10_000_000})
}

// BenchmarkElevenMillionFragments is the same for 350 TB of coded blobs.
func BenchmarkElevenMillionFragments(b *testing.B) {
	benchmarkFleet(b, scale{racks: 20, perRack: 30, sets: 10_000, extents: 900_000, coded: 700_000})
}

// watchLock returns a function that gives the longest wait for the manager's lock since it was last called.
func (f *fleet) watchLock() (longest func() time.Duration) {
	var nanoseconds atomic.Int64
	go func() {
		for range wait.Beats(f.Context(), time.Millisecond) {
			began := time.Now()
			f.manager.locked(func() { nanoseconds.Store(max(nanoseconds.Load(), int64(time.Since(began)))) })
		}
	}()
	return func() time.Duration { return time.Duration(nanoseconds.Swap(0)) }
}

func benchmarkFleet(b *testing.B, size scale) {
	f := newFleet(b, size)
	var longestWait func() time.Duration
	timed := func(name string, step func()) {
		began, cpu := time.Now(), cpuTime(b)
		step()
		b.Logf("%s took %v", name, time.Since(began))
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		b.ReportMetric((cpuTime(b)-cpu).Seconds()/time.Since(began).Seconds(), name+"-cores")
		if longestWait != nil {
			b.ReportMetric(longestWait().Seconds(), name+"-lock-wait-s")
		}
	}
	heapBefore := heapBytes()
	var standby *Standby
	timed("load", func() { standby = f.load() })
	timed("take-office", func() { f.takeLead(standby) })
	b.ReportMetric((heapBytes()-heapBefore)/(1<<20), "heap-MiB")
	longestWait = f.watchLock()
	timed("inventories", func() { f.awaitUp(len(f.nodes)) })
	timed("rest", func() { time.Sleep(5 * time.Second) })
	timed("1000-allocations", func() {
		for range 1000 {
			call(f.leaderState, stream.Allocate, stream.AllocateRequest{Owner: stream.Owner{Set: 1, Epoch: 1}, Kind: stream.Rows})
		}
	})
	f.loseRack()
	const takeovers = 2000
	timed(fmt.Sprint(takeovers, "-takeovers"), func() { f.takeOver(takeovers, 2) })
	f.await("repair to begin", time.Minute, func() bool { return f.status().Repair.Copying > 0 })
	b.ReportMetric(float64(f.counts().UnderReplicated), "short-extents")
	timed("repair", func() {
		b.ReportMetric(f.takeOver(takeovers, 3).Seconds(), "takeovers-during-repair-s")
		f.awaitRepair()
	})
	b.ReportMetric(0, "ns/op")
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

//go:build scale

package scale

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/cluster"
)

var fleetNodes = flag.Int("nodes", 5000, "how many nodes are simulated: 1000, 2000 or 5000")

const (
	racks          = 20
	fleetRanges    = 20_000
	changesAtOnce  = 64
	partsOfTheRoot = 25
	partsOfThose   = 10
	frontends      = 5 * racks

	// So many sets of connections to the coordinators fit within a common limit on open files. Nodes beyond that share them.
	maxCallers = 500
)

// fleet is five real coordinator processes, and thousands of simulated nodes in this one.
type fleet struct {
	*cluster.Cluster
	t     *testing.T
	nodes []*node

	network  *network
	rebuilds int

	// While this is held the nodes make no regular calls. Their search for a leader would leave this process no time for a rebuild.
	hush sync.RWMutex

	filled   sync.Map // The extents that hold extentBytes, as their replicas tell a fence.
	refenced sync.Map // Those of them that have been fenced, and whether the first replica had been told of a seal.

	requestsPerRange atomic.Int64
}

func startFleet(t *testing.T) *fleet {
	debug.SetGCPercent(400) // A collection holds up every node at once.
	f := &fleet{t: t, Cluster: cluster.Init(t, []string{"r1", "r2", "r3", "r4", "r5"}, "--no-tls")}
	f.StartNodes(f.IDs(admin.Coordinator)...)
	port := cluster.ReservePorts(t, 1)
	f.network = newNetwork(t, port)
	for i := range *fleetNodes {
		n := &node{fleet: f, replicas: map[stream.ExtentID]stream.ReplicaState{}, ranges: map[partition.Assignment]partition.RangeState{}}
		n.member = rpc.Node{ID: fmt.Sprintf("n%04d", i), Rack: fmt.Sprint("r", i%racks), Addr: fmt.Sprintf("127.1.%d.%d:%d", i/250, 1+i%250, port)}
		n.endpoint, n.isFrontend = f.newEndpoint(n.member.Addr), i/racks%(*fleetNodes/frontends) == 0
		if i < maxCallers {
			n.caller = f.newEndpoint(n.member.Addr)
			n.leader = coordinator.NewLeader(n.caller, f.Coordinators.Addrs())
		} else {
			n.caller, n.leader = f.nodes[i%maxCallers].caller, f.nodes[i%maxCallers].leader
		}
		n.ctx, n.stop = context.WithCancel(t.Context())
		t.Cleanup(n.kill)
		f.must(n.endpoint.Listen(n.member.Addr))
		f.nodes = append(f.nodes, n)
	}
	for _, n := range f.nodes {
		n.start()
		time.Sleep(time.Millisecond / 2) // So each has its own phase.
	}
	f.awaitStreams("all nodes to join", func(s stream.ClusterStatus) bool { return countUp(s) == len(f.nodes) })
	f.awaitRanges()
	return f
}

func (f *fleet) newEndpoint(addr string) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(addr, f.network, slog.New(slog.DiscardHandler))
	endpoint.Identify(rpc.Identity{Cluster: admin.WireID(f.ID)})
	f.t.Cleanup(endpoint.Close)
	return endpoint
}

func (f *fleet) outwaitHush() {
	f.hush.RLock()
	defer f.hush.RUnlock()
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func countUp(s stream.ClusterStatus) (up int) {
	for _, n := range s.Nodes {
		if n.Up {
			up++
		}
	}
	return up
}

func awaitAnswer[Status any](f *fleet, what string, procedure rpc.Procedure[rpc.None, Status], wanted func(Status) bool) (status Status) {
	f.t.Helper()
	f.Await(what, func() (err error) {
		if status, err = procedure.Call(f.t.Context(), f.Admin.Leader, rpc.None{}); err == nil && !wanted(status) {
			return fmt.Errorf("%s does not say so", procedure.Name)
		}
		return err
	})
	return status
}

func (f *fleet) awaitStreams(what string, wanted func(stream.ClusterStatus) bool) stream.ClusterStatus {
	f.t.Helper()
	return awaitAnswer(f, what, stream.Status, wanted)
}

// awaitRanges returns the ranges once each is served, by a node that is alive.
func (f *fleet) awaitRanges() []partition.RangeStatus {
	f.t.Helper()
	alive := map[string]bool{}
	for _, n := range f.nodes {
		alive[n.member.ID] = n.ctx.Err() == nil
	}
	unserved := func(r partition.RangeStatus) bool { return r.Condition != partition.RangeServing || !alive[r.Owner.ID] }
	return awaitAnswer(f, "every range to be served", partition.Status, func(s partition.ClusterStatus) bool {
		return !slices.ContainsFunc(s.Ranges, unserved)
	}).Ranges
}

// eachRange changes all ranges, some at a time.
func (f *fleet) eachRange(change func(ctx context.Context, i int, id partition.RangeID) error) {
	group, ctx := errgroup.WithContext(f.t.Context())
	group.SetLimit(changesAtOnce)
	for i, r := range f.awaitRanges() {
		group.Go(func() error { return change(ctx, i, r.ID) })
	}
	f.must(group.Wait())
}

// splitAll divides ranges, each of which is to end up as width ranges, into parts.
func (f *fleet) splitAll(width, parts int) {
	f.eachRange(func(ctx context.Context, i int, id partition.RangeID) error {
		request := partition.SplitRequest{Range: id}
		for part := 1; part < parts; part++ {
			key := fmt.Appendf(nil, "tidewater/table/tracking/1/depot%05d", i*width+part*width/parts)
			request.At = append(request.At, keys.Boundary(key))
		}
		_, err := partition.Split.Call(ctx, f.Admin.Leader, request)
		return err
	})
}

// spreadRanges gives each node its ranges, and has them report load.
func (f *fleet) spreadRanges() {
	f.splitAll(fleetRanges, partsOfTheRoot)
	f.splitAll(fleetRanges/partsOfTheRoot, partsOfThose)
	f.splitAll(fleetRanges/partsOfTheRoot/partsOfThose, len(f.nodes)/partsOfTheRoot/partsOfThose)
	f.eachRange(func(ctx context.Context, i int, id partition.RangeID) error {
		_, err := partition.Move.Call(ctx, f.Admin.Leader, partition.MoveRequest{Range: id, To: f.nodes[i].member.ID})
		return err
	})
	f.splitAll(fleetRanges/len(f.nodes), fleetRanges/len(f.nodes))
	f.requestsPerRange.Store(requestsPerRange)
}

func (f *fleet) fill(extents int) {
	var group errgroup.Group
	group.SetLimit(1000)
	for _, n := range f.nodes {
		group.Go(func() error { return n.fill(extents / fleetRanges) })
	}
	f.must(group.Wait())
}

func (f *fleet) loseRack(rack int) {
	for i := rack; i < len(f.nodes); i += racks {
		f.nodes[i].kill()
	}
}

func (f *fleet) leaderID() string {
	for _, member := range f.Coordinators.Members {
		if member.Addr == f.Admin.Leader.Addr() {
			return member.ID
		}
	}
	f.t.Fatal("no coordinator is known to lead")
	return ""
}

// traffic is the bytes either way, on the connections that nodes make.
func (f *fleet) traffic() (bytes int64) {
	for _, n := range f.nodes[:maxCallers] {
		sent, received := n.caller.Traffic()
		bytes += sent + received
	}
	return bytes
}

//go:build scale

package scale

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/membership"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	extentBytes = 1 << 20 // Small, so that repair is paced by the manager alone.
	rootBytes   = 4096
	copyTakes   = 20 * time.Millisecond
	retryPause  = 100 * time.Millisecond

	requestsPerRange = 8 // A second: about 150,000 over all ranges.
	requestCost      = 25e-6
)

var bootedAt = time.Now()

// node says to the managers all that a storage node would, over real connections,
// but keeps only lists of its replicas and ranges, and its part of the mirror.
type node struct {
	fleet      *fleet
	member     rpc.Node
	endpoint   *rpc.Endpoint // It is called there.
	caller     *rpc.Endpoint // It calls the coordinators from there.
	isFrontend bool
	leader     *coordinator.Leader
	ctx        context.Context
	stop       context.CancelFunc

	answered, roundTrip time.Duration // As in its next report.

	mu       sync.Mutex
	replicas map[stream.ExtentID]stream.ReplicaState
	ranges   map[partition.Assignment]partition.RangeState
	mirror   map[stream.ExtentID][]byte
	manager  coordinator.Epoch
	lineage  membership.Lineage
}

func (n *node) start() {
	n.serveExtents()
	n.serveMirror()
	n.serveRanges()
	answer(n, admin.AskHealth, 0, func(rpc.None) admin.Health {
		return admin.Health{ID: n.member.ID, Rack: n.member.Rack, Roles: []admin.Role{admin.Extent, admin.Partition}}
	})
	go n.sendHeartbeats(stream.HeartbeatInterval, func(ctx context.Context, rest time.Duration) error {
		_, err := stream.Heartbeat.Call(ctx, n.leader, stream.NodeReport{Node: n.member, ProcessIncarnation: 1, FreeBytes: 1 << 42, Rest: rest})
		return err
	})
	go n.sendHeartbeats(partition.HeartbeatInterval, n.reportRanges)
	go n.every(5*time.Second, func(ctx context.Context) { _, _ = stream.CheckSpace.Call(ctx, n.leader, rpc.None{}) })
	go n.every(time.Second, func(ctx context.Context) { _, _ = reportHealth.Call(ctx, n.leader, healthReport{n.member}) })
	members := n.fleet.Coordinators.Members
	go n.every(coordinator.IntroduceInterval, func(ctx context.Context) {
		for _, member := range members {
			if member.Addr != n.leader.Addr() { // This process has no time to call the others too.
				continue
			}
			n.leader.Introduce(ctx, n.member, member)
			if rand.IntN(len(members)) == 0 {
				_, _ = coordinator.Hello.Call(ctx, member.Peer(n.caller), n.fleet.Coordinators)
			}
		}
	})
	if n.isFrontend {
		go n.watchMap()
	}
	go n.trackLineage()
}

// A simulated node probes nobody, so its reports of health have no findings.
var reportHealth = rpc.Procedure[healthReport, rpc.None]{ID: 0x0701, Name: "health.report"}

type healthReport struct {
	From rpc.Node `cbor:"From"`
}

func (n *node) sendHeartbeats(interval time.Duration, beat func(ctx context.Context, rest time.Duration) error) {
	pacer := coordinator.NewPacer(interval, n.leader)
	for due := true; due; {
		n.fleet.outwaitHush()
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		err := beat(ctx, pacer.Promise(true))
		cancel()
		due = pacer.Wait(n.ctx, err == nil)
	}
}

func (n *node) trackLineage() {
	for n.ctx.Err() == nil {
		n.fleet.outwaitHush()
		newTerm := n.leader.NextChange()
		if lineage, err := coordinator.Lineage.Call(n.ctx, n.leader, rpc.None{}); err == nil {
			n.mu.Lock()
			n.lineage = lineage
			n.mu.Unlock()
			n.endpoint.SetBranch(rpc.Branch(lineage.Last().ID))
			n.caller.SetBranch(rpc.Branch(lineage.Last().ID))
		}
		wait.Within(n.ctx, newTerm, 10*time.Second)
	}
}

func (n *node) kill() {
	n.stop()
	n.endpoint.Close()
}

func (n *node) every(interval time.Duration, call func(context.Context)) {
	for range wait.Beats(n.ctx, interval) {
		n.fleet.outwaitHush()
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		call(ctx)
		cancel()
	}
}

func (n *node) watchMap() {
	var request partition.MapRequest
	for n.ctx.Err() == nil {
		if update, err := n.leader.Call(n.ctx, partition.WatchMap, request.Encode(), nil); err == nil {
			r := wire.NewReader(update)
			request.Version = partition.MapVersion(r.Uint())
		}
	}
}

// answer serves a procedure under the node's lock.
func answer[Request, Response any](n *node, procedure rpc.Procedure[Request, Response], takes time.Duration, do func(Request) Response) {
	procedure.Serve(n.endpoint, func(ctx context.Context, request Request) (Response, error) {
		err := wait.Sleep(ctx, takes)
		n.mu.Lock()
		defer n.mu.Unlock()
		return do(request), err
	})
}

func (n *node) serveExtents() {
	answer(n, stream.Create, 0, func(request stream.CreateRequest) (_ rpc.None) {
		for _, id := range request.Extents {
			if id >= stream.FirstMirrorID {
				n.mirror[id], n.manager = nil, request.Manager
			} else {
				n.replicas[id] = stream.ReplicaState{Extent: id, Writable: true}
			}
		}
		return
	})
	answer(n, stream.Fence, 0, func(request stream.FenceRequest) (reports []stream.FenceReport) {
		for _, id := range request.Extents {
			report := stream.FenceReport{Extent: id, Standing: stream.Continuous}
			if _, filled := n.fleet.filled.Load(id); filled {
				report.Length = extentBytes
				n.fleet.refenced.LoadOrStore(id, n.replicas[id].Sealed)
			}
			reports = append(reports, report)
		}
		return reports
	})
	answer(n, stream.Settle, 0, func(request stream.SettleRequest) (_ stream.SettleResponse) {
		for _, seal := range request.Seal {
			n.replicas[seal.Extent] = stream.ReplicaState{Extent: seal.Extent, Length: seal.Length, Sealed: true}
		}
		for _, id := range request.Delete {
			delete(n.replicas, id)
			delete(n.mirror, id)
		}
		return
	})
	answer(n, stream.Copy, copyTakes, func(request stream.CopyRequest) (_ rpc.None) {
		n.replicas[request.Extent.ID] = stream.ReplicaState{Extent: request.Extent.ID, Length: request.Extent.Length, Sealed: true}
		return
	})
	answer(n, stream.Prove, 0, func(request stream.ProveRequest) stream.Proof {
		return stream.Proof{Length: extentBytes, Digests: make([]uint32, len(request.Coding.Fragments))}
	})
	answer(n, stream.SyncNodeList, 0, func(stream.SyncNodeListRequest) (_ rpc.None) { return })
	answer(n, stream.RecallNodeList, 0, func(rpc.None) (_ []stream.NodeList) { return })
	answer(n, stream.Inventory, 0, func(manager coordinator.Epoch) []stream.ReplicaState {
		n.manager = manager
		return slices.Collect(maps.Values(n.replicas))
	})
}

func (n *node) serveRanges() {
	answer(n, partition.Checkpoint, 0, func(partition.Order) (_ rpc.None) { return })
	answer(n, partition.Describe, 0, func(partition.Assignment) (_ partition.Description) { return })
	partition.Open.Serve(n.endpoint, func(_ context.Context, request partition.OpenRequest) (rpc.None, error) {
		return rpc.None{}, n.open(request.Range.Assignment())
	})
	partition.Yield.Serve(n.endpoint, func(_ context.Context, order partition.Order) (*partition.Yielded, error) {
		n.set(order.Assignment, 0)
		const afterAll = 1 << 30
		return &partition.Yielded{CommitRequest: stream.CommitRequest{Owner: ownerOf(order.Assignment), Sequence: afterAll, Release: true}}, nil
	})
}

func ownerOf(claim partition.Assignment) stream.Owner {
	return stream.Owner{Set: stream.SetID(claim.Range), Epoch: claim.Epoch}
}

// open acquires a range, and gets it a log, a spare and an extent for blobs.
func (n *node) open(claim partition.Assignment) error {
	n.set(claim, partition.Opening)
	_, err := insist(n, stream.Acquire, ownerOf(claim))
	for _, kind := range []stream.Kind{stream.Log, stream.Log, stream.Blobs} {
		if err == nil {
			_, err = n.allocate(claim, kind)
		}
	}
	if err != nil {
		n.set(claim, 0)
		return err
	}
	n.set(claim, partition.Serving)
	return nil
}

func (n *node) allocate(claim partition.Assignment, kind stream.Kind) (stream.Extent, error) {
	return insist(n, stream.Allocate, stream.AllocateRequest{Owner: ownerOf(claim), Kind: kind, Prefer: []string{n.member.ID}})
}

// fill gives each of the node's ranges that many sealed extents, and a root of a likely size.
func (n *node) fill(extents int) error {
	n.mu.Lock()
	claims := slices.Collect(maps.Keys(n.ranges))
	n.mu.Unlock()
	for _, claim := range claims {
		// On a busy machine a range may have passed to another node meanwhile.
		if err := n.fillRange(claim, extents); err != nil && rpc.CodeOf(err) != rpc.Fenced {
			return err
		}
	}
	return nil
}

func (n *node) fillRange(claim partition.Assignment, extents int) error {
	commit := stream.CommitRequest{Owner: ownerOf(claim), Sequence: 1, Root: make([]byte, rootBytes)}
	for range extents {
		extent, err := n.allocate(claim, stream.Blobs)
		if err != nil {
			return err
		}
		n.fleet.filled.Store(extent.ID, true)
		commit.Seal = append(commit.Seal, stream.Seal{Extent: extent.ID, Length: extentBytes})
	}
	_, err := insist(n, stream.Commit, commit)
	return err
}

// insist asks the leader until it agrees, or says that the claim is over.
func insist[Request, Response any](n *node, procedure rpc.Procedure[Request, Response], request Request) (Response, error) {
	for {
		response, err := procedure.Call(n.ctx, n.leader, request)
		if err == nil || rpc.CodeOf(err) == rpc.Fenced || wait.Sleep(n.ctx, retryPause) != nil {
			return response, err
		}
	}
}

// set forgets the claim if state is 0.
func (n *node) set(claim partition.Assignment, state partition.RangeState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ranges[claim] = state
	if state == 0 {
		delete(n.ranges, claim)
	}
}

func (n *node) reportRanges(ctx context.Context, rest time.Duration) error {
	report := partition.ServerReport{Node: n.member, ProcessIncarnation: 1, WallClock: time.Now().UnixNano(), Rest: rest}
	report.Uptime = partition.Uptime{BootID: n.member.ID, Elapsed: time.Since(bootedAt)}
	report.Answered, report.RoundTrip = n.answered, n.roundTrip
	rate := float64(n.fleet.requestsPerRange.Load())
	n.mu.Lock()
	for claim, state := range n.ranges {
		report.Ranges = append(report.Ranges, partition.RangeReport{Assignment: claim, State: state, RequestsPerSecond: rate, Load: rate * requestCost})
	}
	n.mu.Unlock()
	orders, err := partition.Heartbeat.Call(ctx, n.leader, report)
	if err == nil {
		n.answered, n.roundTrip = report.Uptime.Elapsed, time.Since(bootedAt)-report.Uptime.Elapsed
	}
	for _, claim := range orders.Abandon {
		n.set(claim, 0)
	}
	return err
}

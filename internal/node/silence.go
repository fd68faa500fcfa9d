package node

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/etcd"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// A leader that has heard from no storage node for this long may be cut off
	// from them, though not from its peers, and lets another coordinator try.
	deafAfter            = 4 * time.Second
	silenceCheckInterval = time.Second

	// One that has heard from too few racks for this long asks whether another could do better. It
	// should know before its partition manager has given every range to the few nodes that it hears.
	doubtAfter   = time.Second
	probeTimeout = 500 * time.Millisecond

	// Heartbeats show only that the leader can be called. Its own calls are in doubt
	// once this many checks in a row have reached too few of the racks that it hears.
	maxFailedProbes = 3
)

// countReachable asks a coordinator how many of the nodes at these addresses answer it.
var countReachable = rpc.Procedure[[]string, int]{ID: 0x0106, Name: "coordinator.count-reachable"}

// watchSilence deals with the two ways in which the leader may itself be the cause of nodes'
// silence: they do not know its address, or it is cut off from them, in either direction.
func (p *process) watchSilence(term context.Context, member *etcd.Coordinator) {
	failedProbes := 0
	for wait.Sleep(term, silenceCheckInterval) == nil {
		status, err := stream.Status.Call(term, p.endpoint.Peer(p.self.Addr), rpc.None{})
		if err != nil {
			continue
		}
		p.remindOfRoster(term, status.Nodes)
		if deaf(status.Nodes) {
			p.log.Warn("no storage node has been heard from lately; handing leadership on")
			member.Abdicate()
		} else if samples := racksToProbe(status.Nodes); len(samples) > 0 {
			if reach := p.compareReach(term, samples); reach.own < stream.Replicas && reach.anotherDoes {
				p.log.Warn("another coordinator reaches three racks, and this one does not; handing leadership on")
				member.Abdicate()
			}
		} else if heard := sampleRacks(status.Nodes, doubtAfter); len(heard) < stream.Replicas || p.reachesEnough(term, heard) {
			failedProbes = 0
		} else if failedProbes++; failedProbes >= maxFailedProbes {
			if reach := p.compareReach(term, heard); reach.own < stream.Replicas && (reach.anotherDoes || !reach.anotherAnswers) {
				p.log.Warn("storage nodes can call this coordinator, but it cannot call them; handing leadership on")
				member.Abdicate()
			}
		}
	}
}

// remindOfRoster reaches a node whose every known coordinator has been replaced.
func (p *process) remindOfRoster(ctx context.Context, nodes []stream.NodeStatus) {
	roster := p.roster.Current()
	if roster.Version <= 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	var telling sync.WaitGroup
	for _, n := range nodes {
		if n.Silence > silenceCheckInterval/2 && n.Duty != stream.Removed {
			telling.Go(func() { _, _ = coordinator.TellRoster.Call(ctx, p.endpoint.Peer(n.Node.Addr), roster) }) // Most are simply down.
		}
	}
	telling.Wait()
}

func deaf(nodes []stream.NodeStatus) bool {
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n stream.NodeStatus) bool { return n.Silence < deafAfter })
}

// racksToProbe returns the address of a random node in each rack, if too few racks
// have been heard from to take writes, and there are enough that might.
func racksToProbe(nodes []stream.NodeStatus) []string {
	addrs := sampleRacks(nodes, math.MaxInt64)
	if len(sampleRacks(nodes, doubtAfter)) >= stream.Replicas || len(addrs) < stream.Replicas {
		return nil
	}
	return addrs
}

// sampleRacks returns, for each rack that has one, the address of a random node that has been silent for less than limit.
func sampleRacks(nodes []stream.NodeStatus, limit time.Duration) []string {
	byRack := map[string]string{}
	for _, i := range rand.Perm(len(nodes)) {
		if n := nodes[i]; n.Duty != stream.Removed && n.Silence < limit {
			byRack[n.Node.Rack] = n.Node.Addr
		}
	}
	return slices.Collect(maps.Values(byRack))
}

func (p *process) reachesEnough(ctx context.Context, addrs []string) bool {
	reached, _ := p.probe(ctx, addrs)
	return reached >= stream.Replicas
}

// reach is what the coordinators found when each called the same nodes.
type reach struct {
	own            int  // How many answered this coordinator.
	anotherDoes    bool // Three answered another.
	anotherAnswers bool // This one could ask another at all.
}

// compareReach has every coordinator call the nodes. If their racks are
// really down, a new leader would only add to the trouble.
func (p *process) compareReach(ctx context.Context, addrs []string) reach {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout*3/2)
	defer cancel()
	var asking sync.WaitGroup
	var anotherDoes, anotherAnswers atomic.Bool
	for _, seat := range p.roster.Current().Seats {
		if seat.ID != p.self.ID {
			asking.Go(func() {
				if reached, err := countReachable.Call(ctx, p.endpoint.Peer(seat.Addr), addrs); err == nil {
					anotherAnswers.Store(true)
					anotherDoes.CompareAndSwap(false, reached >= stream.Replicas)
				}
			})
		}
	}
	own, _ := p.probe(ctx, addrs)
	asking.Wait()
	return reach{own, anotherDoes.Load(), anotherAnswers.Load()}
}

// probe serves countReachable. Any node takes the roster, and is none the worse for it.
func (p *process) probe(ctx context.Context, addrs []string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var telling sync.WaitGroup
	var reached atomic.Int32
	for _, addr := range addrs {
		telling.Go(func() {
			if _, err := coordinator.TellRoster.Call(ctx, p.endpoint.Peer(addr), p.roster.Current()); err == nil {
				reached.Add(1)
			}
		})
	}
	telling.Wait()
	return int(reached.Load()), nil
}

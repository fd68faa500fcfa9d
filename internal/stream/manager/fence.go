package manager

import (
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	fenceTimeout = 5 * time.Second

	// Once every extent can be sealed, the nodes yet to answer get a moment more. If the Ruling is
	// not Certain, they are the only defence against a second old disk. If it is, they could only
	// trim an unacknowledged tail. That is worth a little while the tail rests on one report, and
	// next to nothing after two: the third may be the fail-slow node that the takeover is to escape.
	// But if only such a node has the tail, perhaps nobody can read it. A sound node is then worth the longest wait.
	uncertainGrace = time.Second
	secondGrace    = 50 * time.Millisecond
	thirdGrace     = 5 * time.Millisecond
)

// fencing gathers what the replicas of some extents say once they are fenced.
type fencing struct {
	extents  []stream.Extent
	evidence map[stream.ExtentID]*evidence
	pending  map[string]fenceCall    // By node ID.
	failed   []string                // The nodes whose calls ended with no report.
	health   map[string]health.State // A node that is not healthy may answer a fence, and yet serve no read.
}

// evidence is what the replicas of one extent have said.
type evidence struct {
	reports []stream.FenceReport
	from    []string // The node of each report.
	sealed  bool     // It is fenced again because its tail has not been copied.
}

type fenceCall struct {
	node       rpc.Node
	extents    []stream.ExtentID
	responsive bool // It is not known to be stalled or dead.
}

type fenceAnswer struct {
	node    string
	reports []stream.FenceReport
}

// fence makes one call to each node of the extents, and returns when more
// answers are not worth the wait.
func (sl *sealer) fence(ctx context.Context, extents []stream.Extent) *fencing {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := sl.newFencing(extents)
	answers := make(chan fenceAnswer, len(f.pending))
	for id, call := range f.pending {
		go func() {
			request := stream.FenceRequest{Manager: sl.term.Epoch(), Extents: call.extents}
			reports, err := stream.Fence.CallWithin(ctx, fenceTimeout, call.node.Peer(sl.endpoint), request)
			if err != nil {
				sl.log.Debug("a fence went unanswered", "node", id, "error", err)
				reports = nil
			}
			answers <- fenceAnswer{id, reports}
		}()
	}
	var graceOver <-chan time.Time
	running := fenceTimeout
	for len(f.pending) > 0 {
		select {
		case answer := <-answers:
			f.note(answer)
		case <-graceOver:
			return f
		}
		grace := f.grace()
		if grace == 0 {
			break
		}
		if grace != running && grace < fenceTimeout {
			running, graceOver = grace, time.After(grace)
		}
	}
	return f
}

func (sl *sealer) newFencing(extents []stream.Extent) *fencing {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	f := &fencing{extents: extents, evidence: map[stream.ExtentID]*evidence{}, pending: map[string]fenceCall{}, health: map[string]health.State{}}
	for _, e := range extents {
		f.evidence[e.ID] = &evidence{sealed: e.Sealed}
		recorded := sl.meta.extents[e.ID]
		for _, member := range e.Replicas {
			// A sealed extent is fenced to find a length that can be read.
			if n := sl.meta.nodesByID[member.ID]; !n.foreign && (!e.Sealed || recorded != nil && recorded.hasSayInTruncation(n)) {
				asked := append(f.pending[n.ID].extents, e.ID)
				f.pending[n.ID] = fenceCall{node: n.Node, extents: asked, responsive: n.state == liveness.Up}
				f.health[n.ID] = n.health
				if n.state != liveness.Up {
					f.health[n.ID] = health.Unreachable
				}
			}
		}
	}
	return f
}

func (f *fencing) note(answer fenceAnswer) {
	delete(f.pending, answer.node)
	for _, report := range answer.reports {
		e := f.evidence[report.Extent]
		if e == nil || slices.Contains(e.from, answer.node) {
			continue
		}
		e.reports, e.from = append(e.reports, report), append(e.from, answer.node)
	}
	if answer.reports == nil {
		f.failed = append(f.failed, answer.node)
	}
}

// silent lists the nodes that gave no report.
func (f *fencing) silent() []string { return append(slices.Sorted(maps.Keys(f.pending)), f.failed...) }

// grace is how much longer the calls that are pending deserve.
func (f *fencing) grace() (grace time.Duration) {
	for _, call := range f.pending {
		for _, id := range call.extents {
			switch r, ok := SealRule(f.evidence[id].reports); {
			case !ok:
				return fenceTimeout
			case !r.Certain, r.lone && f.health[call.node.ID] < health.FailSlow && (f.evidence[id].sealed || f.restsOnAiling(f.evidence[id], r.Length)):
				grace = uncertainGrace
			case call.responsive && (r.lone || len(f.evidence[id].reports) == 1):
				grace = max(grace, secondGrace)
			case call.responsive:
				grace = max(grace, thirdGrace)
			}
		}
	}
	return grace
}

// restsOnAiling reports whether no sound node is known to have so much of an extent.
func (f *fencing) restsOnAiling(heard *evidence, length int64) bool {
	for i, report := range heard.reports {
		if covers(report, length) && f.health[heard.from[i]] == health.Healthy {
			return false
		}
	}
	return true
}

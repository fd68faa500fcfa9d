package client

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
)

const (
	// A node that was late stays suspect for suspicionFactor times as long as it was late. So one
	// that goes on limping is tried, and felt, for only a small share of the time, and one that
	// hiccuped is soon used again. One that failed a write is suspect for maxSuspicion.
	suspicionFactor = 20
	maxSuspicion    = 10 * time.Second
	briefSuspicion  = time.Second

	// A suspicion that will soon be over is no reason to place an extent elsewhere.
	passingSuspicion = 250 * time.Millisecond

	// whileOverdue is the end of a suspicion that has none yet.
	whileOverdue = time.Duration(math.MaxInt64)
)

// suspicion is what this client's writers hold against one node. Times are as Client.uptime.
type suspicion struct {
	overdue atomic.Int32 // Calls that are late, and still unanswered.
	until   atomic.Int64
}

// end is when the node may be trusted again.
func (s *suspicion) end() time.Duration {
	if s.overdue.Load() > 0 {
		return whileOverdue
	}
	return time.Duration(s.until.Load())
}

func (s *suspicion) extendTo(until time.Duration) {
	for old := s.until.Load(); int64(until) > old && !s.until.CompareAndSwap(old, int64(until)); {
		old = s.until.Load()
	}
}

// answeredLate ends an overdue call.
func (s *suspicion) answeredLate(by, now time.Duration) {
	s.extendTo(now + min(suspicionFactor*by, maxSuspicion))
	s.overdue.Add(-1)
}

// blame follows a failed call. A replica that was closed may be no fault of its node, but as often
// the node has just restarted.
func (s *suspicion) blame(err error, now time.Duration) {
	if code := rpc.CodeOf(err); code == rpc.Fenced || code == rpc.NotFound || code == rpc.Stale {
		s.extendTo(now + briefSuspicion)
	} else {
		s.extendTo(now + maxSuspicion)
	}
}

// suspects has a suspicion for each node that this client has heard of.
type suspects struct{ byNode sync.Map }

func (ss *suspects) of(node string) *suspicion {
	s, ok := ss.byNode.Load(node)
	if !ok {
		s, _ = ss.byNode.LoadOrStore(node, new(suspicion))
	}
	return s.(*suspicion)
}

// avoided lists the nodes that should get no new extents.
func (ss *suspects) avoided(now time.Duration) (nodes []string) {
	for node, s := range ss.byNode.Range {
		if s.(*suspicion).end() > now+passingSuspicion {
			nodes = append(nodes, node.(string))
		}
	}
	slices.Sort(nodes)
	return nodes
}

// suspectUntil is when all of an extent's nodes may be trusted again.
func (l *location) suspectUntil() (until time.Duration) {
	for _, replica := range l.replicas {
		until = max(until, replica.suspicion.end())
	}
	return until
}

// overdueNodes lists those of an extent's nodes that somebody is still waiting for.
func (l *location) overdueNodes() (nodes []string) {
	for _, replica := range l.replicas {
		if replica.suspicion.end() == whileOverdue {
			nodes = append(nodes, replica.node)
		}
	}
	return nodes
}

// leastSuspect returns the first extent with no suspect node, or else the one that will soonest
// have none. There must be at least one.
func leastSuspect[Extent interface{ suspectUntil() time.Duration }](extents []Extent, now time.Duration) (best Extent, until time.Duration) {
	for i, extent := range extents {
		if end := extent.suspectUntil(); i == 0 || end < until {
			best, until = extent, end
		}
		if until <= now {
			break
		}
	}
	return best, until
}

func mostSuspect[Extent interface{ suspectUntil() time.Duration }](extents []Extent) Extent {
	return slices.MaxFunc(extents, func(a, b Extent) int { return cmp.Compare(a.suspectUntil(), b.suspectUntil()) })
}

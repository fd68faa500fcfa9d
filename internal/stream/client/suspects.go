package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"strake/internal/health"
	"strake/internal/rpc"
)

const (
	// briefEjection follows a failure that may be no fault of the node.
	briefEjection = time.Second

	// An ejection that will soon be over is no reason to place an extent elsewhere.
	passingEjection = 250 * time.Millisecond
)

// blame follows a failed append. A replica that was closed may be no fault of its node, but as often
// the node has just restarted.
func (r replica) blame(err error) {
	if code := rpc.CodeOf(err); code == rpc.Fenced || code == rpc.NotFound || code == rpc.Stale {
		r.health.Eject(health.Append, briefEjection)
	} else {
		r.health.Eject(health.Append, health.MaxEjection)
	}
}

// suspects finds the health of each node that this client has heard of by its ID, as the manager names it.
type suspects struct{ byNode sync.Map }

// ejectSilent follows the manager's word that a node has not answered it.
func (ss *suspects) ejectSilent(node string) {
	if peer, known := ss.byNode.Load(node); known {
		peer.(*health.Peer).Eject(health.Append, briefEjection)
		peer.(*health.Peer).Eject(health.Read, briefEjection)
	}
}

// avoided lists the nodes that should get no new extents.
func (ss *suspects) avoided(now time.Duration) (nodes []string) {
	for node, peer := range ss.byNode.Range {
		if peer.(*health.Peer).AvoidedUntil(health.Append) > now+passingEjection {
			nodes = append(nodes, node.(string))
		}
	}
	slices.Sort(nodes)
	return nodes
}

// suspectUntil is when all of an extent's nodes may be trusted again.
func (l *location) suspectUntil() (until time.Duration) {
	for _, replica := range l.replicas {
		until = max(until, replica.health.AvoidedUntil(health.Append))
	}
	return until
}

// answersPromptly reports whether all of an extent's nodes are sound at present, though some may be avoided for having been late.
func (l *location) answersPromptly(now time.Duration) bool {
	return l.suspectUntil() <= now+health.MaxEjection
}

// overdueNodes lists those of an extent's nodes that somebody is still waiting for.
func (l *location) overdueNodes() (nodes []string) {
	for _, replica := range l.replicas {
		if replica.health.AvoidedUntil(health.Append) >= health.WhileOverdue {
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

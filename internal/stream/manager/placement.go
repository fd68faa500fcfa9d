package manager

import (
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// objection is the sum of the reasons not to put a replica on a node, one bit each. A higher bit
// outweighs all the lower ones together, so objections compare as numbers.
type objection uint16

const (
	nearlyFull objection = 1 << iota
	inReserve
	lacksHardDisk
	inRackKeptApart
	keptApart
	ejected
	avoided
	slow
	lastResort
	suspected
	ruledOut
)

// objectionTo gives the reasons that hold for any replica.
func objectionTo(n *node, now time.Duration) (o objection) {
	if !n.takesWrites() {
		return ruledOut
	}
	if n.state == liveness.Suspect {
		o |= suspected
	}
	if n.adminState != stream.Serving || n.exhausted() {
		o |= lastResort
	}
	if n.health > health.Recovering {
		o |= slow
	}
	if now < n.ejectedUntil || n.health == health.Recovering {
		o |= ejected
	}
	if n.full() {
		o |= inReserve
	}
	return o
}

const (
	// sampleDraws is how many nodes pick tries before it looks at them all.
	sampleDraws = 16

	// idleLoad keeps a node's first few open extents from outweighing its free space.
	idleLoad = 4
)

// pick chooses among the nodes with the least objection to them, or returns nil.
// It takes the lighter of two, which evens out load without sending everything
// to a node that has just joined.
func pick(nodes []*node, object func(*node) objection, random *rand.Rand) *node {
	if len(nodes) > sampleDraws {
		var first *node
		for range sampleDraws {
			switch n := nodes[random.IntN(len(nodes))]; {
			case object(n) != 0:
			case first == nil:
				first = n
			default:
				return lighter(first, n)
			}
		}
	}
	var best []*node
	least := ruledOut - 1
	for _, n := range nodes {
		if o := object(n); o < least {
			least, best = o, append(best[:0], n)
		} else if o == least {
			best = append(best, n)
		}
	}
	if len(best) == 0 {
		return nil
	}
	return lighter(best[random.IntN(len(best))], best[random.IntN(len(best))])
}

// lighter is the node with fewer replicas being written for each free byte.
func lighter(a, b *node) *node {
	loadA := float64(a.openReplicas + int64(a.copiesIn) + idleLoad)
	loadB := float64(b.openReplicas + int64(b.copiesIn) + idleLoad)
	if a.freeBytes > 0 && b.freeBytes > 0 { // Neither is yet to be heard from.
		loadA, loadB = loadA/float64(a.freeBytes), loadB/float64(b.freeBytes)
	}
	if loadB < loadA {
		return b
	}
	return a
}

// racks is a few rack names.
type racks []string

func (r racks) has(rack string) bool { return slices.Contains(r, rack) }

func (r racks) with(rack string) racks {
	if r.has(rack) {
		return r
	}
	return append(r, rack)
}

// wishes is what a writer wants of a new extent's nodes.
type wishes struct {
	kind                 stream.Kind
	prefer, avoid, apart []*node
	strict               bool
	fromReserve          bool   // Its set may put blobs in the reserves.
	writer               string // The ID of its node, if that is known.
}

func (w wishes) lacksSpace(n *node) bool {
	return w.kind == stream.Blobs && n.full() && !(w.fromReserve && n.grantableBytes() > 0)
}

func (w wishes) objectionTo(n *node) (o objection) {
	if slices.Contains(w.avoid, n) {
		o |= avoided
	}
	for _, other := range w.apart {
		if other == n {
			o |= keptApart
		}
		if other.Rack == n.Rack {
			o |= inRackKeptApart
		}
	}
	return o
}

// unfitness is objectionTo, except that a writer's own node is not held to be slow. The writer shares that slowness
// wherever its replicas are, and a third copy over its link would add to it.
func (w wishes) unfitness(n *node, now time.Duration) objection {
	if n.ID == w.writer && n.health == health.FailSlow {
		return objectionTo(n, now) &^ slow
	}
	return objectionTo(n, now)
}

// refuses reports whether a strict writer would rather have no extent than one on these nodes.
func (w wishes) refuses(nodes []*node) bool {
	return w.strict && !slices.ContainsFunc(w.apart, func(n *node) bool { return !slices.Contains(nodes, n) })
}

// place chooses nodes for a new extent in as many further racks as taken lacks,
// or in fewer if it must. It passes over the nodes in tried.
func place(nodes []*node, w wishes, taken racks, tried []*node, now time.Duration, random *rand.Rand) (chosen []*node) {
	taken = slices.Clip(taken)
	unfit := func(n *node) objection {
		if taken.has(n.Rack) || slices.Contains(tried, n) || w.lacksSpace(n) {
			return ruledOut
		}
		return w.unfitness(n, now)
	}
	unwelcome := func(n *node) objection { return unfit(n) | w.objectionTo(n) }
	for len(taken) < stream.Replicas {
		var n *node
		if i := slices.IndexFunc(w.prefer, func(n *node) bool { return unfit(n) <= inReserve }); i >= 0 {
			n = w.prefer[i]
		} else {
			n = pick(nodes, unwelcome, random)
		}
		if n == nil {
			break
		}
		chosen, taken = append(chosen, n), append(taken, n.Rack)
	}
	return chosen
}

// mirrorNodes lists those that may hold the mirror. Slow and departing ones will do if the rest are in too few racks.
func (nt *nodeTracker) mirrorNodes() (members []rpc.Node) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	limit := slow
	if nt.meta.nodes.countRacks(func(n *node) bool { return objectionTo(n, nt.now) < limit }) < stream.Replicas {
		limit = suspected
	}
	for _, n := range nt.meta.nodes {
		if objectionTo(n, nt.now) < limit {
			members = append(members, n.Node)
		}
	}
	return members
}

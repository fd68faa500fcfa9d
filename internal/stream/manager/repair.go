package manager

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/health"
	"strake/internal/retry"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	maxCopiesPerNode = 3 // Into it, and again out of it.

	// A pass of planning gives up on a queue after this many extents that cannot
	// be copied at present, and passes are at least a pause apart.
	maxPlanningMisses = 128
	copyPlanningPause = 10 * time.Millisecond
)

// copyBackoff paces the attempts to copy one extent.
var copyBackoff = retry.Backoff{First: 500 * time.Millisecond, Limit: 32 * time.Second}

// repairer copies replicas, to restore redundancy and to balance the nodes (balance.go). The leadership's lock guards its fields.
type repairer struct {
	*leadership
	meta      *metadata
	assessor  *assessor
	copyEnded wait.Signal

	queues  [critical + 1][]*extent   // The extents to copy, by urgency.
	copying map[*extent]*node         // The target of each copy in flight. One copy of an extent is made at a time.
	retryAt map[*extent]time.Duration // When to try again each extent whose last copy failed.
	aging   aging

	// These are for Status.
	bytesCopied      int64
	bytesFetched     int64 // It counts copies as they go. Those that end first are the smallest, and so give no rate.
	lacksSpace       bool  // The last pass of planning left out an extent for lack of space.
	balanceBytesLeft int64
	rate             copyRate
}

func newRepairer(l *leadership, meta *metadata, a *assessor) *repairer {
	return &repairer{
		leadership: l, meta: meta, assessor: a, copyEnded: wait.NewSignal(), copying: map[*extent]*node{}, retryAt: map[*extent]time.Duration{},
	}
}

// copyTarget is the node to which the extent is being copied, or nil.
func (rp *repairer) copyTarget(e *extent) *node { return rp.copying[e] }

// noteFetched takes the bytes that a node has fetched for copies since its last heartbeat.
func (rp *repairer) noteFetched(bytes int64) { rp.bytesFetched += bytes }

// forget clears the failed copies of an extent that has been deleted or truncated.
func (rp *repairer) forget(e *extent) {
	e.failures = 0
	delete(rp.retryAt, e)
}

// queueRepair leaves any entry in a less urgent queue to be skipped later.
func (rp *repairer) queueRepair(e *extent, u urgency) {
	if u > e.queued {
		e.queued = u
		rp.queues[u] = append(rp.queues[u], e)
	}
}

func (rp *repairer) tickRepair(copyingFragments bool) {
	rp.rate.tick(rp.bytesFetched, len(rp.copying) > 0 || copyingFragments)
	rp.aging.advance(rp.now, rp.meta.ids.next)
	for _, e := range rp.due(rp.retryAt, math.MaxInt) {
		delete(rp.retryAt, e)
		rp.assessor.assess(e)
	}
}

// startCopies gives work to the nodes that are free for it, most urgent first. It reports whether there was any.
func (rp *repairer) startCopies() (waiting bool) {
	var targets []*node
	rp.lacksSpace = false
	for u := critical; u > needless; u-- {
		if len(rp.queues[u]) == 0 {
			rp.queues[u] = nil
			continue
		}
		if !waiting {
			waiting = true
			targets = slices.DeleteFunc(slices.Clone(rp.meta.nodes), func(n *node) bool { return !n.takesCopies() })
		}
		targets = rp.workThrough(u, targets)
	}
	return waiting
}

func (n *node) takesCopies() bool {
	return n.eligible() && n.reconciled && n.copiesIn < maxCopiesPerNode
}

// workThrough starts copies from one queue, and returns the targets that are still free.
func (rp *repairer) workThrough(u urgency, targets []*node) []*node {
	queue := &rp.queues[u]
	for left, misses := len(*queue), 0; left > 0 && misses < maxPlanningMisses && len(targets) > 0; left-- {
		e := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if e.queued != u {
			continue
		}
		e.queued = needless
		// Whatever ends one of these states assesses the extent again.
		_, resting := rp.retryAt[e]
		if e.deleted || !e.hasReplicas() || resting || rp.copying[e] != nil || !e.recoverable() {
			continue
		}
		if current := e.health().urgency(); current != u {
			rp.queueRepair(e, current)
			continue
		}
		plan, ok := rp.planRepair(e, targets)
		if !ok {
			rp.queueRepair(e, u)
			misses++
			continue
		}
		rp.startCopy(plan)
		if !plan.target.takesCopies() {
			targets = slices.DeleteFunc(targets, func(n *node) bool { return n == plan.target })
		}
	}
	return targets
}

// recoverable reports whether a copy could succeed. Two replicas that are
// damaged in different places make a whole one.
func (e *extent) recoverable() bool { return e.readable() || len(e.sources()) >= 2 }

// sources lists the replicas within reach: the whole ones on working disks first, and of those the least busy.
func (e *extent) sources() []*node {
	sources := slices.DeleteFunc(slices.Clone(e.nodes[:]), func(n *node) bool { return !n.reachable() })
	rank := func(n *node) int {
		if e.broken[e.slot(n)] || n.failed {
			return math.MaxInt
		}
		busy := n.copiesOut
		if n.health > health.Recovering { // Its round trips would set the pace of all the target's copies.
			busy = max(busy, maxCopiesPerNode-1)
		}
		return int(n.state)*maxCopiesPerNode + busy
	}
	slices.SortStableFunc(sources, func(a, b *node) int { return cmp.Compare(rank(a), rank(b)) })
	return sources
}

func (rp *repairer) planRepair(e *extent, targets []*node) (plan copyPlan, ok bool) {
	h, racks := e.health(), e.racks()
	plan = copyPlan{extent: e, sources: e.sources(), class: admission.Repair}
	if h.urgency() == critical {
		plan.class = admission.Bulk
	}
	if len(plan.sources) > 0 && plan.sources[0].copiesOut >= maxCopiesPerNode {
		return plan, false
	}
	site := siting{bytes: e.length, urgency: h.urgency(), hard: rp.meta.belongsOnHardDisks(e, rp.now), standsIn: h.urgency() == pressing && e.mayRecoverByItself()}
	plan.target = site.choose(rp.leadership, rp.meta.nodes, targets, func(n *node) bool {
		_, useful := h.victim(racks, n.Rack)
		return useful && !n.barred[e.id] && !n.mayHaveMore(e)
	})
	rp.lacksSpace = rp.lacksSpace || site.tooFull && plan.target == nil
	plan.hard = plan.target != nil && site.takesHardDisk(plan.target)
	return plan, plan.target != nil
}

// siting chooses where a repair is made.
type siting struct {
	bytes    int64
	urgency  urgency
	hard     bool // It belongs on a hard disk.
	standsIn bool // It is for a node that may come back, and so must leave headroom.
	frees    bool // It ends an overlap, which frees more than it takes.

	tooFull bool // Some node was ruled out for that.
}

func (s *siting) takesHardDisk(n *node) bool {
	return s.hard && n.hard.hasSpace(s.bytes) && s.urgency.mayFill(n.hard, s.bytes) && (!s.standsIn || n.hard.hasHeadroom(s.bytes))
}

// choose picks among the targets, which are the nodes that are free. What belongs on hard disks is far more than the SSDs
// could hold. So unless it is a last copy, it waits for any node that has room on those, and leaves the SSDs their headroom.
func (s *siting) choose(l *leadership, all nodeSet, targets []*node, useful func(*node) bool) *node {
	sparesSSDs := s.hard && s.urgency < critical
	target := pickTarget(targets, func(n *node) objection {
		switch {
		case !useful(n):
			return ruledOut
		case s.takesHardDisk(n):
			return objectionToHardCopy(n, s.bytes, l.now)
		}
		o := objectionToCopy(n, s.bytes, sparesSSDs || s.standsIn && !(s.frees && n.ssd().hasRoom(s.bytes)), l.now)
		if o == ruledOut || !s.urgency.mayFill(n.ssd(), s.bytes) {
			s.tooFull = true
			return ruledOut
		} else if s.hard {
			o |= lacksHardDisk
		}
		return o
	}, l.random)
	waitsFor := func(n *node) bool {
		return n.eligible() && objectionTo(n, l.now) < slow && s.takesHardDisk(n) && useful(n)
	}
	if target != nil && sparesSSDs && !s.takesHardDisk(target) && slices.ContainsFunc(all, waitsFor) {
		s.tooFull = false
		return nil
	}
	return target
}

// objectionToHardCopy is for a node whose hard disks have the space.
func objectionToHardCopy(n *node, bytes int64, now time.Duration) objection {
	o := objectionTo(n, now) &^ inReserve
	if !n.hard.hasHeadroom(bytes) {
		o |= nearlyFull
	}
	return o
}

// pickTarget is pick, but tries a few times for a node that is making no copy, since those of one disk share its pace.
func pickTarget(targets []*node, object func(*node) objection, random *rand.Rand) *node {
	const draws = 6
	best := pick(targets, object, random)
	for drawn := 1; drawn < draws && best != nil && best.copiesIn > 0; drawn++ {
		if other := pick(targets, object, random); other.copiesIn < best.copiesIn {
			best = other
		}
	}
	return best
}

// objectionToCopy rules out a node that takes copies only if it lacks the space.
func objectionToCopy(n *node, bytes int64, needsHeadroom bool, now time.Duration) objection {
	switch {
	case !n.ssd().hasSpace(bytes) || needsHeadroom && !n.ssd().hasHeadroom(bytes):
		return ruledOut
	case !n.ssd().hasHeadroom(bytes): // Even a last copy fills a node only if no other will do.
		return objectionTo(n, now) | nearlyFull
	}
	return objectionTo(n, now)
}

// mayFill keeps a copy that only empties a node out of its target's reserve, where it would stop writes and make nothing safer.
func (u urgency) mayFill(r room, bytes int64) bool {
	return u > orderly || bytes == 0 || r.hasRoom(bytes)
}

// adopt records a whole replica on n, if it is better than one on record. One that is found counts as on an SSD, which costs at most a copy.
func (rp *repairer) adopt(e *extent, n *node, hard bool) bool {
	slot, ok := e.health().victim(e.racks(), n.Rack)
	if ok {
		rp.replace(e, slot, n, hard)
	}
	return ok
}

// replace records a whole replica on n in place of another.
func (rp *repairer) replace(e *extent, slot int, n *node, hard bool) {
	if old := e.nodes[slot]; old != n || e.hard.has(slot) != hard {
		rp.meta.moveReplica(e, slot, n, hard)
		if old != n {
			old.discard(e.id, !e.broken[slot] && old.reconciled && !old.unsealed[e.id])
		}
		rp.term.Submit(e.op())
	}
	e.broken[slot] = false
	delete(n.damaged, e.id)
	delete(n.onLeavingDisk, e.id)
	n.touch(e.id)
	rp.assessor.assess(e)
}

func (rp *repairer) repairProgress() stream.RepairProgress {
	p := stream.RepairProgress{Copying: int64(len(rp.copying)), BytesLeft: rp.meta.bytesToCopy, BytesCopied: rp.bytesCopied, LacksSpace: rp.lacksSpace}
	if rp.rate.predicts(rp.meta.bytesToCopy) {
		p.BytesPerSecond = rp.rate.bytesPerSecond()
	}
	return p
}

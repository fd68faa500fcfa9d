package manager

import (
	"math"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/stream"
	"strake/internal/wait"
)

// fragmentRepairer makes again the fragments that are lost, and moves them for drains and for balance. It has queues
// of its own, so that fragments which lack a rack to go to cannot hold up replicas. The leadership's lock guards its fields.
type fragmentRepairer struct {
	*leadership
	meta      *metadata
	assessor  *assessor
	copyEnded wait.Signal

	queues  [critical + 1][]*extent   // The extents to mend, by urgency.
	copying map[*extent]*node         // The target of each copy in flight. One fragment of an extent is made at a time.
	retryAt map[*extent]time.Duration // When to try again each extent whose last copy failed.

	// These are for Status.
	bytesCopied  int64
	lacksSpace   bool
	failedProofs int64
}

func newFragmentRepairer(l *leadership, meta *metadata, a *assessor, copyEnded wait.Signal) *fragmentRepairer {
	return &fragmentRepairer{leadership: l, meta: meta, assessor: a, copyEnded: copyEnded, copying: map[*extent]*node{}, retryAt: map[*extent]time.Duration{}}
}

// queueRepair leaves any entry in a less urgent queue to be skipped later.
func (fr *fragmentRepairer) queueRepair(e *extent, u urgency) {
	if e.coding != nil && u > e.coding.queued {
		e.coding.queued = u
		fr.queues[u] = append(fr.queues[u], e)
	}
}

func (fr *fragmentRepairer) isWaiting() bool {
	return slices.ContainsFunc(fr.queues[:], func(queue []*extent) bool { return len(queue) > 0 })
}

func (fr *fragmentRepairer) queueRetries() {
	for _, e := range fr.due(fr.retryAt, math.MaxInt) {
		delete(fr.retryAt, e)
		fr.assessor.assess(e)
	}
}

// startCopies gives the work of one queue to the nodes that are free for it.
func (fr *fragmentRepairer) startCopies(u urgency) {
	queue := &fr.queues[u]
	if len(*queue) == 0 {
		*queue = nil
		return
	}
	targets := slices.DeleteFunc(slices.Clone(fr.meta.nodes), func(n *node) bool { return !n.takesCopies() })
	for left, misses := len(*queue), 0; left > 0 && misses < maxPlanningMisses && len(targets) > 0; left-- {
		e := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if e.coding == nil || e.coding.queued != u {
			continue
		}
		e.coding.queued = needless
		// Whatever ends one of these states assesses the extent again.
		_, resting := fr.retryAt[e]
		if e.deleted || resting || fr.copying[e] != nil {
			continue
		}
		if current := e.coding.health().urgency(); current != u {
			fr.queueRepair(e, current)
		} else if !fr.recoverable(e) {
			misses++
		} else if plan, ok := fr.planRepair(e, targets); ok {
			fr.start(plan)
			targets = slices.DeleteFunc(targets, func(n *node) bool { return n == plan.target && !n.takesCopies() })
		} else {
			fr.queueRepair(e, u)
			misses++
		}
	}
}

// recoverable reports whether a copy could succeed. Fragments that are damaged in different places make a whole one.
func (fr *fragmentRepairer) recoverable(e *extent) bool {
	return e.coding.count(e.coding.isReachable) >= e.coding.code.DataFragments() || len(fr.wholeReplicas(e)) > 0
}

// wholeReplicas lists the nodes that have one, on record or not. An old disk may have brought back one that was deleted.
func (fr *fragmentRepairer) wholeReplicas(e *extent) (nodes []*node) {
	for _, n := range fr.meta.nodes {
		if slot := e.slot(n); n.reachable() && (slot >= 0 && !e.broken[slot] || n.unwanted[e.id]) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (fr *fragmentRepairer) planRepair(e *extent, targets []*node) (plan fragmentPlan, ok bool) {
	c := e.coding
	h := c.health()
	plan = fragmentPlan{extent: e, coding: c, class: admission.Repair}
	if h.missing >= c.code.ParityFragments()-1 {
		plan.class = admission.Bulk
	}
	site := siting{
		bytes: e.fragmentBytes(), urgency: h.urgency(), hard: fr.meta.belongsOnHardDisks(e, fr.now),
		standsIn: h.urgency() == pressing && c.mayRecoverByItself(), frees: e.hasReplicas(),
	}
	plan.target = site.choose(fr.leadership, fr.meta.nodes, targets, func(n *node) bool {
		index, useful := c.victim(h, n.Rack)
		return useful && !n.barred[e.fragmentID(index)]
	})
	if plan.target == nil {
		fr.lacksSpace = fr.lacksSpace || site.tooFull
		return plan, false
	}
	plan.hard = site.takesHardDisk(plan.target)
	plan.index, _ = c.victim(h, plan.target.Rack)
	return plan, true
}

// offer follows the finding of a whole fragment that is not on record. If it is better than the one that is, its digest is checked.
func (fr *fragmentRepairer) offer(e *extent, index int, n *node) {
	plan := fragmentPlan{extent: e, coding: e.coding, index: index, target: n, adopts: true}
	if fr.copying[e] == nil && n.copiesIn < maxCopiesPerNode && plan.improves() {
		fr.start(plan)
	}
}

// balance moves a fragment to a needy node as often as the donors hold fragments, and leaves the other turns to replicas.
func (fr *fragmentRepairer) balance(meanFill float64) {
	for _, target := range fr.meta.nodes {
		if target.takesMove(fr.now) {
			fr.moveTo(target, meanFill)
		}
	}
}

func (fr *fragmentRepairer) moveTo(target *node, meanFill float64) {
	for range balanceDraws {
		donor := fr.meta.nodes[fr.random.IntN(len(fr.meta.nodes))]
		if len(donor.fragments) == 0 || donor.copiesOut > 0 {
			continue
		}
		id := donor.fragments[fr.random.IntN(len(donor.fragments))]
		_, index, _ := id.Fragment()
		e := fr.meta.extents[id.Whole()]
		_, resting := fr.retryAt[e]
		movable := e.listings > 0 && !e.isOnHardDisks() && !resting && fr.copying[e] == nil && e.coding.secure(fr.now) && e.coding.inRack(target.Rack, index) < 0
		if movable && !target.barred[id] && target.ssd().hasSpace(e.fragmentBytes()) && worthMoving(e.fragmentBytes(), donor.fill(onSSDs), target.fill(onSSDs), meanFill) {
			if fr.random.IntN(donor.holdings()) < len(donor.fragments) {
				fr.start(fragmentPlan{extent: e, coding: e.coding, index: index, target: target, donor: donor, class: admission.Compaction})
			}
			return
		}
	}
}

// addProgress adds the repair of fragments to that of replicas.
func (fr *fragmentRepairer) addProgress(p stream.RepairProgress) stream.RepairProgress {
	p.Copying += int64(len(fr.copying))
	p.BytesCopied += fr.bytesCopied
	p.LacksSpace = p.LacksSpace || fr.lacksSpace
	p.LacksRacks = fr.isWaiting() && fr.meta.nodes.countAllRacks((*node).eligible) < fr.meta.widestCode().Width()
	return p
}

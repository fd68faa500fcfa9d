package manager

import (
	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/stream"
)

// nodeTracker follows the nodes: it takes their heartbeats (heartbeat.go) and an operator's orders (operator.go),
// and works out the condition of each. The leadership's lock guards its fields.
type nodeTracker struct {
	*leadership
	meta     *metadata
	assessor *assessor
	detector *health.Detector

	liveness *liveness.Tracker[*node]

	respelledRacks []string // Those whose refusal has been announced.
}

func newNodeTracker(l *leadership, meta *metadata, a *assessor, detector *health.Detector) *nodeTracker {
	return &nodeTracker{leadership: l, meta: meta, assessor: a, detector: detector, liveness: liveness.New[*node](livenessLimits)}
}

func (nt *nodeTracker) addNode(n *node) {
	nt.meta.insertNode(n)
	nt.liveness.Expect(n)
	n.condition = nt.conditionOf(n)
}

// store records a change to a node. That of a node which has not been admitted is left for its admission.
func (nt *nodeTracker) store(n *node) {
	if n.admitted {
		nt.term.Submit(n.op())
	}
}

func (nt *nodeTracker) assign(n *node, adminState stream.AdminState) {
	n.adminState, n.drainedIncarnation = adminState, n.incarnation
	if adminState != stream.Draining {
		n.announcedAbsence = 0
	}
	nt.store(n)
	nt.assessor.assessReplicas(n)
	nt.announce("node %s is %v", n.ID, adminState)
}

// review brings a node's condition, and with it the health of its extents, up
// to date with what is known of it.
func (nt *nodeTracker) review(n *node) {
	n.shutOut = nt.shutOut(n.ID)
	if n.staying() && n.shutOut { // It was undrained just then, or the record has gone back.
		nt.assign(n, stream.Leaving)
	}
	wasState, wasCondition := n.state, n.condition
	status := nt.detector.StatusOn(n.Node)
	n.state, n.health = presence(nt.liveness.State(n), status), status.StateForData()
	n.unheard = nt.liveness.State(n) == liveness.Down
	if !n.present() && wasCondition > away {
		n.absentSince = nt.now
		n.callOffErrands()
		n.forgetCommands()
	}
	n.condition = nt.conditionOf(n)

	wentOrCame := (wasState == liveness.Down) != (n.state == liveness.Down)
	switch {
	case wentOrCame && n.state != liveness.Down:
		nt.announce("node %s is back", n.ID)
	case wentOrCame && n.adminState != stream.Removed:
		nt.announce("node %s in rack %s is down", n.ID, n.Rack)
	case n.condition == gone && wasCondition != gone && n.holdings() > 0:
		nt.announce("repairing the %d replicas of node %s", n.holdings(), n.ID)
	case n.beingRepaired && n.holdings() == 0:
		nt.announce("repair has finished: every replica of node %s has been replaced", n.ID)
	}
	n.beingRepaired = n.condition == gone && n.holdings() > 0
	if wentOrCame || n.condition != wasCondition {
		nt.assessor.assessReplicas(n)
	}
	if emptied := n.holdings() == 0; n.adminState == stream.Leaving && emptied {
		nt.assign(n, stream.Removed)
	} else if n.adminState == stream.Removed && !emptied { // An allocation or a copy was in flight.
		nt.assign(n, stream.Leaving)
	}
}

func (nt *nodeTracker) reviewAll() {
	for _, n := range nt.meta.nodes {
		nt.review(n)
	}
}

// presence takes a node that its callers cannot reach for one whose heartbeats stopped at that moment,
// except that it is suspect at once. One that only the manager does not hear is no worse than suspect.
func presence(byHeartbeats liveness.State, status health.Status) liveness.State {
	switch {
	case status.State != health.Unreachable && status.ReachableByPeers:
		return min(byHeartbeats, liveness.Suspect)
	case status.State != health.Unreachable:
		return byHeartbeats
	case status.For >= livenessLimits.DownAfter:
		return liveness.Down
	}
	return max(byHeartbeats, liveness.Suspect)
}

func (nt *nodeTracker) conditionOf(n *node) condition {
	switch {
	case n.present() && n.staying():
		return sound
	case n.present():
		return leaving
	case n.staying() && nt.now-n.absentSince < n.repairDelay():
		return away
	}
	return gone
}

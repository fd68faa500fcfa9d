package router

import (
	"sync/atomic"
	"time"

	"strake/internal/buffer"
	"strake/internal/loop"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wait"
)

// A read must hear, after it was invoked, from every node that a takeover might have fenced. The router asks
// those nodes for their stamps beside the read, so that costs no time. This file drives package stamps.

var errUnconfirmed = rpc.Errorf(rpc.Unavailable, "the replicas of the range's log have not confirmed its owner")

// replicaGroup is the nodes that an owner has said to ask. It never changes.
type replicaGroup struct {
	name  stamps.Group
	nodes []*replicaNode
}

// replicaNode is an extent node. All routes share it.
type replicaNode struct {
	peer *rpc.Peer

	mu       wait.SpinMutex
	standing stamps.Node
}

func (n *replicaNode) update(change func(*stamps.Node)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.standing)
}

// canRelyOn reports whether a read should ask all the group's nodes. It probes those that are due.
func (r *Router) canRelyOn(g *replicaGroup, now time.Duration) bool {
	all := true
	for _, node := range g.nodes {
		var plan stamps.Plan
		node.update(func(n *stamps.Node) { plan = n.Plan(now) })
		if plan == stamps.Probe {
			node.peer.SendShared(stream.ReadStamp, func(_ rpc.Reply, err error) {
				node.update(func(n *stamps.Node) { n.Answered(err != nil, time.Since(r.started)) })
			})
		}
		all = all && plan == stamps.Rely
	}
	return all
}

// learnReplicas takes the nodes that a route's owner has named. A program that only calls asks none of them,
// since their answers would bring it no clocks, and so not show that the owner had been paused.
func (r *Router) learnReplicas(route *route, nodes []rpc.Node) {
	if len(nodes) == 0 || !r.config.Endpoint.IsNode() {
		route.replicas.Store(nil)
		return
	}
	g := &replicaGroup{}
	var ids []string
	for _, node := range nodes {
		n, known := r.replicaNodes.Load(node)
		if !known {
			n, _ = r.replicaNodes.LoadOrStore(node, &replicaNode{peer: node.Peer(r.config.Endpoint)})
		}
		ids, g.nodes = append(ids, node.ID), append(g.nodes, n.(*replicaNode))
	}
	g.name = stamps.GroupOf(ids)
	route.replicas.Store(g)
	r.canRelyOn(g, time.Since(r.started)) // So that the next read can.
}

// stampRound asks a group's nodes once for all the reads of a pass. It has the one timer for their stamps.
type stampRound struct {
	task    loop.Task
	group   *replicaGroup
	started time.Time // The router's. Times are counted from it.

	// closed is set before the first call leaves. No read may join afterwards, since a stamp from before it began proves nothing.
	closed atomic.Bool

	mu         wait.SpinMutex
	read       stamps.Read
	answered   [stream.Replicas]bool
	late       bool
	heardOwner bool
	kept       []*call // They have their owners' answers.
}

// joinRound returns nil if the owner is to confirm the read.
func (r *Router) joinRound(e *execution) *stampRound {
	g := e.route.replicas.Load()
	if g == nil || e.ownerConfirms {
		return nil
	}
	latest := &r.rounds[uint64(g.name)%uint64(len(r.rounds))]
	if s := latest.Load(); s != nil && s.group.name == g.name && !s.closed.Load() {
		return s
	}
	if !r.canRelyOn(g, e.uptime) {
		return nil
	}
	s := &stampRound{group: g, started: r.started, read: stamps.Begin(len(g.nodes), e.uptime)}
	s.task.Init(r.config.Endpoint.Loops(), loop.Commit, s)
	latest.Store(s)
	s.task.Wake()
	return s
}

// asked is zero for a nil round.
func (s *stampRound) asked() stamps.Group {
	if s == nil {
		return 0
	}
	return s.group.name
}

// Run implements loop.Runner. It first asks the nodes, and later looks whether they are late.
func (s *stampRound) Run(now time.Time) {
	if !s.closed.Swap(true) {
		for i, n := range s.group.nodes {
			n.peer.SendShared(stream.ReadStamp, func(reply rpc.Reply, _ error) { s.stamped(i, stamps.Parse(reply.Body), reply.Clock) })
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviewLocked(now.Sub(s.started))
}

func (s *stampRound) stamped(i int, stamp stamps.Stamp, clock time.Duration) {
	node, now := s.group.nodes[i], time.Since(s.started)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered[i] = true
	s.read.Stamped(stamp, clock)
	if !node.peer.Local() {
		s.read.Heard(now)
	}
	if s.late || stamp == 0 {
		node.update(func(n *stamps.Node) { n.Answered(stamp == 0, now) })
	}
	s.reviewLocked(now)
}

// keeps takes a call whose answer has just come, unless all the stamps are here. It gets lacksStamps once they are, or are late.
func (s *stampRound) keeps(c *call) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.read.Complete() {
		return false
	}
	now := time.Since(s.started)
	if c.remoteOwner && !s.heardOwner { // Later answers must not prolong the wait of the first.
		s.heardOwner = true
		s.read.Heard(now)
	}
	c.outcome.cameAt, s.kept = now, append(s.kept, c)
	s.reviewLocked(now)
	return true
}

// reviewLocked lets the calls go that it keeps, or else sets the timer for them.
func (s *stampRound) reviewLocked(now time.Duration) {
	if len(s.kept) == 0 {
		return
	}
	switch s.read.Decide(0, 0, now) { // Neither of these outcomes depends on an owner's proof.
	case stamps.Wait:
		s.task.WakeBy(s.started.Add(s.read.NextLook(now)))
		return
	case stamps.Late:
		s.late = true
		for i, node := range s.group.nodes {
			if !s.answered[i] {
				node.update(func(n *stamps.Node) { n.Late(now) })
			}
		}
	}
	s.task.StopTimer()
	for _, c := range s.kept {
		c.got(lacksStamps)
	}
	s.kept = nil
}

// confirms reports whether the stamps that have come bear an owner out. A nil round has none.
func (s *stampRound) confirms(c partition.Confirmation, now time.Duration) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.read.Decide(c.Proof, c.RanAt, now) == stamps.Accept
}

// confirmRead turns the reply of partition.Read into that of its command, or else into errUnconfirmed.
func (r *Router) confirmRead(c *call, e *execution, body []byte) outcome {
	c.awaitUntilOver(e, lacksStamps, nil)
	reply, refusal, confirmation, err := partition.ParseConfirmed(body)
	switch {
	case err != nil:
		return outcome{err: err}
	case confirmation.Proof == 0:
		r.ownerConfirmed.Add(1)
		r.learnReplicas(e.route, confirmation.Replicas)
	case !c.round.confirms(confirmation, e.uptime):
		buffer.Put(body)
		return outcome{err: errUnconfirmed}
	}
	if refusal != nil {
		return outcome{err: refusal.AsError()}
	}
	return outcome{answer: reply}
}

package health

import (
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/rpc"
)

const (
	// A node that has not reported for leaveAfter is no longer probed, and after forgetAfter it is forgotten.
	leaveAfter  = 5 * time.Second
	forgetAfter = time.Hour

	// It can count as reachable by its peers for this long. Meanwhile nobody would hear of a failure of its disks.
	maxConfirming = time.Minute

	maxNodes = 10_000
)

// cluster holds the evidence and gives the statuses. It does no I/O, and is told the time.
type cluster struct {
	nodes        map[string]*node // By address.
	ring         []*node          // Those that report, with the racks taking turns.
	machines     map[string]*machine
	standings    []standing
	edition      int64     // Of the standings. It begins at random, so that no two leaders have the same.
	spacing      int       // See advice.Spacing.
	saturatedAt  time.Time // When any node last said that it could not keep up.
	linkRate     linkRate
	lastEjection struct {
		at   time.Time
		rack string
	}
	changed         []*node    // Whose state has changed, until the caller takes them.
	changedMachines []*machine // Likewise, those that have begun or ceased to count as strained.
	alerts          []alert    // Until the caller sends them.
	hasNews         bool       // Some node has become overdue, or its strain has changed, until the caller takes note.
}

type node struct {
	member rpc.Node
	record
	evidence
	heardAt              time.Time // Zero if it has never reported.
	machine              *machine  // Nil until then.
	strain               Strain
	lost                 float64
	carried              int64 // See report.Carried.
	sustained            int64 // Its mean over some seconds.
	linkIsFull           bool
	servesClients        bool
	backlog              time.Duration
	overloaded           bool
	typical              time.Duration
	saturatedAt          time.Time                  // When it last said that it could not keep up.
	alertedAt            time.Time                  // When its watchers were last told to look closely.
	silentSince          time.Time                  // Zero unless callers in enough racks find it silent.
	wasSuspected         bool                       // Of fail-slow, when it was last evaluated.
	suspectedAt          time.Time                  // When it last was.
	falseAlarmAt         [Unreachable + 1]time.Time // When each fault last ended by itself.
	overdue              bool                       // See Status.Overdue.
	badLinks             map[*node]time.Time        // Since when it has been unable to use each.
	partiallyPartitioned bool                       // See Status.PartiallyPartitioned.
	place                int                        // In the ring, or -1.
}

func newCluster() *cluster {
	return &cluster{nodes: map[string]*node{}, machines: map[string]*machine{}, edition: 1 + rand.Int64N(1<<62)}
}

func (n *node) asObserver() observer { return observer{n.member.ID, n.member.Rack} }

func (n *node) isSaturated(now time.Time) bool { return now.Sub(n.saturatedAt) < congestedSilence }

func (n *node) isReporting(now time.Time) bool { return now.Sub(n.heardAt) <= reportLife }

func (n *node) isReachableByPeers(now time.Time) bool {
	return !n.isReporting(now) && now.Sub(n.heardAt) < maxConfirming && racksAgree(n.answering)
}

func (n *node) belongsInRing(now time.Time) bool {
	return now.Sub(n.heardAt) < leaveAfter || n.isReachableByPeers(now)
}

// node returns nil if the address is new and the cluster has too many.
func (c *cluster) node(addr string, now time.Time) *node {
	if c.nodes[addr] == nil && len(c.nodes) < maxNodes {
		c.nodes[addr] = &node{member: rpc.Node{Addr: addr}, record: record{since: now}, place: -1}
	}
	return c.nodes[addr]
}

// hear takes in a report, and evaluates the nodes that it concerns.
func (c *cluster) hear(r report, now time.Time) {
	from := c.node(r.From.Addr, now)
	if from == nil {
		return
	}
	if from.heardAt.IsZero() && r.Standing.State != Healthy && from.state == Healthy {
		c.set(from, record{state: Recovering, since: now, failures: r.Standing.Failures, seen: "it failed under the last leader"})
	}
	if from.heardAt.IsZero() {
		from.machine = c.machineOf(r.From.Addr, r.Machine, now)
	}
	from.sustained = sustain(from.sustained, min(from.carried, r.Carried), now.Sub(from.heardAt))
	c.linkRate.observe(from.sustained, r.Tested, now)
	from.member, from.heardAt, from.backlog, from.typical = r.From, now, r.Backlog, r.Typical
	from.overloaded, from.lost, from.carried, from.servesClients = r.Overloaded, r.Lost, r.Carried, r.ServesClients
	probed, answering, isolated := c.countFindings(from, r.Findings, now)
	if !isolated {
		from.isolatedSince = time.Time{}
	} else if from.isolatedSince.IsZero() {
		from.isolatedSince = now
	}
	// A caller is believed about one peer if at least half of its other peers answer it.
	credible := from.state < FailSlow && answering > 0 && 2*answering >= probed-1
	by := from.asObserver()
	for _, f := range r.Findings {
		if n := c.node(f.Addr, now); n != nil {
			if _, known := n.awaiting[by]; f.Late[Probe] || credible && !known && f.Reach >= overdue {
				c.alertWatchers(n, now)
			}
			if f.Late[Probe] {
				c.alertWatchers(from, now) // The fault may be at either end.
			}
			if f.Late[Append] && credible && n.syncPeriod(now) == 0 {
				c.summonTesters(n)
			}
			if !credible {
				f = finding{}
			} else if n.linkIsFull {
				f.Slow = nil
			}
			n.crowd = len(c.ring) / neighboursPerNode
			n.note(by, c.isNeighbour(from, n), f, now)
			c.evaluate(n, now)
		}
	}
	c.evaluate(from, now)
	c.noteLinks(from, r.Findings, now)
}

// countFindings counts a caller's findings about peers that are not known to be unreachable. The caller is
// isolated if most of those that still report, and more than one, do not answer it.
func (c *cluster) countFindings(from *node, findings []finding, now time.Time) (probed, answering int, isolated bool) {
	var alive, aliveButSilent int
	for _, f := range findings {
		n := c.nodes[f.Addr]
		if f.Reach == unprobed || n != nil && n.state == Unreachable {
			continue
		}
		if f.Reach != answers && n != nil && !c.isWithin(watchersPerNode, from, n) {
			continue // It was probed because it was late, so it is no fair sample of the caller's peers.
		}
		probed++
		if f.Reach == answers {
			answering++
		}
		if n != nil && n.isReporting(now) {
			alive++
			if f.Reach >= silent {
				aliveButSilent++
			}
		}
	}
	return probed, answering, aliveButSilent > 1 && 2*aliveButSilent > alive
}

// tick begins the next interval.
func (c *cluster) tick(now time.Time) {
	ringChanged := false
	for addr, n := range c.nodes {
		if now.Sub(n.heardAt) > forgetAfter && now.Sub(n.since) > forgetAfter {
			c.forget(addr, n)
		}
		n.age(now)
		ringChanged = ringChanged || (n.place >= 0) != n.belongsInRing(now)
	}
	if ringChanged {
		c.arrangeRing(now)
	}
	for _, n := range c.ring {
		c.evaluate(n, now)
	}
	c.judgeMachines(now)
	c.spaceProbes(now)
}

// forget also drops the node's machine, unless another node is known there.
func (c *cluster) forget(addr string, n *node) {
	n.record, n.strain = record{}, Unstrained
	c.publish(n)
	delete(c.nodes, addr)
	for _, other := range c.nodes {
		if other.machine == c.machines[MachineOf(addr)] {
			return
		}
	}
	delete(c.machines, MachineOf(addr))
}

func (c *cluster) evaluate(n *node, now time.Time) {
	n.linkIsFull = c.linkRate.isFilledBy(n.carried) && n.isReporting(now)
	diagnosis := n.weigh(now)
	n.followAlarms(now)
	if diagnosis.state > n.state && (c.isPremature(diagnosis.state, n, now) || c.isShared(diagnosis.state, n, now)) {
		diagnosis.state = Healthy
	}
	c.set(n, n.advance(diagnosis, n.suspicion(), n.isReporting(now), now))
	wasOverdue := n.overdue
	n.overdue = n.state < Unreachable && n.isAgreed(n.awaiting) && !n.isSaturated(now) && !c.isShortOfProcessors()
	c.hasNews = c.hasNews || n.overdue && !wasOverdue
}

// blame puts a healthy node on probation.
func (c *cluster) blame(addr, seen string, now time.Time) {
	if n := c.node(addr, now); n != nil && n.state == Healthy {
		c.set(n, n.markFailed(diagnosis{Recovering, seen}, now))
	}
}

func (c *cluster) set(n *node, next record) {
	was := n.state
	n.record = next
	if next.state == was {
		return
	}
	c.changed = append(c.changed, n)
	if was == Healthy && next.state >= FailSlow {
		c.lastEjection.at, c.lastEjection.rack = next.since, n.member.Rack
	}
	c.publish(n)
}

// publish brings the node's standing up to date.
func (c *cluster) publish(n *node) {
	c.edition++
	// Answers that are still being encoded have the old list, so it is not changed in place.
	c.standings = slices.DeleteFunc(slices.Clone(c.standings), func(s standing) bool { return s.Addr == n.member.Addr })
	if state := n.state.withStrain(n.strain); state != Healthy {
		c.standings = append(c.standings, standing{Addr: n.member.Addr, State: state, Failures: n.failures})
	}
}

func (n *node) status(now time.Time) Status {
	status := Status{
		Node: n.member, State: n.state, Seen: n.seen, For: now.Sub(n.since), Left: n.probationLeft(now),
		Failures: n.failures, Overdue: n.overdue, ReachableByPeers: n.isReachableByPeers(now),
		PartiallyPartitioned: n.partiallyPartitioned && n.isReporting(now), Strain: n.strain, LinkIsFull: n.linkIsFull,
	}
	if n.machine != nil {
		status.Stolen = n.machine.stolen
	}
	if n.strain != Unstrained && n.state == Healthy {
		status.Seen, status.Left, status.Failures = n.machine.seen, n.machine.Left, n.machine.Failures
	}
	return status
}

package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"strake/internal/coordinator"
)

const (
	// watchersPerNode is how many peers probe each node, and testersPerNode how many test its bandwidth and its disk.
	watchersPerNode = 4
	testersPerNode  = 2

	// A node that has not reported for leaveAfter is no longer probed, and after forgetAfter it is forgotten.
	leaveAfter  = 5 * time.Second
	forgetAfter = time.Hour

	// A node with this backlog answers several times later than it would.
	overloadedBacklog = 100 * time.Millisecond

	// A link that carries less than this is not busy, even if no other carries more.
	minBusyBytesPerSecond = 5 << 20

	// Tests of bandwidth are spaced out so that they cost what this many nodes under constant test would.
	// After trouble that was caused by full links, hundreds of them would keep the links full.
	maxTestedNodes = 4

	// When minFalseAlarms nodes have been silent only briefly within falseAlarmMemory, the network
	// or the processors are congested, and a silence must last for maxSilence more to be believed.
	minFalseAlarms   = 3
	falseAlarmMemory = 10 * time.Second

	// For catchUpTime after a node has lost its ranges, nodes in other racks are not charged with
	// slowness. They have inherited its work and its backlog, and to eject them would spread both further.
	catchUpTime = 10 * time.Second

	maxNodes = 10_000
)

// cluster holds the evidence and gives the verdicts. It does no I/O, and is told the time.
type cluster struct {
	nodes              map[string]*node // By address.
	ring               []*node          // Those that report, with the racks taking turns.
	standings          []standing
	mostBytesPerSecond int64 // Of any node.
	testSpacing        int   // By how much the periods of bandwidth tests are multiplied.
	lastEjection       struct {
		at   time.Time
		rack string
	}
	changed []*node // Whose state has changed, until the caller takes them.
}

type node struct {
	member coordinator.Member
	record
	evidence
	heardAt        time.Time // Zero if it has never reported.
	backlog        time.Duration
	typical        time.Duration
	bytesPerSecond int64
	silentSince    time.Time // Zero unless callers in enough racks find it silent.
	falseAlarmAt   time.Time // When such a silence last ended within maxSilence.
	place          int       // In the ring, or -1.
}

func newCluster() *cluster { return &cluster{nodes: map[string]*node{}, testSpacing: 1} }

func (n *node) isReporting(now time.Time) bool { return now.Sub(n.heardAt) <= findingLife }

// node returns nil if the address is new and there is no room for it.
func (c *cluster) node(addr string, now time.Time) *node {
	if c.nodes[addr] == nil && len(c.nodes) < maxNodes {
		c.nodes[addr] = &node{member: coordinator.Member{Addr: addr}, record: record{since: now}, place: -1}
	}
	return c.nodes[addr]
}

// hear takes in a report, and judges the nodes that it concerns.
func (c *cluster) hear(r report, now time.Time) {
	from := c.node(r.From.Addr, now)
	if from == nil {
		return
	}
	if from.heardAt.IsZero() && r.Standing.State != Healthy && from.state == Healthy {
		c.set(from, record{state: Recovering, since: now, failures: r.Standing.Failures, seen: "it failed under the last leader"})
	}
	from.member, from.heardAt, from.backlog, from.typical = r.From, now, r.Backlog, r.Typical
	from.bytesPerSecond = r.BytesPerSecond
	probed, answering, isolated := c.survey(r.Findings, now)
	if !isolated {
		from.isolatedSince = time.Time{}
	} else if from.isolatedSince.IsZero() {
		from.isolatedSince = now
	}
	// A caller is believed if at least half of the peers that it does not accuse in one finding answer it.
	credible := from.state < Limping && answering > 0 && 2*answering >= probed-1
	for _, f := range r.Findings {
		if n := c.node(f.Addr, now); n != nil {
			if !credible {
				f = finding{}
			}
			n.note(witness{r.From.ID, r.From.Rack}, f, now)
			c.judge(n, now)
		}
	}
	c.judge(from, now)
}

// survey counts a caller's findings about peers that are not known to be unreachable. The caller is
// isolated if most of those that still report, and more than one, do not answer it.
func (c *cluster) survey(findings []finding, now time.Time) (probed, answering int, isolated bool) {
	var alive, aliveButSilent int
	for _, f := range findings {
		n := c.nodes[f.Addr]
		if f.Reach == unprobed || n != nil && n.state == Unreachable {
			continue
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
			c.set(n, record{})
			delete(c.nodes, addr)
		}
		n.age(now)
		ringChanged = ringChanged || (n.place >= 0) != (now.Sub(n.heardAt) < leaveAfter)
	}
	if ringChanged {
		c.arrangeRing(now)
	}
	var tested float64
	c.mostBytesPerSecond = 0
	for _, n := range c.ring {
		c.mostBytesPerSecond = max(c.mostBytesPerSecond, n.bytesPerSecond)
		c.judge(n, now)
		if period := n.transferPeriod(now); period > 0 {
			tested += 1 / float64(period)
		}
	}
	c.testSpacing = max(1, int(math.Ceil(tested/maxTestedNodes)))
}

func (c *cluster) judge(n *node, now time.Time) {
	charge := n.weigh(now)
	n.followSilence(now)
	if charge.state > n.state && (c.isLikelyFalseAlarm(n, now) || c.isCatchingUp(charge.state, n, now) || c.isWidespread(charge.state, n, now)) {
		charge.state = Healthy
	}
	c.set(n, n.advance(charge, n.suspicion(), n.isReporting(now), now))
}

func (n *node) followSilence(now time.Time) {
	switch silent := n.isSilent(); {
	case silent && n.silentSince.IsZero():
		n.silentSince = now
	case !silent && !n.silentSince.IsZero():
		if now.Sub(n.silentSince) < maxSilence {
			n.falseAlarmAt = now
		}
		n.silentSince = time.Time{}
	}
}

// isLikelyFalseAlarm reports whether the accused has only just fallen silent, as several others have lately done and recovered.
// Too few are silent at any one time for isWidespread to see that. Each failover would add to the congestion.
func (c *cluster) isLikelyFalseAlarm(accused *node, now time.Time) bool {
	if accused.silentSince.IsZero() || now.Sub(accused.silentSince) >= maxSilence {
		return false
	}
	alarms := 0
	for _, n := range c.ring {
		if now.Sub(n.falseAlarmAt) < falseAlarmMemory {
			alarms++
		}
	}
	return alarms >= minFalseAlarms
}

func (c *cluster) isCatchingUp(trouble State, accused *node, now time.Time) bool {
	return trouble != Unreachable && now.Sub(c.lastEjection.at) < catchUpTime && c.lastEjection.rack != accused.member.Rack
}

// isWidespread reports whether too many nodes are in the same trouble as the accused for moving work
// to help: over a third of them if they are slow, and half if they report but cannot reach each other.
func (c *cluster) isWidespread(trouble State, accused *node, now time.Time) bool {
	reporting, troubled := 0, 0
	for _, n := range c.ring {
		if !n.isReporting(now) {
			continue
		}
		reporting++
		if n == accused || n.shares(trouble, accused) {
			troubled++
		}
	}
	if trouble == Unreachable {
		return troubled > 1 && 2*troubled >= reporting
	}
	return troubled > max(1, reporting/3)
}

// shares reports whether the node is in the same trouble as the accused. Where many neighbours are,
// no sound caller may be watching it, so it also counts if it finds its own calls as bad.
func (n *node) shares(trouble State, accused *node) bool {
	switch {
	case n.state == trouble || n.suspicion() == trouble:
		return true
	case trouble == Limping:
		return n.typical > accused.network.latest.Took/2
	}
	return trouble == Unreachable && !n.isolatedSince.IsZero()
}

// isOverloaded reports whether a quarter of the nodes, and more than one, have a long backlog.
func (c *cluster) isOverloaded() bool {
	overloaded := 0
	for _, n := range c.ring {
		if n.backlog >= overloadedBacklog {
			overloaded++
		}
	}
	return overloaded > 1 && 4*overloaded >= len(c.ring)
}

// blame puts a healthy node on probation.
func (c *cluster) blame(addr, seen string, now time.Time) {
	if n := c.node(addr, now); n != nil && n.state == Healthy {
		c.set(n, n.condemn(charge{Recovering, seen}, now))
	}
}

func (c *cluster) set(n *node, next record) {
	was := n.state
	if n.record = next; next.state == was {
		return
	}
	c.changed = append(c.changed, n)
	if was < Limping && next.state >= Limping {
		c.lastEjection.at, c.lastEjection.rack = next.since, n.member.Rack
	}
	// Answers that are still being encoded have the old list, so it is not changed in place.
	c.standings = slices.DeleteFunc(slices.Clone(c.standings), func(s standing) bool { return s.Addr == n.member.Addr })
	if next.state != Healthy {
		c.standings = append(c.standings, standing{Addr: n.member.Addr, State: next.state, Failures: next.failures})
	}
}

// arrangeRing orders the nodes so that each one's neighbours are in other racks, as far as can be.
func (c *cluster) arrangeRing(now time.Time) {
	c.ring = c.ring[:0]
	for _, n := range c.nodes {
		if n.place = -1; now.Sub(n.heardAt) < leaveAfter {
			c.ring = append(c.ring, n)
		}
	}
	slices.SortFunc(c.ring, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.member.Rack, b.member.Rack), cmp.Compare(a.member.Addr, b.member.Addr))
	})
	// Each rack is spread evenly around the ring, however unequal the racks are.
	size, counted, position := map[string]int{}, map[string]int{}, map[*node]float64{}
	for _, n := range c.ring {
		size[n.member.Rack]++
	}
	for _, n := range c.ring {
		position[n] = (float64(counted[n.member.Rack]) + 0.5) / float64(size[n.member.Rack])
		counted[n.member.Rack]++
	}
	slices.SortStableFunc(c.ring, func(a, b *node) int { return cmp.Compare(position[a], position[b]) })
	for i, n := range c.ring {
		n.place = i
	}
}

// advise has a node probe those that follow it in the ring.
func (c *cluster) advise(addr string, now time.Time) advice {
	a := advice{Standings: c.standings}
	watcher := c.nodes[addr]
	if watcher == nil || watcher.place < 0 {
		return a
	}
	for step := 1; step <= min(watchersPerNode, len(c.ring)-1); step++ {
		n := c.ring[(watcher.place+step)%len(c.ring)]
		given := assignment{Addr: n.member.Addr, Closely: n.state == Limping || n.network.intervals != 0}
		if step <= testersPerNode {
			given.Tests = c.testsFor(n, now)
		}
		a.Watch = append(a.Watch, given)
	}
	return a
}

func (c *cluster) testsFor(n *node, now time.Time) (periods [kindCount]uint8) {
	periods[Transfer] = uint8(min(int(n.transferPeriod(now))*c.testSpacing, math.MaxUint8))
	periods[Append] = n.testPeriod(Append, now)
	if n.state == SlowDisk {
		periods[Append] = 1
	}
	if c.isBusy(n) {
		periods[Transfer] = 0
	}
	return periods
}

func (n *node) transferPeriod(now time.Time) uint8 {
	if n.onTrial(now) {
		return 1
	}
	return n.testPeriod(Transfer, now)
}

// isBusy reports whether a node's link carries so much that a slow transfer would say nothing against it.
func (c *cluster) isBusy(n *node) bool {
	return n.bytesPerSecond > max(minBusyBytesPerSecond, c.mostBytesPerSecond/2)
}

func (n *node) verdict(now time.Time) Verdict {
	return Verdict{
		Node: n.member, State: n.state, Seen: n.seen, For: now.Sub(n.since), Left: n.probationLeft(now),
		SlowSince: n.network.since, Failures: n.failures,
	}
}

package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// watchersPerNode is how many peers probe each node, and testersPerNode how many test its disk.
	watchersPerNode = 4
	testersPerNode  = 2

	// A node's neighbours are those that precede it in the ring, its watchers first. In a large cluster some
	// two callers can always be found against a busy node, so the others' word counts for less.
	neighboursPerNode = 16

	// phasePerPlace is small enough for a node's watchers to take their turns at about even intervals.
	phasePerPlace = 2 * time.Millisecond
)

// arrangeRing orders the nodes so that each one's neighbours are in other racks, as far as can be.
func (c *cluster) arrangeRing(now time.Time) {
	c.ring = c.ring[:0]
	for _, n := range c.nodes {
		n.place = -1
		if n.belongsInRing(now) {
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

func (c *cluster) isNeighbour(from, of *node) bool { return c.isWithin(neighboursPerNode, from, of) }

// isWithin reports whether one node precedes another by at most so many places. It is true of a node that has yet to get its place.
func (c *cluster) isWithin(places int, from, of *node) bool {
	return from.place < 0 || of.place < 0 || (of.place-from.place+len(c.ring))%len(c.ring) <= places
}

// advise has a node probe those that follow it in the ring.
func (c *cluster) advise(r report, now time.Time) advice {
	a := advice{Nodes: len(c.ring), Edition: c.edition, Spacing: c.spacing}
	if r.Edition != c.edition {
		a.Standings = c.standings
	}
	watcher := c.nodes[r.From.Addr]
	if watcher == nil {
		return a
	}
	a.Machine, a.Unready = watcher.machine.machineRecord, watcher.machine.unready
	if watcher.place < 0 {
		return a
	}
	a.TestLink = c.shouldTestLink(watcher, r, now)
	a.Phase = phasePerPlace * time.Duration(min(watcher.place, len(c.ring)-watcher.place))
	for step := 1; step <= min(watchersPerNode, len(c.ring)-1); step++ {
		n := c.ring[(watcher.place+step)%len(c.ring)]
		given := assignment{Addr: n.member.Addr, Closely: n.isSuspect(now)}
		if step <= testersPerNode {
			given.Tests[Append] = n.syncPeriod(now)
		}
		a.Watch = append(a.Watch, given)
	}
	return a
}

func (n *node) isSuspect(now time.Time) bool {
	return n.state == FailSlow || n.network.intervals != 0 || now.Sub(n.slowAt[Probe]) < suspicionFor
}

// spaceProbes has the close watch of many nodes cost about what that of two does, since load
// is then the likeliest cause, and probes add to it. A node that says it is saturated counts for several.
func (c *cluster) spaceProbes(now time.Time) {
	const saturatedWeight = 4
	alerted := 0
	c.spacing = -1
	for _, n := range c.ring {
		if now.Sub(n.alertedAt) < suspicionFor {
			alerted++
		}
		if n.isSaturated(now) {
			c.spacing += saturatedWeight
		} else if n.network.count() > 0 { // One caller's word will not do, since a faulty caller suspects all its peers.
			c.spacing++
		}
	}
	// One fault has a node, its watchers and its own peers looked at. Far more than that are late after a pause that they have shared.
	const alertedByOneFault = 1 + 2*watchersPerNode
	c.spacing = max(0, c.spacing, alerted-2*alertedByOneFault)
}

// syncPeriod says how many intervals should pass between tests of a node's disk, or is 0 for none.
func (n *node) syncPeriod(now time.Time) uint8 {
	switch {
	case n.state == SlowDisk || now.Sub(n.slowAt[Append]) < trialTime:
		return 1
	case now.Sub(n.lateAt[Append]) < trialTime:
		return spotCheckIntervals
	}
	return 0
}

// watchersOf returns the nodes that are advised to probe n.
func (c *cluster) watchersOf(n *node) (watchers []*node) {
	for step := 1; n.place >= 0 && step <= min(watchersPerNode, len(c.ring)-1); step++ {
		watchers = append(watchers, c.ring[(n.place-step+len(c.ring))%len(c.ring)])
	}
	return watchers
}

// alert is an order to a watcher to look closely at a node. Both are addresses.
// With no subject it only has the watcher report, and so get new advice.
type alert struct{ watcher, subject string }

// alertWatchers follows anyone's word that a node is late, unless its watchers are looking closely already.
func (c *cluster) alertWatchers(n *node, now time.Time) {
	if n.state == Unreachable || now.Sub(n.alertedAt) < lookFor-interval {
		return
	}
	n.alertedAt = now
	for _, watcher := range c.watchersOf(n) {
		c.alerts = append(c.alerts, alert{watcher.member.Addr, n.member.Addr})
	}
}

// summonTesters spares the test of a node's disk the wait for its testers' next reports.
func (c *cluster) summonTesters(n *node) {
	watchers := c.watchersOf(n)
	for _, tester := range watchers[:min(testersPerNode, len(watchers))] {
		c.alerts = append(c.alerts, alert{watcher: tester.member.Addr})
	}
}

package health

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"
)

// A machine is strained while its host takes its processors, or one of its nodes is fail-slow for no reason of its own, and then
// for a probation. That is long, because a host takes little from a machine that has been emptied. See journal/strained-machines.md.
const (
	// A machine is starved once it loses starvedAbove of its time, and starvedBeyond more than the median machine.
	// Its probation passes only while it loses less than calmBelow, or no more than half of starvedBeyond above that median.
	starvedAbove, calmBelow, starvedBeyond = 0.25, 0.15, 0.15

	firstMachineProbation = time.Minute

	// A smaller loss only makes a machine a worse choice, if that is usually harmlessLoss more than the median machine's.
	harmlessLoss, usualWeight = 0.03, 1.0 / 120

	// At most one machine in strainedOneIn counts, since the others take on its work. Enough racks for a write always remain.
	strainedOneIn, minSoundRacks = 5, 3

	// The worst count. A fail-slow node ranks as the loss of slowSeverity, and a severity halves in about 30 s.
	slowSeverity, severityDecay = starvedAbove, 0.994

	// Each change of places moves a machine's ranges. So one that counts gives way only to
	// one that is losing displacingLoss of its time, and incumbency times as much as itself, or at which requests queue.
	displacingLoss, incumbency = 0.35, 1.5
)

// Strain says whether a node's machine is to be spared work.
type Strain uint8

// The numbers are part of the wire format.
const (
	Unstrained Strain = 0
	Strained   Strain = 1 // It gets no range or replica, and its busy ranges leave.
	Starved    Strain = 2 // Its host is taking its processors now, so no range can be the cause.
)

// MachineOf is the same for the addresses of nodes that share a machine.
func MachineOf(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		return host
	}
	return addr
}

// machineRecord is a machine's history. Its nodes keep a copy, from which a new leader takes it.
type machineRecord struct {
	Left     time.Duration `cbor:"Left"`     // Of its probation.
	Failures int           `cbor:"Failures"` // Since it was last sound for long.
	Severity float64       `cbor:"Severity"`
}

type machine struct {
	machineRecord
	seen      string
	usualLoss float64   // Over about half a minute.
	soundAt   time.Time // When its last probation ended.

	// These are as of the last interval.
	nodes         []*node
	lost          float64
	servesClients bool
	isSaturated   bool    // Some node of it has more work than it can do.
	stolen        float64 // See Status.Stolen.
	strain        Strain
	unready       bool // Its front-ends are to fail their readiness checks.
}

// machineOf makes a machine that is new to this leader from what one of its nodes remembers.
func (c *cluster) machineOf(addr string, remembered machineRecord, now time.Time) *machine {
	name := MachineOf(addr)
	if c.machines[name] == nil {
		c.machines[name] = &machine{soundAt: now}
	}
	m := c.machines[name]
	if remembered.Failures > m.Failures {
		m.machineRecord, m.seen = remembered, "it was strained under the last leader"
	}
	return m
}

// judgeMachines follows each interval.
func (c *cluster) judgeMachines(now time.Time) {
	machines := c.gatherMachines(now)
	losses, usualLosses := make([]float64, len(machines)), make([]float64, len(machines))
	for i, m := range machines {
		m.usualLoss += usualWeight * (m.lost - m.usualLoss)
		losses[i], usualLosses[i] = m.lost, m.usualLoss
	}
	typical, usual := lowerMedian(losses), lowerMedian(usualLosses)
	for _, m := range machines {
		m.advance(typical, now)
		m.stolen = max(0, m.usualLoss-usual-harmlessLoss)
		if m.Left > 0 { // It may be past the cap, and look sound for having been emptied.
			m.stolen = max(m.stolen, m.Severity, starvedAbove)
		}
	}
	slices.SortStableFunc(machines, func(a, b *machine) int { return cmp.Compare(b.rank(typical), a.rank(typical)) })

	soundInRack, frontends := map[string]int{}, 0
	for _, m := range machines {
		soundInRack[m.rack()]++
		if m.servesClients {
			frontends++
		}
	}
	room, roomForFrontends := len(machines)/strainedOneIn, frontends/strainedOneIn
	for _, m := range machines {
		strain := Unstrained
		if m.Left > 0 && room > 0 && (len(soundInRack) > minSoundRacks || soundInRack[m.rack()] > 1) {
			strain, room = Strained, room-1
			soundInRack[m.rack()]--
			if soundInRack[m.rack()] == 0 {
				delete(soundInRack, m.rack())
			}
			if m.isStarved(typical) {
				strain = Starved
			}
		}
		m.unready = strain != Unstrained && m.servesClients && roomForFrontends > 0
		if m.unready {
			roomForFrontends--
		}
		c.setStrain(m, strain)
	}
}

// gatherMachines returns those that have nodes in the ring, in its order.
func (c *cluster) gatherMachines(now time.Time) (machines []*machine) {
	for _, m := range c.machines {
		m.nodes, m.lost, m.servesClients, m.isSaturated = m.nodes[:0], 0, false, false
	}
	for _, n := range c.ring {
		m := n.machine
		if len(m.nodes) == 0 {
			machines = append(machines, m)
		}
		m.nodes, m.servesClients = append(m.nodes, n), m.servesClients || n.servesClients
		m.isSaturated = m.isSaturated || n.isSaturated(now)
		if n.isReporting(now) {
			m.lost = max(m.lost, n.lost)
		}
	}
	return machines
}

func (c *cluster) setStrain(m *machine, strain Strain) {
	if (strain == Unstrained) != (m.strain == Unstrained) {
		c.changedMachines = append(c.changedMachines, m)
	}
	m.strain = strain
	for _, n := range m.nodes {
		if n.strain != strain {
			n.strain, c.hasNews = strain, true
			c.publish(n)
		}
	}
}

func (m *machine) rack() string { return m.nodes[0].member.Rack }

func (m *machine) rank(typical float64) float64 {
	const tieBreak = 0.01
	switch {
	case m.isSaturated && m.isStarved(typical):
		return incumbency + m.lost
	case m.strain != Unstrained:
		return max(displacingLoss+tieBreak*m.Severity, incumbency*m.lost)
	}
	return max(m.lost, min(m.Severity, displacingLoss))
}

func (m *machine) isStarved(typical float64) bool {
	return m.lost > max(starvedAbove, typical+starvedBeyond)
}

// slowNode returns a node that is slow just now, though no node of the machine has more work than it can do.
func (m *machine) slowNode(now time.Time) *node {
	i := slices.IndexFunc(m.nodes, func(n *node) bool { return n.state == FailSlow && now.Sub(n.slowAt[Probe]) <= 2*interval })
	if i < 0 || m.isSaturated {
		return nil
	}
	return m.nodes[i]
}

// advance takes what the median machine loses.
func (m *machine) advance(typical float64, now time.Time) {
	m.Severity *= severityDecay
	switch slowNode := m.slowNode(now); {
	case m.isStarved(typical):
		m.fail(m.lost, fmt.Sprintf("its host took %.0f%% of its time", 100*m.lost))
	case slowNode != nil:
		m.fail(slowSeverity, "node "+slowNode.member.ID+" was limping there")
	case m.Left > 0 && m.lost >= max(calmBelow, typical+starvedBeyond/2):
		m.Left = probation(firstMachineProbation, m.Failures)
	case m.Left > 0:
		m.Left, m.soundAt = max(0, m.Left-interval), now
	case now.Sub(m.soundAt) >= maxProbation:
		m.machineRecord = machineRecord{}
	}
}

func (m *machine) fail(severity float64, seen string) {
	if m.Left == 0 {
		m.Failures++
	}
	if m.Left == 0 || severity > m.Severity {
		m.Severity, m.seen = severity, seen
	}
	m.Left = probation(firstMachineProbation, m.Failures)
}

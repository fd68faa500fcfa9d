package manager

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/partition/balancer"
)

// reconcile compares each range with what is known of its owner, and starts
// whatever would set it right. It keeps no memory of what it started before.
func (m *Manager) reconcile(now time.Time) {
	m.servers.reviewAll()
	conditions := m.failover.observe(m.streams.Writable(), now)
	if !m.streams.IsLatest() {
		return
	}
	indexes, reasons := m.failover.choose(conditions)
	if len(indexes) > 0 && (conditions.serversAreReturning || m.awaitsServers(conditions)) {
		indexes, reasons = m.failover.needingNoOtherServer(indexes, reasons, conditions)
	}
	if len(indexes) > 0 {
		m.failOver(indexes, reasons, now)
	}
	m.moveFromSlowOwners(conditions)
	m.nameSuccessors(conditions)
	if len(m.settings.Drains) > 0 {
		m.evacuate(now)
	}
}

// awaitsServers reports whether a new manager has yet to hear from servers that are probably well. The
// first few to find it would otherwise be given all the ranges of a rack that died with the last leader.
// A server takes a moment to find it, and may lose the heartbeat that was on its way to the last one.
// That moment counts from the first heartbeat, since all come late to a leader with slow links, and further apart.
func (m *Manager) awaitsServers(c clusterConditions) bool {
	unheard := func(s *server) bool { return s.beats == 0 && s.health != health.Unreachable }
	spread := 2*partition.HeartbeatInterval + min(m.firstHeard.Sub(m.began), partition.HeartbeatTimeout)
	return c.now.Sub(m.firstHeard) < spread && (!c.writable || slices.ContainsFunc(m.servers.all, unheard))
}

// failOver gives new owners to the ranges at the given indexes, all at once.
func (m *Manager) failOver(indexes []int, reasons []failoverReason, now time.Time) {
	for i, index := range indexes {
		if reasons[i].isSlowLiveOwner() {
			m.failover.countFailure(m.ranges.all[index], "a range of its made no progress", now)
		}
	}
	candidates := m.servers.candidates()
	if len(candidates) == 0 {
		return
	}
	chosen := balancer.Rehome(m.placement.snapshot(candidates, now), indexes)
	var all reassignment
	defer m.reassign(&all, now)
	for i, index := range indexes {
		r := m.ranges.all[index]
		from, to := r.owner, cmp.Or(r.successorAmong(candidates, now), m.failover.holderOf(r, now), candidates[chosen[i]])
		if m.failover.returnsToOwner(r, reasons[i]) {
			to = from
		}
		if reasons[i].isLetGo() {
			r.failures++
		}
		if reasons[i] == ownerDown {
			m.failover.lastFailover = now
			from.relieved++
		}
		r.PlacedByHand = r.PlacedByHand && to == from
		m.assign(&all, r, to)
		if from != nil {
			m.events.add(partition.Event{
				Kind: partition.EventFailover, Reason: string(reasons[i]), Server: from.member.ID,
				From: []partition.RangeID{r.ID}, To: []partition.Range{r.Range},
			})
		}
	}
}

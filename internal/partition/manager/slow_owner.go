package manager

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/retry"
	"strake/internal/wait"
)

// A slow server's ranges are moved, and nobody asks why it is slow: a wrong guess costs one short handover.
const (
	// A slow owner that is sealing a log is fenced after yieldTimeout with no progress, or after maxYieldTime in all.
	yieldTimeout, maxYieldTime = time.Second, 3 * time.Second

	// splitTimeout is how long a saturated server may be fail-slow while its load is being spread.
	splitTimeout = 5500 * time.Millisecond

	// A range with fewer requests a second than this may stay on a strained machine.
	busyRequests = 5

	// A range that has been moved for slowness may be the cause of it, so it rests before the next such move.
	firstRest, maxRest = 30 * time.Second, 16 * time.Minute

	// Each move begins the flush of a long log again, so that gets time to end.
	heavyLogRest = 2 * time.Minute
)

// slowMoves is a range's history of moves for slowness.
type slowMoves struct {
	count int // Of those that have followed each other closely.
	at    time.Time
	from  *server
	early bool // The last was made during a rest.
}

func (h slowMoves) rest() time.Duration {
	return retry.Backoff{First: firstRest, Limit: maxRest}.Pause(h.count - 1)
}

// allowAnother reports whether the range has rested. It need not if the server that it left has stayed slow without it.
func (h slowMoves) allowAnother(logBytes int64, now time.Time) bool {
	rested := now.Sub(h.at)
	if h.count == 0 || rested >= h.rest() && (logBytes < heavyLogBytes || rested >= heavyLogRest) {
		return true
	}
	return h.from.health == health.FailSlow && !h.from.failSlowSince.After(h.at) && rested >= saturationMemory
}

func (h slowMoves) plus(from *server, now time.Time) slowMoves {
	if h.count > 0 && now.Sub(h.at) >= 2*h.rest() {
		h.count = 0
	}
	return slowMoves{count: h.count + 1, at: now, from: from}
}

// leavesStrain reports whether the range is to leave a strained machine. Unless the host is the proven cause, the range may be,
// so it then rests as after any slow owner, and has time for a split. A node that is fail-slow itself goes by isSlow.
func (r *entry) leavesStrain(now time.Time) bool {
	if r.owner.strain == health.Unstrained || max(r.report.RequestsPerSecond, r.meter.Demand().Requests) < busyRequests {
		return false
	}
	return r.owner.strain == health.Starved || r.owner.health != health.FailSlow && r.hasRested(now) && !r.owner.saturation.hasRisen(now)
}

// hasFaultyOwner reports whether the owner is fail-slow though its link and its processors have room, so that the range need not rest.
// A link may carry less than its stated rate. So no range moves for this again and again.
func (r *entry) hasFaultyOwner(now time.Time) bool {
	const maxMoves = 4
	s := r.owner
	hasRoom := s.linkUse.HasRoom() && now.Sub(s.exhaustedAt) >= saturationMemory
	return s.health == health.FailSlow && hasRoom && r.slowMoves.count < maxMoves
}

// isSlow reports whether a server is to give up its ranges, though it runs.
func (s *server) isSlow(c clusterConditions) bool {
	if s.health != health.FailSlow {
		return s.saturation.hasFallen(c.now) && !c.manyQueue && c.severalMachines && !s.linkUse.IsFull()
	}
	slowFor := c.now.Sub(s.failSlowSince)
	if c.full && s.load >= busyLoad { // Any other server would probably be as slow.
		return slowFor >= firstRest
	}
	return !s.saturation.hasRisen(c.now) || slowFor >= splitTimeout
}

// hasCollapsed reports whether the range's requests queue at a fail-slow owner that serves far less than a server has lately
// served of it, or cannot keep up with its usual load. Too much load would not do that, so neither a rest nor a rise in its load keeps the range there.
func (r *entry) hasCollapsed(c clusterConditions) bool {
	if r.owner.health != health.FailSlow || c.manyQueue || c.full || r.slowMoves.early && r.report.LogBytes >= heavyLogBytes {
		return false
	}
	return min(r.queue.Standing, c.now.Sub(r.since)-warmUp) >= fallShowsFrom && (r.owner.saturation.served.isBelow(collapsedBelow, r.best) || r.lagsUnderUsualLoad())
}

// lagsUnderUsualLoad reports whether the range's backlog grows, though a server has lately kept up with as much as is offered.
// Dearer requests would look the same, so that does not cut two rests short in a row.
func (r *entry) lagsUnderUsualLoad() bool {
	part := r.queue.Served / r.queue.Offered
	return !r.slowMoves.early && part < laggingBelow && r.owner.saturation.served.isBelow(min(laggingBelow, risenAbove*part), r.carried)
}

// mayFinishSplit reports whether a slow owner gets more time for a split, since the surge would make the next owner as slow.
// An owner holds writes back while it flushes, which can look like a collapse. So that ends only a split during a rest, and only once.
func (r *entry) mayFinishSplit(c clusterConditions) bool {
	if c.now.Sub(r.surgeSplitAt) >= splitTimeout {
		return false
	}
	return !r.hasCollapsed(c) || r.slowMoves.early || r.hasRested(c.now)
}

func (r *entry) hasRested(now time.Time) bool {
	return r.slowMoves.allowAnother(r.report.LogBytes, now)
}

// mayHaveSlowedOwnerByOpening is true while a status that began during the range's replay may only be lingering.
func (r *entry) mayHaveSlowedOwnerByOpening(now time.Time) bool {
	slowSince := r.owner.failSlowSince
	return slowSince.After(r.assignedAt) && !slowSince.After(r.since) && now.Sub(r.since) < saturationMemory
}

// chooseMoves returns the indexes of the ranges that are to leave a slow owner now, and of those that may try another
// server for their queue. It interrupts a change that a slow owner is still preparing, which could take very long.
func (p *failoverPolicy) chooseMoves(c clusterConditions) (slow, unrelieved []int) {
	if !c.hasFitServer || c.now.Sub(c.lastOutage) < outageAftermath {
		return nil, nil
	}
	for i, r := range p.ranges.all {
		if r.state != partition.Serving || r.diagnose(c) != healthy || r.mayHaveSlowedOwnerByOpening(c.now) {
			continue
		}
		rested := r.hasRested(c.now)
		switch leaves := (rested || r.hasFaultyOwner(c.now)) && r.owner.isSlow(c) || r.hasCollapsed(c) || c.hasTrustedServer && r.leavesStrain(c.now); {
		case leaves && r.busy():
			if !r.isHurried && !r.mayFinishSplit(c) {
				r.interrupt(errors.New(reasonSlow))
			}
		case leaves:
			slow = append(slow, i)
		case rested && r.settled() && r.queue.Standing >= fallShowsFrom && !r.owner.linkUse.IsFull(): // Another link would be as full.
			unrelieved = append(unrelieved, i)
		}
	}
	return slow, unrelieved
}

const reasonSlow, reasonStrained = "its owner is limping", "its owner's machine is strained"

// soundCandidates leaves out the slow servers, and their neighbours on a machine unless no others are left.
func (t *serverTable) soundCandidates(c clusterConditions) []*server {
	ailing := map[string]bool{}
	for _, s := range t.all {
		ailing[s.machine()] = ailing[s.machine()] || s.isSlow(c) || s.strain != health.Unstrained
	}
	candidates := slices.DeleteFunc(t.candidates(), func(s *server) bool { return s.isSlow(c) || s.strain != health.Unstrained })
	if apart := slices.DeleteFunc(slices.Clone(candidates), func(s *server) bool { return ailing[s.machine()] }); len(apart) > 0 {
		return apart
	}
	return candidates
}

// moveFromSlowOwners starts the moves that the failover policy asks for, whether or not the balancer is on.
func (m *Manager) moveFromSlowOwners(c clusterConditions) {
	slow, unrelieved := m.failover.chooseMoves(c)
	if len(slow)+len(unrelieved) == 0 {
		return
	}
	if candidates := m.servers.soundCandidates(c); len(slow) > 0 && len(candidates) > 0 {
		for i, chosen := range m.placement.heirs(slow, candidates, c.now) {
			r, reason := m.ranges.all[slow[i]], reasonStrained
			if r.owner.strain == health.Unstrained || r.owner.health == health.FailSlow {
				reason, m.failover.lastFailover = reasonSlow, c.now
				m.Health.Blame(r.owner.member.Addr, "requests queued at it, and it served far fewer than it had")
			}
			r.owner.relieved++
			m.hurry(r, cmp.Or(m.failover.holderOf(r, c.now), candidates[chosen]), reason, c.now)
		}
	}
	if len(unrelieved) > 0 {
		servers, snapshot := m.placement.view(m.ranges.countByOwner(), c.now)
		for i, to := range balancer.Vacancies(snapshot, unrelieved) {
			m.hurry(m.ranges.all[i], servers[to], "requests queue at its server, and another may do better", c.now)
		}
	}
}

// heirs chooses among the candidates for the ranges at the given indexes. Those that stop
// at once are spread, so that their logs are replayed side by side.
func (p *placement) heirs(indexes []int, candidates []*server, now time.Time) []int {
	snapshot, numbers, owners := p.snapshot(candidates, now), numbered(p.servers.all), make([]int, len(indexes))
	for i, index := range indexes {
		r := p.ranges.all[index]
		if !r.servesWhileLeaving(now) {
			return balancer.Rehome(snapshot, indexes)
		}
		owners[i] = numbers[r.owner.member.ID]
	}
	return balancer.Replace(snapshot, indexes, owners)
}

// servesWhileLeaving is true if the owner's only trouble is its machine's strain, unless such a move has just failed.
func (r *entry) servesWhileLeaving(now time.Time) bool {
	onlyStrained := r.owner.strain == health.Strained && r.owner.health != health.FailSlow && r.queue.Standing == 0
	return (r.owner.strain == health.Starved || onlyStrained) && !now.Before(r.restUntil)
}

// hurry moves a range with no flush, and by a deadline.
func (m *Manager) hurry(r *entry, to *server, reason string, now time.Time) {
	r.isHurried = true
	if r.owner.strain != health.Starved { // The range may be the cause.
		rested := r.hasRested(now)
		r.slowMoves = r.slowMoves.plus(r.owner, now)
		if !rested { // It cannot go round, since it must be served well again before it cuts another rest short.
			r.slowMoves.early, r.best = true, throughput{}
		}
	}
	m.streams.Avoid(r.owner.member.ID)
	serves := r.servesWhileLeaving(now)
	if !serves {
		m.askToStandBy(r, to, now)
	}
	m.start(&change{kind: partition.EventMove, reason: reason, urgent: true, hurried: !serves, unflushed: serves, sources: []*entry{r}, parts: []part{{to, 1}}})
}

// watchYield calls giveUp if a hurried yield runs out of time before ctx ends. Locked takes the manager's lock.
func (r *entry) watchYield(ctx context.Context, locked func(func()), giveUp func()) {
	defer giveUp()
	for left := yieldTimeout; left > 0 && wait.Sleep(ctx, left) == nil; {
		locked(func() { left = min(yieldTimeout-r.withoutProgress(time.Now()), maxYieldTime-time.Since(r.since)) })
	}
}

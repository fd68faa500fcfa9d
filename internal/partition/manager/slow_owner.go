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

	// A range that serves fewer requests a second than this, and has no queue, may stay on a strained machine.
	busyRequests = 5

	// A range that has been moved for slowness may be the cause of it, so it rests before the next such move.
	firstRest, maxRest = 30 * time.Second, 16 * time.Minute

	// It need not rest while its owners' links and processors have room, until it has moved so often.
	maxMovesWithoutRest = 4

	// Each move begins the flush of a long log again, so that gets time to end.
	heavyLogRest = 2 * time.Minute
)

// slowMoves is a range's history of moves for slowness.
type slowMoves struct {
	count int // Of those that have followed each other closely.
	at    time.Time
}

func (h slowMoves) rest() time.Duration {
	return retry.Backoff{First: firstRest, Limit: maxRest}.Pause(h.count - 1)
}

// allowAnother reports whether the range has rested.
func (h slowMoves) allowAnother(logBytes int64, now time.Time) bool {
	rested := now.Sub(h.at)
	return h.count == 0 || rested >= h.rest() && (logBytes < heavyLogBytes || rested >= heavyLogRest)
}

func (h slowMoves) plus(now time.Time) slowMoves {
	if h.count > 0 && now.Sub(h.at) >= 2*h.rest() {
		h.count = 0
	}
	return slowMoves{count: h.count + 1, at: now}
}

// leavesStrain reports whether the range is to leave a strained machine. Unless the host is the proven cause, the range may be,
// so it then rests as after any slow owner, and has time for a split. A node that is fail-slow itself goes by isSlow.
func (r *entry) leavesStrain(now time.Time) bool {
	isBusy := max(r.report.RequestsPerSecond, r.meter.Demand().Requests) >= busyRequests || r.queue.Standing >= fallShowsFrom
	if r.owner.strain == health.Unstrained || !isBusy {
		return false
	}
	return r.owner.strain == health.Starved || r.owner.health != health.FailSlow && r.hasRested(now) && !r.owner.saturation.hasRisen(now)
}

// needsNoRest reports whether the owner's link and processors have room, so that the range is unlikely to be what slows it.
func (r *entry) needsNoRest(now time.Time) bool {
	s := r.owner
	return !s.linkIsFull && now.Sub(s.exhaustedAt) >= saturationMemory && r.slowMoves.count < maxMovesWithoutRest
}

// isSlow reports whether a server is to give up its ranges, though it runs.
func (s *server) isSlow(c clusterConditions) bool {
	if s.health != health.FailSlow {
		hasFallen := s.saturation.hasFallen(c.now) || c.heldUp[s.machine()] && s.saturation.standing > 0
		return hasFallen && !c.manyQueue && c.severalMachines && !s.linkIsFull
	}
	slowFor := c.now.Sub(s.failSlowSince)
	if c.full && s.load >= busyLoad { // Any other server would probably be as slow.
		return slowFor >= firstRest
	}
	return !s.saturation.hasRisen(c.now) || slowFor >= splitTimeout
}

// heldUpMachines finds those at which several nodes have queues, though none is asked for more than usual. Their
// ranges need not wait for their rates to show a fall, which takes a second and a loss of over half.
func heldUpMachines(owners map[*server]bool, now time.Time) map[string]bool {
	const least = fallShowsFrom / 2
	queues, hasRisen, heldUp := map[string]int{}, map[string]bool{}, map[string]bool{}
	for s := range owners {
		if machine := s.machine(); s.saturation.standing >= least && s.saturation.isQueueing(now) || s.saturation.hasRisen(now) {
			queues[machine]++
			hasRisen[machine] = hasRisen[machine] || s.saturation.hasRisen(now)
			heldUp[machine] = queues[machine] > 1 && !hasRisen[machine]
		}
	}
	return heldUp
}

// hasCollapsed reports whether the range's requests queue at an owner that serves far less than
// a server has lately served of it. Too much load would not do that, so a rise in its load does not keep the range there.
func (r *entry) hasCollapsed(now time.Time) bool {
	return min(r.queue.Standing, now.Sub(r.since)-warmUp) >= fallShowsFrom && r.owner.saturation.served.isBelow(collapsedBelow, r.best)
}

// mayFinishSplit reports whether a slow owner gets more time for a split, since the surge would make the next owner as slow.
// An owner holds writes back while it flushes, which can look like a collapse. So that ends only a split during a rest, and only once.
func (r *entry) mayFinishSplit(c clusterConditions) bool {
	return c.now.Sub(r.surgeSplitAt) < splitTimeout && (!r.hasCollapsed(c.now) || r.slowMoves.count > 1 || r.hasRested(c.now))
}

func (r *entry) hasRested(now time.Time) bool {
	return r.slowMoves.allowAnother(r.report.LogBytes, now)
}

// hasKeptUp reports whether the range has been served without a queue since its last move for slowness, and since its load last rose.
// So its last move helped, and a sound server can carry it.
func (r *entry) hasKeptUp() bool {
	return r.keptUpAt.After(r.slowMoves.at) && r.keptUpAt.After(r.risenAt)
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
		rested, needsNoRest := r.hasRested(c.now), r.needsNoRest(c.now)
		faulty := needsNoRest && r.owner.health == health.FailSlow
		switch leaves := (rested || needsNoRest) && r.owner.isSlow(c) || faulty && r.hasCollapsed(c.now) || c.hasTrustedServer && r.leavesStrain(c.now); {
		case leaves && r.busy():
			if !r.isHurried && !r.mayFinishSplit(c) {
				r.interrupt(errors.New(reasonSlow))
			}
		case leaves:
			slow = append(slow, i)
		case r.settled() && r.queue.Standing >= fallShowsFrom:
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
			m.hurry(r, cmp.Or(r.successorAmong(candidates, c.now), m.failover.holderOf(r, c.now), candidates[chosen]), reason, c.now)
		}
	}
	if len(unrelieved) > 0 {
		servers, snapshot := m.placement.view(m.ranges.countByOwner(), c.now)
		mayGuess := func(i int) bool { return m.ranges.all[i].hasRested(c.now) && !m.ranges.all[i].owner.linkIsFull } // Another link would be as full.
		for i, to := range balancer.Vacancies(snapshot, unrelieved, mayGuess) {
			r := m.ranges.all[i]
			m.hurry(r, cmp.Or(r.successorAmong(m.servers.soundCandidates(c), c.now), servers[to]), "requests queue at its server, and another may do better", c.now)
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
	m.Log.Info("a range is leaving a slow owner", "range", r.ID, "from", r.owner.member.ID, "to", to.member.ID, "held_for", now.Sub(r.since),
		"requests_per_second", int(r.report.RequestsPerSecond), "recent_peak", int(r.meter.RecentPeak()), "queued_for", r.queue.Standing, "log_bytes", r.report.LogBytes)
	r.isHurried = true
	if r.owner.strain != health.Starved { // The range may be the cause.
		r.slowMoves = r.slowMoves.plus(now)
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

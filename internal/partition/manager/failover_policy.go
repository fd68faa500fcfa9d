package manager

import (
	"errors"
	"slices"
	"time"

	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/retry"
)

const (
	// A range whose Opens keep failing waits longer each time, and longest while no
	// server could do better.
	firstRetryDelay  = 50 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
	outageRetryDelay = 3 * time.Second

	// outageAftermath is how long after an outage a failure is still put down to it.
	outageAftermath = time.Second

	// After a forced recovery every range needs a new owner. They take turns, since so many
	// takeovers at once would starve the managers of heartbeats, and all time out.
	maxRecoveringAtOnce = 512

	// A log of heavyLogBytes takes seconds to cross a narrow link.
	heavyLogBytes = 16 << 20

	// A server is given maxHeavyReplays such logs at once because it holds them, and more only
	// when another server has not read one in slowOpenAfter.
	maxHeavyReplays = 2
	slowOpenAfter   = 3 * time.Second
)

// failoverPolicy decides which ranges need a new owner. The manager's lock guards it.
type failoverPolicy struct {
	servers *serverTable
	ranges  *rangeMap

	lastOutage   time.Time // When ranges last had a reason to be stuck wherever they were.
	lastFailover time.Time // When a range last left an owner that was down or slow.
	throttle     failoverThrottle
	returns      returns
}

// returns follows the servers that come back after most were down. The first would otherwise be given every range.
type returns struct {
	up            int
	first, latest time.Time
}

// observe reports whether more are likely to be up in a moment.
func (r *returns) observe(up, all int, now time.Time) bool {
	const lull, longest = time.Second, 3 * time.Second
	if up > r.up {
		if 2*r.up < all && now.Sub(r.latest) >= lull && !r.latest.IsZero() {
			r.first = now
		}
		r.latest = now
	}
	r.up = up
	return up < all && now.Sub(r.latest) < lull && now.Sub(r.first) < longest
}

// choose returns the indexes of the ranges that are to be assigned again now, and the reason for each. It
// interrupts the operation of one that needs a new owner and is busy.
func (p *failoverPolicy) choose(conditions clusterConditions) (indexes []int, reasons []failoverReason) {
	now, busy := conditions.now, p.ranges.countBusy()
	for i, r := range p.ranges.all {
		reason := r.diagnose(conditions)
		if reason == healthy && p.isBetterOpenedElsewhere(r, now) {
			reason = logIsElsewhere
		}
		switch {
		case reason == healthy:
		case r.Epoch == 0 && !conditions.writable: // A new cluster that cannot take a write may be a few nodes of a real one that have forgotten it.
		case conditions.widespread && reason.isSlowLiveOwner() && !p.throttle.covers(r.owner, now):
		case reason == predatesRecovery && busy+len(indexes) >= maxRecoveringAtOnce:
		case r.busy():
			r.interrupt(errors.New(string(reason)))
		case now.Sub(r.failedAt) >= r.retryDelay(conditions):
			indexes, reasons = append(indexes, i), append(reasons, reason)
		}
	}
	return indexes, reasons
}

// needingNoOtherServer keeps the ranges that their owners have left unlisted and can open again.
func (p *failoverPolicy) needingNoOtherServer(indexes []int, reasons []failoverReason, c clusterConditions) (kept []int, why []failoverReason) {
	for i, index := range indexes {
		if r := p.ranges.all[index]; c.writable && r.unlisted && p.returnsToOwner(r, reasons[i]) {
			kept, why = append(kept, index), append(why, reasons[i])
		}
	}
	return kept, why
}

// returnsToOwner is for a range that its owner has merely let go of. After a restart of everything, this brings back the old balance.
func (p *failoverPolicy) returnsToOwner(r *entry, reason failoverReason) bool {
	return reason.isLetGo() && p.servers.isAvailable(r.owner) && r.failures == 0
}

func (r *entry) retryDelay(c clusterConditions) time.Duration {
	switch {
	case r.lost == "":
		return 0
	case c.lastOutage.Equal(c.now):
		return outageRetryDelay
	case r.failures <= 1:
		return 0
	}
	return retry.Backoff{First: firstRetryDelay, Limit: maxRetryDelay}.Pause(r.failures - 2)
}

// observe works out the cluster's conditions, and keeps the times that they depend on. Writable is as in Streams.
func (p *failoverPolicy) observe(writable bool, now time.Time) clusterConditions {
	owners, readOnly := map[*server]bool{}, map[*server]bool{}
	for _, r := range p.ranges.all {
		if r.owner != nil {
			owners[r.owner] = true
		}
		if r.state == partition.ReadOnly && !r.owner.partiallyPartitioned { // That says nothing of other servers.
			readOnly[r.owner] = true
		}
		if r.isStuck(now) {
			r.owner.stuckAt = now
		}
	}
	if !writable || (len(readOnly) > 1 && 2*len(readOnly) > len(owners)) {
		p.lastOutage = now
	}
	queueing := 0
	for s := range owners {
		if s.saturation.hasQueued(now) {
			queueing++
		}
	}
	expected := p.servers.where(func(s *server) bool { return !p.servers.hasLeft(s.member.ID) })
	return clusterConditions{
		serversAreReturning: p.returns.observe(len(p.servers.where((*server).isUp)), len(expected), now),
		now:                 now, writable: writable, lastOutage: p.lastOutage,
		hasFitServer: slices.ContainsFunc(p.servers.all, p.servers.isFit), hasTrustedServer: slices.ContainsFunc(p.servers.all, p.servers.isTrusted),
		widespread: isWidespread(owners, now, p.lastOutage), heldUp: heldUpMachines(owners, now),
		manyQueue: queueing > max(1, len(owners)/3), full: p.servers.detector.Full(),
		severalMachines: slices.ContainsFunc(p.servers.all, func(s *server) bool { return s.machine() != p.servers.all[0].machine() }),
	}
}

// countFailure notes that a range's owner could not serve it. The first failure
// in a row is held against the owner; later ones suggest that the range is at fault.
func (p *failoverPolicy) countFailure(r *entry, seen string, now time.Time) {
	r.failedAt = now
	if now.Sub(p.lastOutage) < outageAftermath {
		r.failures = max(r.failures, 2) // So that it is retried with a delay, and nobody is blamed.
		return
	}
	if r.failures == 0 {
		p.servers.detector.Blame(r.owner.member.Addr, seen)
		p.servers.review(r.owner)
	}
	r.failures++
}

// holderOf returns a server that could replay the range's long log from its own disk, or nil.
//
// A log is long only if links have seemed wide, and then any server can read it in time. So a holder that is on
// probation, or has its share of replays, is passed over until another server has proved too slow.
func (p *failoverPolicy) holderOf(r *entry, now time.Time) *server {
	if r.report.LogBytes < heavyLogBytes || r.failures > 1 { // The first failure may have been an open that was too far from the log.
		return nil
	}
	holders := p.servers.where(func(s *server) bool {
		if s == r.owner || !p.servers.isFit(s) || s.overdue || s.strain == health.Starved || !slices.Contains(r.report.LogHolders, s.member.ID) {
			return false
		}
		return r.isSlowToOpen(now) || p.servers.isTrusted(s) && p.countHeavyReplays(s, now) < maxHeavyReplays
	})
	if len(holders) == 0 {
		return nil
	}
	holders = slices.Concat(holders[int(r.ID)%len(holders):], holders) // Equals take turns.
	return slices.MinFunc(holders, func(a, b *server) int { return p.countHeavyReplays(a, now) - p.countHeavyReplays(b, now) })
}

// countHeavyReplays counts the ranges with long logs that s is taking over, or stands by for.
func (p *failoverPolicy) countHeavyReplays(s *server, now time.Time) (count int) {
	for _, r := range p.ranges.all {
		takesOver := r.owner == s && (r.state == partition.Opening || r.report.Assignment != r.Assignment())
		if r.report.LogBytes >= heavyLogBytes && (takesOver || r.hasSuccessor(now) && r.successor.server == s) {
			count++
		}
	}
	return count
}

func (r *entry) isSlowToOpen(now time.Time) bool {
	return r.state == partition.Opening && now.Sub(r.since) >= slowOpenAfter
}

// isBetterOpenedElsewhere is for a range that went to a server without its log, and is far from having read it.
func (p *failoverPolicy) isBetterOpenedElsewhere(r *entry, now time.Time) bool {
	return r.isSlowToOpen(now) && r.report.State == partition.Opening && p.holderOf(r, now) != nil
}

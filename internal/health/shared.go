package health

import (
	"slices"
	"time"
)

const (
	// A node with this backlog answers several times later than it would.
	overloadedBacklog = 100 * time.Millisecond

	// One with this backlog has lately had no processor to spare.
	saturatedBacklog = 5 * time.Millisecond

	// When minFalseAlarms nodes have been under the same suspicion only briefly within falseAlarmMemory, the
	// network or the processors are congested, and that fault must last longer to be believed.
	minFalseAlarms   = 3
	falseAlarmMemory = 10 * time.Second

	// For catchUpTime after a node has lost its ranges, slowness in other racks must last longer too.
	// Those nodes have inherited its work and its backlog.
	catchUpTime = 10 * time.Second

	// When minJittery nodes have been suspected of slowness within jitterMemory, that is the network's jitter. A node that
	// is not beyondJitter times as slow as the median one of those would probably hand its ranges to another like it.
	// So it is believed to be slow only once that has gone on for lastingJitter. A surge slows many nodes
	// too, and by far more, so nothing beyond maxJitter counts as jitter.
	minJittery    = 12
	jitterMemory  = time.Minute
	beyondJitter  = 3
	maxJitter     = 150 * time.Millisecond
	lastingJitter = 20 * time.Second

	// A silence that some watcher disputes must last this much longer, which lets lost packets be sent again.
	disputedSilence = 500 * time.Millisecond
)

// isShared reports whether a diagnosis had better be dropped, because the fault is not the subject's alone.
func (c *cluster) isShared(fault State, subject *node, now time.Time) bool {
	return fault != Unreachable && c.isShortOfProcessors() || c.isWidespread(fault, subject, now)
}

// followAlarms notes when a silence, or a suspicion of fail-slow, ends by itself.
func (n *node) followAlarms(now time.Time) {
	switch silent := n.isSilent(); {
	case silent && n.silentSince.IsZero():
		n.silentSince = now
	case !silent && !n.silentSince.IsZero():
		if now.Sub(n.silentSince) < maxSilence {
			n.falseAlarmAt[Unreachable] = now
		}
		n.silentSince = time.Time{}
	}
	suspected := n.suspicion() == FailSlow
	if n.wasSuspected && !suspected && n.state == Healthy {
		n.falseAlarmAt[FailSlow] = now
	}
	n.wasSuspected = suspected
	if suspected {
		n.suspectedAt = now
	}
}

// isPremature reports whether a fault has yet to last long enough to be believed. Refused connections are believed at once.
func (c *cluster) isPremature(fault State, subject *node, now time.Time) bool {
	switch {
	case fault == FailSlow && c.isWithinJitter(subject, now):
		return subject.network.count() < lastingIntervals || now.Sub(subject.network.since) < lastingJitter
	case fault == FailSlow:
		return subject.network.count() < lastingIntervals && (c.isCatchingUp(subject, now) || c.hasHadFalseAlarms(fault, now))
	case fault == SlowDisk:
		return c.isCatchingUp(subject, now)
	case fault != Unreachable || subject.silentSince.IsZero():
		return false
	case subject.isSaturated(now) || c.hasHadFalseAlarms(fault, now):
		return now.Sub(subject.silentSince) < maxSilence
	}
	// A surge may also flood a node that was idle until then, with handshakes or as a replica.
	inSurge := now.Sub(c.saturatedAt) < maxSilence
	pauses := subject.state == FailSlow || subject.machine != nil && subject.machine.Left > 0
	return now.Sub(subject.silentSince) < disputedSilence && (inSurge || pauses || c.isSilenceDisputed(subject))
}

// isWithinJitter reports whether many nodes in other racks have lately been about as slow as the subject is.
func (c *cluster) isWithinJitter(subject *node, now time.Time) bool {
	var others []time.Duration
	for _, n := range c.ring {
		if n.member.Rack != subject.member.Rack && now.Sub(n.suspectedAt) < jitterMemory {
			others = append(others, n.network.meanTook)
		}
	}
	return len(others) >= minJittery && subject.network.meanTook < min(beyondJitter*lowerMedian(others), maxJitter)
}

// isSilenceDisputed reports whether any watcher still gets answers. A node that has stopped answers nobody, whereas one
// behind a full link loses the packets of some. Watchers in its own rack do not count, since they may have stopped with it.
func (c *cluster) isSilenceDisputed(subject *node) bool {
	return slices.ContainsFunc(c.watchersOf(subject), func(watcher *node) bool {
		_, answered := subject.answering[watcher.asObserver()]
		_, awaits := subject.awaiting[watcher.asObserver()]
		return answered && !awaits && watcher.member.Rack != subject.member.Rack && watcher.state != Unreachable
	})
}

// hasHadFalseAlarms reports whether several nodes have lately had a fault and recovered.
// Too few have it at any one time for isWidespread to see that. Each failover would add to the congestion.
func (c *cluster) hasHadFalseAlarms(fault State, now time.Time) bool {
	alarms := 0
	for _, n := range c.ring {
		if now.Sub(n.falseAlarmAt[fault]) < falseAlarmMemory {
			alarms++
		}
	}
	return alarms >= minFalseAlarms
}

func (c *cluster) isCatchingUp(subject *node, now time.Time) bool {
	return now.Sub(c.lastEjection.at) < catchUpTime && c.lastEjection.rack != subject.member.Rack
}

// isWidespread reports whether too many nodes are under the same suspicion as the subject for moving work
// to help: over a third of them if they are slow, and half if they report but cannot reach each other.
func (c *cluster) isWidespread(fault State, subject *node, now time.Time) bool {
	reporting, affected := 0, 0
	for _, n := range c.ring {
		if !n.isReporting(now) {
			continue
		}
		reporting++
		if n == subject || n.shares(fault, subject) {
			affected++
		}
	}
	if fault == Unreachable {
		return affected > 1 && 2*affected >= reporting
	}
	return affected > max(1, reporting/3, min(2, (reporting-1)/2)) // Two of five are still a minority.
}

// shares reports whether the node is under the same suspicion as the subject. Where many neighbours are,
// no sound caller may be watching it, so it also counts if it finds its own calls as bad.
func (n *node) shares(fault State, subject *node) bool {
	switch {
	case n.state == fault || n.suspicion() == fault:
		return true
	case fault == FailSlow:
		return n.typical > subject.network.latest.Took/2
	}
	return fault == Unreachable && !n.isolatedSince.IsZero()
}

// isOverloaded reports whether a quarter of the nodes, and more than one, have a long backlog.
func (c *cluster) isOverloaded() bool {
	overloaded := c.countBacklogs(overloadedBacklog)
	return overloaded > 1 && 4*overloaded >= len(c.ring)
}

// isShortOfProcessors reports whether most nodes have no processor to spare. They could not take on the work of
// a slow one, and the load is the likeliest cause of its slowness.
func (c *cluster) isShortOfProcessors() bool {
	return 2*c.countBacklogs(saturatedBacklog) > len(c.ring)
}

func (c *cluster) countBacklogs(atLeast time.Duration) (count int) {
	for _, n := range c.ring {
		if n.backlog >= atLeast {
			count++
		}
	}
	return count
}

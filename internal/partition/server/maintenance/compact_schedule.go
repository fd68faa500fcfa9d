package maintenance

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Ranges that take like loads come to need compacting at the same time. A server spreads that
	// work out by starting it at the rate that would clear its debt in CompactionHorizon.
	CompactionHorizon = 20 * time.Second
	// A compaction that is this urgent waits for no turn.
	pressingUrgency = 0.75
)

// wantedCompaction is the next compaction of one range.
type wantedCompaction struct {
	compactor *compactor
	urgency   float64
	debtBytes int64
}

// CompactionLag is how far a server's compactions have fallen behind.
type compactionLag = int32

const (
	keepingUp      compactionLag = iota
	behind                       // They may no longer yield the disk to the logs.
	ReadsSuffering               // Nor may they rest.
)

// lagOf lets the debt that is pressing grow to half of a server's tables, which sees it through a burst of
// writes or a spell of a slow disk. A range of queues is often pressing, but less than a flush.
func lagOf(wanted []wantedCompaction, tableBytes int64, limits budget) compactionLag {
	var pressingBytes int64
	for _, w := range wanted {
		if w.urgency >= 1 {
			return ReadsSuffering
		} else if w.urgency >= pressingUrgency {
			pressingBytes += w.debtBytes
		}
	}
	if pressingBytes > max(tableBytes/2, limits.flushBytes) {
		return behind
	}
	return keepingUp
}

// compactionSchedule says when a server's compactions start. Only its maintenance tick uses it.
type compactionSchedule struct{ nextStart time.Duration }

// due returns the compactions to start now: those that are pressing, and the most urgent of
// the others as their turns come. It reorders wanted.
func (s *compactionSchedule) due(wanted []wantedCompaction, now time.Duration) []wantedCompaction {
	slices.SortFunc(wanted, func(a, b wantedCompaction) int { return cmp.Compare(b.urgency, a.urgency) })
	debtBytes := int64(1)
	for _, w := range wanted {
		debtBytes += w.debtBytes
	}
	s.nextStart = max(s.nextStart, now-TickInterval)
	for i, w := range wanted {
		if w.urgency >= pressingUrgency {
			continue
		}
		if now < s.nextStart {
			return wanted[:i]
		}
		s.nextStart += time.Duration(float64(CompactionHorizon) * float64(w.debtBytes) / float64(debtBytes))
	}
	return wanted
}

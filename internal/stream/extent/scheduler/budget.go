package scheduler

import (
	"cmp"
	"math"
	"time"
)

const (
	minBudgetBytes, firstBudgetBytes, maxBudgetBytes = minStepBytes / 16, minStepBytes, 4 << 20

	// Syncs are judged a window at a time.
	window = 50 * time.Millisecond

	// Each period ends in a pause, whose last windows show how quick syncs are with no budget at all.
	// The rest of it lets the disk finish what it has been given.
	period, pause, measuredPause = time.Second, 120 * time.Millisecond, 2 * window

	// The base is a moving average, in which each window of a pause has this weight.
	baseWeight = 1.0 / 4

	// The budget aims at syncs that take this many times the base, and allowedDelay more.
	allowedFactor = 1.2
	allowedDelay  = 50 * time.Microsecond

	// A repair may add this much instead, since extents are short of copies meanwhile. Its use of the processors alone
	// slows the syncs of a busy machine by half, and no smaller budget would win that back.
	allowedRepairFactor = 1.6
	allowedRepairDelay  = 200 * time.Microsecond

	// A journal that has not synced for this long has nobody to protect.
	idleAfter = 250 * time.Millisecond
)

// budget is how many bytes may be in flight beside the journal's. It is found as BBR finds a congestion
// window: it stops now and then to see how quick syncs are without it, and in between it grows or shrinks until
// they are a little slower than that. So it needs no model of the disk, and yields only to delay that it causes.
//
// Pauses follow the wall clock, so that nodes which share a disk or a machine take them together. Each
// would otherwise take the others' delay for its base, and add its own.
type budget struct {
	bytes    int64
	base     time.Duration // Zero until it has been measured.
	syncedAt time.Time

	// Of the present window.
	began           time.Time
	sum, sumSquares float64 // Of the syncs' seconds.
	repairing       bool    // A step of a repair has ended.
	wanted          bool    // A larger budget would have been used.
}

func untilPeriodEnds(t time.Time) time.Duration { return period - time.Duration(t.UnixNano())%period }

// PauseLeft is how much is left at t of the pause that background work takes on all busy nodes together. It is zero between pauses.
func PauseLeft(t time.Time) time.Duration {
	if left := untilPeriodEnds(t); left <= pause {
		return left
	}
	return 0
}

func (b *budget) paused(now time.Time) bool {
	return PauseLeft(now) > 0 && now.Sub(b.syncedAt) < idleAfter
}

func (b *budget) observe(took time.Duration, now time.Time) {
	b.review(now)
	b.syncedAt = now
	b.sum += took.Seconds()
	b.sumSquares += took.Seconds() * took.Seconds()
}

// review draws the lesson of a window, once it is over.
func (b *budget) review(now time.Time) {
	present := now.Truncate(window)
	if present.Equal(b.began) {
		return
	}
	// Each sync counts by its length, since that is how likely an append is to meet it.
	var delay float64
	if b.sum > 0 {
		delay = b.sumSquares / b.sum
	}
	switch base := b.base.Seconds(); {
	case delay > 0 && untilPeriodEnds(b.began) <= measuredPause:
		base = cmp.Or(base, delay)
		b.base = time.Duration(base * math.Pow(delay/base, baseWeight) * float64(time.Second))
	case delay > 0 && base > 0:
		factor, allowed := allowedFactor, allowedDelay
		if b.repairing {
			factor, allowed = allowedRepairFactor, allowedRepairDelay
		}
		b.scale(math.Sqrt((factor*base + allowed.Seconds()) / delay))
	case now.Sub(b.syncedAt) >= idleAfter:
		b.scale(2)
	}
	b.began, b.sum, b.sumSquares, b.wanted, b.repairing = present, 0, 0, false, false
}

func (b *budget) scale(factor float64) {
	const most = 1.5
	if factor < 1 || b.wanted {
		b.bytes = min(max(int64(float64(b.bytes)*min(max(factor, 1/most), most)), minBudgetBytes), maxBudgetBytes)
	}
}

package scheduler

import (
	"cmp"
	"time"
)

const (
	minBudgetBytes, firstBudgetBytes, maxBudgetBytes = minStepBytes / 8, 4 * minStepBytes, 16 << 20

	reviewInterval = 50 * time.Millisecond

	// The base is the least delay of the last one or two periods, so it follows a disk that has become slower.
	basePeriod = 10 * time.Second

	// Syncs may take this much longer than the base, and half of the base besides.
	allowedDelay = time.Millisecond
)

// budget is how many bytes may be in flight beside the journal's. It is found as a delay-based
// congestion window is (LEDBAT, RFC 6817): it grows while syncs are nearly as quick as this disk has
// lately made them, and shrinks when they are not. So it needs no model of the disk, and it also
// yields to other programs that share it.
type budget struct {
	bytes  int64
	wanted bool // A larger one would have been used since the last review.

	reviewedAt      time.Time
	sum, sumSquares float64 // Of the syncs' seconds since then.

	periodBegan        time.Time
	least, leastBefore time.Duration // The least delay of this period and of the last, or zero.
}

func newBudget(now time.Time) budget {
	return budget{bytes: firstBudgetBytes, reviewedAt: now, periodBegan: now}
}

func (b *budget) observe(took time.Duration) {
	b.sum += took.Seconds()
	b.sumSquares += took.Seconds() * took.Seconds()
}

func (b *budget) target() time.Duration {
	base := min(cmp.Or(b.least, b.leastBefore), cmp.Or(b.leastBefore, b.least))
	return base + base/2 + allowedDelay
}

// review changes the budget, if it is time to.
func (b *budget) review(now time.Time) {
	if now.Sub(b.reviewedAt) < reviewInterval {
		return
	}
	if now.Sub(b.periodBegan) >= basePeriod {
		b.periodBegan, b.leastBefore, b.least = now, b.least, 0
	}
	// Each sync counts by its length, since that is how likely an append is to meet it.
	var delay time.Duration
	if b.sum > 0 {
		delay = time.Duration(b.sumSquares / b.sum * float64(time.Second))
		b.least = min(cmp.Or(b.least, delay), delay)
	}
	b.bytes = min(max(int64(float64(b.bytes)*growth(delay, b.target(), b.wanted)), minBudgetBytes), maxBudgetBytes)
	b.reviewedAt, b.sum, b.sumSquares, b.wanted = now, 0, 0, false
}

// growth is the factor by which the budget changes. A delay of zero means that the journal was idle.
func growth(delay, target time.Duration, wanted bool) float64 {
	switch {
	case delay > target:
		return min(max(target.Seconds()/delay.Seconds(), 0.25), 0.75)
	case !wanted:
		return 1
	case delay == 0:
		return 1.5
	}
	return 1.1
}

package credit

import (
	"math"
	"time"
)

const (
	minLimitBytes     = 16 << 10
	initialLimitBytes = 256 << 10

	// A limit is reviewed once in each delay that it measures, since a change shows no sooner, but within these bounds.
	minReviewInterval, maxReviewInterval = 20 * time.Millisecond, 200 * time.Millisecond

	// A delay that has lasted for leastSpan with the limit at its least is none that less in flight would shorten.
	leastSpan = 500 * time.Millisecond

	// A limit in use doubles while its delay shows no queue, and no longer leaps once that has taken this fraction of the tolerance.
	leapDamping = 2
)

// limit finds how many bytes may be in flight before a delay exceeds its usual value by a tolerance, or by its unloaded value.
type limit struct {
	bytes, least, most int64
	tolerance          time.Duration

	delay    time.Duration // At the last review.
	unloaded time.Duration // The least that it has been.
	accepted time.Duration // It has been this long with little in flight. That fades once the delay is longer, or far shorter.

	leastFrom    time.Duration // Since when the limit has been at its least.
	delayAtLeast time.Duration // The shortest since then.

	settledAt  time.Duration // When the last cut will have shown in the delay.
	reviewedAt time.Duration
	metAt      time.Duration // When the delay was last within its target.
	peak       int64         // The most in flight since the last review.
}

// finding is what a review goes by.
type finding struct {
	delay     time.Duration
	inFlight  int64
	maxLeap   float64 // How many bytes may be added at once, while the delay shows no queue at all.
	forbidCut bool    // A long delay probably has another cause.
}

func newLimit(tolerance time.Duration, most int64) limit {
	return limit{bytes: min(initialLimitBytes, most), least: minLimitBytes, most: most, tolerance: tolerance}
}

// usual is the longest delay that is no sign of a queue.
func (l *limit) usual() time.Duration { return max(l.unloaded, l.accepted) }

func (l *limit) target() time.Duration { return l.usual() + max(l.unloaded, l.tolerance) }

func (l *limit) isDue(now time.Duration) bool {
	return now-l.reviewedAt >= min(max(l.delay, minReviewInterval), maxReviewInterval)
}

// learn finds what of a delay is not the doing of the bytes in flight.
func (l *limit) learn(delay, now time.Duration) {
	const fadeDivisor = 16
	l.unloaded, l.delayAtLeast = min(l.unloaded, delay), min(l.delayAtLeast, delay)
	if l.bytes > l.least || now < l.settledAt {
		l.leastFrom, l.delayAtLeast = now, math.MaxInt64
	} else if now-l.leastFrom >= leastSpan {
		l.accepted, l.leastFrom, l.delayAtLeast = l.delayAtLeast, now, math.MaxInt64
	}
	l.accepted = min(l.accepted, 2*delay)
	if delay > l.accepted {
		l.accepted -= l.accepted / fadeDivisor
	}
}

func (l *limit) review(f finding, now time.Duration) {
	l.learn(f.delay, now)
	usual, target := l.usual(), l.target()
	bytes, peak, used := float64(l.bytes), float64(l.peak), float64(f.delay)/float64(target)
	switch {
	case used <= 1: // Growth stops short of the target, since the delay lags behind it.
		queued := float64(max(f.delay-usual, 0)) / float64(target-usual)
		held := min(bytes, peak)
		bytes = max(bytes, min(bytes*(1+(0.8-used)/2), peak/max(used, 0.3)), held+min(held*(1-leapDamping*queued), f.maxLeap))
		l.metAt = now
	case f.forbidCut:
	case 2*l.peak < l.bytes: // The limit has held nothing back yet.
		bytes *= max(1/used, 0.5)
	case now >= l.settledAt && l.bytes > l.least: // Half of the way at a time, since a cut that goes too far leaves the link idle.
		bytes *= max(1/math.Sqrt(used), 0.25)
		l.settledAt = now + 2*f.delay
	}
	l.bytes = int64(min(max(bytes, float64(l.least)), float64(l.most)))
	l.delay, l.reviewedAt, l.peak = f.delay, now, f.inFlight
}

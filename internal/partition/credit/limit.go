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

	// On a shared network the delay comes and goes with others' traffic, and a smaller limit would not shorten it.
	jittersTolerated, maxJitterTolerance = 3, 80 * time.Millisecond
)

// limit finds how many bytes may be in flight before a delay exceeds its unloaded value by a tolerance, or doubles.
type limit struct {
	bytes, least, most int64
	tolerance          time.Duration
	grace              time.Duration // For so long the delay may be over its target before anything is cut.

	delay    time.Duration // At the last review.
	unloaded time.Duration // The least delay since the bytes in flight were last as few as they can be.
	jitter   time.Duration // The mean change in the delay between reviews, while too little is in flight to cause any.

	settledAt  time.Duration // When the last cut will have shown in the delay.
	reviewedAt time.Duration
	metAt      time.Duration // When the delay was last within its target.
	peak       int64         // The most in flight since then.
}

func newLimit(tolerance time.Duration, most int64) limit {
	return limit{bytes: min(initialLimitBytes, most), least: minLimitBytes, most: most, tolerance: tolerance}
}

func (l *limit) target() time.Duration {
	return l.unloaded + max(l.unloaded, l.tolerance, min(jittersTolerated*l.jitter, maxJitterTolerance))
}

func (l *limit) isDue(now time.Duration) bool {
	return now-l.reviewedAt >= min(max(l.delay, minReviewInterval), maxReviewInterval)
}

func (l *limit) review(delay time.Duration, inFlight int64, now time.Duration) {
	if l.peak <= 4*minLimitBytes {
		const gain = 16
		l.jitter += ((delay - l.delay).Abs() - l.jitter) / gain
	}
	settled := now >= l.settledAt
	if delay < l.unloaded || l.bytes <= l.least && settled { // Less in flight would not shorten it.
		l.unloaded = delay
	}
	target := l.target()
	bytes, used := float64(l.bytes), float64(delay)/float64(target)
	switch {
	case used <= 1: // Growth stops short of the target, since the delay lags behind it.
		bytes = max(bytes, min(bytes*(1+(0.8-used)/2), float64(l.peak)/max(used, 0.3)))
		l.metAt = now
	case now-l.metAt < l.grace:
	case 2*l.peak < l.bytes: // The limit has held nothing back yet.
		bytes *= max(1/used, 0.5)
	case settled: // Half of the way at a time, since a cut that goes too far leaves the link idle.
		bytes *= max(1/math.Sqrt(used), 0.25)
		l.settledAt = now + 2*delay
	}
	l.bytes = int64(min(max(bytes, float64(l.least)), float64(l.most)))
	l.delay, l.reviewedAt, l.peak = delay, now, inFlight
}

// answers counts the bytes of a server's answers that are still in the network. They all cross one link, in about
// the order in which they were sent. So a router that has received one acknowledges all the earlier ones too.
type answers struct {
	sent, delivered int64
	decayedAt       time.Duration
}

func (a *answers) acknowledge(echo Grant) {
	a.delivered = max(a.delivered, a.sent-markField.since(echo, a.sent))
}

func (a *answers) undelivered(deliveryTime, now time.Duration) int64 {
	if elapsed := min(now-a.decayedAt, deliveryTime); elapsed >= deliveryTime/16 { // Shorter steps would be lost to rounding.
		a.delivered = a.sent - (a.sent-a.delivered)*int64(deliveryTime-elapsed)/int64(deliveryTime)
		a.decayedAt = now
	}
	return a.sent - a.delivered
}

// meter measures a rate over the last one or two meterPeriods, or since it was started.
type meter struct {
	current, previous   int64
	turnedAt, startedAt time.Duration
}

const meterPeriod = 250 * time.Millisecond

func (m *meter) add(n int64, now time.Duration) {
	switch elapsed := now - m.turnedAt; {
	case elapsed >= 2*meterPeriod:
		*m = meter{turnedAt: now}
	case elapsed >= meterPeriod:
		*m = meter{previous: m.current, turnedAt: m.turnedAt + meterPeriod, startedAt: m.startedAt}
	}
	m.current += n
}

func (m *meter) perSecond(now time.Duration) float64 {
	m.add(0, now)
	return float64(m.previous+m.current) / max(now-max(m.turnedAt-meterPeriod, m.startedAt), minReviewInterval).Seconds()
}

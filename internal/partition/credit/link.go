package credit

import (
	"math"
	"time"
)

const (
	// transitTolerance is how long requests and answers may wait in the queues of a server's link.
	transitTolerance = 6 * time.Millisecond

	// Busy processors delay round trips too, but gain by the larger batches. So the tolerance then grows up to this.
	busyTransitTolerance = 25 * time.Millisecond

	// It also has room for the time of this many usual requests, since with less the link would be idle between them.
	toleratedClaims = 1.75

	// A stolen processor or a slow router delays a few round trips, and a cut for that would hold requests back for far longer.
	// So a server that has had no standing queue for calmSpan cuts its budget only for a delay that lasts for passingDelay.
	passingDelay, calmSpan = 150 * time.Millisecond, time.Second

	// On a shared network the delay comes and goes with others' traffic. Up to maxJitter of it cannot be the server's
	// own queue while that carries less than fullShare of the best that it has lately, which fades in bestRateLife.
	maxJitter, fullShare, bestRateLife = 80 * time.Millisecond, 0.9, 5 * time.Second

	// A budget leaps by at most what the server has just carried in leapTime, so a leap too far adds only that much delay.
	leapTime = 25 * time.Millisecond

	// Answers that no router acknowledges are taken to leave at least this quickly, since a long round trip may be all on the way in.
	slowLinkBytesPerSecond = 1 << 20

	// There is always room for this many usual requests.
	minBudgetClaims = 3
)

// ownerLink sizes a server's budget by what its link carries, and by how long the quickest round trips over that take.
type ownerLink struct {
	limit
	transit            time.Duration // The least that has been reported since the limit's review, or zero.
	processorTolerance time.Duration
	usualCost          int64

	admitted int64 // The bytes since the limit's review.
	rate     meter
	bestRate float64

	emptyAt, crowdedAt time.Duration // When a review last found no queue, and a standing one.
}

func newOwnerLink(maxBytes int64) ownerLink {
	l := ownerLink{limit: newLimit(transitTolerance, maxBytes), processorTolerance: transitTolerance}
	l.bytes /= 2
	l.delay, l.unloaded = minReviewInterval, minReviewInterval // The first round trips bring these down.
	return l
}

func (l *ownerLink) noteProcessorDelay(delay time.Duration) {
	const waitsPerRoundTrip, decayDivisor = 8, 64
	decayed := l.processorTolerance - l.processorTolerance/decayDivisor
	l.processorTolerance = min(max(decayed, transitTolerance+waitsPerRoundTrip*delay), busyTransitTolerance)
}

func (l *ownerLink) noteAdmitted(c *Claim) {
	l.admitted += c.cost
	if c.account.class != Uploads {
		l.usualCost += (min(c.cost, MaxUnaskedBytes) - l.usualCost) / 16
		l.least = max(2*minLimitBytes, minBudgetClaims*l.usualCost)
	}
}

func (l *ownerLink) noteTransit(transit time.Duration) {
	if l.transit == 0 || transit < l.transit {
		l.transit = transit
	}
}

// deliveryTime is how long an answer that no router acknowledges is taken to stay in the network.
func (l *ownerLink) deliveryTime() time.Duration {
	return min(2*max(l.target(), l.delay), time.Duration(l.bytes)*time.Second/slowLinkBytesPerSecond)
}

// isCalm reports whether the server has had no standing queue lately.
func (l *ownerLink) isCalm(queueing bool, now time.Duration) bool {
	if l.crowdedAt == 0 || queueing && now-l.emptyAt > maxQueueBreak {
		l.crowdedAt = now
	} else if !queueing {
		l.emptyAt = now
	}
	return now-l.crowdedAt >= calmSpan
}

// resize reviews the limit, which must be due, if there is something to go by.
func (l *ownerLink) resize(inFlight int64, queueing bool, now time.Duration) {
	calm, delay, elapsed := l.isCalm(queueing, now), l.transit, now-l.reviewedAt
	if delay == 0 && elapsed < maxReviewInterval {
		return
	} else if delay == 0 { // No router is busy enough to report, or the only one is in this process.
		delay = min(l.delay, l.unloaded)
	}
	l.rate.add(l.admitted, now)
	l.bestRate = max(l.bestRate*math.Exp(-elapsed.Seconds()/bestRateLife.Seconds()), l.rate.perSecond(now))
	l.tolerance = l.processorTolerance
	if l.bestRate > 0 {
		l.tolerance = max(l.tolerance, time.Duration(min(toleratedClaims*float64(l.usualCost)/l.bestRate, maxJitter.Seconds())*1e9))
	}
	isPassing := calm && now-l.metAt < passingDelay
	isJitter := float64(l.admitted+l.usualCost)/elapsed.Seconds() < fullShare*l.bestRate && delay < l.unloaded+maxJitter
	l.review(finding{delay, inFlight, float64(l.admitted) * leapTime.Seconds() / elapsed.Seconds(), isPassing || isJitter}, now)
	if calm && l.metAt == now { // Slow routers would otherwise wear an idle server's budget down, before it is given a part of a surge.
		l.bytes = max(l.bytes, min(initialLimitBytes, l.most))
	}
	l.transit, l.admitted = 0, 0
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

package window

import "time"

// A ping cannot tell this node's queue from one that others keep at the peer, so the window yields to both. A transfer
// that requests wait for must not, or they would wait for as long as that peer is busy. Nor can it go by the node's
// traffic, which has stopped with those requests. So it keeps to a part of the rate that the node has lately carried,
// however long its round trips are. That rate makes no queue on the node's own link.
const (
	awaitedPart = 0.75
	peakLife    = 10 * time.Second

	// A longer round trip shows that a link has narrowed, and the transfer then backs off.
	maxAwaitedRoundTrip = 200 * time.Millisecond
)

// awaited is one for a class that requests wait for, and otherwise zero.
func (s share) awaited() int64 { return min(s.boost, 1) }

// peak is the most that a node has lately carried in a second.
type peak struct {
	bytesPerSecond float64
	at             time.Time
}

func (p *peak) observe(traffic movingRate, now time.Time) {
	rate := traffic.bytes / max(traffic.seconds, averagingTime.Seconds()/3) // A brief burst proves little.
	if rate >= p.bytesPerSecond || now.Sub(p.at) > peakLife {
		*p = peak{rate, now}
	}
}

// awaitedBytes is what one of so many awaited transfers needs in flight, by its latest piece. It at most doubles in a round trip.
func (p peak) awaitedBytes(s sample, transfers int64) int64 {
	growth := min(2, float64(maxAwaitedRoundTrip)/float64(max(s.roundTrip, 1)))
	return int64(min(awaitedPart*p.bytesPerSecond*s.roundTrip.Seconds()/float64(max(1, transfers)), growth*float64(s.inFlight), blamelessBytes))
}

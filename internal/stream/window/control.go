package window

import (
	"math"
	"time"

	"strake/internal/admission"
)

const (
	// TargetDelay is how much background transfers aim to add to a round trip.
	TargetDelay = 5 * time.Millisecond

	// MinBytes is the least allowance.
	MinBytes = 16 << 10

	firstBytes, maxBytes = 32 << 10, 32 << 20

	// A transfer with less in flight than this, and far less than the window, is not to blame for a delay.
	blamelessBytes = 256 << 10

	// Traffic comes in bursts, so its rate is averaged over about this much of the time that pieces are in flight.
	averagingTime = time.Second

	// A window that has met the target delay is not blamed for a longer one for this much of the time that pieces are in flight.
	provenFor = 500 * time.Millisecond

	// A node is quiet if a piece was more than this part of its traffic.
	quietDivisor = 4
)

// share is what a class gets of the window.
type share struct {
	weight int64 // Against the other transfers under way.
	boost  int64 // It may cause this many more times the target delay, and has that much more allowance.

	// However small the window, the class may have this part of all that the node has in flight.
	trafficDivisor int64
}

func shareOf(class admission.Class) share {
	switch {
	case class <= admission.Append: // It is a replay, for which a whole range has stopped.
		return share{weight: 16, boost: 2, trafficDivisor: 2}
	case class < admission.Flush: // Requests are waiting for it.
		return share{weight: 16, boost: 2, trafficDivisor: 2}
	case class == admission.Flush:
		return share{weight: 8, trafficDivisor: 3}
	case class == admission.Repair:
		return share{weight: 2, trafficDivisor: 8}
	}
	return share{weight: 1, trafficDivisor: 8}
}

// sample is what one piece has shown of the link.
type sample struct {
	bytes    int64         // Of the piece, with all its copies.
	inFlight int64         // Of its transfer as it left, itself included.
	load     int64         // The window in which the transfer's allowance would have been just that.
	took     time.Duration // Until it was answered, which includes waiting for disks.
	ahead    time.Duration // How long the oldest of the rest had been in flight by the time that it left.
	traffic  int64         // All that the node carried meanwhile, in its busier direction.

	roundTrip, base time.Duration // The longest of a ping meanwhile, and that of the same peer with no queue.
	boost           int64         // That of its transfer.
}

// control sizes the window and estimates the link's rate. It does no I/O and reads no clock.
type control struct {
	bytes     int64
	roundTrip time.Duration // A moving average.
	traffic   movingRate    // Of the whole node.
	whileFull movingRate    // The same, while the link has a queue.

	proven    int64 // The largest load that has lately caused no queue.
	provenAge time.Duration

	bytesPerSecond float64
	seenFull       bool
}

// movingRate is a rate of bytes, in which older intervals count for less.
type movingRate struct{ bytes, seconds float64 }

func (r *movingRate) add(bytes int64, took time.Duration) {
	kept := math.Exp(-took.Seconds() / averagingTime.Seconds())
	r.bytes, r.seconds = r.bytes*kept+float64(bytes), r.seconds*kept+took.Seconds()
}

func (r movingRate) perSecond() float64 { return r.bytes / max(r.seconds, 1e-6) }

// weights adds up the shares of the transfers under way.
type weights struct{ total, urgent int64 }

func (w *weights) replace(old, with share) {
	w.total += with.weight - old.weight
	w.urgent += with.urgentWeight() - old.urgentWeight()
}

// urgentWeight is the weight of a flush or of what is more urgent, and otherwise zero.
func (s share) urgentWeight() int64 {
	if s.weight < shareOf(admission.Flush).weight {
		return 0
	}
	return s.weight
}

// allowance is how many bytes a transfer may have in flight. Compactions and repairs take
// from an urgent transfer's part of the window, but not from its part of the node's traffic.
func (c *control) allowance(s share, all weights) int64 {
	nodeInFlight, rivals := int64(c.traffic.perSecond()*c.roundTrip.Seconds()), all.total
	if s.urgentWeight() > 0 {
		rivals = all.urgent
	}
	return max(MinBytes, c.bytes*(1+s.boost)*s.weight/all.total, nodeInFlight/s.trafficDivisor*s.weight/rivals)
}

// rest halves the window for each second in which it has not been used, since the link may have changed.
func (c *control) rest(idle time.Duration) {
	c.bytes = max(c.bytes>>(idle/time.Second), min(c.bytes, firstBytes))
	c.proven = 0
}

// observe moves the window to where the piece would have met the target delay. It at most doubles in a round trip.
func (c *control) observe(s sample) {
	allowed := s.base + TargetDelay*time.Duration(1+s.boost)
	factor := min(float64(allowed)/float64(max(s.roundTrip, 1)), 2)
	if factor < 0.5 { // So long a delay may be a pause of either process.
		factor = min(2*factor, 0.5)
	}
	fitting := int64(float64(s.load) * factor)
	c.prove(s)
	usedWindow := 4*s.load >= c.bytes
	if s.roundTrip <= allowed {
		c.bytes = min(max(c.bytes, fitting), maxBytes)
	} else if usedWindow || s.inFlight >= blamelessBytes {
		c.bytes = max(min(c.bytes, max(fitting, c.proven)), MinBytes)
	}

	const gain = 4
	took := max(s.took, time.Microsecond)
	c.roundTrip += (s.roundTrip - c.roundTrip) / gain
	c.traffic.add(s.traffic, took)
	if usedWindow && s.showsQueue() && s.load > c.proven {
		c.whileFull.add(s.traffic, took)
		if c.whileFull.seconds >= averagingTime.Seconds()/3 {
			c.bytesPerSecond, c.seenFull = c.whileFull.perSecond(), true
		}
	}
	// Had the piece taken longer than this to cross the link, a ping would have waited behind it for longer.
	crossing := min(took, s.roundTrip+pingInterval)
	// In a steady stream each piece takes as long as all that is in flight. But a short one may follow others that have crossed already.
	allCrossing := max(took, s.ahead)
	c.bytesPerSecond = max(c.bytesPerSecond, float64(s.bytes)/crossing.Seconds(), float64(s.inFlight)/allCrossing.Seconds())
}

// prove tells jitter from a queue. A load that overfills the link is delayed every time, whereas others' traffic comes and goes.
func (c *control) prove(s sample) {
	c.provenAge += s.took * time.Duration(s.bytes) / time.Duration(max(s.inFlight, 1)) // Pieces overlap.
	if c.provenAge > provenFor {
		c.proven, c.provenAge = c.proven>>(2*c.provenAge/provenFor), 0
	}
	if !s.showsQueue() && 8*s.load >= 7*c.proven {
		c.proven, c.provenAge = s.load, 0
	}
}

func (s sample) showsQueue() bool { return s.roundTrip > s.base+TargetDelay/2 }

// isQuiet reports whether the node was sending next to nothing, so that a lasting delay cannot be a queue of its own.
func (s sample) isQuiet() bool {
	return s.inFlight <= 2*MinBytes && s.traffic <= quietDivisor*s.inFlight
}

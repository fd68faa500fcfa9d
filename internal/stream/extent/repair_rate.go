package extent

import (
	"math"
	"slices"
	"time"
)

const (
	minRepairRate, firstRepairRate, maxRepairRate = 1 << 20, 2 << 20, 160 << 20 // Bytes a second.

	// The rate doubles in this time if every ping is prompt, and halves if every one is late.
	rateDoublingTime = 200 * time.Millisecond

	// Below this rate a late ping counts for less than a prompt one, and above it for more. So repairs that share
	// a link settle at like rates, whatever their bases. It mends a rack of 45 TB among 570 nodes in half an hour.
	pivotRate, lean = 48 << 20, 0.25

	// A ping is late if it takes longer than this many times the base, and allowedPingDelay more.
	allowedPingFactor = 1.1
	allowedPingDelay  = time.Millisecond

	// The base begins as the median of so many pings. Each ping in a pause then moves it by baseStep.
	calibrationPings = 9
	baseStep         = 1.03

	// A source in another hall may be this much further away than the one that gave the base.
	leastBase = time.Millisecond
)

// repairRate finds how quickly a disk's repairs can fetch, while the median round trip stays near what it is without
// them. It goes by medians because a busy network's round trips vary tenfold by themselves. It does no I/O and reads no clock.
type repairRate struct {
	bytesPerSecond float64
	base           time.Duration // Zero until it has been calibrated.
	firstPings     []time.Duration
}

func newRepairRate() repairRate { return repairRate{bytesPerSecond: firstRepairRate} }

// observe takes a ping, which stands for repairPingInterval of time.
func (r *repairRate) observe(roundTrip time.Duration, inPause bool) {
	switch {
	case r.base == 0:
		r.firstPings = append(r.firstPings, roundTrip)
		if len(r.firstPings) == calibrationPings {
			slices.Sort(r.firstPings)
			r.base = max(r.firstPings[calibrationPings/2], leastBase)
		}
	case inPause && roundTrip > r.base:
		r.base = time.Duration(float64(r.base) * baseStep)
	case inPause:
		r.base = max(time.Duration(float64(r.base)/baseStep), leastBase)
	default:
		weight := min(1, math.Pow(pivotRate/r.bytesPerSecond, lean))
		if roundTrip > time.Duration(allowedPingFactor*float64(r.base))+allowedPingDelay {
			weight = -min(1, math.Pow(r.bytesPerSecond/pivotRate, lean))
		}
		doublings := weight * float64(repairPingInterval) / float64(rateDoublingTime)
		r.bytesPerSecond = min(max(r.bytesPerSecond*math.Exp2(doublings), minRepairRate), maxRepairRate)
	}
}

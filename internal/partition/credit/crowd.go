package credit

import (
	"math"
	"time"
)

const (
	// Uploads are a crowd once they wait for crowdWait. At most one more is then admitted for every waitingPerPlace that wait.
	crowdWait       = 2 * time.Second
	waitingPerPlace = 12

	// More uploads at a time are of no use once each takes this many times as long.
	maxCrowdSlowdown = 1.4
)

// crowd finds how many of an account's uploads are admitted whatever the limits say. The limits go by delays of milliseconds,
// which one body exceeds, so on a busy network they allow one upload at a time. That suits an owner whose own link is full. But
// if the time is spent at other machines, a range with a hundred clients would be served no faster than a range with one.
type crowd struct {
	places   float64
	lonePace float64       // The usual nanoseconds for each byte, from admission to answer, while the places add nothing.
	spread   float64       // The mean distance from lonePace, of uploads that ran alone.
	samples  float64       // How many lonePace is the mean of.
	took     time.Duration // The usual time from admission to answer.
}

// noteServed takes an upload that was admitted so long ago. Most is how many places the queue's length allows.
func (k *crowd) noteServed(c *Claim, took time.Duration, most float64) {
	const gain, step, spreads = 16, 0.5, 3
	pace := float64(max(took, 1)) / float64(c.Size+overheadBytes)
	k.took += (took - k.took) / gain
	if k.places < minClaims+1 {
		k.samples = min(k.samples+1, gain)
		k.lonePace += (pace - k.lonePace) / k.samples
	}
	// The places soon end the sampling, so lonePace may rest on a few uploads that were quick by chance.
	slowdown := pace / (k.lonePace + spreads*k.spread/math.Sqrt(k.samples))
	if k.places < minClaims { // They have admitted nothing, so a slow upload is not their doing.
		k.spread += (math.Abs(pace-k.lonePace) - k.spread) / k.samples
		slowdown = min(slowdown, 1)
	}
	change := max(maxCrowdSlowdown-slowdown, -1)
	if c.admittedAt-c.Since < crowdWait {
		change = min(change, 1-maxCrowdSlowdown)
	}
	k.places = min(max(k.places+step*change, 0), most)
}

package balancer

import (
	"bytes"
	"cmp"
	"slices"

	"strake/internal/partition/keys"
)

// Profile is how a range's load falls on its partition keys, in key order.
type Profile []KeyLoad

// KeyLoad is one partition key's part in a Profile.
type KeyLoad struct {
	Boundary []byte
	Fraction float64
	stretch  bool // It stands for some keys after it too.
}

// Tally counts the samples that lie within bounds.
func Tally(samples [][]byte, bounds keys.Interval) Profile {
	inside := make([][]byte, 0, len(samples))
	for _, sample := range samples {
		if boundary := keys.Boundary(sample); bounds.Contains(boundary) {
			inside = append(inside, boundary)
		}
	}
	slices.SortFunc(inside, bytes.Compare)
	var profile Profile
	for i, boundary := range inside {
		if i == 0 || !bytes.Equal(boundary, inside[i-1]) {
			profile = append(profile, KeyLoad{Boundary: boundary})
		}
		profile[len(profile)-1].Fraction += 1 / float64(len(inside))
	}
	return profile
}

func (p Profile) hottest() KeyLoad {
	return slices.MaxFunc(p, func(a, b KeyLoad) int { return cmp.Compare(a.Fraction, b.Fraction) })
}

// leastPart is how far below an equal share a part may be aimed.
const leastPart = 0.75

// cut divides bounds into about the given number of equally loaded parts, and
// gives any key with a fraction of at least alone a part to itself.
func (p Profile) cut(bounds keys.Interval, parts int, alone float64) (at [][]byte, fractions []float64) {
	fractions = []float64{0}
	start := bounds.Start
	cutAt := func(boundary []byte) {
		if bytes.Compare(boundary, start) > 0 && bounds.EndsAfter(boundary) {
			at, fractions, start = append(at, boundary), append(fractions, 0), boundary
		}
	}
	// Each part aims at an equal share of what is left, so rounding errors do not add up.
	// But what a heavy key leaves is not to be cut into crumbs.
	left, least := 1.0, leastPart/float64(parts)
	for _, key := range p {
		filled := fractions[len(fractions)-1]
		partsLeft := parts - len(at)
		full := filled > 0 && partsLeft > 1 && filled+key.Fraction/2 > max((filled+left)/float64(partsLeft), least)
		if full || key.Fraction >= alone {
			cutAt(key.Boundary)
		}
		fractions[len(fractions)-1] += key.Fraction
		left -= key.Fraction
		if key.Fraction >= alone && !key.stretch {
			cutAt(successor(key.Boundary))
			parts++ // What lies beside the key may be nothing.
		}
	}
	return at, fractions
}

// successor returns the least boundary after the given one.
func successor(boundary []byte) []byte { return keys.AppendEscaped(slices.Clip(boundary), "\x00") }

func holdsOneKey(bounds keys.Interval) bool {
	return bytes.HasPrefix(bounds.End, bounds.Start) && bytes.Equal(bounds.End, successor(bounds.Start))
}

// drifts reports whether the latest samples lie clear of the earliest, as when
// inserts always land at one end. Cutting where the load has been would then
// leave all that is to come in one part.
func drifts(samples [][]byte) bool {
	n := max(len(samples)/10, samplesPerPart)
	earlyLow, earlyHigh := bulk(samples[:n])
	lateLow, lateHigh := bulk(samples[len(samples)-n:])
	return bytes.Compare(earlyHigh, lateLow) < 0 || bytes.Compare(lateHigh, earlyLow) < 0
}

// bulk returns the span of the samples, less a tenth at each end.
func bulk(samples [][]byte) (low, high []byte) {
	sorted := slices.SortedFunc(slices.Values(samples), bytes.Compare)
	outliers := len(sorted) / 10
	return sorted[outliers], sorted[len(sorted)-1-outliers]
}

package balancer

import (
	"maps"
	"math"
	"slices"

	"strake/internal/partition/keys"
)

// A stretch is several partition keys between which a cut would do no good.

const (
	// A scan is kept whole if it is one sample in commonScanDivisor, and one
	// in scanLoadDivisor of those in the keys that it covers.
	commonScanDivisor = 16
	scanLoadDivisor   = 4

	// minFrontierKeys is more new keys in a row than chance is likely to give.
	minFrontierKeys = 16
)

// splittable is a range's Profile with each stretch as one entry. If keys are being
// added in order, newest is one of them.
func splittable(r Range) (profile Profile, newest []byte) {
	profile = Tally(r.Samples, r.Bounds)
	if stretch, middle := frontier(r.Samples); middle != nil {
		newest = middle
		// The earlier samples show inserts where there will be no more.
		profile = Tally(r.Samples[len(r.Samples)/2:], r.Bounds).join(stretch)
	}
	for _, stretch := range commonScans(r.Scans, r.Samples) {
		profile = profile.join(stretch)
	}
	return profile, newest
}

// join makes one entry of those in a stretch.
func (p Profile) join(stretch keys.Interval) (joined Profile) {
	for _, key := range p {
		last := len(joined) - 1
		if !stretch.Contains(key.Boundary) {
			joined = append(joined, key)
		} else if last >= 0 && stretch.Contains(joined[last].Boundary) {
			joined[last].Fraction += key.Fraction
		} else {
			joined = append(joined, KeyLoad{key.Boundary, key.Fraction, true})
		}
	}
	return joined
}

// commonScans returns what is scanned again and again, such as the first page of a
// listing. Each cut there would make every such scan one request longer.
func commonScans(scans []keys.Interval, samples [][]byte) (common []keys.Interval) {
	byStart := map[string][]keys.Interval{}
	for _, scan := range scans {
		byStart[string(scan.Start)] = append(byStart[string(scan.Start)], scan)
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		alike := byStart[start]
		if len(alike)*commonScanDivisor < len(samples) {
			continue
		}
		latest, inside := alike[len(alike)-1], 0
		for _, sample := range samples {
			if latest.Contains(sample) {
				inside++
			}
		}
		if len(alike)*scanLoadDivisor >= inside {
			common = append(common, latest)
		}
	}
	return common
}

// frontier finds where keys are being added in order, among whatever other load:
// a run of keys that only the later half of the samples has, in about their order.
// It reaches to the next key on either side, since that is where they are heading.
// Without one, middle is nil.
func frontier(samples [][]byte) (stretch keys.Interval, middle []byte) {
	firstSeen := map[string]int{}
	for i, sample := range slices.Backward(samples) {
		firstSeen[string(sample)] = i
	}
	sorted, half := slices.Sorted(maps.Keys(firstSeen)), len(samples)/2
	var from, to, runStart int
	for i, key := range sorted {
		if firstSeen[key] < half {
			runStart = i + 1
		} else if i+1-runStart > to-from {
			from, to = runStart, i+1
		}
	}
	if to-from < minFrontierKeys {
		return stretch, nil
	}
	// In perfect order, keys half the run apart were seen half of its time apart.
	apart, later := (to-from)/2, 0
	for i := from; i < from+apart; i++ {
		later += firstSeen[sorted[i+apart]] - firstSeen[sorted[i]]
	}
	if math.Abs(float64(later)/float64(apart)) <= float64(half)/4 {
		return stretch, nil
	}
	if from > 0 {
		stretch.Start = []byte(sorted[from-1])
	}
	if to < len(sorted) {
		stretch.End = keys.AfterPartition([]byte(sorted[to]))
	}
	return stretch, []byte(sorted[from+apart])
}

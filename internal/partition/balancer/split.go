package balancer

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// settleTime is how long a range takes to show its own load after a handover.
	settleTime = time.Second

	// urgentLoad is in shares.
	urgentLoad = 3

	// samplesPerPart keeps the expected error in a part's load under a third.
	samplesPerPart = 12

	// A key with more than dominantFraction of a range's load leaves little for a
	// split to spread. It is still cut out when it has harmfulLoad, enough to be
	// throttled or to delay its neighbours.
	dominantFraction = 0.9
	harmfulLoad      = 0.2

	// chaseDelay is how long the neighbour of a key that was cut out waits before
	// another is cut from it. Such a succession is what keys named by the time give.
	chaseDelay = 10 * time.Minute

	// expectedGrowth is for the part where keys are being added, which are read too.
	expectedGrowth = 2

	maxRowBytes  = 2 << 30
	maxBlobBytes = 64 << 30
	maxRootShare = 0.5

	// sizeSettleTime lets the parts of a split shed the data that they share.
	sizeSettleTime = 2 * time.Minute
)

func (d *decision) splitByLoad() {
	var hot []int
	for i, r := range d.ranges {
		tooHeavy := d.weights[i] > d.SplitAbove+d.slack(d.SplitAbove, r.Age)
		if tooHeavy && !d.taken[i] && d.isWorthRelieving(r.Server) && r.Age >= settleTime && !r.isSpreading() && !holdsOneKey(r.Bounds) {
			hot = append(hot, i)
		}
	}
	for _, i := range heaviestFirst(hot, d.weights) {
		if d.slots <= 0 {
			return
		}
		d.considerSplit(i)
	}
}

func (d *decision) considerSplit(i int) {
	r, weight := d.ranges[i], d.weights[i]
	cost, affordable := d.price(i)
	if !affordable {
		return
	}
	if len(r.Samples) < 2*samplesPerPart {
		d.taken[i] = r.Samples == nil // Its samples are on their way, and a move would delay them.
		return
	}
	profile, newest := splittable(r)
	if len(profile) == 0 || drifts(r.Samples) || !d.worthSplitting(i, profile) {
		return
	}
	parts := min(int(math.Ceil(weight/d.PartLoad)), d.MaxParts, len(r.Samples)/samplesPerPart)
	at, fractions := profile.cut(r.Bounds, parts, max(d.SplitAbove/weight, 1/float64(parts)))
	if len(at) == 0 {
		return
	}
	growing := -1
	if newest != nil {
		growing = sort.Search(len(at), func(p int) bool { return bytes.Compare(at[p], newest) > 0 })
		fractions[growing] = min(1, expectedGrowth*fractions[growing])
	}
	d.add(Action{
		Kind: Split, Range: i, At: at, Parts: d.placeParts(i, fractions, growing), Urgent: weight > urgentLoad, Cost: cost,
		Reason: fmt.Sprintf("it draws %.0f requests/s, %.1f times a server's share", r.Demand.Requests, weight),
	})
}

// worthSplitting is false for a range whose load is nearly all one stretch's, or one harmless key's.
func (d *decision) worthSplitting(i int, profile Profile) bool {
	hottest := profile.hottest()
	others := (1 - hottest.Fraction) * d.weights[i]
	if hottest.stretch { // Load gathers beside it again and again, and each split pauses it.
		return others > d.SplitAbove
	}
	if hottest.Fraction < dominantFraction || others >= d.PartLoad {
		return true
	}
	followsHotKey := (i > 0 && holdsOneKey(d.ranges[i-1].Bounds)) ||
		(i+1 < len(d.ranges) && holdsOneKey(d.ranges[i+1].Bounds))
	return d.ranges[i].Demand.Load >= harmfulLoad && (!followsHotKey || d.ranges[i].Age >= chaseDelay)
}

// placeParts finds servers for the parts of a range. Its owner, whose cache is
// warm, keeps what it has room for. It also keeps the growing part, if there is one:
// that will draw more than it has so far, and should not trouble one server after another.
func (d *decision) placeParts(i int, fractions []float64, growing int) []Part {
	owner := d.ranges[i].Server
	d.take(owner, d.weights[i])
	parts := make([]Part, len(fractions))
	order := heaviestFirst(upTo(len(parts)), fractions)
	if at := slices.Index(order, growing); at >= 0 {
		order = slices.Insert(slices.Delete(order, at, at+1), 0, growing)
	}
	for _, p := range order {
		weight := fractions[p] * d.weights[i]
		server := d.bestFor(weight, owner)
		if p == growing || d.loads[owner]+d.loadOn(owner, weight) <= max(fullLoad, d.loads[server]+d.loadOn(server, weight)) {
			server = owner
		}
		d.put(server, weight)
		parts[p] = Part{server, fractions[p]}
	}
	return parts
}

func (d *decision) splitBySize() {
	for i, r := range d.ranges {
		tooLarge := r.RowBytes > maxRowBytes || r.BlobBytes > maxBlobBytes || r.RootShare > maxRootShare
		if !tooLarge || d.taken[i] || d.slots <= 0 || r.NoSizeSplit || r.Age < sizeSettleTime || holdsOneKey(r.Bounds) {
			continue
		}
		other := d.bestFor(0, r.Server) // It is the data that needs room.
		d.take(r.Server, d.weights[i]/2)
		d.put(other, d.weights[i]/2)
		d.add(Action{
			Kind: Split, Range: i, Parts: []Part{{r.Server, 0.5}, {other, 0.5}},
			Reason: fmt.Sprintf("it holds %d MiB of rows and %d MiB of blobs", r.RowBytes>>20, r.BlobBytes>>20),
		})
	}
}

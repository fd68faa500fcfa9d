package balancer

import "time"

const (
	// mergeDelay is how long a range must have been cold, and in one place.
	mergeDelay = 2 * peakPeriod

	// oneKeyMergeDelay is longer, since a key that was hot once is often hot again.
	oneKeyMergeDelay = 10 * time.Minute

	// A hot prefix that keeps moving leaves cold ranges behind faster than those delays would let them go. So while
	// there are more than spareRanges and rangesPerServer allow, a few idle seconds are enough, and the merge costs nothing.
	spareRanges, rangesPerServer = 8, 2
	surplusMergeDelay            = 3 * time.Second

	// A merged range is far from being split for its size again.
	maxMergedRowBytes  = maxRowBytes / 4
	maxMergedBlobBytes = maxBlobBytes / 4
	maxMergedRootShare = maxRootShare / 4
)

// mergeCold joins neighbours that have been both cold and small. Merges are
// never urgent, so they leave most of the slots free for a surge.
func (d *decision) mergeCold() {
	reserved := maxRunning(len(d.loads)) * 3 / 4
	surplus := d.surplus()
	for i := 0; i+1 < len(d.ranges) && d.slots > reserved; i++ {
		left, right := d.ranges[i], d.ranges[i+1]
		if d.taken[i] || d.taken[i+1] || left.NoMerge || right.NoMerge || !areSmall(left, right) {
			continue
		}
		var cost time.Duration
		if surplus <= 0 || !left.isIdle() || !right.isIdle() || min(left.Age, right.Age) < surplusMergeDelay {
			if d.debt >= maxDebt/2 || !d.areCold(left, right) || !hasRested(left) || !hasRested(right) {
				continue
			}
			cost = mergeCost
		}
		stays, joins := i, i+1
		if d.weights[joins] > d.weights[stays] {
			stays, joins = joins, stays
		}
		server := d.ranges[stays].Server
		if d.ranges[joins].Server != server && (d.servers[server].Barred || d.loads[server]+d.loadOn(server, d.weights[joins]) > d.Overloaded) {
			continue
		}
		d.take(d.ranges[joins].Server, d.weights[joins])
		d.put(server, d.weights[joins])
		surplus--
		d.add(Action{Kind: Merge, Range: i, Parts: []Part{{server, 1}}, Cost: cost, Reason: "both are cold and small"})
	}
}

// surplus is how many more idle and small ranges there are than the cluster may keep in case their load returns.
// There is none unless load is still making new ranges, so a pause in the load costs no splits afterwards.
func (d *decision) surplus() int {
	surplus, isGrowing := -spareRanges-rangesPerServer*len(d.servers), false
	for _, r := range d.ranges {
		if !r.isIdle() {
			isGrowing = isGrowing || r.Age < spreadTime && r.Latest >= trivialRequests
		} else if !r.Busy && !r.NoMerge && areSmall(r, Range{}) {
			surplus++
		}
	}
	if !isGrowing {
		return 0
	}
	return surplus
}

func (r Range) isIdle() bool { return r.RecentPeak < trivialRequests }

func (d *decision) areCold(left, right Range) bool {
	limit, peak := d.demandOf(d.MergeBelow), left.Peak+right.Peak
	return peak < limit.Requests && left.Demand.Load+right.Demand.Load < limit.Load &&
		max(d.weightBySaturation(&left, peak), d.weightBySaturation(&right, peak)) < d.MergeBelow
}

func areSmall(left, right Range) bool {
	return left.RowBytes+right.RowBytes <= maxMergedRowBytes &&
		left.BlobBytes+right.BlobBytes <= maxMergedBlobBytes &&
		left.RootShare+right.RootShare <= maxMergedRootShare
}

func hasRested(r Range) bool {
	return r.Age >= mergeDelay && (r.Age >= oneKeyMergeDelay || !holdsOneKey(r.Bounds))
}

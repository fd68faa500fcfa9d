package balancer

import "time"

const (
	// mergeDelay is how long a range must have been cold, and in one place.
	mergeDelay = 2 * peakPeriod

	// oneKeyMergeDelay is longer, since a key that was hot once is often hot again.
	oneKeyMergeDelay = 10 * time.Minute

	// A merged range is far from being split for its size again.
	maxMergedRowBytes  = maxRowBytes / 4
	maxMergedBlobBytes = maxBlobBytes / 4
	maxMergedRootShare = maxRootShare / 4
)

// mergeCold joins neighbours that have been both cold and small. Merges are
// never urgent, so they leave most of the budget free for a surge.
func (d *decision) mergeCold() {
	reserved := maxRunning(len(d.loads)) * 3 / 4
	for i := 0; i+1 < len(d.ranges) && d.budget > reserved; i++ {
		left, right := d.ranges[i], d.ranges[i+1]
		if d.taken[i] || d.taken[i+1] || !d.mayMerge(left, right) {
			continue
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
		d.add(Action{Kind: Merge, Range: i, Parts: []Part{{server, 1}}, Reason: "both are cold and small"})
	}
}

func (d *decision) mayMerge(left, right Range) bool {
	return left.Peak+right.Peak < d.demandOf(d.MergeBelow).Requests &&
		left.Demand.Load+right.Demand.Load < d.demandOf(d.MergeBelow).Load &&
		left.RowBytes+right.RowBytes <= maxMergedRowBytes &&
		left.BlobBytes+right.BlobBytes <= maxMergedBlobBytes &&
		left.RootShare+right.RootShare <= maxMergedRootShare &&
		hasRested(left) && hasRested(right)
}

func hasRested(r Range) bool {
	return !r.NoMerge && r.Age >= mergeDelay && (r.Age >= oneKeyMergeDelay || !holdsOneKey(r.Bounds))
}

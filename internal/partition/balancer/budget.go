package balancer

import "time"

// A change that nothing presses for is optional. Each has a cost in time, which the passing time pays off, and
// none is begun while too much is owed. So they are few, and delay few requests. See journal/budget-for-changes.md.
const (
	maxDebt = 8 * time.Second

	// Merging and gathering delay next to no request, but are never needed soon. They leave half of maxDebt to other changes.
	mergeCost, gatherCost = 3 * time.Second, 3 * time.Second

	// A change stops its ranges for about usualStop, and optional ones are to delay no more than delayedShare of all requests.
	usualStop    = 20 * time.Millisecond
	delayedShare = 0.0005

	// Relieving a server that has more shares than this is not optional.
	pressingLoad = 1.3
)

// price returns what it costs to move or split a range for its server's share, and whether that can be afforded.
func (d *decision) price(i int) (cost time.Duration, affordable bool) {
	if d.loads[d.ranges[i].Server] > pressingLoad {
		return 0, true
	}
	part := d.ranges[i].Demand.Requests / max(1, d.total.Requests)
	return time.Duration(part / delayedShare * float64(usualStop)), d.debt < maxDebt
}

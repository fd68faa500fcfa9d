package balancer

import (
	"slices"
	"time"
)

const (
	// Load is gathered while it lies on over gatherAbove times as many servers as it needs.
	gatherAbove = 1.25

	// A range is gathered only once it has been left alone for so long, since a surge's parts are spread on purpose.
	gatherDelay = time.Minute
)

// gather empties the lightest servers that are in use into others that have room within their shares,
// since a request costs less where it meets others. See journal/gathering.md.
func (d *decision) gather() {
	movable, inUse := make([][]int, len(d.servers)), make([]bool, len(d.servers))
	for i, r := range d.ranges {
		if r.Server != NoServer && d.weights[i] > trivialLoad {
			inUse[r.Server], movable[r.Server] = true, append(movable[r.Server], i)
		}
	}
	servers := heaviestFirst(slices.DeleteFunc(upTo(len(d.servers)), func(s int) bool { return !inUse[s] }), d.loads)
	isPinned := func(i int) bool {
		r := d.ranges[i]
		return d.taken[i] || r.NoMove || r.Age < gatherDelay || r.SinceQueue < gatherDelay || !d.mayMove(r)
	}
	for last := len(servers) - 1; float64(last) >= gatherAbove*d.needed; last-- {
		if slices.ContainsFunc(movable[servers[last]], isPinned) {
			continue
		}
		for _, i := range movable[servers[last]] {
			to := slices.IndexFunc(servers[:last], func(s int) bool {
				return d.loads[s]+d.loadOn(s, d.weights[i]) <= 1 && !d.servers[s].Barred && !d.servers[s].Overloaded
			})
			if to < 0 || d.debt >= maxDebt/2 || d.slots <= 0 {
				return
			}
			d.move(i, servers[to], Action{Cost: gatherCost, Reason: "the load needs fewer servers"})
		}
	}
}

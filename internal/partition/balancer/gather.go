package balancer

import (
	"slices"
	"time"
)

const (
	// Load is gathered while it lies on over gatherAbove times as many servers as it needs.
	gatherAbove = 1.25

	// A server is filled to this many shares, from which chance seldom takes it to pressingLoad.
	gatheredLoad = 0.9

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
				return d.loads[s]+d.loadOn(s, d.weights[i])+d.machineCost(s) <= gatheredLoad && !d.servers[s].Barred && !d.servers[s].Overloaded
			})
			if to < 0 || d.debt >= maxDebt/2 || d.slots <= 0 {
				return
			}
			d.move(i, servers[to], Action{Cost: gatherCost, Reason: "the load needs fewer servers"})
		}
	}
}

// Replace is Rehome for ranges that go on serving meanwhile. While servers can be
// spared, those of one server all go to one other, so that the load stays gathered. The ranges of one owner have the same number in owners.
func Replace(snapshot Snapshot, ranges, owners []int) (servers []int) {
	s := DefaultPolicy().newScale(snapshot)
	if !s.sparse {
		return Rehome(snapshot, ranges)
	}
	left, heirs := map[int]float64{}, map[int]int{} // By owner.
	for i, r := range ranges {
		left[owners[i]] += s.weights[r]
	}
	servers = make([]int, len(ranges))
	order := upTo(len(ranges))
	slices.SortStableFunc(order, func(a, b int) int { return owners[a] - owners[b] })
	for _, i := range order {
		r := ranges[i]
		heir, chosen := heirs[owners[i]]
		if !chosen || s.loads[heir]+s.loadOn(heir, s.weights[r]) > pressingLoad {
			heir = s.bestFor(min(left[owners[i]], 1), snapshot.Ranges[r].Server)
		}
		s.put(heir, s.weights[r])
		left[owners[i]] -= s.weights[r]
		heirs[owners[i]], servers[i] = heir, heir
	}
	return servers
}

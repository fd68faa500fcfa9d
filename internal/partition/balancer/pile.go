package balancer

import (
	"cmp"
	"fmt"
	"slices"
)

// One fault after another can leave nearly all the ranges on the last server standing. What that serves then says little
// of what it is asked for, and no one range does much of its work. So a pile is evened out by the number of ranges.
const (
	// A pile has at least minPile ranges that are in use, and over pileAbove times as many as the mean server.
	minPile   = 8
	pileAbove = 2

	// Where most servers are kept empty, every owner has a pile by that measure. So only this many ranges move at a time.
	maxPileMoves = 8

	// Each move off an overloaded owner takes a second, and its ranges that wait long for their logs count as changing too.
	// So a pile may have this many more changes under way than maxRunning, which is few in a small cluster.
	extraPileSlots = 48
)

// spreadPiles moves ranges from each server that has a pile, and a lasting queue.
func (d *decision) spreadPiles() {
	counts, total := make([]int, len(d.servers)), 0
	work, busiest := make([]float64, len(d.servers)), make([]float64, len(d.servers))
	queues := make([]bool, len(d.servers))
	isInUse := func(r Range) bool { return r.Server != NoServer && (r.RecentPeak >= 1 || r.Queue.Standing > 0) }
	for _, r := range d.ranges {
		if isInUse(r) {
			counts[r.Server]++
			total++
			queues[r.Server] = queues[r.Server] || r.Queue.Standing >= lastingQueue
			work[r.Server], busiest[r.Server] = work[r.Server]+r.work(), max(busiest[r.Server], r.work())
		}
	}
	takers := slices.DeleteFunc(upTo(len(d.servers)), func(s int) bool { return d.servers[s].Barred || d.servers[s].Overloaded })
	for i, r := range d.ranges {
		if d.slots <= -extraPileSlots || len(d.actions) >= maxPileMoves || len(takers) == 0 {
			return
		}
		if !isInUse(r) || d.taken[i] || r.NoMove || r.Age < restTime || !queues[r.Server] {
			continue
		}
		needsSplit := 2*busiest[r.Server] > work[r.Server] // The flushes for moves would hold that up.
		if pile := counts[r.Server]; !needsSplit && pile >= minPile && float64(pile*len(counts)) > pileAbove*float64(total) {
			crowd := func(s int) float64 { return float64(counts[s]) + minPile*d.machineCost(s) }
			to := slices.MinFunc(takers, func(a, b int) int { return cmp.Compare(crowd(a), crowd(b)) })
			counts[r.Server]--
			counts[to]++
			d.move(i, to, Action{Relieves: true, Reason: fmt.Sprintf("its server cannot keep up with %d of the %d ranges that are in use", pile, total)})
		}
	}
}

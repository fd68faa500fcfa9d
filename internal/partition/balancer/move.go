package balancer

import (
	"fmt"
	"slices"
	"time"
)

const (
	// restTime is how long a range stays put after a handover, and so how long its
	// load has been measured before it can cause another.
	restTime = 2 * time.Second

	// minGain is the least by which a move must lighten the heavier of its two
	// servers, in shares. It must also be worth the pause in the moved load.
	minGain         = 0.04
	minGainPerMoved = 0.1

	// overruleLoad is how heavy a server must be, in shares, to lose ranges
	// that an operator put there.
	overruleLoad = 1.5
)

// moveByLoad takes ranges from the heaviest servers to the lightest, for as long
// as either is well away from its share. Between those limits nothing
// moves, which is what brings a steady cluster to rest.
func (d *decision) moveByLoad() {
	movable := make([][]int, len(d.loads))
	calm := slices.Repeat([]time.Duration{inertiaAfter}, len(d.loads))
	for i, r := range d.ranges {
		if r.Server != NoServer {
			calm[r.Server] = min(calm[r.Server], r.Age)
		}
		if !d.taken[i] && d.mayMove(r) {
			movable[r.Server] = append(movable[r.Server], i)
		}
	}
	for i, r := range d.ranges {
		if r.Surging && d.taken[i] && r.Server != NoServer {
			movable[r.Server] = nil // Its split will relieve the server, and the flushes for moves would hold that up.
		}
	}
	for _, from := range heaviestFirst(upTo(len(d.loads)), d.loads) {
		for d.slots > 0 && d.loads[from] > 1 && d.isWorthRelieving(from) {
			if !d.relieve(from, movable[from], calm) {
				break
			}
		}
	}
	d.clearAroundHotKeys(movable)
}

func (d *decision) mayMove(r Range) bool {
	switch {
	case r.Surging: // It might overload a second server, and its split would have to wait until it had settled there.
		return false
	case r.isSpreading():
		return false
	case r.NoMove:
		return r.Age >= inertiaAfter && d.loads[r.Server] > overruleLoad
	}
	return r.Age >= restTime
}

// relieve moves one of a server's ranges, if that is called for and would help.
// Calm is how long each server has gone without a new range.
func (d *decision) relieve(from int, ranges []int, calm []time.Duration) bool {
	to := d.bestFor(d.PartLoad, from)
	overloaded := d.loads[from] > d.Overloaded+d.slack(d.Overloaded, calm[from])
	underused := !d.sparse && d.loads[to] < d.Underused-d.slack(d.Underused, calm[to])
	if !overloaded && !underused || d.servers[to].Overloaded && !d.servers[from].Overloaded {
		return false
	}
	gap := d.loads[from] - d.loads[to]
	best, bestGain := -1, minGain+d.slack(1, min(calm[from], calm[to]))/2
	for _, i := range ranges {
		gain := min(d.loadOn(from, d.weights[i]), gap-d.loadOn(to, d.weights[i]))
		if gain > bestGain && gain > minGainPerMoved*d.weights[i] && !d.taken[i] {
			best, bestGain = i, gain
		}
	}
	if best < 0 {
		return false
	}
	cost, affordable := d.price(best)
	if affordable {
		d.move(best, to, Action{Cost: cost, Reason: fmt.Sprintf("its server has %.2f times its share, and another %.2f", d.loads[from], d.loads[to])})
	}
	return affordable
}

// clearAroundHotKeys gives a server to each key that needs one, and to any other such load
// that has just been found unsplittable, by moving away every range there that is in use, however lightly.
func (d *decision) clearAroundHotKeys(movable [][]int) {
	for hot, r := range d.ranges {
		if r.Server == NoServer || d.taken[hot] || d.weights[hot] < 1 || r.Demand.Load < harmfulLoad {
			continue
		}
		if !holdsOneKey(r.Bounds) && (r.Age < settleTime || len(r.Samples) < 2*samplesPerPart) {
			continue
		}
		for _, i := range movable[r.Server] {
			if i == hot || d.taken[i] || d.slots <= 0 || d.ranges[i].Demand.Requests < 1 {
				continue
			}
			if to := d.bestFor(d.weights[i], r.Server); d.loads[to]+d.loadOn(to, d.weights[i]) < d.loadOn(r.Server, d.weights[hot]) {
				d.move(i, to, Action{Reason: "it shares a server with a hot key"})
			}
		}
	}
}

// move completes an action that says only why.
func (d *decision) move(i, to int, action Action) {
	d.take(d.ranges[i].Server, d.weights[i])
	d.put(to, d.weights[i])
	action.Kind, action.Range, action.Parts = Move, i, []Part{{to, 1}}
	d.add(action)
}

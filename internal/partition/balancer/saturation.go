package balancer

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// A saturated server is one at which requests stand in a queue. Estimates of processor time do not show that, since
// its link or its disks may have run out first. So it gives load away whatever its share, but only to servers with room.
const (
	// A queue is acted on at once if the load has risen. Otherwise it must last, since a brief stall makes one too.
	lastingQueue = 1250 * time.Millisecond

	// A hot range that no split has relieved in unrelievedAfter tries another server, since its own may be at fault.
	unrelievedAfter = 4 * time.Second

	// Clients that wait for their answers offer only what is served, so the first split of a range has at least
	// firstParts. Each part is to draw no more than 1/headroom of what its owner could serve.
	firstParts = 10
	headroom   = 7

	// A saturated owner's large batches may serve several times what a part could with no queue. So a part also has at most so many shares.
	sharesPerPart = 0.7

	// Beyond those, parts go to servers that do other work only up to one in so many.
	disturbedOneIn = 16

	// Clients that load data saturate one range after another, and soon leave each. So the recent parts of all
	// such splits are at most so many, or one for so many servers. Then a range gets one for each share that it is offered.
	maxSpreading, spreadingOneIn = 96, 5

	// The parts of a split inherit its backlog. They get drainTime to show how they cope, and
	// until spreadTime they are split again only if they are offered more than they serve.
	drainTime  = 2 * time.Second
	spreadTime = 20 * time.Second

	// Once all its clients are waiting, a range is offered only what it serves. So whatever its history, it is relieved
	// if its queue has stood for stuckAfter, keeps requests for stuckDelay, and is not clearly draining.
	stuckAfter, stuckDelay = 3 * time.Second, 2 * time.Second
	drainingBelow          = 0.6

	// A part that serves far less than the whole did is held up by something else than its load, such as its replicas.
	minServedByPart = 0.3

	// The keys that a saturated owner has served may be a poor sample of those that it is offered.
	// So a part is also split again if it is offered this many times what the parts do on average.
	lopsidedAbove = 1.75

	// Requests begin to wait for each other well before a server is saturated: at about this part of that load.
	slowAbove = 0.45

	// growingAbove is a ratio of offered to served requests that chance does not explain.
	growingAbove = 1.15

	// requestBytes is what a request counts for besides its size, as in an owner's credit.
	requestBytes = 1 << 10

	// A neighbour that does less than this part of its server's work is not worth a move.
	minMovedWork = 0.05
)

// Queue describes the requests that wait for a range's owner. The zero value is none.
type Queue struct {
	Standing        time.Duration // For how long without a break.
	Delay           time.Duration // The age of the oldest request.
	Offered, Served float64       // New requests, and those answered, in the units of work.
	Backlog         float64       // Those that wait, likewise.
}

// excess is how many times more is offered than is served.
func (q Queue) excess() float64 { return q.Offered / max(q.Served, 1) }

// hardlyDrains reports whether the queue is long, and will outlast another drainTime.
func (q Queue) hardlyDrains() bool {
	const longDelay = 500 * time.Millisecond
	return q.Delay >= longDelay && q.Delay.Seconds() > (1-q.excess())*drainTime.Seconds()
}

// Work is what some requests take of their owner's credit, or more if their answers are long.
func Work(requests, bytes float64) float64 { return bytes + requestBytes*requests }

// work is that of a second.
func (r Range) work() float64 { return Work(r.Latest, r.BytesPerSecond) }

// isSpreading reports whether the range is a recent part of one that saturated its owner.
func (r Range) isSpreading() bool { return r.Saturates > 0 && r.Age < spreadTime }

func (r Range) isStuck() bool {
	return min(r.Age, r.Queue.Standing) >= stuckAfter && r.Queue.Delay >= stuckDelay && r.Queue.excess() > drainingBelow
}

// callsForRelief reports whether the range's queue is a reason to act now. All has the other ranges too.
func (r Range) callsForRelief(loadHasRisen bool, all []Range) bool {
	switch {
	case r.Queue.Standing == 0 || r.Queue.Served == 0:
		return false
	case r.isStuck():
		return true
	case r.isSpreading():
		needsMore := r.Queue.excess() > growingAbove || r.Queue.hardlyDrains() || r.Queue.Offered > lopsidedAbove*meanWorkOfParts(all, r)
		return r.Age >= drainTime && r.Queue.Standing >= lastingQueue && needsMore && r.Latest >= minServedByPart*r.Saturates
	case r.Age < drainTime: // Its requests waited for the handover.
		return r.Age >= settleTime && r.Queue.excess() > growingAbove
	case loadHasRisen: // The others there only wait behind the cause.
		return !r.Steady
	}
	return r.Queue.Standing >= lastingQueue
}

// meanWorkOfParts is the mean work of the ranges that were split from the same one as the given part.
func meanWorkOfParts(ranges []Range, part Range) float64 {
	var sum, count float64
	for _, r := range ranges {
		isLeftOver := r.Latest < 1 && (r.Age-part.Age).Abs() > time.Second // From an earlier surge, which saturated at the same rate.
		if r.Saturates == part.Saturates && !isLeftOver {
			sum, count = sum+r.work(), count+1
		}
	}
	return sum / count
}

// relieveSaturated splits the range that does most of a saturated server's work, or else moves some of the others.
// It reports whether there is room for any of that work.
func (d *decision) relieveSaturated() (hasRoom bool) {
	owned := map[int][]int{} // The ranges of each saturated server.
	for _, r := range d.ranges {
		if r.Queue.Standing > 0 && r.Server != NoServer {
			owned[r.Server] = nil
		}
	}
	if len(owned) == 0 {
		return false
	}
	work := make([]float64, len(d.ranges))
	for i, r := range d.ranges {
		if ranges, saturated := owned[r.Server]; saturated {
			owned[r.Server], work[i] = append(ranges, i), r.work()
		}
	}
	v := newVacancies(Snapshot{Servers: d.servers, Ranges: d.ranges})
	for _, server := range heaviestFirst(upTo(len(d.servers)), v.work) {
		if owned[server] == nil || len(v.beyond(server)) == 0 {
			continue
		}
		hasRoom = true
		d.relieveServer(server, heaviestFirst(owned[server], work), v)
		for _, i := range owned[server] {
			d.taken[i] = true // What they report is what their owner can serve, which says nothing of their shares.
		}
	}
	return hasRoom
}

// relieveServer takes a saturated server's ranges, the busiest first. Those that would overload any server are
// split together, and never moved whole. Only if none can be split are the others moved.
func (d *decision) relieveServer(server int, ranges []int, v *vacancies) {
	hasRisen := d.servers[server].LoadHasRisen
	calls := func(i int) bool { return d.ranges[i].callsForRelief(hasRisen, d.ranges) }
	isChanging := slices.ContainsFunc(ranges, func(i int) bool { return d.taken[i] && d.ranges[i].work() >= minMovedWork*v.work[server] })
	if !slices.ContainsFunc(ranges, calls) || isChanging && !hasRisen {
		return
	}
	movesNeighbours, isRelieved := !v.isDominant(d.ranges[ranges[0]]), isChanging
	for _, i := range ranges {
		if r := d.ranges[i]; d.slots > 0 && !d.taken[i] && v.isDominant(r) && calls(i) {
			movesNeighbours = true
			isRelieved = r.Samples == nil || !v.isHot(r) || d.spread(i, v) || isRelieved
		}
	}
	var moved float64
	for _, i := range ranges[1:] {
		r := d.ranges[i]
		if isRelieved || d.slots <= 0 || moved >= roomBelow*v.work[server] {
			return
		}
		isWorthIt := r.isStuck() || movesNeighbours && r.work() >= minMovedWork*v.work[server]
		if isWorthIt && !d.taken[i] && r.Age >= restTime && len(v.beyond(server)) > 0 {
			moved += r.work()
			d.move(i, v.take(server, 1)[0], Action{Relieves: true, Reason: "requests queue at its server"})
		}
	}
}

// spread splits a range over the servers with room, and reports whether its keys allow that.
func (d *decision) spread(i int, v *vacancies) bool {
	r := d.ranges[i]
	least := firstParts
	profile := Tally(r.Samples, r.Bounds)
	if r.Saturates > 0 { // One split has been tried, so this one must be likelier to help.
		if len(r.Samples) < 2*samplesPerPart || drifts(r.Samples) {
			return false
		}
		least = 2
		profile, _ = splittable(r)
	}
	if len(profile) < 2 || profile.hottest().Fraction >= dominantFraction {
		return false
	}
	served := r.Latest * max(1, r.Queue.Served/r.work()) // The last second may have begun before the queue did.
	shares := served * max(1, r.Queue.excess()) / d.demandOf(1).Requests
	// The range has only a part of its server's work, if others surge too.
	needed := math.Ceil(max(shares/sharesPerPart, headroom*r.Queue.excess()*min(1, 2*r.work()/v.work[r.Server])))
	allowed := max(firstParts, v.countUnused(r.Server), len(d.servers)/disturbedOneIn)
	allowed = min(allowed, max(2, int(math.Ceil(shares)), d.spreadingLeft()))
	wanted := min(max(least, int(needed)), allowed, d.MaxParts, len(v.beyond(r.Server))+1)
	at, fractions := profile.cut(r.Bounds, wanted, math.Inf(1))
	if len(at) == 0 {
		return false
	}
	// The owner comes last. It has other ranges' backlog to serve, and may be at fault.
	parts := d.assignParts(i, fractions, append(v.take(r.Server, len(fractions)), r.Server))
	d.add(Action{
		Kind: Split, Range: i, At: at, Parts: parts, Relieves: true, Saturates: served,
		Reason: fmt.Sprintf("requests queue at its server: it serves %.0f a second, and is offered %.1f times as many", served, max(1, r.Queue.excess())),
	})
	return true
}

// spreadingLeft is how many more parts the splits for queues may make before some of the earlier ones have settled.
func (d *decision) spreadingLeft() int {
	left := max(maxSpreading, len(d.servers)/spreadingOneIn)
	for _, r := range d.ranges {
		if r.isSpreading() {
			left--
		}
	}
	for _, a := range d.actions {
		left -= len(a.At)
	}
	return left
}

// evenOutParts splits the lopsided parts that have worked off their backlog. They keep up, but their requests are slow.
// That is not worth the last servers with room.
func (d *decision) evenOutParts() {
	const worthSplitting = 1.5 // Times the mean part.
	vacancies := sync.OnceValue(func() *vacancies { return newVacancies(Snapshot{Servers: d.servers, Ranges: d.ranges}) })
	isRelieving := len(d.actions) > 0
	for i, r := range d.ranges {
		if isRelieving || d.slots <= 0 || d.taken[i] || !r.isSpreading() || r.Age < drainTime || len(r.Samples) < 2*samplesPerPart {
			continue
		}
		times := r.work() / meanWorkOfParts(d.ranges, r)
		if r.SinceQueue < settleTime || times <= worthSplitting || r.Latest < slowAbove*r.Saturates || drifts(r.Samples) {
			continue
		}
		v := vacancies()
		if !v.arePlentiful(r.Server) || d.spreadingLeft() <= 0 {
			return
		}
		profile, _ := splittable(r)
		at, fractions := profile.cut(r.Bounds, min(int(math.Ceil(times)), len(v.beyond(r.Server))+1), math.Inf(1))
		if len(at) == 0 || profile.hottest().Fraction >= dominantFraction {
			continue
		}
		d.add(Action{
			Kind: Split, Range: i, At: at, Saturates: r.Saturates,
			Parts:  d.assignParts(i, fractions, append([]int{r.Server}, v.take(r.Server, len(at))...)),
			Reason: fmt.Sprintf("it draws %.1f times as much as the other parts of its last split", times),
		})
	}
}

// assignParts gives each part of a range to one of the servers, the heaviest to the first.
func (d *decision) assignParts(i int, fractions []float64, servers []int) []Part {
	parts := make([]Part, len(fractions))
	d.take(d.ranges[i].Server, d.weights[i])
	for rank, p := range heaviestFirst(upTo(len(parts)), fractions) {
		parts[p] = Part{servers[rank], fractions[p]}
		d.put(servers[rank], fractions[p]*d.weights[i])
	}
	return parts
}

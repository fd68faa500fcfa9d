package balancer

import (
	"cmp"
	"math"
	"slices"
)

var (
	// A cluster is quiet below minActivity, and a fair share is never reckoned below
	// minShare, so that trivial load is not spread thin.
	minActivity = Demand{Requests: 500, Load: 0.1}
	minShare    = Demand{Requests: 50, Load: 0.02}

	unreachableDemand = Demand{math.Inf(1), math.Inf(1)}
)

// ebbFraction is how far the latest reports must fall below the averages for load
// to be ebbing. Averages fall at different speeds, and are then no guide.
const ebbFraction = 0.7

// When choosing a server, each range that it has counts as a little load, which
// spreads cold ranges, and each that is new to it as more, which spreads replay and dials.
const (
	residentCost = 0.002
	arrivalCost  = 0.03
)

// swampedCost is added for a server that cannot keep up. It does less than the others for that
// very reason, and would otherwise look like the best place for more.
const swampedCost = 1

// scale weighs ranges and servers in fair shares. A range counts for the larger
// of its share of the requests and its share of the estimated processor time:
// the estimate is rough, and balancing either alone would let the other pile up.
type scale struct {
	ranges  []Range
	quiet   bool
	ebbing  bool
	share   Demand    // What a weight of 1 stands for.
	weights []float64 // By range.
	loads   []float64 // By server.
	crowds  []float64 // By server: the cost of its residents and arrivals.
	swamped []bool    // By server.
}

func newScale(snapshot Snapshot) *scale {
	var total Demand
	var latest float64
	for _, r := range snapshot.Ranges {
		total, latest = total.Plus(r.Demand), latest+r.Latest
	}
	s := &scale{
		ranges:  snapshot.Ranges,
		quiet:   !total.Reaches(minActivity),
		ebbing:  latest < ebbFraction*total.Requests,
		share:   fairShare(total, snapshot),
		weights: make([]float64, len(snapshot.Ranges)),
		loads:   make([]float64, snapshot.Servers),
		crowds:  make([]float64, snapshot.Servers),
		swamped: make([]bool, snapshot.Servers),
	}
	for i, r := range snapshot.Ranges {
		s.weights[i] = r.Demand.over(s.share)
		if r.Server != NoServer {
			s.loads[r.Server] += s.weights[i]
			s.crowds[r.Server] += residentCost
			if r.Age < restTime { // Until routers have reached it, it may seem to draw nothing.
				s.crowds[r.Server] += arrivalCost
			}
			if r.Swamped && !s.swamped[r.Server] {
				s.swamped[r.Server] = true
				s.crowds[r.Server] += swampedCost
			}
		}
	}
	return s
}

// fairShare returns the demand that gives the ranges a total weight of one for
// each server that is worth using.
func fairShare(total Demand, snapshot Snapshot) Demand {
	worthUsing := total.over(minShare)
	if worthUsing < 1 || total.Requests == 0 || total.Load == 0 {
		return Demand{max(total.Requests, minShare.Requests), max(total.Load, minShare.Load)}
	}
	var sum float64
	for _, r := range snapshot.Ranges {
		sum += r.Demand.over(total)
	}
	return total.Times(sum / min(float64(snapshot.Servers), worthUsing))
}

func (s *scale) demandOf(weight float64) Demand { return s.share.Times(weight) }

// noise is how far chance alone may carry a measured weight from the true one.
func (s *scale) noise(weight float64) float64 {
	const deviations = 3
	return deviations * math.Sqrt(weight/(s.share.Requests*smoothing.Seconds()))
}

// lightest returns the server best able to take a range: other than avoid, if
// there is another.
func (s *scale) lightest(avoid int) int {
	best, least := 0, math.Inf(1)
	for server, load := range s.loads {
		if cost := load + s.crowds[server]; cost < least && server != avoid {
			best, least = server, cost
		}
	}
	return best
}

func (s *scale) put(server int, weight float64) {
	s.loads[server] += weight
	s.crowds[server] += arrivalCost
}

// heaviestFirst sorts indexes by falling weight, keeping the order of equals.
func heaviestFirst(indexes []int, weights []float64) []int {
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	return indexes
}

func upTo(n int) []int {
	indexes := make([]int, n)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// Rehome chooses a new server for each of the given ranges, other than its
// present one if there is a choice. The snapshot must have a server.
func Rehome(snapshot Snapshot, ranges []int) (servers []int) {
	s := newScale(snapshot)
	weights := make([]float64, len(ranges))
	for i, r := range ranges {
		weights[i] = s.weights[r]
	}
	servers = make([]int, len(ranges))
	for _, i := range heaviestFirst(upTo(len(ranges)), weights) {
		servers[i] = s.lightest(snapshot.Ranges[ranges[i]].Server)
		s.put(servers[i], weights[i])
	}
	return servers
}

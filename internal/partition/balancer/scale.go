package balancer

import (
	"cmp"
	"math"
	"slices"
)

// A cluster is quiet below both of these, and a fair share is never reckoned
// smaller than either of the next two, so trivial load is not spread thin.
const (
	quietRequestsPerSecond = 500
	quietLoad              = 0.1

	minShareRequestsPerSecond = 50
	minShareLoad              = 0.02
)

// When choosing a server, each range that it has counts as a little load, which
// spreads cold ranges, and each that it is opening as more, which spreads replay.
const (
	residentCost = 0.002
	arrivalCost  = 0.03
)

var unreachableDemand = Demand{math.Inf(1), math.Inf(1)}

// scale weighs ranges and servers in fair shares. A range's weight is the mean
// of its share of the requests and its share of the estimated processor time:
// the estimate is rough, and either alone would let the other pile up.
type scale struct {
	ranges  []Range
	quiet   bool
	share   Demand    // What a weight of 1 stands for.
	weights []float64 // By range.
	loads   []float64 // By server.
	crowds  []float64 // By server: the cost of its residents and arrivals.
}

func newScale(snapshot Snapshot) *scale {
	var total Demand
	for _, r := range snapshot.Ranges {
		total = total.Plus(r.Demand)
	}
	s := &scale{
		ranges:  snapshot.Ranges,
		quiet:   total.Requests < quietRequestsPerSecond && total.Load < quietLoad,
		share:   fairShare(total, snapshot.Servers),
		weights: make([]float64, len(snapshot.Ranges)),
		loads:   make([]float64, snapshot.Servers),
		crowds:  make([]float64, snapshot.Servers),
	}
	for i, r := range snapshot.Ranges {
		s.weights[i] = (r.Demand.Requests/s.share.Requests + r.Demand.Load/s.share.Load) / 2
		if r.Server != NoServer {
			s.loads[r.Server] += s.weights[i]
			s.crowds[r.Server] += residentCost
		}
	}
	return s
}

func fairShare(total Demand, servers int) Demand {
	worthwhile := max(total.Requests/minShareRequestsPerSecond, total.Load/minShareLoad)
	if worthwhile < 1 || total.Requests == 0 || total.Load == 0 {
		return Demand{max(total.Requests, minShareRequestsPerSecond), max(total.Load, minShareLoad)}
	}
	return total.Times(1 / min(float64(servers), worthwhile))
}

func (s *scale) demandOf(weight float64) Demand { return s.share.Times(weight) }

// noise is how far chance alone may carry a measured weight from the true one.
func (s *scale) noise(weight float64) float64 {
	const deviations = 4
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

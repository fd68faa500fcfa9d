package balancer

import (
	"cmp"
	"math"
	"slices"
)

var unreachableDemand = Demand{math.Inf(1), math.Inf(1)}

// ebbFraction is how far the latest reports must fall below the averages for load
// to be ebbing. Averages fall at different speeds, and are then no guide.
const ebbFraction = 0.7

// trivialRequests a second are no ebb. An average never quite reaches zero, so a load that has ended would ebb for good.
const trivialRequests = 5

// When choosing a server, each range that it has counts as a little load, which
// spreads cold ranges, and each that is new to it as more, which spreads replay and dials.
const (
	residentCost = 0.002
	arrivalCost  = 0.03
)

// overloadedCost is added for a server that cannot keep up. It does less than the others for that
// very reason, and would otherwise look like the best place for more.
const overloadedCost = 1

// stolenCost is added for each part of its time that a server's machine loses. Its requests wait for the host
// long before it counts as strained, and it is the likeliest to become so. While servers can be
// spared it is more, so that any empty server is a better choice than one on probation.
const stolenCost, sparseStolenCost = 2, 5

// trivialLoad is in shares. A server that has lately had more is in use. A range with less
// gains nothing from company, and is placed so as to spread the data.
const trivialLoad = 0.03

// fullLoad is how far a server that is in use is filled, in shares, before another is brought in.
const fullLoad = 1.1

// busyMachineCost is the most that is added for a server that would be brought in on a machine where others are in use.
const busyMachineCost = 0.15

// scale weighs ranges in the shares of an average server, and each server in its own. A range counts
// for the larger of its part of the requests and its part of the estimated processor time:
// the estimate is rough, and balancing either alone would let the other pile up.
type scale struct {
	ranges  []Range
	servers []Server
	quiet   bool
	ebbing  bool
	sparse  bool // The load does not need every server.
	total   Demand
	needed  float64   // So many servers.
	share   Demand    // What a weight of 1 stands for.
	weights []float64 // By range.

	provenWork   float64
	machinePeaks machineTotals
	machineLoads machineTotals

	// By server.
	speeds []float64 // Its capacity over the mean.
	loads  []float64
	peaks  []float64 // The weight that it has lately had, or is being given.
	crowds []float64 // The cost of its residents and arrivals.

	mayPass []bool // Some of its load is so new that it may.
}

func (p Policy) newScale(snapshot Snapshot) *scale {
	var total Demand
	var latest, capacity float64
	for _, r := range snapshot.Ranges {
		total, latest = total.Plus(r.Demand), latest+r.Latest
	}
	count := len(snapshot.Servers)
	for _, server := range snapshot.Servers {
		capacity += server.Capacity / float64(count)
	}
	proven := min(capacity, provenCapacity(snapshot))
	needed := p.serversNeeded(total, proven, count)
	if needed < float64(count) { // Those in use would all seem slow beside the idle ones.
		capacity = proven
	}
	s := &scale{
		ranges: snapshot.Ranges, servers: snapshot.Servers,
		quiet: needed < 1, ebbing: latest+trivialRequests < ebbFraction*total.Requests, sparse: needed < float64(count),
		total: total, needed: needed,
		share:   p.share(total, min(needed, float64(count)), snapshot.Ranges),
		weights: make([]float64, len(snapshot.Ranges)), provenWork: provenIn(snapshot).work, machinePeaks: newMachineTotals(snapshot.Servers),
		speeds: make([]float64, count), loads: make([]float64, count), peaks: make([]float64, count), crowds: make([]float64, count),
		mayPass: make([]bool, count), machineLoads: newMachineTotals(snapshot.Servers),
	}
	for i, server := range snapshot.Servers {
		s.speeds[i] = significantSpeed(server.Capacity / capacity)
		if server.Overloaded {
			s.crowds[i] = overloadedCost
		}
		if server.Incoming != (Demand{}) {
			s.put(i, server.Incoming.over(s.share))
		}
	}
	for i := range snapshot.Ranges {
		s.weigh(i)
	}
	return s
}

// machineCost is what a server's machine adds to its load, when choosing one. While servers
// can be spared, that includes whatever its neighbours there carry beyond the mean machine's load.
func (s *scale) machineCost(server int) float64 {
	if !s.sparse {
		return stolenCost * s.servers[server].handicap()
	}
	mean := s.needed / float64(len(s.machineLoads.totals))
	return sparseStolenCost*s.servers[server].handicap() + max(0, s.machineLoads.beside(server, s.loads[server])-mean)
}

func (s *scale) addLoad(server int, weight float64) {
	s.loads[server] += s.loadOn(server, weight)
	s.machineLoads.add(server, s.loadOn(server, weight))
}

func (s *scale) weigh(i int) {
	r := &s.ranges[i]
	s.weights[i] = max(r.Demand.over(s.share), s.weightBySaturation(r, r.Demand.Requests))
	if r.Server == NoServer {
		return
	}
	s.addLoad(r.Server, s.weights[i])
	s.addPeak(r.Server, max(s.weights[i], r.Peak/s.share.Requests))
	s.crowds[r.Server] += residentCost
	s.mayPass[r.Server] = s.mayPass[r.Server] || r.MayPass && s.weights[i] > trivialLoad
	if r.Age < restTime { // Until routers have reached it, it may seem to draw nothing.
		s.crowds[r.Server] += arrivalCost
	}
}

// weightBySaturation weighs a rate by what is known to saturate a server, such as a link that no estimate allows for.
// A server that was saturated by far less than another carries was ailing, or was asked for something else, so that is not believed.
func (s *scale) weightBySaturation(r *Range, requestsPerSecond float64) float64 {
	const sharesToSaturate, leastBelieved = 1.5, 0.5
	if r.Saturates == 0 {
		return 0
	}
	workPerRequest := max(requestBytes, r.work()/max(1, r.Latest))
	return sharesToSaturate * requestsPerSecond / max(r.Saturates, leastBelieved*s.provenWork/workPerRequest)
}

// proven is the most that any server does while it keeps up.
type proven struct{ work, load float64 }

func provenIn(snapshot Snapshot) (most proven) {
	sums := make([]proven, len(snapshot.Servers))
	for _, r := range snapshot.Ranges {
		if r.Server != NoServer && !snapshot.Servers[r.Server].Queueing && !snapshot.Servers[r.Server].Overloaded {
			sum := &sums[r.Server]
			sum.work, sum.load = sum.work+r.work(), sum.load+r.Demand.Load
			most = proven{max(most.work, sum.work), max(most.load, sum.load)}
		}
	}
	return most
}

// significantSpeed takes a measured speed to be as near to the mean as its error allows.
func significantSpeed(measured float64) float64 {
	const uncertainty = 1.1
	return min(max(1, measured/uncertainty), measured*uncertainty)
}

// provenCapacity is the mean capacity of the servers, weighted by their load. An idle server's is only a guess, which
// leaves out what a request costs in the kernel and on the link, and where most are idle it would never be corrected.
func provenCapacity(snapshot Snapshot) float64 {
	var sum, load float64
	for _, r := range snapshot.Ranges {
		if r.Server != NoServer {
			sum, load = sum+r.Demand.Load*snapshot.Servers[r.Server].Capacity, load+r.Demand.Load
		}
	}
	if load == 0 {
		return math.Inf(1)
	}
	return sum / load
}

// serversNeeded says among how many servers of the given capacity a demand should be divided.
func (p Policy) serversNeeded(total Demand, capacity float64, servers int) float64 {
	least := max(float64(p.MinServers), p.MinFraction*float64(servers))
	return max(total.Load/(p.Fill*capacity), min(least, total.over(p.MinShare)))
}

// share returns the demand that gives the ranges a total weight of one for each of so many servers.
func (p Policy) share(total Demand, servers float64, ranges []Range) Demand {
	if servers < 1 || total.Requests == 0 || total.Load == 0 {
		return p.MinShare
	}
	var sum float64
	for _, r := range ranges {
		sum += r.Demand.over(total)
	}
	return total.Times(sum / servers)
}

// loadOn returns how much of a server's own share a weight takes.
func (s *scale) loadOn(server int, weight float64) float64 { return weight / s.speeds[server] }

func (s *scale) demandOf(weight float64) Demand { return s.share.Times(weight) }

// noise is how far chance alone may carry a measured weight from the true one.
func (s *scale) noise(weight float64) float64 {
	const deviations = 3
	return deviations * math.Sqrt(weight/(s.share.Requests*smoothing.Seconds()))
}

// bestFor returns the server best able to take a weight from its owner, which it is only if no other may.
// While servers can be spared, one that is not in use is chosen only if the others have no room.
// Of those it takes the first, whatever its speed, since routers have connected to the first few ahead of need.
func (s *scale) bestFor(weight float64, owner int) int {
	best, least := owner, math.Inf(1)
	for server, load := range s.loads {
		cost := load + s.loadOn(server, weight)
		if s.sparse && weight > trivialLoad && s.peaks[server] < trivialLoad {
			beside := s.machinePeaks.beside(server, s.peaks[server])
			cost = fullLoad + busyMachineCost*beside/(1+beside)
		}
		cost += s.crowds[server] + s.machineCost(server)
		if cost < least && server != owner && !s.servers[server].Barred {
			best, least = server, cost
		}
	}
	return best
}

func (s *scale) put(server int, weight float64) {
	s.addLoad(server, weight)
	s.addPeak(server, weight)
	s.crowds[server] += arrivalCost
}

func (s *scale) addPeak(server int, weight float64) {
	s.peaks[server] += weight
	s.machinePeaks.add(server, weight)
}

func (s *scale) take(server int, weight float64) { s.addLoad(server, -weight) }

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

// fullWeight allows for an owner that has lately served only a part of a range's load.
func (s *scale) fullWeight(i int) float64 {
	if r := &s.ranges[i]; r.Queue.Standing > 0 {
		return max(s.weights[i], r.RecentPeak/s.share.Requests)
	}
	return s.weights[i]
}

// addBacklog counts a range that arrives after a stop a second time, since its log is to be replayed and its
// requests have waited. Where no server can be spared, that would only leave the load uneven.
func (s *scale) addBacklog(server int, weight float64) {
	if s.sparse {
		s.crowds[server] += weight
	}
}

// Rehome chooses a new server for each of the given ranges, other than its
// present one if there is a choice. The snapshot must have a server that is not Barred.
func Rehome(snapshot Snapshot, ranges []int) (servers []int) {
	s := DefaultPolicy().newScale(snapshot)
	for i, r := range snapshot.Ranges {
		if r.Server != NoServer && r.Age < restTime {
			s.addLoad(r.Server, s.fullWeight(i)-s.weights[i])
			s.addBacklog(r.Server, s.fullWeight(i))
		}
	}
	weights := make([]float64, len(ranges))
	for i, r := range ranges {
		weights[i] = s.fullWeight(r)
	}
	servers = make([]int, len(ranges))
	for _, i := range heaviestFirst(upTo(len(ranges)), weights) {
		servers[i] = s.bestFor(weights[i], snapshot.Ranges[ranges[i]].Server)
		s.put(servers[i], weights[i])
		s.addBacklog(servers[i], weights[i])
	}
	return servers
}

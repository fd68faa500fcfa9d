package balancer

import (
	"cmp"
	"slices"
)

// A server has room if it does less than this part of what the saturated one does.
const roomBelow = 0.5

// A range that arrives with a backlog keeps its server busy for a while, and the replicas of its log too. That delays whatever else
// those nodes do. A node's exposure adds up these weights, and a replica counts for replicaWeight of its log's writer.
const (
	ownerExposure    = 16 // It is up to twice this for the server that does the most.
	frontendExposure = 4
	stolenExposure   = 160 // For all of its time, if its machine's host took that.
	coldExposure     = 12  // Every router would make its handshakes there before the backlog could be served.
	busyExposure     = 32  // If it could carry nothing. It is zero from the median server's capacity up.
	arrivalExposure  = 1   // The parts of one surge had better delay each other than anybody else,
	partExposure     = 32  // but a machine that has several may be saturated by them.

	replicaWeight = 0.5
	machineWeight = 0.75 // Of what the other nodes of the same machine are exposed to.
)

// vacancies finds the servers that have room for a saturated one's load.
type vacancies struct {
	servers  []Server
	work     []float64 // By server.
	exposure []float64 // Likewise.
	used     []bool    // Likewise: it owns a range, or holds the log of one.
	free     []int     // Those that may be given a range.

	machineExposure machineTotals
	machineParts    machineTotals // The recent parts of splits for queues.
	proven          proven
	medianCapacity  float64
}

func newVacancies(snapshot Snapshot) *vacancies {
	count := len(snapshot.Servers)
	v := &vacancies{servers: snapshot.Servers, work: make([]float64, count), exposure: make([]float64, count), used: make([]bool, count)}
	v.machineExposure, v.machineParts, v.proven = newMachineTotals(snapshot.Servers), newMachineTotals(snapshot.Servers), provenIn(snapshot)
	owns := make([]bool, count)
	unsettled := make([]bool, count) // It has yet to show what a new range takes.
	mostWork := 1.0
	for _, r := range snapshot.Ranges {
		if r.Server != NoServer {
			v.work[r.Server] += r.work()
			owns[r.Server], mostWork = true, max(mostWork, v.work[r.Server])
			unsettled[r.Server] = unsettled[r.Server] || r.Age < settleTime && r.Demand.Requests >= 1 || r.Busy && r.Saturates > 0
			if r.isSpreading() {
				v.machineParts.add(r.Server, 1)
			}
		}
	}
	queueing, capacities := 0, make([]float64, count)
	for s, server := range v.servers {
		capacities[s] = server.Capacity
		if owns[s] {
			v.expose(s, ownerExposure*(1+v.work[s]/mostWork))
		}
		if server.ServesClients {
			v.addExposure(s, frontendExposure)
		}
		if server.Expecting {
			v.machineParts.add(s, 1)
		}
		if server.Queueing {
			queueing++
		}
	}
	slices.Sort(capacities)
	if count > 0 {
		v.medianCapacity = capacities[count/2]
	}
	// Every server holds replicas of the others' logs. So once many have queues, the rest have no room either.
	if queueing <= max(2, count/3) {
		v.free = slices.DeleteFunc(upTo(count), func(s int) bool {
			return unsettled[s] || v.servers[s].Expecting || v.servers[s].Barred || v.servers[s].Overloaded || v.servers[s].Exhausted
		})
	}
	return v
}

// expose counts a range's work against its server, and against the replicas of its log.
func (v *vacancies) expose(server int, weight float64) {
	v.addExposure(server, weight)
	v.used[server] = true
	for _, replica := range v.servers[server].Replicas {
		v.addExposure(replica, replicaWeight*weight)
		v.used[replica] = true
	}
}

func (v *vacancies) addExposure(server int, weight float64) {
	v.exposure[server] += weight
	v.machineExposure.add(server, weight)
}

func (v *vacancies) exposureAt(server int) float64 {
	return v.exposure[server] + stolenExposure*v.servers[server].handicap() + machineWeight*v.machineExposure.beside(server, v.exposure[server])
}

// harm is how much other work a busy range would delay at a server.
func (v *vacancies) harm(server int) float64 {
	harm := v.exposureAt(server) + partExposure*v.machineParts.beside(server, 0)
	if v.servers[server].Cold {
		harm += coldExposure
	}
	if capacity := v.servers[server].Capacity; capacity < v.medianCapacity {
		harm += busyExposure * (1 - significantSpeed(capacity/v.medianCapacity))
	}
	for _, replica := range v.servers[server].Replicas {
		harm += replicaWeight * v.exposureAt(replica)
	}
	return harm
}

// beyond lists the servers with room. One on the same machine would share whatever has run out.
func (v *vacancies) beyond(from int) []int {
	return slices.DeleteFunc(slices.Clone(v.free), func(s int) bool {
		return v.servers[s].Machine == v.servers[from].Machine || v.work[s] >= roomBelow*v.work[from]
	})
}

// countUnused counts the servers with room whose ranges would share no node with any other.
func (v *vacancies) countUnused(from int) int {
	isUsed := func(s int) bool { return v.used[s] }
	return len(slices.DeleteFunc(v.beyond(from), func(s int) bool { return isUsed(s) || slices.ContainsFunc(v.servers[s].Replicas, isUsed) }))
}

// arePlentiful reports whether a quarter of the servers are free, and have next to no work beside the given one.
func (v *vacancies) arePlentiful(from int) bool {
	return 4*len(slices.DeleteFunc(slices.Clone(v.free), func(s int) bool { return v.work[s] > minMovedWork*v.work[from] })) >= len(v.servers)
}

// take chooses up to n of the servers that have room for another's load, on different machines if there are enough. They then have none.
func (v *vacancies) take(from, n int) []int { return v.takeAmong(v.beyond(from), n) }

func (v *vacancies) takeAmong(servers []int, n int) (taken []int) {
	for len(taken) < n && len(servers) > 0 {
		best := slices.MinFunc(servers, func(a, b int) int { return cmp.Compare(v.harm(a), v.harm(b)) })
		isBest := func(s int) bool { return s == best }
		taken, servers, v.free = append(taken, best), slices.DeleteFunc(servers, isBest), slices.DeleteFunc(v.free, isBest)
		v.expose(best, arrivalExposure)
		v.machineParts.add(best, 1)
		isBeside := func(s int) bool { return v.servers[s].Machine == v.servers[best].Machine }
		if apart := slices.DeleteFunc(slices.Clone(servers), isBeside); len(apart) >= n-len(taken) {
			servers = apart
		}
	}
	return taken
}

// isDominant reports whether a range does, or is offered, over half of the work that its server does.
func (v *vacancies) isDominant(r Range) bool {
	return 2*max(r.work(), r.Queue.Offered) > v.work[r.Server]
}

// isHot reports whether a range's own load explains its queue. If other servers carry over twice what it is offered, its server is at fault.
func (v *vacancies) isHot(r Range) bool {
	twice := 2 * max(1, r.Queue.excess())
	return r.HasFledOften || max(twice*r.work(), 2*r.Queue.Offered) >= v.proven.work || twice*r.Demand.Load >= v.proven.load
}

// isDueATrial reports whether a range with a queue should try another server. That stops it for a few round trips, so
// one whose load is known to be bearable does so soon, whatever else is known of its server.
func (v *vacancies) isDueATrial(r Range, mayGuess bool) bool {
	lasted, isDraining := min(r.Queue.Standing, r.Age), r.Queue.excess() < 1
	switch {
	case lasted < lastingQueue:
		return false
	case r.HasKeptUp && r.Queue.Delay >= stuckDelay && r.Queue.excess() > drainingBelow:
		return true
	case !v.isHot(r) && (!isDraining || mayGuess && r.Age >= drainTime):
		return true
	}
	return mayGuess && lasted >= unrelievedAfter
}

// Vacancies maps each of the given ranges, which have queues, to a server that has room for it. It leaves out those
// for which there is none, those that do less than half of their servers' work, and those that are not due a trial. Only
// those for which mayGuess is true get one though nothing shows that another server would do better.
func Vacancies(snapshot Snapshot, ranges []int, mayGuess func(int) bool) map[int]int {
	v, servers := newVacancies(snapshot), map[int]int{}
	for _, i := range ranges {
		r := snapshot.Ranges[i]
		if r.Server == NoServer || !v.isDominant(r) || !v.isDueATrial(r, mayGuess(i)) {
			continue
		}
		if roomy := v.take(r.Server, 1); len(roomy) > 0 {
			servers[i] = roomy[0]
		}
	}
	return servers
}

// Room lists up to n servers that have room for the parts of a range.
func Room(snapshot Snapshot, i, n int) []int {
	if snapshot.Ranges[i].Server == NoServer {
		return nil
	}
	return newVacancies(snapshot).take(snapshot.Ranges[i].Server, n)
}

// Reserves lists up to n of the servers that are not among owners, in the order in which a surge would be given to them.
// It pays no heed to load, so the list changes only when the owners do.
func Reserves(servers []Server, owners []int, n int) []int {
	snapshot := Snapshot{Servers: slices.Clone(servers)}
	for _, owner := range owners {
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: owner})
		snapshot.Servers[owner].Barred = true
	}
	v := newVacancies(snapshot)
	return v.takeAmong(slices.Clone(v.free), n)
}

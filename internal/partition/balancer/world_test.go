package balancer_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"
	"time"

	"strake/internal/partition/balancer"
	"strake/internal/partition/keys"
)

const (
	step   = 500 * time.Millisecond // Between plans; also how long an action takes.
	depots = 12000

	serverCapacity = 2 // As of four processors.
	gaugeNoise     = 0.02
)

// region is one service's part of the key space. Keys are numbered through the
// regions in turn, and through the depots within each.
type region struct {
	keysPerDepot   int
	requestShare   float64
	loadPerRequest float64
}

var regions = []region{{256, 0.10, 70e-6}, {8, 0.35, 25e-6}, {256, 0.55, 30e-6}} // Blobs, queues, tables.

const keyCount = depots * (256 + 8 + 256)

// traffic is the depots mix: Zipf over depots, and even over each one's keys.
type traffic struct {
	starts     []int // The first key of each cell, which is a depot's part of a region.
	cumulative []balancer.Demand
}

// newTraffic returns a mix of one request a second, 40% of it for the surging depot if that is not negative.
func newTraffic(surging int) *traffic {
	popularity, sum := make([]float64, depots), 0.0
	for rank, depot := range rand.New(rand.NewPCG(0, 0)).Perm(depots) {
		popularity[depot] = math.Pow(float64(rank+1), -0.99)
		sum += popularity[depot]
	}
	if surging >= 0 {
		popularity[surging] += sum * 0.4 / 0.6
		sum /= 0.6
	}
	return trafficOf(regions, popularity, sum)
}

func trafficOf(regions []region, popularity []float64, sum float64) *traffic {
	t := &traffic{starts: []int{0}, cumulative: []balancer.Demand{{}}}
	for _, r := range regions {
		for _, p := range popularity {
			cell := balancer.Demand{Requests: 1, Load: r.loadPerRequest}.Times(r.requestShare * p / sum)
			t.starts = append(t.starts, t.starts[len(t.starts)-1]+r.keysPerDepot)
			t.cumulative = append(t.cumulative, t.cumulative[len(t.cumulative)-1].Plus(cell))
		}
	}
	return t
}

// below returns the demand on the keys before the given one.
func (t *traffic) below(key int) balancer.Demand {
	cell := min(sort.SearchInts(t.starts, key+1), len(t.starts)-1) - 1
	part := float64(key-t.starts[cell]) / float64(t.starts[cell+1]-t.starts[cell])
	return t.cumulative[cell].Times(1 - part).Plus(t.cumulative[cell+1].Times(part))
}

func (t *traffic) between(first, end int) balancer.Demand {
	return larger(t.below(end).Plus(t.below(first).Times(-1)), balancer.Demand{})
}

func (t *traffic) hottest(first, end int) (most balancer.Demand) {
	for key := first; key < end; key = t.starts[sort.SearchInts(t.starts, key+1)] {
		most = larger(most, t.between(key, key+1))
	}
	return most
}

func larger(a, b balancer.Demand) balancer.Demand {
	return balancer.Demand{Requests: max(a.Requests, b.Requests), Load: max(a.Load, b.Load)}
}

// keyAt inverts below, by load.
func (t *traffic) keyAt(load float64) int {
	cell := sort.Search(len(t.starts)-2, func(i int) bool { return t.cumulative[i+1].Load > load })
	part := (load - t.cumulative[cell].Load) / (t.cumulative[cell+1].Load - t.cumulative[cell].Load)
	return t.starts[cell] + int(part*float64(t.starts[cell+1]-t.starts[cell]))
}

func keyName(key int) []byte { return fmt.Appendf(nil, "%07d", key) }

// firstKeyFrom returns the number of the first key at or after a boundary.
func firstKeyFrom(boundary []byte) int {
	key, _ := strconv.Atoi(string(boundary[:7]))
	if len(boundary) > 7 {
		key++
	}
	return key
}

// world carries out plans on a model cluster, whose reports have the noise and
// the lag of real ones.
type world struct {
	t       testing.TB
	policy  balancer.Policy
	random  *rand.Rand
	traffic *traffic
	rate    float64 // Requests a second.
	servers int
	speeds  map[int]float64 // Of the servers that cannot carry the usual serverCapacity.
	ranges  []*simulated

	amend func(*balancer.Snapshot) // If set, it adds what the model lacks.

	blobBytesPerKey int64
	actions         map[balancer.Kind]int
	gathered        int // These moves go on under steady load, for a while, and are not among the actions.
	debt            time.Duration
}

type simulated struct {
	bounds     keys.Interval
	first, end int
	server     int
	age        time.Duration
	mix        balancer.Demand // Its part of the traffic.
	hottest    balancer.Demand // The most of that on one key.
	lastHalf   balancer.Demand // The rate in the previous half of its reporting window.
	meter      balancer.Meter
	sampled    bool
	saturates  float64
}

// newWorld deals out equal ranges, which together hold blobBytes.
func newWorld(t testing.TB, policy balancer.Policy, seed uint64, servers, ranges int, blobBytes int64) *world {
	w := &world{
		t: t, policy: policy, random: rand.New(rand.NewPCG(seed, 1)), traffic: newTraffic(-1), servers: servers,
		blobBytesPerKey: blobBytes / keyCount, actions: map[balancer.Kind]int{},
	}
	var start []byte
	for i := range ranges {
		var end []byte
		if i+1 < ranges {
			end = keyName((i + 1) * keyCount / ranges)
		}
		r := w.newRange(keys.Interval{Start: start, End: end}, i%servers, balancer.Demand{})
		r.age = time.Hour
		w.ranges, start = append(w.ranges, r), end
	}
	return w
}

func (w *world) newRange(bounds keys.Interval, server int, guess balancer.Demand) *simulated {
	r := &simulated{bounds: bounds, end: keyCount, server: server, meter: balancer.NewMeter(guess)}
	if bounds.Start != nil {
		r.first = firstKeyFrom(bounds.Start)
	}
	if bounds.End != nil {
		r.end = firstKeyFrom(bounds.End)
	}
	r.mix, r.hottest = w.traffic.between(r.first, r.end), w.traffic.hottest(r.first, r.end)
	return r
}

func (w *world) surge(depot int) { w.setTraffic(newTraffic(depot)) }

func (w *world) setTraffic(t *traffic) {
	w.traffic = t
	for _, r := range w.ranges {
		r.mix, r.hottest = w.traffic.between(r.first, r.end), w.traffic.hottest(r.first, r.end)
	}
}

// resize adds empty servers, or kills the last ones.
func (w *world) resize(servers int) {
	w.servers = servers
	var homeless []int
	for i, r := range w.ranges {
		if r.server >= servers {
			r.server, r.age, homeless = balancer.NoServer, 0, append(homeless, i)
		}
	}
	for i, server := range balancer.Rehome(w.snapshot(), homeless) {
		w.ranges[homeless[i]].server = server
	}
}

// advance lets time pass, and then makes and carries out one plan.
func (w *world) advance(elapsed time.Duration) {
	counted := min(elapsed, 5*time.Second) // After a long step, one report stands for a meter's whole average.
	for _, r := range w.ranges {
		r.age += elapsed
		half := r.mix.Times(w.rate)
		if expected := half.Requests * counted.Seconds(); expected > 0.01 {
			// Requests differ in cost, so load is noisier than their count.
			chance := w.random.NormFloat64() / math.Sqrt(expected)
			half.Requests *= max(0, 1+chance)
			half.Load *= max(0, 1+chance+w.random.NormFloat64()/math.Sqrt(expected))
		}
		if r.age > time.Second {
			r.meter.Observe(half.Plus(r.lastHalf).Times(0.5), elapsed)
		}
		r.lastHalf = half
	}
	w.debt = max(0, w.debt-elapsed)
	plan := w.policy.Decide(w.snapshot())
	w.apply(plan.Actions)
	for _, r := range w.ranges {
		r.sampled = r.meter.Demand().Reaches(plan.SampleAbove)
	}
}

func (w *world) snapshot() balancer.Snapshot {
	snapshot := balancer.Snapshot{Servers: make([]balancer.Server, w.servers), Ranges: make([]balancer.Range, len(w.ranges)), Debt: w.debt}
	for i := range snapshot.Servers {
		snapshot.Servers[i].Capacity = serverCapacity * w.speed(i) * (1 + gaugeNoise*w.random.NormFloat64())
	}
	for i, r := range w.ranges {
		snapshot.Ranges[i] = balancer.Range{
			Bounds: r.bounds, Server: r.server, Busy: r.age <= step, Age: r.age - step, SinceQueue: time.Hour,
			Demand: r.meter.Demand(), Surging: r.meter.Surging(), MayPass: r.meter.MayPass(), Latest: r.lastHalf.Requests, Peak: r.meter.Peak(), RecentPeak: r.meter.RecentPeak(),
			BlobBytes: int64(r.end-r.first) * w.blobBytesPerKey, Saturates: r.saturates,
		}
		if r.sampled && r.end-r.first == 1 && len(r.bounds.End) > len(r.bounds.Start) {
			snapshot.Ranges[i].Samples = [][]byte{} // Spares the simulation a pointless draw.
		} else if r.sampled {
			snapshot.Ranges[i].Samples = w.sample(r)
		}
	}
	if w.amend != nil {
		w.amend(&snapshot)
	}
	return snapshot
}

func (w *world) sample(r *simulated) [][]byte {
	samples := make([][]byte, min(512, int(2*r.mix.Requests*w.rate)))
	below := w.traffic.below(r.first).Load
	for i := range samples {
		samples[i] = keyName(min(max(w.traffic.keyAt(below+w.random.Float64()*r.mix.Load), r.first), r.end-1))
	}
	return samples
}

func (w *world) apply(actions []balancer.Action) {
	slices.SortFunc(actions, func(a, b balancer.Action) int { return b.Range - a.Range })
	for _, a := range actions {
		if strings.Contains(a.Reason, "fewer servers") {
			w.gathered++
		} else {
			w.actions[a.Kind]++
		}
		w.debt += a.Cost
		sources := w.ranges[a.Range : a.Range+1]
		if a.Kind == balancer.Merge {
			sources = w.ranges[a.Range : a.Range+2]
		}
		if slices.ContainsFunc(sources, func(r *simulated) bool { return r.age <= step }) {
			w.t.Fatalf("%+v names a range that is busy", a)
		}
		if a.Kind == balancer.Move {
			sources[0].server, sources[0].age = a.Parts[0].Server, 0
		} else {
			w.ranges = slices.Replace(w.ranges, a.Range, a.Range+len(sources), w.results(a, sources)...)
		}
	}
}

func (w *world) results(a balancer.Action, sources []*simulated) (results []*simulated) {
	if a.Kind == balancer.Split && a.At == nil {
		a.At = [][]byte{keyName((sources[0].first + sources[0].end) / 2)}
	}
	var demand balancer.Demand
	for _, r := range sources {
		demand = demand.Plus(r.meter.Demand())
	}
	edges := slices.Concat([][]byte{sources[0].bounds.Start}, a.At, [][]byte{sources[len(sources)-1].bounds.End})
	for i, part := range a.Parts {
		bounds := keys.Interval{Start: edges[i], End: edges[i+1]}
		if bounds.Empty() || len(edges) != len(a.Parts)+1 {
			w.t.Fatalf("%+v makes the range %v", a, bounds)
		}
		results = append(results, w.newRange(bounds, part.Server, demand.Times(part.Fraction)))
		results[i].saturates = cmp.Or(a.Saturates, sources[0].saturates)
	}
	return results
}

func (w *world) speed(server int) float64 { return cmp.Or(w.speeds[server], 1) }

// needed is how many servers the traffic calls for, if there are so many. It does not ask the
// policy, which could then pass by wanting less.
func (w *world) needed() float64 {
	const leastServers, leastRequests, fill = 10, 500, 0.25
	total := w.traffic.below(keyCount).Times(w.rate)
	forFailures := min(max(leastServers, float64(w.servers)/8), total.Requests/leastRequests)
	return min(float64(w.servers), max(1, forFailures, total.Load/(fill*serverCapacity)))
}

// inUse is how many servers have more than a hundredth of the mean demand.
func (w *world) inUse() (n int) {
	requests := make([]float64, w.servers)
	for _, r := range w.ranges {
		requests[r.server] += r.mix.Requests
	}
	return len(slices.DeleteFunc(requests, func(part float64) bool { return part < 0.01/w.needed() }))
}

// imbalance is the most true demand on any server, in requests or in load, as a multiple of
// its part if the servers that are needed divided it by speed; or of its hottest key, if that is more.
func (w *world) imbalance() (worst float64) {
	var meanSpeed float64
	for i := range w.servers {
		meanSpeed += w.speed(i) / float64(w.servers)
	}
	demands, allowed := make([]balancer.Demand, w.servers), make([]balancer.Demand, w.servers)
	for i := range allowed {
		allowed[i] = w.traffic.below(keyCount).Times(w.speed(i) / meanSpeed / w.needed())
	}
	for _, r := range w.ranges {
		demands[r.server] = demands[r.server].Plus(r.mix)
		allowed[r.server] = larger(allowed[r.server], r.hottest)
	}
	for i, d := range demands {
		worst = max(worst, d.Requests/allowed[i].Requests, d.Load/allowed[i].Load)
	}
	return worst
}

const balanced = 1.5

// run goes on for a while. It returns when imbalance was last too high, and the
// number of actions.
func (w *world) run(duration time.Duration) (balancedAfter time.Duration, actions int) {
	before := w.actionCount()
	for elapsed := step; elapsed <= duration; elapsed += step {
		if w.imbalance() > balanced {
			balancedAfter = elapsed
		}
		w.advance(step)
	}
	return balancedAfter, w.actionCount() - before
}

func (w *world) actionCount() int {
	return w.actions[balancer.Split] + w.actions[balancer.Merge] + w.actions[balancer.Move]
}

// busiestShare is the part of the requests that the busiest servers have, if there are half as many again as are needed.
func (w *world) busiestShare() (share float64) {
	requests := make([]float64, w.servers)
	for _, r := range w.ranges {
		requests[r.server] += r.mix.Requests
	}
	slices.Sort(requests)
	for _, part := range requests[w.servers-int(1.5*w.needed()):] {
		share += part
	}
	return share
}

package balancer

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// ringOf has servers whose logs go to the next two. The first few are front-ends.
func ringOf(count, frontends int) []Server {
	servers := make([]Server, count)
	for i := range servers {
		servers[i] = Server{Capacity: 1, Machine: fmt.Sprint(i), ServesClients: i < frontends, Replicas: []int{(i + 1) % count, (i + 2) % count}}
	}
	return servers
}

func TestPartsShareNoNodeThatTheyNeedNot(t *testing.T) {
	const parts, hotOwner, otherOwner = 12, 0, 20
	for name, tc := range map[string]struct{ servers, frontends, mostPartsOnANode int }{
		"room for all":           {100, 10, 1},
		"all are front-ends":     {100, 100, 1},
		"parts must share nodes": {30, 30, 2},
	} {
		servers := ringOf(tc.servers, tc.frontends)
		snapshot := Snapshot{Servers: servers, Ranges: []Range{{Server: hotOwner, Latest: 1000, Age: time.Hour}, {Server: otherOwner, Latest: 5, Age: time.Hour}}}
		room, partsOn := Room(snapshot, 0, parts), make([]int, tc.servers)
		for _, s := range room {
			for _, node := range append([]int{s}, servers[s].Replicas...) {
				partsOn[node]++
			}
		}
		if len(room) != parts || slices.Max(partsOn) > tc.mostPartsOnANode || slices.Max(partsOn[otherOwner:otherOwner+3]) > 0 {
			t.Errorf("%s: the parts went to %v", name, room)
		}
		if tc.frontends < tc.servers && slices.Max(partsOn[:tc.frontends]) > 0 {
			t.Errorf("%s: front-ends are among %v, or their replicas", name, room)
		}
		if reserves := Reserves(servers, []int{hotOwner, otherOwner}, parts); !slices.Equal(reserves, room) {
			t.Errorf("%s: routers had connected to %v, and the parts went to %v", name, reserves, room)
		}
	}
}

func TestAPartThatDrainsItsBacklogIsSplitAgainOnlyIfItIsLopsided(t *testing.T) {
	for offered, want := range map[float64]bool{25: false, 80: true} {
		parts := slices.Repeat([]Range{{Saturates: 100, Latest: 20, Age: drainTime}}, 10)
		parts[0].Latest, parts[0].Queue = 100, Queue{Standing: drainTime, Offered: offered * requestBytes, Served: 100 * requestBytes}
		if got := parts[0].callsForRelief(false, parts); got != want {
			t.Errorf("offered %.0f a second beside parts with 20: split again is %t", offered, got)
		}
	}
}

func TestABacklogThatLastsIsAlwaysRelieved(t *testing.T) {
	var samples [][]byte
	for i := range 200 {
		samples = append(samples, fmt.Appendf(nil, "k%03d", i*37%200))
	}
	// All its clients are waiting, so it is offered only what it serves.
	stuck := Range{Age: stuckAfter, Latest: 100, Samples: samples, Queue: Queue{Standing: stuckAfter, Delay: stuckAfter, Offered: 1e5, Served: 1e5}}
	movedPart := stuck
	movedPart.Saturates = 1000
	for name, tc := range map[string]struct {
		ranges []Range
		want   Kind
	}{
		"a part of an earlier split, which has just moved": {[]Range{movedPart}, Split},
		"the neighbour of a busier range with no queue":    {[]Range{stuck, {Age: time.Hour, Latest: 5000}}, Move},
	} {
		actions := DefaultPolicy().Decide(Snapshot{Servers: ringOf(20, 0), Ranges: tc.ranges}).Actions
		if len(actions) != 1 || actions[0].Kind != tc.want || actions[0].Range != 0 || !actions[0].Relieves {
			t.Errorf("%s: %+v", name, actions)
		}
	}
}

func TestAllTheRangesOfASurgeAreSplitAtOnceOntoDifferentMachines(t *testing.T) {
	surging := func(prefix string) Range {
		r := Range{Age: time.Hour, Latest: 1000, Queue: Queue{Standing: time.Second / 4, Offered: 5000 * requestBytes, Served: 1000 * requestBytes}}
		for i := range 400 {
			r.Samples = append(r.Samples, fmt.Appendf(nil, "%s%03d", prefix, i*37%400))
		}
		return r
	}
	snapshot := Snapshot{Servers: ringOf(600, 0), Ranges: []Range{surging("a"), surging("b"), {Age: time.Hour, Latest: 200}}}
	for i := range snapshot.Servers {
		snapshot.Servers[i].Machine = fmt.Sprint(i % 200)
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: i, Age: time.Hour, NoMerge: true})
	}
	snapshot.Servers[0].LoadHasRisen, snapshot.Servers[0].Queueing = true, true
	actions := DefaultPolicy().Decide(snapshot).Actions
	for _, a := range actions {
		machines := map[int]bool{}
		for _, p := range a.Parts {
			machines[p.Server%200] = true
		}
		if len(actions) != 2 || a.Kind != Split || len(a.Parts) < 25 || len(machines) != len(a.Parts) {
			t.Errorf("one of %d actions is of kind %d, with %d parts on %d machines", len(actions), a.Kind, len(a.Parts), len(machines))
		}
	}
	if len(actions) == 0 {
		t.Error("nothing was done")
	}
}

func TestRangesAvoidAMachineThatUsuallyLosesMoreTimeThanOthers(t *testing.T) {
	snapshot := Snapshot{Servers: ringOf(20, 0), Ranges: []Range{{Latest: 1000, Demand: Demand{1000, 0.03}, Age: time.Hour}}}
	heir, part := Rehome(snapshot, []int{0})[0], Room(snapshot, 0, 1)[0]
	snapshot.Servers[heir].Stolen, snapshot.Servers[part].Stolen = 0.05, 0.05
	if Rehome(snapshot, []int{0})[0] == heir || Room(snapshot, 0, 1)[0] == part {
		t.Error("it is still the first choice")
	}
}

func TestAnEmptyServerIsABetterHeirThanALightOneOnProbation(t *testing.T) {
	snapshot := Snapshot{Servers: ringOf(80, 0)}
	for server := range 11 {
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: server, Demand: Demand{2000, 0.06}, Latest: 2000, Age: time.Hour})
	}
	snapshot.Ranges[1].Demand, snapshot.Ranges[0].Demand = Demand{100, 0.003}, Demand{500, 0.015}
	snapshot.Servers[1].Stolen = 0.25
	if heir := Rehome(snapshot, []int{0})[0]; heir == 1 {
		t.Error("the range went to the machine that has just been emptied")
	}
}

func TestAServersRangesGoToOneOtherWhileServersCanBeSpared(t *testing.T) {
	snapshot := Snapshot{Servers: ringOf(80, 0)}
	add := func(server int, requests float64) {
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: server, Demand: Demand{requests, requests * 30e-6}, Latest: requests, Age: time.Hour})
	}
	var owners []int
	for i := range 12 { // Two servers are to be emptied.
		add(NoServer, 300)
		owners = append(owners, i%2)
	}
	for server := range 30 { // Earlier splits have left many with little.
		add(server, float64(100+1900*(server/24)))
	}
	heirs := Replace(snapshot, upTo(len(owners)), owners)
	if heirs[0] == heirs[1] || !slices.Equal(heirs, slices.Repeat(heirs[:2], 6)) || max(heirs[0], heirs[1]) >= 24 {
		t.Errorf("they went to %v, and after a failure would go to %v", heirs, Rehome(snapshot, upTo(len(owners))))
	}
}

func TestAPartIsSplitAgainIfItsBacklogHardlyDrains(t *testing.T) {
	for offered, want := range map[float64]bool{40: false, 95: true} {
		parts := slices.Repeat([]Range{{Saturates: 100, Latest: 100, Age: drainTime}}, 10)
		parts[0].Queue = Queue{Standing: drainTime, Delay: time.Second, Offered: offered * requestBytes, Served: 100 * requestBytes}
		if got := parts[0].callsForRelief(false, parts); got != want {
			t.Errorf("offered %.0f a second, of which it serves 100: split again is %t", offered, got)
		}
	}
}

// onSharedMachines has three servers on each machine, and a range that is hardly used on each of them.
func onSharedMachines(servers int) Snapshot {
	snapshot := Snapshot{Servers: ringOf(servers, 0)}
	for i := range servers {
		snapshot.Servers[i].Machine = fmt.Sprint(i % (servers / 3))
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: i, Age: time.Hour, Demand: Demand{100, 0.003}, Latest: 100})
	}
	return snapshot
}

func TestThePartsOfSuccessiveSplitsShareNoMachine(t *testing.T) {
	const machines = 100
	snapshot, used := onSharedMachines(3*machines), map[int]bool{}
	for i := range snapshot.Servers { // A few machines would otherwise be the first choice every time.
		snapshot.Servers[i].Stolen = 0.001 * float64(i%machines)
	}
	for hot := range 3 {
		snapshot.Ranges[hot].Latest = 5000
		for _, server := range Room(snapshot, hot, 15) {
			if used[server%machines] {
				t.Fatalf("split %d sends a part to machine %d again", hot, server%machines)
			}
			used[server%machines] = true
			snapshot.Ranges = append(snapshot.Ranges, Range{Server: server, Busy: true, Saturates: 5000})
		}
	}
}

func TestARangeAvoidsALightServerOnABusyMachine(t *testing.T) {
	const machines = 100
	snapshot := onSharedMachines(3 * machines)
	for i := range 30 {
		snapshot.Ranges[i].Demand, snapshot.Ranges[machines+i].Demand = Demand{2000, 0.06}, Demand{80, 0.0024}
	}
	if heir := Rehome(snapshot, []int{0})[0]; heir%machines < 30 {
		t.Errorf("it went to server %d", heir)
	}
}

// An idle server's capacity leaves out what its requests would cost in the kernel.
func TestGatheredServersAreNotRelievedForSeemingSlowerThanIdleOnes(t *testing.T) {
	snapshot := Snapshot{Servers: ringOf(160, 0)}
	for i := range 80 {
		snapshot.Servers[i%20].Capacity = 0.6
		snapshot.Ranges = append(snapshot.Ranges, Range{Server: i % 20, Age: time.Hour, Demand: Demand{500, 0.015}, Latest: 500, Peak: 500, RecentPeak: 500})
	}
	if actions := DefaultPolicy().Decide(snapshot).Actions; len(actions) > 0 {
		t.Errorf("%d actions, the first because %s", len(actions), actions[0].Reason)
	}
}

// Every server owns some range that is hardly used.
func TestAPartThatKeepsUpIsSplitAgainIfItIsNearWhatSaturatesAServer(t *testing.T) {
	for requests, want := range map[float64]int{2000: 0, 3200: 1} {
		snapshot := onSharedMachines(300)
		for i := range 20 {
			part := &snapshot.Ranges[i]
			part.Latest, part.Saturates, part.Age, part.SinceQueue = 1800, 6000, 2*drainTime, drainTime
		}
		snapshot.Ranges[0].Latest = requests
		for i := range 200 {
			snapshot.Ranges[0].Samples = append(snapshot.Ranges[0].Samples, fmt.Appendf(nil, "k%03d", i*37%50))
		}
		splits := slices.DeleteFunc(DefaultPolicy().Decide(snapshot).Actions, func(a Action) bool { return a.Kind != Split })
		if len(splits) != want {
			t.Errorf("at %.0f requests a second there were %d splits", requests, len(splits))
		}
	}
}

// By batching, a saturated owner serves several times what it would with no queue.
func TestASurgesPartsHaveLessThanAShareEachHoweverMuchItsOwnerServes(t *testing.T) {
	snapshot := onSharedMachines(600)
	for i := range 75 {
		snapshot.Ranges[i].Demand = Demand{1300, 0.04}
	}
	hot := &snapshot.Ranges[0]
	hot.Latest, hot.Queue = 6000, Queue{Standing: time.Second / 4, Offered: 36000 * requestBytes, Served: 20000 * requestBytes}
	for i := range 400 {
		hot.Samples = append(hot.Samples, fmt.Appendf(nil, "k%03d", i*37%100))
	}
	snapshot.Servers[0].LoadHasRisen, snapshot.Servers[0].Queueing = true, true
	if parts := len(DefaultPolicy().Decide(snapshot).Actions[0].Parts); parts < 36000/1600 {
		t.Errorf("there are %d parts", parts)
	}
}

func TestARangeThatOnlyWaitedBehindASurgeIsNotSplit(t *testing.T) {
	const served = 1000 * requestBytes
	for name, tc := range map[string]struct {
		Range
		want bool
	}{
		"the cause":        {Range{Queue: Queue{Offered: 3 * served}}, true},
		"a steady one":     {Range{Queue: Queue{Offered: 3 * served}, Steady: true}, false},
		"its clients wait": {Range{Queue: Queue{Offered: served}}, true},
	} {
		tc.Age, tc.Queue.Served, tc.Queue.Standing = time.Hour, served, lastingQueue
		if tc.callsForRelief(true, nil) != tc.want {
			t.Errorf("%s: relief is %t", name, !tc.want)
		}
	}
}

func TestPartsGoWhereRoutersHaveConnectedThoughOtherMachinesLoseLessTime(t *testing.T) {
	const reserves = 10
	snapshot := Snapshot{Servers: ringOf(200, 0), Ranges: []Range{{Latest: 1000, Age: time.Hour}}}
	chosen := Reserves(snapshot.Servers, []int{0}, reserves)
	for s := range snapshot.Servers {
		snapshot.Servers[s].Cold = !slices.Contains(chosen, s)
		if !snapshot.Servers[s].Cold {
			snapshot.Servers[s].Stolen = 0.05
		}
	}
	if room := Room(snapshot, 0, reserves); !slices.Equal(room, chosen) {
		t.Errorf("routers had connected to %v, and the parts went to %v", chosen, room)
	}
}

func TestRangesAvoidAMachineThatIsBusyOrHasLatelyLagged(t *testing.T) {
	for name, harm := range map[string]func(*Server){
		"busy":   func(s *Server) { s.Capacity /= 2 },
		"lagged": func(s *Server) { s.Lapse = 0.8 },
	} {
		snapshot := Snapshot{Servers: ringOf(20, 0), Ranges: []Range{{Latest: 1000, Demand: Demand{1000, 0.03}, Age: time.Hour}}}
		first := Room(snapshot, 0, 1)[0]
		if harm(&snapshot.Servers[first]); Room(snapshot, 0, 1)[0] == first {
			t.Errorf("%s: it is still the first choice", name)
		}
	}
}

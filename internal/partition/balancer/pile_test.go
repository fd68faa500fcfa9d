package balancer

import (
	"slices"
	"testing"
	"time"
)

func TestAPileOfRangesIsSpreadThoughItsServerReportsLittle(t *testing.T) {
	for _, onOneMachine := range []bool{false, true} {
		choked := Range{Age: time.Minute, Demand: Demand{Requests: 20}, Peak: 2000, RecentPeak: 20, Latest: 3, NoMerge: true}
		choked.Queue = Queue{Standing: 2 * time.Second, Offered: 20, Served: 3}
		snapshot := Snapshot{Servers: ringOf(5, 5), Ranges: slices.Repeat([]Range{choked}, 52), Full: onOneMachine}
		for i := range snapshot.Servers {
			snapshot.Servers[i].Overloaded = i == 0
			if onOneMachine {
				snapshot.Servers[i].Machine = ""
			}
		}
		left := len(snapshot.Ranges)
		for range 5 {
			for _, action := range DefaultPolicy().Decide(snapshot).Actions {
				if action.Kind == Move && action.Relieves {
					snapshot.Ranges[action.Range] = Range{Server: action.Parts[0].Server, RecentPeak: 20, NoMerge: true}
					left--
				}
			}
		}
		if left > len(snapshot.Ranges)/2 {
			t.Errorf("on one machine %t: the server still has %d ranges", onOneMachine, left)
		}
	}
}

func TestAFullClusterIsLeftAloneUnlessItIsFarFromEven(t *testing.T) {
	for name, tc := range map[string]struct {
		owners     []int
		full, acts bool
	}{
		"uneven":             {[]int{0, 0, 0, 0, 1, 1, 1, 2, 2}, false, true},
		"uneven and full":    {[]int{0, 0, 0, 0, 1, 1, 1, 2, 2}, true, false},
		"lopsided, and full": {[]int{0, 0, 0, 0, 0, 0, 0, 1, 2}, true, true},
	} {
		snapshot := Snapshot{Servers: ringOf(3, 3), Ranges: []Range{{Age: time.Hour}, {Age: time.Hour}}, Full: tc.full}
		for _, owner := range tc.owners {
			snapshot.Ranges = append(snapshot.Ranges, Range{Server: owner, Age: time.Minute, Demand: Demand{5000, 0.2}, Latest: 5000, Peak: 5000})
		}
		actions := DefaultPolicy().Decide(snapshot).Actions
		has := func(kind Kind) bool {
			return slices.ContainsFunc(actions, func(a Action) bool { return a.Kind == kind })
		}
		if has(Move) != tc.acts || has(Merge) == tc.full {
			t.Errorf("%s: %+v", name, actions)
		}
	}
}

func TestOnlyALastingQueueMakesAPileMove(t *testing.T) {
	for name, tc := range map[string]struct {
		servers, owners int
		standing        time.Duration
		moves           int
	}{
		"a hiccup among the few owners of a large cluster": {200, 10, 0, 0},
		"lasting queues among them":                        {200, 10, lastingQueue, maxPileMoves},
		"two piles among five servers":                     {5, 2, lastingQueue, maxPileMoves},
	} {
		snapshot := Snapshot{Servers: slices.Repeat([]Server{{Capacity: 1}}, tc.servers)}
		for i := range 20 * tc.owners {
			snapshot.Servers[i%tc.owners].Overloaded = true
			snapshot.Ranges = append(snapshot.Ranges, Range{Server: i % tc.owners, Age: time.Minute, RecentPeak: 20, Latest: 3, NoMerge: true, Queue: Queue{Standing: tc.standing}})
		}
		if actions := DefaultPolicy().Decide(snapshot).Actions; len(actions) != tc.moves {
			t.Errorf("%s: %d moves, want %d", name, len(actions), tc.moves)
		}
	}
}

func TestAPileGoesOnMovingWhileManyOfItsRangesAreChanging(t *testing.T) {
	most := maxRunning(10) + extraPileSlots
	for changing, want := range map[int]int{20: maxPileMoves, most - 1: 1, most: 0} {
		snapshot := Snapshot{Servers: slices.Repeat([]Server{{Capacity: 1}}, 10)}
		snapshot.Servers[0].Overloaded = true
		for i := range 100 {
			snapshot.Ranges = append(snapshot.Ranges, Range{Busy: i < changing, Age: time.Minute, RecentPeak: 20, Latest: 3, NoMerge: true, Queue: Queue{Standing: lastingQueue}})
		}
		if actions := DefaultPolicy().Decide(snapshot).Actions; len(actions) != want {
			t.Errorf("with %d changing, there are %d moves, want %d", changing, len(actions), want)
		}
	}
}

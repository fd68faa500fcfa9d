package balancer

import (
	"fmt"
	"testing"
	"time"
)

// gatheredSnapshot has 600 servers, of which 74 have a share of 2,000 requests a second, and one has little.
func gatheredSnapshot() (snapshot Snapshot) {
	for i := range 600 {
		snapshot.Servers = append(snapshot.Servers, Server{Capacity: 1, Machine: fmt.Sprint(i % 200)})
	}
	for server := range 74 {
		snapshot.Ranges = append(snapshot.Ranges, rangeThatDraws(2000, server))
	}
	snapshot.Ranges = append(snapshot.Ranges, rangeThatDraws(100, 74))
	return snapshot
}

func rangeThatDraws(requests float64, server int) Range {
	return Range{Server: server, Age: time.Minute, Demand: Demand{requests, requests * 25e-6}, Latest: requests, Peak: requests, RecentPeak: requests}
}

func TestTwoBusyRangesThatHaveStoppedGoToDifferentServers(t *testing.T) {
	busy, starved := rangeThatDraws(900, NoServer), rangeThatDraws(100, NoServer)
	starved.RecentPeak, starved.Queue = 900, Queue{Standing: time.Second}
	for name, r := range map[string]Range{"their owner served them in full": busy, "it served a ninth": starved} {
		snapshot := gatheredSnapshot()
		first := len(snapshot.Ranges)
		snapshot.Ranges = append(snapshot.Ranges, r, r)
		heirs := Rehome(snapshot, []int{first, first + 1})
		if heirs[0] == heirs[1] {
			t.Errorf("%s, and both went to server %d", name, heirs[0])
		}
		snapshot.Ranges[first].Server, snapshot.Ranges[first].Age = heirs[0], 0
		if later := Rehome(snapshot, []int{first + 1}); later[0] == heirs[0] {
			t.Errorf("%s, and the second followed the first to server %d", name, later[0])
		}
	}
}

func TestLightRangesThatHaveStoppedStayGathered(t *testing.T) {
	snapshot := gatheredSnapshot()
	first := len(snapshot.Ranges)
	snapshot.Ranges = append(snapshot.Ranges, rangeThatDraws(150, NoServer), rangeThatDraws(150, NoServer))
	if heirs := Rehome(snapshot, []int{first, first + 1}); heirs[0] != 74 || heirs[1] != 74 {
		t.Errorf("they went to %v, though server 74 is in use and has room", heirs)
	}
}

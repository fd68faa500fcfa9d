package manager

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
	"strake/internal/rpc"
)

type noNeighbours struct{ Streams }

func (noNeighbours) LogNeighbours() map[string][]string { return nil }

func TestARangeCountsAgainstTheServerThatStandsByForIt(t *testing.T) {
	now, p := time.Now(), &placement{ranges: new(rangeMap), streams: noNeighbours{}}
	var candidates []*server
	for i := range 4 {
		candidates = append(candidates, &server{member: rpc.Node{ID: fmt.Sprint("s", i)}})
		p.ranges.all = append(p.ranges.all, &entry{
			record: record{Range: partition.Range{ID: partition.RangeID(1 + i)}}, owner: &server{member: rpc.Node{ID: fmt.Sprint("overdue", i)}},
			meter: balancer.NewMeter(balancer.Demand{Requests: 2000, Load: 0.06}),
		})
	}
	chosen := map[int]bool{}
	for i, r := range p.ranges.all { // Their owners become overdue one after another.
		heir := balancer.Rehome(p.snapshot(candidates, now), []int{i})[0]
		r.successor, chosen[heir] = successor{candidates[heir], r.Assignment(), now.Add(partition.StandbyLife)}, true
	}
	if len(chosen) != len(candidates) {
		t.Errorf("four busy ranges chose the heirs %v", chosen)
	}
}

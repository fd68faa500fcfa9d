package balancer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/partition/balancer"
)

// load has a closed loop of clients write to one region, a few depots at a time. Each depot takes two seconds.
func (w *world) load(index, atOnce int, rate, loadPerRequest float64, duration time.Duration) {
	mix := slices.Clone(regions)
	for i := range mix {
		mix[i].requestShare = 0
	}
	mix[index].requestShare, mix[index].loadPerRequest, w.rate = 1, loadPerRequest, rate
	order := w.random.Perm(depots)
	for i := range int(duration / step) {
		popularity := make([]float64, depots)
		for _, depot := range order[i*atOnce/4:][:atOnce] {
			popularity[depot] = 1
		}
		w.setTraffic(trafficOf(mix, popularity, float64(atOnce)))
		w.advance(step)
	}
}

// queueAbove has requests queue at each server that is asked for more than so many a second.
func (w *world) queueAbove(limit float64) func(*balancer.Snapshot) {
	const bytes = 100e3
	return func(s *balancer.Snapshot) {
		asked := make([]float64, w.servers)
		for i, r := range w.ranges {
			asked[r.server] += s.Ranges[i].Latest
			s.Ranges[i].BytesPerSecond = bytes * s.Ranges[i].Latest
		}
		for i, r := range w.ranges {
			if described, server := &s.Ranges[i], &s.Servers[r.server]; asked[r.server] > limit && described.Latest >= 1 {
				work := described.BytesPerSecond
				described.Queue, described.Samples = balancer.Queue{Standing: step, Offered: 1.3 * work, Served: work}, w.sample(r)
				server.Queueing, server.Overloaded, server.LoadHasRisen = true, true, true
			}
		}
		for i := range s.Servers {
			s.Servers[i].Machine = fmt.Sprint(i / 3)
		}
	}
}

// This is the run of test/fleet from before its loading, when the depots have 300 ranges on 75 servers.
func TestLoadingDataDoesNotScatterTheLoadThatFollows(t *testing.T) {
	t.Parallel()
	w := largeEmpty.world(t, balancer.DefaultPolicy(), 1)
	w.run(time.Minute)
	w.rate = 0
	w.run(10 * time.Second)
	ranges := len(w.ranges)
	clear(w.actions)

	w.load(2, 120, 40000, 100e-6, 5*time.Second)
	w.amend = w.queueAbove(150)
	w.load(0, 20, 3000, 200e-6, 14*time.Second)

	w.amend, w.rate = nil, peakRate
	w.surge(-1)
	w.run(20 * time.Second)
	t.Logf("%d ranges became %d, by %v, and the busiest servers have %.2f of the requests", ranges, len(w.ranges), w.actions, w.busiestShare())
	if len(w.ranges) > ranges*5/2 || w.busiestShare() < 0.9 || w.imbalance() > balanced {
		t.Errorf("the busiest server has %.2f shares", w.imbalance())
	}
}

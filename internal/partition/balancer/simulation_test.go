package balancer_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"strake/internal/partition/balancer"
)

const (
	peakRate      = 150000
	customerBytes = 300e12
)

type size struct {
	servers, ranges int
	blobBytes       int64
	rate            float64
}

var (
	small      = size{10, 1, 0, peakRate}
	smallIdle  = size{10, 1, 0, 1500}
	medium     = size{60, 1, 0, 10 * peakRate} // It needs every server.
	largeEmpty = size{600, 1, 0, peakRate}
	large      = size{600, 10000, customerBytes, peakRate}
	largeBusy  = size{600, 10000, customerBytes, 100 * peakRate} // So does this.
)

func (s size) String() string { return fmt.Sprintf("%dx%d@%.0f", s.servers, s.ranges, s.rate) }

func (s size) world(t testing.TB, policy balancer.Policy, seed uint64) *world {
	w := newWorld(t, policy, seed, s.servers, s.ranges, s.blobBytes)
	w.rate = s.rate
	return w
}

func TestLoadSpreadsAndThenRests(t *testing.T) {
	for s, within := range map[size]time.Duration{
		small: 6 * time.Second, smallIdle: 15 * time.Second, medium: 20 * time.Second, largeEmpty: 20 * time.Second, large: 20 * time.Second,
		{600, 1, 0, largeBusy.rate}: 20 * time.Second,
	} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			w := s.world(t, balancer.DefaultPolicy(), 1)
			if took, _ := w.run(30 * time.Second); took > within {
				t.Errorf("balanced after %v, want %v", took, within)
			}
			mayGather := 0 // Only load that began on more servers than it needs is gathered, and then once in 3 s.
			if s == large {
				mayGather = 41
			}
			w.gathered = 0
			if _, actions := w.run(2 * time.Minute); actions+max(0, w.gathered-mayGather) > s.servers/50 {
				t.Errorf("%d actions under steady load, and %d moves to gather", actions, w.gathered)
			}
		})
	}
}

func TestLoadSpreadsOnlyAsFarAsItNeeds(t *testing.T) {
	for _, s := range []size{smallIdle, {60, 1, 0, 60000}, largeEmpty, {600, 1, 0, 4 * peakRate}} {
		w := s.world(t, balancer.DefaultPolicy(), 1)
		w.run(time.Minute)
		if used, needed := float64(w.inUse()), w.needed(); used < needed*0.75 || used > needed*1.5 || float64(len(w.ranges)) > 6*needed {
			t.Errorf("%v: %.0f servers and %d ranges are in use, where %.0f servers are needed", s, used, len(w.ranges), needed)
		}
	}
}

func TestNothingMovesAsLoadEnds(t *testing.T) {
	w := size{10, 100, 0, 5000}.world(t, balancer.DefaultPolicy(), 1)
	w.run(110 * time.Second) // Its cold ranges have been merged once, and are resting.
	w.rate = 0
	clear(w.actions)
	w.gathered = 0
	if _, actions := w.run(time.Minute); actions+w.gathered > 0 {
		t.Errorf("%v, and %d moves to gather", w.actions, w.gathered)
	}
}

func TestDisturbances(t *testing.T) {
	for name, tc := range map[string]struct {
		size    size
		disturb func(*world)
		within  time.Duration
	}{
		"surge":            {small, func(w *world) { w.surge(77) }, 3 * time.Second},
		"surge at scale":   {large, func(w *world) { w.surge(77) }, 10 * time.Second},
		"two servers die":  {small, func(w *world) { w.resize(8) }, 0},
		"a rack dies":      {large, func(w *world) { w.resize(570) }, 3 * time.Second},
		"surge on all":     {largeBusy, func(w *world) { w.surge(77) }, 10 * time.Second},
		"a busy rack dies": {largeBusy, func(w *world) { w.resize(570) }, 3 * time.Second},
		"a server slows":   {small, func(w *world) { w.speeds = map[int]float64{3: 0.4} }, 10 * time.Second},
		"surge on many":    {medium, func(w *world) { w.surge(77) }, 3 * time.Second},
		"servers increase": {size{10, 1, 0, 3 * peakRate}, func(w *world) { w.resize(20) }, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := tc.size.world(t, balancer.DefaultPolicy(), 1)
			w.run(30 * time.Second)
			tc.disturb(w)
			if took, _ := w.run(30 * time.Second); took > tc.within {
				t.Errorf("balanced after %v, want %v", took, tc.within)
			}
		})
	}
}

// day is what became of a simulated day.
type day struct {
	unbalanced    time.Duration
	meanImbalance float64
	mostRanges    int
}

// liveDay runs a day whose load swings fourfold. Every three hours a depot surges
// for an hour, and at noon a rack is away for one. Time passes in steps of idleStep,
// except just after such an event.
func (w *world) liveDay(idleStep time.Duration) (d day) {
	const aftermath = 20 * time.Second
	for hour := range 24 {
		switch hour % 3 {
		case 1:
			w.surge(w.random.IntN(depots))
		case 2:
			w.surge(-1)
		}
		switch hour {
		case 12:
			w.resize(w.servers - 30)
		case 13:
			w.resize(w.servers + 30)
		}
		took, _ := w.run(aftermath)
		d.unbalanced += took
		for at := aftermath; at < time.Hour; at += idleStep {
			w.rate = peakRate * (0.625 + 0.375*math.Cos((float64(hour)+at.Hours())*math.Pi/12))
			w.advance(idleStep)
			imbalance := w.imbalance()
			if imbalance > balanced {
				d.unbalanced += idleStep
			}
			d.meanImbalance += imbalance * idleStep.Hours() / 24
			d.mostRanges = max(d.mostRanges, len(w.ranges))
		}
	}
	return d
}

func TestADay(t *testing.T) {
	t.Parallel()
	w := large.world(t, balancer.DefaultPolicy(), 1)
	w.run(30 * time.Second)
	if d := w.liveDay(5 * time.Minute); d.unbalanced > 15*time.Minute || d.mostRanges > large.ranges*3/2 {
		t.Errorf("%+v after %v", d, w.actions)
	}
}

// BenchmarkPolicies compares policies. Run it with -benchtime 1x; each policy
// takes a minute or two.
func BenchmarkPolicies(b *testing.B) {
	vary := func(change func(*balancer.Policy)) balancer.Policy {
		policy := balancer.DefaultPolicy()
		change(&policy)
		return policy
	}
	for _, p := range []struct {
		name   string
		policy balancer.Policy
	}{
		{"default", balancer.DefaultPolicy()},
		{"halving", vary(func(p *balancer.Policy) { p.MaxParts = 2 })},
		{"coarse", vary(func(p *balancer.Policy) { p.SplitAbove, p.PartLoad = 1, 0.5 })},
		{"fine", vary(func(p *balancer.Policy) { p.SplitAbove, p.PartLoad, p.MergeBelow = 0.25, 0.125, 0.075 })},
		{"eager", vary(func(p *balancer.Policy) { p.Overloaded, p.Underused, p.Inertia = 1, 1, 0 })},
		{"no-inertia", vary(func(p *balancer.Policy) { p.Inertia = 0 })},
		{"lax", vary(func(p *balancer.Policy) { p.Overloaded, p.Underused = 1.35, 0.5 })},
	} {
		for _, s := range []size{small, smallIdle, largeEmpty, large} {
			b.Run(fmt.Sprint(p.name, "/", s), func(b *testing.B) { measureResponse(b, p.policy, s) })
		}
		b.Run(p.name+"/day", func(b *testing.B) {
			w := large.world(b, p.policy, 1)
			w.run(time.Minute)
			clear(w.actions)
			d := w.liveDay(5 * time.Second)
			b.ReportMetric(d.unbalanced.Seconds(), "unbalanced-s")
			b.ReportMetric(d.meanImbalance, "imbalance")
			b.ReportMetric(float64(w.actions[balancer.Split]), "splits")
			b.ReportMetric(float64(w.actions[balancer.Merge]), "merges")
			b.ReportMetric(float64(w.actions[balancer.Move]), "moves")
			b.ReportMetric(float64(d.mostRanges), "most-ranges")
		})
	}
}

// measureResponse reports means, over several seeds, for a cold start, two steady
// minutes and then a surge.
func measureResponse(b *testing.B, policy balancer.Policy, s size) {
	const seeds = 5
	means := map[string]float64{}
	for seed := range uint64(seeds) {
		w := s.world(b, policy, seed)
		start, startActions := w.run(40 * time.Second)
		_, steadyActions := w.run(2 * time.Minute)
		imbalance, ranges := w.imbalance(), len(w.ranges)
		w.surge(w.random.IntN(depots))
		surge, surgeActions := w.run(40 * time.Second)
		for name, value := range map[string]float64{
			"start-s": start.Seconds(), "start-actions": float64(startActions), "steady-actions": float64(steadyActions),
			"imbalance": imbalance, "ranges": float64(ranges), "surge-s": surge.Seconds(), "surge-actions": float64(surgeActions),
		} {
			means[name] += value / seeds
		}
	}
	for name, mean := range means {
		b.ReportMetric(mean, name)
	}
}

// This is the run of test/fleet with its warm-up, from the ranges that its loading leaves. Capacities wander, as on virtual machines.
func TestASurgeOnSixHundredUnevenServersMakesFewChanges(t *testing.T) {
	t.Parallel()
	w := size{600, 2600, 0, peakRate}.world(t, balancer.DefaultPolicy(), 1)
	w.speeds = map[int]float64{}
	for second := -20; second < 130; second += 5 {
		for range w.servers / 4 {
			w.speeds[w.random.IntN(w.servers)] = 0.8 + 0.4*w.random.Float64()
		}
		if second == 15 {
			w.surge(77)
		}
		w.run(5 * time.Second)
	}
	if t.Log(w.actions, w.gathered); w.actionCount()+w.gathered > 200 || w.imbalance() > balanced {
		t.Errorf("%v, and the busiest server has %.2f shares", w.actions, w.imbalance())
	}
}

func TestLoadThatLiesOnEveryServerIsGatheredAndThenRests(t *testing.T) {
	t.Parallel()
	w := size{600, 1200, 0, peakRate}.world(t, balancer.DefaultPolicy(), 1)
	w.run(time.Minute)
	before := w.busiestShare()
	unbalanced, _ := w.run(40 * time.Minute)
	gathered := w.gathered
	w.run(5 * time.Minute)
	t.Logf("the busiest servers went from %.2f of the requests to %.2f in %d moves, and %d followed", before, w.busiestShare(), gathered, w.gathered-gathered)
	if w.busiestShare() < 0.9 || unbalanced > 0 || w.gathered-gathered > gathered/10 {
		t.Errorf("it was last unbalanced after %v", unbalanced)
	}
}

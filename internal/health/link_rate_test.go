package health

import (
	"testing"
	"time"

	"strake/internal/rpc"
)

func TestALinksTestFindsItsRateQuickly(t *testing.T) {
	for _, rate := range []int{1 << 20, 6 << 20, 100 << 20} {
		simulate(t, func(w *world) {
			w.network.SetBandwidth("n1", rate)
			began := time.Now()
			found := testLink(w.ctx, w.monitors["n1"].config.Endpoint.Peer("n2"))
			if ratio := float64(found) / float64(rate); ratio < 0.8 || ratio > 1.25 || time.Since(began) > interval {
				t.Errorf("a link of %d bytes a second seemed to have %d, after %v", rate, found, time.Since(began))
			}
		})
	}
}

func TestWhichLinksAreFull(t *testing.T) {
	const rate = 10 << 20
	for name, tc := range map[string]struct {
		tests         []int64
		most, carried int64 // By another link, and by this one.
		after         time.Duration
		full          bool
	}{
		"it carries most of the rate":         {[]int64{rate, rate}, 0, 0.8 * rate, 0, true},
		"it carries half":                     {[]int64{rate, rate}, 0, rate / 2, 0, false},
		"the busiest link proves nothing":     {nil, rate, rate, 0, false},
		"nor does one test":                   {[]int64{rate}, 0, rate, 0, false},
		"one test was disturbed":              {[]int64{rate, rate / 10}, 0, rate / 2, 0, false},
		"both were, by links that carry more": {[]int64{rate / 10, rate / 10}, rate, rate / 2, 0, false},
		"the tests are of the last period":    {[]int64{rate, rate}, 0, rate, ratePeriod, true},
	} {
		var l linkRate
		now := time.Now()
		l.observe(tc.most, 0, now)
		for _, tested := range tc.tests {
			l.observe(0, tested, now)
		}
		l.observe(0, 0, now.Add(tc.after))
		if l.isFilledBy(tc.carried) != tc.full {
			t.Errorf("%s: want full to be %t", name, tc.full)
		}
	}
}

func TestOnlyTwoNodesTestTheirLinksHoweverManyFindAnotherSlow(t *testing.T) {
	var l linkRate
	tests, now := 0, time.Now()
	for range 1000 {
		now = now.Add(10 * time.Millisecond)
		l.observe(0, 0, now)
		if l.wantsTest(now) {
			tests++
			l.observe(0, 1, now)
		}
	}
	if tests != testsPerRate {
		t.Errorf("there were %d tests", tests)
	}
}

func TestABurstDoesNotRaiseALinksRate(t *testing.T) {
	const rate = 6 << 20
	c, now := newCluster(), time.Now()
	for _, carried := range []int64{0, 2 * rate, 2 * rate, 2 * rate, 0} {
		now = now.Add(interval)
		c.hear(report{From: rpc.Node{ID: "n", Addr: "n"}, Carried: carried, Tested: rate}, now)
	}
	if !c.linkRate.isFilledBy(rate) {
		t.Errorf("the rate is %d", c.linkRate.latest.rate)
	}
}

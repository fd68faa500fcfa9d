package manager

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
)

func TestABacklogShowsARiseThoughItsOwnerServesNoMore(t *testing.T) {
	const age = 200 * time.Millisecond
	now, report := time.Now(), partition.RangeReport{RequestsPerSecond: 3000, Load: 0.06}
	for name, tc := range map[string]struct {
		waiting float64
		since   time.Duration
		want    bool
	}{
		"a surge":                   {30_000 * age.Seconds(), time.Hour, true},
		"a stall":                   {3000 * age.Seconds(), time.Hour, false},
		"what waited for its owner": {30_000 * age.Seconds(), time.Second, false},
	} {
		r := &entry{since: now.Add(-tc.since), usual: throughputOf(report), queue: balancer.Queue{Standing: age, Delay: age, Backlog: balancer.Work(tc.waiting, 0)}}
		var s saturation
		if s.observe(age, r.asked(report, now), r.usual, now); s.hasRisen(now) != tc.want {
			t.Errorf("%s: a rise is %t", name, !tc.want)
		}
	}
}

func TestOnlyTheRangesThatExplainARiseAreItsCauses(t *testing.T) {
	now := time.Now()
	rises := []rise{{new(entry), 30}, {new(entry), 4}, {new(entry), 1.4}, {new(entry), 1}}
	noteCauses(rises, 12, now)
	for i, r := range rises {
		if r.risenAt.Equal(now) != (i < 2) {
			t.Errorf("a range that rose %v times at a server that rose 12 times is taken wrongly", r.times)
		}
	}
}

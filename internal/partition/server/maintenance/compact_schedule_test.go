package maintenance

import (
	"slices"
	"testing"
	"time"
)

func TestCompactionsThatFallDueTogetherAreSpreadOutUnlessTheyArePressing(t *testing.T) {
	const ranges, pressing = 20, 3
	var wanted []wantedCompaction
	for i := range ranges {
		wanted = append(wanted, wantedCompaction{urgency: pressingUrgency + float64(i-ranges+pressing)/100, debtBytes: 30 << 20})
	}
	var schedule compactionSchedule
	var starts []time.Duration
	for now := time.Duration(0); len(wanted) > 0; now += TickInterval {
		due := schedule.due(wanted, now)
		starts, wanted = append(starts, slices.Repeat([]time.Duration{now}, len(due))...), wanted[len(due):]
	}
	if starts[pressing] != 0 || starts[pressing+1] == 0 || starts[ranges/2] < CompactionHorizon/3 || starts[ranges-1] > 3*CompactionHorizon {
		t.Errorf("they started at %v", starts)
	}
}

func TestWhenCompactionIsBehind(t *testing.T) {
	limits := divide(1 << 30)
	for name, tc := range map[string]struct {
		wantedCompaction
		want compactionLag
	}{
		"large, and can wait":   {wantedCompaction{urgency: 0.5, debtBytes: 1 << 30}, keepingUp},
		"pressing, but tiny":    {wantedCompaction{urgency: 0.9, debtBytes: 1 << 20}, keepingUp},
		"pressing, and a tenth": {wantedCompaction{urgency: 0.9, debtBytes: 100 << 20}, keepingUp},
		"garbage piles up":      {wantedCompaction{urgency: 0.9, debtBytes: 1 << 30}, behind},
		"reads are suffering":   {wantedCompaction{urgency: 1, debtBytes: 1 << 20}, ReadsSuffering},
	} {
		if got := lagOf([]wantedCompaction{tc.wantedCompaction}, 1<<30, limits); got != tc.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}

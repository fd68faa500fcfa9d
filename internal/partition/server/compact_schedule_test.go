package server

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
	for now := time.Duration(0); len(wanted) > 0; now += surveyInterval {
		due := schedule.due(wanted, now)
		starts, wanted = append(starts, slices.Repeat([]time.Duration{now}, len(due))...), wanted[len(due):]
	}
	if starts[pressing] != 0 || starts[pressing+1] == 0 || starts[ranges/2] < compactionHorizon/3 || starts[ranges-1] > 3*compactionHorizon {
		t.Errorf("they started at %v", starts)
	}
}

package maintenance

import (
	"testing"
	"time"

	"strake/internal/partition/lsm"
)

func TestValuePolicy(t *testing.T) {
	const mib = 1 << 20
	p := valuePolicy{Limits: ValueLimits{}.withDefaults(1000 * mib)}
	var now time.Duration
	var logged int64
	for _, stage := range []struct {
		name            string
		rate, held      int64 // In MiB. Another range holds one.
		leaves          bool
		gatheringRanges int
	}{
		{"a light load", 3, 1, false, 2},
		{"a heavy load", 10, 500, true, 0},
		{"one that has eased a little", 3, 500, true, 0},
		{"mostly messages", 10, 500, false, 0},
		{"near the limit", 10, 900, true, 1},
		{"at the limit", 10, 1000, false, 1},
		{"too heavy for the cache", 50, 1, false, 0},
		{"after the peak", 1, 500, false, 2},
	} {
		trees := []lsm.Stats{{HeldBytes: mib, RetainedBytes: 1, OldestSource: 1}, {HeldBytes: stage.held * mib, RetainedBytes: 1, OldestSource: 2}}
		var gathers []bool
		for range time.Minute / TickInterval {
			now, logged = now+TickInterval, logged+int64(float64(stage.rate*mib)*TickInterval.Seconds())
			if stage.name != "mostly messages" {
				p.separableBytes.Add(logged - p.loggedBytes)
			}
			gathers = p.review(now, logged, trees, 1000*mib)
		}
		gathering := 0
		for _, due := range gathers {
			if due {
				gathering++
			}
		}
		if p.nearLimit != (stage.gatheringRanges == 1) {
			t.Errorf("%s: gathering is hurried: %t", stage.name, p.nearLimit)
		}
		if gathering > 0 && !gathers[0] {
			t.Errorf("%s: the range with the oldest values does not gather", stage.name)
		}
		if p.leavesInLog.Load() != stage.leaves || gathering != stage.gatheringRanges {
			t.Errorf("%s: leaves values in the log: %t; %d ranges gather", stage.name, p.leavesInLog.Load(), gathering)
		}
	}
}

func TestAStallDoesNotStopValuesBeingLeftInTheLog(t *testing.T) {
	const mib = 1 << 20
	p := valuePolicy{Limits: ValueLimits{}.withDefaults(1000 * mib)}
	trees := []lsm.Stats{{HeldBytes: mib, RetainedBytes: 1}}
	var now time.Duration
	run := func(mibPerSecond float64, lasting time.Duration) (gathered bool) {
		for range lasting / TickInterval {
			logged := int64(mibPerSecond * mib * TickInterval.Seconds())
			now += TickInterval
			p.separableBytes.Add(logged)
			gathered = p.review(now, p.loggedBytes+logged, trees, 1000*mib)[0] || gathered
		}
		return gathered
	}
	run(10, time.Minute)
	run(3, time.Minute)
	if run(0, 8*time.Second) || run(3, time.Minute) || !p.leavesInLog.Load() {
		t.Error("a stall of 8 s had the server copy its values into tables")
	}
}

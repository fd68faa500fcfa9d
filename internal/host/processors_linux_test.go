package host

import (
	"slices"
	"testing"
	"time"
)

func TestOneProcessorIsUsedOnlyWhileItIsAmple(t *testing.T) {
	type beat struct {
		percent int // Of one processor.
		backlog time.Duration
	}
	lasting := func(percent int, d time.Duration) []beat {
		return slices.Repeat([]beat{{percent: percent}}, int(d/fitInterval))
	}
	trickle := lasting(10, narrowAfter)
	for name, tc := range map[string]struct {
		beats  []beat
		narrow bool
	}{
		"a trickle":              {trickle, true},
		"not for long":           {trickle[1:], false},
		"half busy":              {lasting(50, time.Minute), false},
		"half busy, from narrow": {slices.Concat(trickle, lasting(50, time.Minute)), true},
		"a surge":                {slices.Concat(trickle, []beat{{percent: 90}}), false},
		"just after it":          {slices.Concat(trickle, []beat{{percent: 90}}, trickle[1:]), false},
		"starved of time":        {slices.Concat(trickle, []beat{{10, time.Second}}), false},
	} {
		var f fit
		for _, b := range tc.beats {
			f.observe(fitInterval, fitInterval*time.Duration(b.percent)/100, b.backlog)
		}
		if f.narrow != tc.narrow {
			t.Errorf("%s: narrow is %t", name, f.narrow)
		}
	}
}

func TestIdleProcessorsAreTheLesserOfOursAndTheMachines(t *testing.T) {
	before := usage{at: time.Now()}
	for want, after := range map[float64]usage{
		3:   {process: time.Second, busyTicks: 100, allTicks: 800},
		0.5: {process: time.Second, busyTicks: 750, allTicks: 800},
		2:   {process: 2 * time.Second}, // The system does not say.
	} {
		after.at = before.at.Add(time.Second)
		if got := after.idleSince(before, 4); got != want {
			t.Errorf("%+v: got %v, want %v", after, got, want)
		}
	}
}

package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAQuietProcessOnACrowdedMachineKeepsToOneProcessor(t *testing.T) {
	before := usage{at: time.Now()}
	for name, tc := range map[string]struct {
		after usage
		want  bool
	}{
		"a trickle among many":    {usage{process: 200 * time.Millisecond, busyTicks: 700, allTicks: 800}, true},
		"a trickle by itself":     {usage{process: 200 * time.Millisecond, busyTicks: 20, allTicks: 800}, false},
		"half busy among many":    {usage{process: 500 * time.Millisecond, busyTicks: 700, allTicks: 800}, false},
		"the system does not say": {usage{}, false},
	} {
		if tc.after.at = before.at.Add(time.Second); tc.after.mayNarrowSince(before) != tc.want {
			t.Errorf("%s: want %t", name, tc.want)
		}
	}
}

func TestABacklogEndsTheUseOfOneProcessorAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		awaitNeed(t.Context(), func() time.Duration { return time.Second })
		if took := time.Since(began); took > fitInterval {
			t.Errorf("it took %v", took)
		}
	})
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

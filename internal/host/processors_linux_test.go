package host

import (
	"testing"
	"time"
)

func TestAProcessGivesUpProcessorsOnlyOnACrowdedMachine(t *testing.T) {
	for name, tc := range map[string]struct {
		used, machineShare float64
		want               int
	}{
		"a trickle among many":    {0.2, 0.9, 1},
		"a trickle by itself":     {0.2, 0.03, 8},
		"half busy among many":    {0.5, 0.9, 2},
		"busy among many":         {2, 0.9, 4},
		"the crowd is its own":    {7, 0.9, 8},
		"the system does not say": {0, 0, 8},
	} {
		f := fit{all: 8, processors: 8}
		if f.narrow(tc.used, tc.machineShare); f.processors != tc.want {
			t.Errorf("%s: %d processors, want %d", name, f.processors, tc.want)
		}
	}
}

func TestAProcessTakesProcessorsBackAtOnce(t *testing.T) {
	for name, tc := range map[string]struct {
		used    float64
		backlog time.Duration
		want    int
	}{
		"a little more than before": {0.5, 0, 1},
		"nearly all that it has":    {0.7, 0, 2},
		"starved, with a backlog":   {0.2, time.Second, 8},
	} {
		f := fit{all: 8, processors: 1, crowded: true}
		f.widen(tc.used, tc.backlog)
		if f.narrow(0.2, 0.9); f.processors != tc.want || f.processors < f.all && f.interval() != widenInterval {
			t.Errorf("%s: %d processors, want %d", name, f.processors, tc.want)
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

package host

import (
	"testing"
	"time"
)

func TestOnlyTheChosenProcessorsTicksCount(t *testing.T) {
	const stat = `cpu  111 0 22 333 4 0 5 6 0 0
cpu0 100 0 0 300 0 0 0 0 0 0
cpu1 11 0 22 33 4 0 5 6 0 0
intr 1 2 3 4 5 6 7 8 9
procs_running 5
`
	if got := runQueueOf([]byte(stat)); got != 2.5 {
		t.Errorf("the run queue is %v", got)
	}
	if got := countTicks([]byte(stat), func(processor int) bool { return processor == 1 }); got != (Ticks{Busy: 38, Idle: 37, Stolen: 6}) {
		t.Errorf("the ticks are %+v", got)
	}
}

func TestWhatCountsAsOverload(t *testing.T) {
	const processors = 2
	for name, tc := range map[string]struct {
		usage
		want bool
	}{
		"it uses all that Go allows":     {usage{process: 1900 * time.Millisecond, busyTicks: 190, allTicks: 800}, true},
		"its machine is never idle":      {usage{process: 300 * time.Millisecond, busyTicks: 795, allTicks: 800}, true},
		"threads queue on its machine":   {usage{busyTicks: 680, allTicks: 800, runQueue: 12}, true},
		"a burst on a quiet machine":     {usage{busyTicks: 200, allTicks: 800, runQueue: 12}, false},
		"it is paused half of the time":  {usage{process: time.Second, busyTicks: 600, allTicks: 800}, false},
		"the system tells nothing of it": {usage{}, false},
	} {
		tc.at = tc.at.Add(time.Second)
		if got := tc.overloadedSince(usage{}, processors); got != tc.want {
			t.Errorf("%s: got %t", name, got)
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

package experiment

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/must"
)

const slot, settling = 100 * time.Millisecond, 25 * time.Millisecond

func scheduleOf(names []string, slots ...uint64) Schedule {
	return Schedule{Start: time.Now().Add(time.Second).UnixNano(), Slot: slot, Settling: settling, Switches: names, Slots: slots}
}

func noCPU() time.Duration { return 0 }

func TestOnlyABuildForExperimentsHasASwitchOn(t *testing.T) {
	t.Setenv(restingVariable, "tried")
	if on := New("tried").On(); on != Built {
		t.Errorf("it is on: %t", on)
	}
}

func TestSwitchesFollowAScheduleAndThenGoBackToRest(t *testing.T) {
	t.Setenv(restingVariable, "a, c")
	synctest.Test(t, func(t *testing.T) {
		var b Board
		a, other, c := b.declare("a"), b.declare("b"), b.declare("c")
		if b.declare("a") != a {
			t.Error("one name has two switches")
		}
		began, followed := time.Now(), make(chan []Usage)
		go func() {
			const placebo = 0b100 // It names no switch, and so must not move the third.
			halfAProcessor := func() time.Duration { return time.Since(began) / 2 }
			followed <- must.Get(b.Follow(t.Context(), scheduleOf([]string{"b", "a"}, 0b00, 0b01|placebo, 0b11), halfAProcessor))
		}()
		time.Sleep(time.Second - slot/2)
		for i, want := range [][3]bool{{true, false, true}, {false, false, true}, {false, true, true}, {true, true, true}, {true, false, true}} {
			if got := [3]bool{b.isOn(a), b.isOn(other), b.isOn(c)}; got != want {
				t.Errorf("in slot %d the switches are %v, want %v", i-1, got, want)
			}
			time.Sleep(slot)
		}
		want := Usage{CPU: (slot - settling) / 2, Took: slot - settling}
		if usage := <-followed; !slices.Equal(usage, []Usage{want, want, want}) {
			t.Errorf("the usage is %v", usage)
		}
	})
}

func TestASlotIsLateIfItsSwitchesWereSetAfterItHadSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		readings := 0
		usage := must.Get(b.Follow(t.Context(), scheduleOf(nil, 0, 0, 0), func() time.Duration {
			if readings++; readings == 2 { // At the end of the first slot.
				time.Sleep(2 * settling)
			}
			return 0
		}))
		if usage[0].Late || !usage[1].Late || usage[2].Late {
			t.Errorf("the usage is %v", usage)
		}
	})
}

func TestANewScheduleEndsOneThatWasLeftRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		a, first := b.declare("a"), make(chan error, 1)
		go func() {
			_, err := b.Follow(t.Context(), scheduleOf([]string{"a"}, slices.Repeat([]uint64{1}, 100)...), noCPU)
			first <- err
		}()
		time.Sleep(time.Second + slot/2)
		time.AfterFunc(time.Second+slot/2, func() {
			if b.isOn(a) {
				t.Error("the first schedule still has the switch")
			}
		})
		must.Get(b.Follow(t.Context(), scheduleOf([]string{"a"}, 0), noCPU))
		if err := <-first; err != errSuperseded {
			t.Errorf("the first got %v", err)
		}
	})
}

func TestAnUnknownSwitchIsRefused(t *testing.T) {
	var b Board
	b.declare("quick-calls")
	if _, err := b.Follow(t.Context(), scheduleOf([]string{"quick-cals"}, 1), noCPU); err == nil || !strings.Contains(err.Error(), "only quick-calls") {
		t.Errorf("got %v", err)
	}
}

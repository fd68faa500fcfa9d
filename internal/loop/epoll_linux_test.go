package loop

import (
	"testing"
	"time"
)

// A group is woken every half millisecond, and each time would like an alarm 4 ms later.
func TestAnAlarmThatIsAlwaysPutOffNeverRingsAndIsSeldomSet(t *testing.T) {
	const sleep, sleeps = 500 * time.Microsecond, 1000
	var ahead time.Duration
	var sets int
	for range sleeps {
		if !alarmWillDo(ahead, maxQuietSleep, sleep) {
			ahead, sets = maxQuietSleep, sets+1
		}
		ahead -= sleep
		if ahead <= 0 {
			t.Fatal("the alarm has rung for nothing")
		}
	}
	if sets > sleeps/4 {
		t.Errorf("the alarm was set %d times in %d sleeps", sets, sleeps)
	}
}

func TestAnAlarmThatHasRungOrWouldBeLateWillNotDo(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Second, 0, time.Millisecond + 1} {
		if alarmWillDo(ahead, time.Millisecond, 0) {
			t.Errorf("an alarm in %v will do for a sleep of 1 ms", ahead)
		}
	}
}

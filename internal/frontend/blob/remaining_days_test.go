package blob

import (
	"testing"
	"time"
)

func TestATimersLateStartAddsNoDayOfRetention(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for left, want := range map[time.Duration]int64{week + 2*time.Second: 6, week: 6, week - time.Hour: 6, 25 * time.Hour: 1, time.Second: 0, -week: 0} {
		if got := remainingDays(left); got != want {
			t.Errorf("with %v left, it shows %d days, and should show %d", left, got, want)
		}
	}
}

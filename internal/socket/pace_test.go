package socket

import (
	"testing"
	"time"
)

func TestAPollerWaitsAsLongAsABatchTakesToGather(t *testing.T) {
	for eventsPerSecond, want := range map[int]time.Duration{
		1000: 0, 10_000: maxPollInterval, 100_000: 100 * time.Microsecond, 1_000_000: minPollInterval,
	} {
		if got := new(pace).observe(eventsPerSecond, time.Second); got != want {
			t.Errorf("at %d events a second: got %v, want %v", eventsPerSecond, got, want)
		}
	}
}

package server

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/load"
)

func TestAServerRelaysItsAllowanceAndNoMore(t *testing.T) {
	const blobBytes, offered, processors = 64 << 10, 10_000, 2
	r, began := newRelayLimit(processors), time.Now()
	relayed := 0
	for i := range offered {
		if r.AllowN(began.Add(time.Duration(i)*time.Second/offered), blobBytes) {
			relayed += blobBytes
		}
	}
	if allowed := processors * relayBytesPerSecond; relayed < allowed || relayed > allowed*12/10 {
		t.Errorf("relayed %d bytes in a second, of an allowance of %d", relayed, allowed)
	}
}

func TestASurgeIsReportedAtItsOwnRate(t *testing.T) {
	for name, tc := range map[string]struct {
		requests []int // In each heartbeat's interval.
		want     float64
	}{
		"steady":            {[]int{250, 250, 250, 250, 250}, 1000},
		"catching up":       {[]int{250, 250, 250, 0, 500}, 1000},
		"a handful":         {[]int{1, 1, 1, 1, 50}, 53},
		"a surge":           {[]int{250, 250, 250, 250, 2500}, 10_000},
		"its second report": {[]int{250, 250, 250, 2500, 2500}, 10_000},
	} {
		var meter load.Meter
		var report partition.RangeReport
		meter.Start(0)
		for i, requests := range tc.requests {
			now := time.Duration(i+1) * partition.HeartbeatInterval
			for range requests {
				meter.Charge([]byte("key"), load.Usage{}, now)
			}
			meter.Fill(&report, now, false)
		}
		if report.RequestsPerSecond != tc.want {
			t.Errorf("%s: got %v requests a second, want %v", name, report.RequestsPerSecond, tc.want)
		}
	}
}

// After a late heartbeat the next may follow at once, and see only the clients catching up.
func TestABurstBetweenCloseReportsDoesNotLowerTheRate(t *testing.T) {
	var meter load.Meter
	var report partition.RangeReport
	meter.Start(0)
	var now time.Duration
	for _, step := range []struct{ milliseconds, requests int }{{250, 2500}, {250, 2500}, {490, 4500}, {10, 500}} {
		now += time.Duration(step.milliseconds) * time.Millisecond
		for range step.requests {
			meter.Charge([]byte("key"), load.Usage{}, now)
		}
		meter.Fill(&report, now, false)
	}
	if want := 10_000.0; report.RequestsPerSecond != want {
		t.Errorf("got %v requests a second, want %v", report.RequestsPerSecond, want)
	}
}

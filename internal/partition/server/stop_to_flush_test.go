package server

import (
	"testing"
	"time"

	"strake/internal/partition/server/maintenance"
)

func TestARangeStopsForItsSplitOnlyIfTheFlushWillEndInTime(t *testing.T) {
	const megabyte = 1 << 20
	bound := maintenance.BoundLogs(1000*megabyte, maintenance.MaxFlushBytes) // The link has been fast.
	for name, tc := range map[string]struct {
		logBytes, storedBytes int64
		elapsed               time.Duration
		want                  bool
	}{
		"a short log":                        {2 * megabyte, 0, 0, true},
		"a long log, and no pace yet":        {30 * megabyte, 0, 0, false},
		"a long log, and a link turned slow": {30 * megabyte, megabyte, time.Second, false},
		"the same, near its end":             {30 * megabyte, 28 * megabyte, 28 * time.Second, true},
		"a long log, and a fast link":        {30 * megabyte, 2 * megabyte, 50 * time.Millisecond, true},
	} {
		if got := mayStopToFlush(tc.logBytes, &bound, tc.storedBytes, tc.elapsed, false); got != tc.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestARangeWhoseRequestsTakeAllTheProcessorsStopsAtOnceForAModestFlush(t *testing.T) {
	const megabyte = 1 << 20
	for name, tc := range map[string]struct {
		linkBytesPerSecond, logBytes int64
		want                         bool
	}{
		"a modest log":                   {100 * megabyte, 12 * megabyte, true},
		"a long log":                     {100 * megabyte, 60 * megabyte, false},
		"a modest log, and narrow links": {4 * megabyte, 12 * megabyte, false},
	} {
		bound := maintenance.BoundLogs(tc.linkBytesPerSecond, maintenance.MaxFlushBytes)
		if got := mayStopToFlush(tc.logBytes, &bound, 0, time.Second, true); got != tc.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

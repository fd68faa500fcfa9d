package maintenance

import (
	"testing"
	"time"

	"strake/internal/partition"
)

func TestWhenAFlushIsDue(t *testing.T) {
	const kib, mib = 1 << 10, 1 << 20
	for name, tc := range map[string]struct {
		bytes, serverLogged int64
		after               time.Duration
		want                bool
	}{
		"before its place in the period": {mib, 100 * mib, flushPeriod / 2, false},
		"at its place":                   {mib, 100 * mib, flushPeriod, true},
		"on a quiet server":              {mib, 2 * mib, flushPeriod, false},
		"small enough to copy aside":     {kib, 100 * mib, flushPeriod, false},
		"idle":                           {kib, kib, idleAfter, true},
	} {
		var b Unflushed
		b.Add(tc.bytes, 0, 0, MaxFlushBytes)
		if got := b.due(tc.after, serverTotals{ranges: 20, loggedBytes: tc.serverLogged}, 0); got != tc.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

func TestSnapshotsAreSpreadOutOnlyOnABusyServer(t *testing.T) {
	const now, ranges = time.Hour, 20
	seconds := map[time.Duration]int{}
	for id := range partition.RangeID(ranges) {
		delay := snapshotDelay(now, id, 2*maxPinnedBytes)
		seconds[delay/time.Second]++
		writes, busy := Unflushed{Bytes: 1 << 20, first: now, Last: now + delay}, serverTotals{ranges: ranges, loggedBytes: maxPinnedBytes}
		if !writes.due(now+delay, busy, id) || writes.due(now+delay-1, busy, id) {
			t.Errorf("range %d takes its snapshot after %v, which is not when it would flush", id, delay)
		}
		if delay := snapshotDelay(now, id, 100<<10); delay > 100*time.Millisecond {
			t.Errorf("range %d of a quiet server waits for %v", id, delay)
		}
	}
	for second, count := range seconds {
		if count > 3 {
			t.Errorf("%d of %d ranges take theirs in second %d", count, ranges, second)
		}
	}
}

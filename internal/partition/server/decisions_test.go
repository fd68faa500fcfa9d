package server

import (
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/load"
	"strake/internal/wire"
)

func TestAMergeKeepsTheStrictestOfEachRoot(t *testing.T) {
	merged, manifests, err := mergeCheckpoints([][]byte{
		wire.Marshal(checkpointRecord{Format: checkpointFormat, Logged: 9, Clock: 100, MinVersions: map[string]uint64{"a": 3, "b": 1}}),
		wire.Marshal(checkpointRecord{Format: checkpointFormat, Logged: 4, Clock: 200, NextExpiry: 50, MinVersions: map[string]uint64{"b": 2}}),
	})
	if err != nil || len(manifests) != 2 || merged.Logged != 9 || merged.Clock != 200 || merged.NextExpiry != 50 {
		t.Errorf("got %+v, %v", merged, err)
	}
	for guard, want := range map[partition.Guard]bool{{}: true, {Scope: "a", Version: 2}: false, {Scope: "b", Version: 1}: false, {Scope: "b", Version: 2}: true} {
		if got := newScopeVersions(merged.MinVersions).admits(guard); got != want {
			t.Errorf("%+v: admitted %t, want %t", guard, got, want)
		}
	}
	if _, _, err := mergeCheckpoints([][]byte{wire.Marshal(checkpointRecord{Format: checkpointFormat + 1})}); err == nil {
		t.Error("a root from a later version was accepted")
	}
}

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
		var b unflushedWrites
		b.add(tc.bytes, 0, 0, maxFlushBytes)
		if got := b.due(tc.after, serverTotals{ranges: 20, loggedBytes: tc.serverLogged}, 0); got != tc.want {
			t.Errorf("%s: got %t", name, got)
		}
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

func TestSnapshotsAreSpreadOutOnlyOnABusyServer(t *testing.T) {
	const now, ranges = time.Hour, 20
	seconds := map[time.Duration]int{}
	for id := range partition.RangeID(ranges) {
		delay := snapshotDelay(now, id, 2*maxPinnedBytes)
		seconds[delay/time.Second]++
		writes, busy := unflushedWrites{bytes: 1 << 20, first: now, last: now + delay}, serverTotals{ranges: ranges, loggedBytes: maxPinnedBytes}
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

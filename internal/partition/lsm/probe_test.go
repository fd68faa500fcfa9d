package lsm

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition/keys"
)

// The cache holds no filter, and each takes two reads.
func TestAFlushWaitsOnlySoLongForColdFilters(t *testing.T) {
	const rows, valueBytes, read, timeout = 1400, 500, 2 * time.Millisecond, 100 * time.Millisecond
	for name, tc := range map[string]struct {
		change   func(f *fixture, n int)
		rowsLeft int
		dead     float64 // The part of the old run.
	}{
		"inserts":    {func(f *fixture, n int) { f.put(numberedKey(2*n+1), noise(valueBytes)) }, 2 * rows, 0},
		"overwrites": {func(f *fixture, n int) { f.put(numberedKey(2*n), noise(valueBytes)) }, rows, 1},
		"deletes":    {func(f *fixture, n int) { f.delete(numberedKey(2 * n)) }, 0, 1},
		"inserts and then overwrites": {
			func(f *fixture, n int) { f.put(numberedKey(2*n+1-2*n/rows), noise(4*valueBytes)) }, rows + rows/2, 0.5,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 0, 32<<20)
				for n := range rows {
					f.put(numberedKey(2*n), noise(valueBytes))
				}
				f.flushAll()
				f.config.FilterTimeout = timeout
				f = f.reopen(0)
				for n := range rows {
					tc.change(f, n)
				}
				earned := timeout + timeout*time.Duration(f.Stats().ActiveBytes)/bytesPerTimeout
				f.store.before = func(bool) error { time.Sleep(read); return nil }
				began := time.Now()
				if f.flushAll(); time.Since(began) > earned+4*read {
					t.Errorf("the flush took %v", time.Since(began))
				}
				f.store.before = nil
				old := f.view.Load().shapes[1]
				if dead := float64(old.deadBytes) / float64(old.bytes); dead < tc.dead-0.2 || dead > tc.dead+0.2 {
					t.Errorf("%.2f of the old run is thought to be dead", dead)
				}
				if got := f.count(keys.Interval{}, 3*rows); got != tc.rowsLeft {
					t.Errorf("%d rows are left", got)
				}
			})
		})
	}
}

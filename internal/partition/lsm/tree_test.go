package lsm

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition/keys"
)

func TestDurableSnapshotsTrailTheLatest(t *testing.T) {
	f := newFixture(t, 1<<20, 1<<20)
	f.load(0, 10, 10)
	var b Batch
	b.Discard(keys.Interval{End: numberedKey(5)})
	b.Delete(numberedKey(5))
	b.Put(numberedKey(6), []byte("new "), []byte("value"))
	f.must(f.Apply(f.seq+1, b))

	durable, latest := f.Durable(t.Context()), f.Latest(t.Context())
	f.SetDurable(f.seq + 1)
	f.flushAll()
	for s, want := range map[*Snapshot]int{&durable: 0, &latest: 6} {
		if it := s.Scan(keys.Interval{}); !it.Next() || !bytes.Equal(it.Key(), numberedKey(want)) {
			t.Errorf("snapshot %d does not start at row %d", s.Seq(), want)
		}
	}
	if value, _, _ := latest.Get(numberedKey(6)); string(value) != "new value" {
		t.Errorf("got %q", value)
	}
}

func TestBadBatchChangesNothing(t *testing.T) {
	f := newFixture(t, 0, 1<<20).open(keys.Interval{Start: []byte("b")})
	f.put([]byte("b\x00"), nil)
	var good, outside Batch
	good.Put([]byte("c\x00"), []byte("value"))
	outside.Delete([]byte("a\x00"))
	for name, tc := range map[string]struct {
		seq  uint64
		tail Batch
	}{
		"repeated number": {1, nil},
		"cut short":       {2, good[:len(good)-1]},
		"unknown kind":    {2, Batch{9, 0, 0}},
		"out of bounds":   {2, outside},
	} {
		if err := f.Apply(tc.seq, slices.Concat(good, tc.tail)); err == nil {
			t.Errorf("%s: applied", name)
		}
	}
	if f.seq = 10; f.count(keys.Interval{}, 9) != 1 {
		t.Error("a refused batch left a row")
	}
	if f.commit(nil); f.has([]byte("c\x00")) {
		t.Error("a later batch revealed a refused one")
	}
}

func TestOpenRefusesBadManifests(t *testing.T) {
	f := newFixture(t, 0, 1<<20)
	f.load(0, 10, 10)
	good := f.Checkpoint().Manifest
	for name, manifests := range map[string][][]byte{
		"empty":           {nil},
		"unknown version": {slices.Concat([]byte{manifestVersion + 1}, good[1:])},
		"cut short":       {good[:len(good)-1]},
		"overlapping":     {good, good},
	} {
		if _, err := Open(f.config, manifests...); err == nil {
			t.Errorf("%s: opened", name)
		}
	}
}

func TestRowLargerThanOneRead(t *testing.T) {
	f := newFixture(t, 1<<20, 1<<20)
	value := bytes.Repeat([]byte("0123456"), 1<<20)
	f.put(numberedKey(1), value)
	f.flushAll()
	s := f.Latest(t.Context())
	defer s.Release()
	if got, _, err := s.Get(numberedKey(1)); !bytes.Equal(got, value) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestSnapshotPinsTablesUntilReleased(t *testing.T) {
	f := newFixture(t, 0, 1<<20)
	f.load(0, 10, 10)
	old, s := f.Checkpoint().Tables, f.Durable(t.Context())
	f.load(0, 10, 20)
	f.must(f.Compact(t.Context(), Everything))
	if pinned := f.Checkpoint().Pinned; !slices.Equal(pinned, old) {
		t.Errorf("pinned %v, want %v", pinned, old)
	}
	if s.Release(); len(f.Checkpoint().Pinned) > 0 {
		t.Errorf("%v stay pinned", f.Checkpoint().Pinned)
	}
}

func TestMiddle(t *testing.T) {
	for name, tc := range map[string]struct {
		start      string
		partitions string // A letter for each row.
		rowBytes   int
		want       string
	}{
		"no rows":                     {"", "", 0, ""},
		"one partition":               {"", "cc", 0, "c"},
		"one partition at the start":  {"c", "cc", 0, ""},
		"few rows count partitions":   {"", "aaaaaaabcde", 0, "c"},
		"two partitions":              {"a", "ab", 0, "b"},
		"many bytes are weighed":      {"", "abcdeeeeeeeef", 200 << 10, "e"},
		"first partition is heaviest": {"", "aaaaaaaaaabc", 200 << 10, "b"},
		"one large partition":         {"", "cccccccccc", 200 << 10, "c"},
	} {
		f := newFixture(t, 1<<20, 1<<20).open(keys.Interval{Start: []byte(tc.start)})
		for i, partition := range []byte(tc.partitions) {
			f.put([]byte{partition, 0, byte(i)}, noise(tc.rowBytes))
		}
		for _, place := range []string{"memory", "tables"} {
			if got, err := f.Middle(t.Context()); string(got) != tc.want || err != nil {
				t.Errorf("%s, in %s: got %q, %v; want %q", name, place, got, err, tc.want)
			}
			f.flushAll()
		}
	}
}

func TestSplitHalvesTheDataAndThenTheSpace(t *testing.T) {
	const rows = 20_000
	f := newFixture(t, 8<<20, 64<<20)
	f.load(0, rows*3/4, 300)
	f.load(rows*3/4, rows, 300)
	middle, err := f.Middle(t.Context())
	f.must(err)
	left := f.open(keys.Interval{End: middle}, f.Checkpoint().Manifest)
	guessed := left.Stats().Guessed
	if f.must(left.Warm(t.Context())); !guessed || left.Stats().Guessed || f.Stats().Guessed {
		t.Error("a size is a guess from the split until it is measured, and only then")
	}
	whole := f.Stats().TableBytes
	nearHalf := func(what string, part, whole int64) {
		if share := float64(part) / float64(whole); share < 0.48 || share > 0.52 {
			t.Errorf("the left range has %.2f of the %s", share, what)
		}
	}
	nearHalf("rows", int64(left.count(keys.Interval{}, rows)), rows)
	nearHalf("estimated bytes", left.Stats().TableBytes, whole)
	left.settle(Needed)
	nearHalf("stored bytes", f.store.storedBytes(), whole)
}

func TestColdReadsCostAboutOneStoreRead(t *testing.T) {
	const rows, runs, trials = 40_000, 4, 2000
	f := newFixture(t, 0, 2<<20)
	for run := range runs {
		for n := run; n < rows; n += runs {
			f.put(numberedKey(2*n), noise(500))
		}
		f.flushAll()
	}
	f = f.reopen(f.store.storedBytes() / 10)
	f.must(f.Warm(t.Context()))
	for name, tc := range map[string]struct {
		read     func(n int)
		maxReads float64
	}{
		"present row": {func(n int) { f.has(numberedKey(2 * n)) }, 1.05},
		"absent row":  {func(n int) { f.has(numberedKey(2*n + 1)) }, 0.05},
		"absent partition": {func(n int) {
			f.count(partitionOf(append(keys.Boundary(numberedKey(2*n)), '!')), 1)
		}, 0.05},
		"page of rows": {func(n int) { f.count(partitionOf(numberedKey(2*n)), 20) }, runs * 1.05},
		"long scan": {func(n int) {
			if n == 0 {
				f.count(keys.Interval{}, rows)
			}
		}, 0.1},
	} {
		before := f.store.reads
		for trial := range trials {
			tc.read(trial * 7919 % rows)
		}
		if reads := float64(f.store.reads-before) / trials; reads > tc.maxReads {
			t.Errorf("%s: %.3f reads each, want at most %v", name, reads, tc.maxReads)
		}
	}
}

func TestAColdScanWaitsForTwoReadsHoweverManyRunsItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, runs, read = 8000, 8, time.Millisecond
		f := newFixture(t, 0, 2<<20)
		for run := range runs {
			for n := run; n < rows; n += runs {
				f.put(numberedKey(n), noise(500))
			}
			f.flushAll()
		}
		f = f.reopen(f.store.storedBytes() / 10)
		f.must(f.Warm(t.Context()))
		f.count(partitionOf(numberedKey(0)), 20)
		for n := 0; n < rows/2; n += 5 { // These leave the cache no room, and so it reads no neighbours.
			f.has(numberedKey(n))
		}
		var failing atomic.Int32
		f.store.before = func(bool) error {
			if time.Sleep(read); failing.Add(-1) == 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		began := time.Now()
		if f.count(partitionOf(numberedKey(rows-1)), 20); time.Since(began) != 2*read {
			t.Errorf("the scan took %v", time.Since(began))
		}

		failing.Store(runs / 2)
		snapshot := f.Latest(t.Context())
		defer snapshot.Release()
		if scan := snapshot.Scan(partitionOf(numberedKey(rows * 3 / 4))); scan.Next() || !errors.Is(scan.Err(), io.ErrUnexpectedEOF) {
			t.Errorf("a scan went on without one of its runs, or failed with %v", scan.Err())
		}
	})
}

func TestFlushesDoNotPileUpBehindAWideMerge(t *testing.T) {
	f := newFixture(t, 1<<20, 4<<10)
	flushes := 0
	flush := func(rows int) {
		for n := range rows {
			f.put(numberedKey(n*1000+flushes), noise(200))
		}
		flushes++
		f.flushAll()
	}
	for range crowdedRuns - 1 {
		flush(200)
	}
	f.must(f.CompactInSteps(t.Context(), Needed, func(context.Context) error {
		if flushes < 2*crowdedRuns {
			flush(1)
		}
		if runs := f.Stats().Runs; runs > crowdedRuns+quickMergeRuns/2 {
			t.Fatalf("after %d flushes there are %d runs", flushes, runs)
		}
		return nil
	}))
	if got := f.count(keys.Interval{}, 1<<20); flushes < 2*crowdedRuns || got != 199*(crowdedRuns-1)+flushes {
		t.Errorf("%d flushes have left %d rows", flushes, got)
	}
}

func TestCachedRowsStayCachedThroughFlushAndCompaction(t *testing.T) {
	f := newFixture(t, 64<<20, 1<<20)
	f.load(0, 5000, 500)
	f.load(2000, 7000, 500)
	f.must(f.Compact(t.Context(), Everything))
	if f.count(keys.Interval{}, 7000); f.store.reads > 0 {
		t.Errorf("%d reads", f.store.reads)
	}
}

func TestRowsThatAreReadOnceDisplaceNoOthers(t *testing.T) {
	const rows, hotRows = 40_000, 1000
	f := newFixture(t, 0, 1<<20)
	f.load(0, rows, 500)
	f = f.reopen(2 << 20)
	readsFor := func(first, end int) int64 {
		before := f.store.reads
		for n := first; n < end; n++ {
			f.has(numberedKey(n))
		}
		return f.store.reads - before
	}
	pageThrough := func() {
		for n := hotRows; n < rows; n += 4 * rowsPerPartition {
			f.count(partitionOf(numberedKey(n)), rowsPerPartition)
			f.has(numberedKey(n + 2*rowsPerPartition))
		}
	}
	pageThrough() // Fills the cache.
	readsFor(0, hotRows)
	pageThrough()
	if reads := readsFor(0, hotRows); reads > hotRows/100 {
		t.Errorf("%d reads for rows that had been cached", reads)
	}
}

func TestColdCacheWithRoomWarmsInFewReads(t *testing.T) {
	const rows = 5000
	f := newFixture(t, 0, 1<<20)
	f.load(0, rows, 1000)
	f = f.reopen(64 << 20)
	before := f.store.reads
	for n := range rows {
		if !f.has(numberedKey(n * 7919 % rows)) {
			t.Fatal("a row is missing")
		}
	}
	if reads := f.store.reads - before; reads > rows/40 {
		t.Errorf("%d reads for %d rows", reads, rows)
	}
}

func TestCompactionFreesTheBlocksThatItReplaces(t *testing.T) {
	f := newFixture(t, 64<<20, 1<<20)
	f.load(0, 5000, 500)
	one := f.config.Cache.Bytes()
	f.load(0, 5000, 500)
	f.must(f.Compact(t.Context(), Everything))
	if cached := f.config.Cache.Bytes(); cached > one+one/20 {
		t.Errorf("%d bytes are cached, and one copy of the rows takes %d", cached, one)
	}
}

func TestScansLeapTombstonesThatTheyHaveCrossed(t *testing.T) {
	const deleted = 20_000
	f := newFixture(t, 0, 1<<20)
	f.load(0, deleted+1, 100)
	for n := range deleted {
		f.delete(numberedKey(n))
	}
	f.flushAll()
	bytesToFirstRow := func(want int) int {
		s := f.Latest(t.Context())
		defer s.Release()
		it := s.Scan(keys.Interval{})
		before := f.store.readBytes
		if !it.Next() || !bytes.Equal(it.Key(), numberedKey(want)) {
			t.Fatalf("the first row is not number %d", want)
		}
		return int(f.store.readBytes - before)
	}
	if first, second := bytesToFirstRow(deleted), bytesToFirstRow(deleted); second > first/20 {
		t.Errorf("the first scan read %d bytes, and the second %d", first, second)
	}
	f.put(numberedKey(deleted/2), nil)
	bytesToFirstRow(deleted / 2)
}

func TestShortLivedRowsAreNeverStored(t *testing.T) {
	f := newFixture(t, 1<<20, 1<<20)
	for n := range 100 {
		f.put(numberedKey(n), []byte("message"))
		f.delete(numberedKey(n))
	}
	if f.flushAll(); f.store.writtenBytes > 0 || f.Stats() != (Stats{}) {
		t.Errorf("wrote %d bytes, leaving %+v", f.store.writtenBytes, f.Stats())
	}
}

func TestGarbageIsWeighedByWhatItKills(t *testing.T) {
	f := newFixture(t, 1<<20, 1<<20)
	f.load(0, 20_000, 50)
	for n := 0; n < 20_000; n += 5000 {
		f.put(numberedKey(n), noise(512<<10))
	}
	f.flushAll()
	f.must(f.Compact(t.Context(), Everything))
	for n := 0; n < 20_000; n += 5000 {
		f.delete(numberedKey(n))
	}
	f.flushAll()
	if f.settle(Needed); f.store.storedBytes() > 20_000*65 {
		t.Errorf("%d bytes remain after the large rows were deleted", f.store.storedBytes())
	}
}

func TestDeletedRowsGoWithoutRewritingNewerOnesAndTheirTombstonesFollow(t *testing.T) {
	const rows = 20_000
	f := newFixture(t, 8<<20, 64<<10)
	for _, residue := range []int{0, 1} { // Two runs, whose keys alternate.
		for n := residue; n < rows; n += 2 {
			f.put(numberedKey(n), noise(50))
		}
		f.flushAll()
	}
	for n := 0; n < rows; n += 2 {
		f.delete(numberedKey(n))
	}
	f.flushAll()
	before := f.store.writtenBytes
	f.settle(Needed)
	written, stored := f.store.writtenBytes-before, f.store.storedBytes()
	if left := f.count(keys.Interval{}, rows); left != rows/2 || written > stored/50 || stored > rows/2*60 {
		t.Errorf("wrote %d bytes, and left %d rows in %d bytes", written, left, stored)
	}
}

func TestDiscardDropsWholeTablesWithoutRewriting(t *testing.T) {
	f := newFixture(t, 1<<20, 64<<10)
	f.load(0, 10_000, 500)
	written := f.store.writtenBytes
	f.discard(keys.Interval{Start: numberedKey(1000), End: numberedKey(9000)})
	f.flushAll()
	if f.settle(Needed); f.store.writtenBytes > written || f.store.storedBytes() > written/4 {
		t.Errorf("of %d bytes, %d remain and %d were rewritten", written, f.store.storedBytes(), f.store.writtenBytes-written)
	}
}

func TestManySmallDiscardsLeaveTheManifestSmall(t *testing.T) {
	const rows = 40_000
	f := newFixture(t, 8<<20, 1<<20)
	f.load(0, rows, 100)
	for n := 0; n < rows; n += 10 {
		f.discard(keys.Interval{Start: numberedKey(n), End: numberedKey(n + 1)})
		if n%1000 == 0 {
			f.flushAll()
			if f.settle(Needed); len(f.Checkpoint().Manifest) > 32<<10 {
				t.Fatalf("the manifest has %d bytes", len(f.Checkpoint().Manifest))
			}
		}
	}
	if left := f.count(keys.Interval{}, rows); left != rows*9/10 {
		t.Errorf("%d rows are left", left)
	}
}

func TestCancelledCompactionKeepsItsProgress(t *testing.T) {
	const rows = 5000
	f := newFixture(t, 0, 64<<10)
	f.load(0, rows, 500)
	f.load(0, rows, 500)
	before, lastID := f.Stats().TableBytes, f.store.newestID()
	ctx, cancel := context.WithCancel(t.Context())
	f.store.before = func(bool) error {
		if f.store.newestID() > lastID+2*tablesPerStep {
			cancel()
		}
		return nil
	}
	if err := f.Compact(ctx, Everything); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if after := f.Stats().TableBytes; after > before*9/10 || f.count(keys.Interval{}, 2*rows) != rows {
		t.Errorf("went from %d to %d bytes, with %d rows", before, after, f.count(keys.Interval{}, 2*rows))
	}
}

func TestRunsDoNotPileUpBehindALongCompaction(t *testing.T) {
	f := newFixture(t, 0, 16<<10)
	f.load(0, 5000, 500)
	f.load(0, 5000, 500)
	flushes, mostRuns, flushing := 0, 0, false
	f.store.before = func(writing bool) error {
		if writing && !flushing && f.store.newestID()%4 == 0 {
			flushing = true
			f.load(flushes, flushes+1, 500)
			flushes, mostRuns, flushing = flushes+1, max(mostRuns, f.Stats().Runs), false
		}
		return nil
	}
	f.must(f.Compact(t.Context(), Everything))
	if flushes < 2*sufferingRuns || mostRuns >= sufferingRuns {
		t.Errorf("%d flushes made up to %d runs", flushes, mostRuns)
	}
}

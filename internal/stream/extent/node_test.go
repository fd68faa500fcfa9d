package extent

import (
	"hash/crc32"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/disk"
	"strake/internal/disk/disktest"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
)

func TestPipelinedAppendsShareSyncs(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		r.disk.SetLatency(time.Millisecond)
		var stored []byte
		var answers []<-chan error
		for range 50 {
			blocks := r.payload(1, len(stored), r.random.IntN(9000))
			answers = append(answers, r.send(1, len(stored), blocks))
			stored = append(stored, blocks...)
		}
		synctest.Wait()
		_, err := r.read(1, 0, 1)
		r.wantCode("a read of unsynced bytes", err, rpc.NotFound)
		for _, answered := range answers {
			r.ok(<-answered)
		}
		if stats := r.node.Stats(); stats.JournalSyncs+stats.FileSyncs > 4 {
			r.t.Errorf("too many syncs: %+v", stats)
		}
		r.wantStored(1, stored)
		want := stream.Inspection{Extent: 1, Length: int64(len(stored)), Digest: crc32.Checksum(stored, castagnoli)}
		if got := r.inspect(1); got != want {
			r.t.Errorf("inspected %+v, want %+v", got, want)
		}
	})
}

func TestBadAppendsChangeNothing(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		stored := r.grow(1, nil, 100)
		blocks := r.payload(1, len(stored), 5000)
		flipped := slices.Clone(blocks)
		flipped[4500] ^= 1
		r.wantCode("another extent", <-r.send(2, 0, r.payload(2, 0, 100)), rpc.NotFound)
		r.wantCode("a repeat", <-r.send(1, 0, stored), rpc.Stale)
		r.wantCode("a gap", <-r.send(1, len(stored)+1, r.payload(1, len(stored)+1, 100)), rpc.Stale)
		r.wantCode("blocks for another offset", <-r.send(1, len(stored), stored), rpc.Corrupt)
		r.wantCode("blocks for another extent", <-r.send(1, len(stored), r.payload(2, len(stored), 100)), rpc.Corrupt)
		r.wantCode("a flipped bit", <-r.send(1, len(stored), flipped), rpc.Corrupt)
		r.wantCode("half a payload", <-r.send(1, len(stored), blocks[:stream.BlockBytes]), rpc.Invalid)
		r.wantStored(1, r.grow(1, stored, 100))
	})
}

func TestQueuedBytesAreBounded(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Log, 1)
		r.disk.SetLatency(time.Second)
		r.send(1, 0, nil)
		synctest.Wait()
		const size = maxGroupCommitBytes / 5
		stride := int(stream.StoredBytes(size))
		for i := range 4 {
			r.send(1, i*stride, r.payload(1, i*stride, size))
		}
		r.wantCode("an append behind a slow disk", <-r.send(1, 4*stride, r.payload(1, 4*stride, size)), rpc.Busy)
		r.disk.Crash()
	})
}

func TestFenceWaitsForAppendsAndHoldsForEver(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		r.disk.SetLatency(100 * time.Millisecond)
		call(r, stream.ConfirmOwner, stream.ConfirmOwnerRequest{Extent: 1, Acknowledged: 7})
		blocks := r.payload(1, 0, 100)
		inFlight := r.send(1, 0, blocks)
		got := r.fence(1)
		r.ok(<-inFlight)
		want := stream.FenceReport{Extent: 1, Standing: stream.Continuous, Length: int64(len(blocks)), Acknowledged: 7}
		if got != want {
			r.t.Errorf("got %+v, want %+v", got, want)
		}
		for range 2 {
			r.create(stream.Log, 1) // A late repeat must not open it again.
			r.wantCode("an append", <-r.send(1, len(blocks), r.payload(1, len(blocks), 100)), rpc.Fenced)
			r.wantCode("a confirmation", try(r, stream.ConfirmOwner, stream.ConfirmOwnerRequest{Extent: 1}), rpc.Fenced)
			r.crashAndRestart()
		}
		r.wantFence(1, stream.Restarted, len(blocks))
	})
}

func TestRestartedNodeTrustsNothingOfItsPast(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		old := r.disk.Snapshot()
		blocks := r.grow(1, nil, 100)
		r.stop()
		r.disk.Restore(old)
		r.start()
		r.wantCode("an append that fits the old disk", <-r.send(1, 0, blocks), rpc.Fenced)
		r.wantCode("a confirmation", try(r, stream.ConfirmOwner, stream.ConfirmOwnerRequest{Extent: 1}), rpc.Fenced)
		if got := r.fence(1); got.Standing != stream.Restarted {
			r.t.Errorf("with an old disk: %+v", got)
		}

		r.stop()
		r.disk.Restore(disktest.Image{})
		r.start()
		if got := r.fence(1); got.Standing != stream.Missing {
			r.t.Errorf("with an empty disk: %+v", got)
		}
	})
}

func TestSupersededManagerIsRefused(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		call(r, stream.Create, stream.CreateRequest{Manager: 5, Kind: stream.Log, Extents: []stream.ExtentID{1}})
		for range 2 {
			r.wantCode("create", try(r, stream.Create, stream.CreateRequest{Manager: 4, Kind: stream.Log}), rpc.Fenced)
			r.wantCode("fence", try(r, stream.Fence, stream.FenceRequest{Manager: 4}), rpc.Fenced)
			r.wantCode("settle", try(r, stream.Settle, stream.SettleRequest{Manager: 4, Delete: []stream.ExtentID{1}}), rpc.Fenced)
			r.wantCode("copy", try(r, stream.Copy, stream.CopyRequest{Manager: 4, Extent: stream.Extent{ID: 1, Sealed: true}}), rpc.Fenced)
			r.crashAndRestart()
		}
	})
}

func TestSealCutsAndIsRemembered(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		kept := r.grow(1, nil, 100, 5000)
		all := r.grow(1, kept, 300)
		if r.seal(1, len(all)+1) || r.seal(2, 0) || !r.seal(1, len(kept)) || !r.seal(1, len(kept)) {
			r.t.Fatal("the wrong seals were called incomplete")
		}
		for range 3 {
			r.crashAndRestart()
			want := []stream.ReplicaState{{Extent: 1, Length: int64(len(kept)), Sealed: true}}
			if got := call(r, stream.Inventory, 0); !slices.Equal(got, want) {
				r.t.Fatalf("got %+v, want %+v", got, want)
			}
			r.wantStored(1, kept)
			_, err := r.read(1, 0, len(kept)+1)
			r.wantCode("a read past the seal", err, rpc.NotFound)
			time.Sleep(2 * smallLimits.JournalAge)
		}
		if files := allFiles(r.t, r.tree); len(files["extents/1-1-5124.sealed"]) != len(kept) {
			r.t.Error("it did not become a sealed file")
		}
	})
}

// churn writes and deletes short-lived logs, far more than the journal holds.
func (r *rig) churn(firstID stream.ExtentID, between func()) {
	r.t.Helper()
	for id := firstID; id < firstID+20; id++ {
		r.create(stream.Log, id)
		r.grow(id, nil, 30000, 30000, 30000)
		between()
		time.Sleep(maintenanceInterval)
		r.delete(id)
	}
}

func TestTheSpaceOfRemovedSegmentsIsFreed(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		const segmentBytes = 3 << 20 // More than is freed in one step.
		r.limits.MinSegmentBytes, r.limits.MaxSegmentBytes, r.limits.JournalBytes = segmentBytes, segmentBytes, 64<<20
		r.crashAndRestart()
		r.create(stream.Log, 1)
		r.grow(1, nil, slices.Repeat([]int{1 << 20}, 7)...)
		busy := r.disk.UsedBytes()
		r.delete(1)
		time.Sleep(2 * time.Minute)
		if used, steps := r.disk.UsedBytes(), r.node.storeOf(1).journal.StepsToFree(); used >= busy || steps > 0 {
			r.t.Errorf("files with names went from %d bytes to %d, and others have %d steps left", busy, used, steps)
		}
	})
}

func TestShortLivedLogsNeverLeaveTheJournal(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Log, 1)
		r.create(stream.Blobs, 2)
		r.churn(10, func() {})
		time.Sleep(time.Minute)
		if stats := r.node.Stats(); stats.SpilledBytes > 0 || r.disk.UsedBytes() > 3*smallLimits.MaxSegmentBytes {
			r.t.Errorf("%d bytes on the disk: %+v", r.disk.UsedBytes(), stats)
		}
		r.crashAndRestart()
		r.wantFence(1, stream.Restarted, 0)
		r.wantFence(2, stream.Restarted, 0)
		if got := call(r, stream.Inventory, 0); len(got) != 2 {
			r.t.Errorf("deleted replicas came back: %+v", got)
		}
	})
}

func TestSlowLogMovesToAFileAndFreesTheJournal(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Log, 1)
		var stored []byte
		r.churn(10, func() {
			stored = r.grow(1, stored, 100)
			r.wantStored(1, stored)
			if size := r.node.Stats().JournalBytes; size > 2*smallLimits.JournalBytes {
				r.t.Fatalf("the journal has %d bytes", size)
			}
		})
		if spilled := r.node.Stats().SpilledBytes; spilled == 0 || spilled > int64(len(stored)) {
			r.t.Errorf("spilled %d bytes", spilled)
		}
		r.crashAndRestart()
		r.wantFence(1, stream.Restarted, len(stored))
		r.wantStored(1, stored)
	})
}

func TestMoreFilesThanMayBeOpen(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		stored := map[stream.ExtentID][]byte{}
		for id := stream.ExtentID(1); id <= maxIdleFiles+10; id++ {
			r.create(stream.Rows, id)
			stored[id] = r.grow(id, nil, 10)
			if id%100 == 0 {
				time.Sleep(maintenanceInterval)
			}
		}
		for id, want := range stored {
			r.wantStored(id, want)
		}
		if open := r.node.stores()[0].files.open.Len(); open > maxIdleFiles {
			r.t.Errorf("%d files are open", open)
		}
	})
}

// failNextAppend lets background work finish first, or the failure might hit that.
func (r *rig) failNextAppend() {
	synctest.Wait()
	r.disk.FailNextSync()
}

func TestFailedFileSyncFailsTheReplicaForGood(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Blobs, 1, 2)
		stored := r.grow(1, nil, 100)
		r.failNextAppend()
		r.wantCode("the append", <-r.send(1, len(stored), r.payload(1, len(stored), 9000)), rpc.Unknown)
		r.wantCode("its repeat", <-r.send(1, len(stored), r.payload(1, len(stored), 9000)), rpc.Fenced)
		r.grow(2, nil, 100)
		if got := r.nextHeartbeat(); got.Failed || !slices.Equal(got.Damaged, []stream.ExtentID{1}) {
			r.t.Errorf("reported %+v", got)
		}
		r.tamper(func(disk.FS) {}) // The page cache still shows the bytes that never reached the disk.
		r.wantFence(1, stream.Damaged, len(stored))
		r.wantStored(1, stored)
	})
}

func TestFailedJournalStopsWritesOnly(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.create(stream.Log, 1, 2)
		r.create(stream.Rows, 3)
		stored := r.grow(1, nil, 100)
		r.failNextAppend()
		r.wantCode("the append", <-r.send(1, len(stored), r.payload(1, len(stored), 100)), rpc.Unknown)
		r.wantCode("another log", <-r.send(2, 0, r.payload(2, 0, 100)), rpc.Unavailable)
		r.wantCode("a file", <-r.send(3, 0, r.payload(3, 0, 100)), rpc.Unavailable)
		r.wantCode("a confirmation", try(r, stream.ConfirmOwner, stream.ConfirmOwnerRequest{Extent: 2}), rpc.Unavailable)
		r.wantCode("create", try(r, stream.Create, stream.CreateRequest{Kind: stream.Log, Extents: []stream.ExtentID{4}}), rpc.Unavailable)
		if !r.nextHeartbeat().Failed {
			r.t.Error("the failure was not reported")
		}
		r.wantStored(1, stored)
		r.wantFence(1, stream.Continuous, len(stored))
		r.delete(1)
		r.wantFence(1, stream.Missing, 0)
	})
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	onBothPaths(t, func(r *rig) {
		r.create(stream.Blobs, 2)
		r.grow(2, nil, 500<<10)
		r.disk.SetCapacity(r.disk.UsedBytes() + 100<<10)
		var stored, blocks []byte
		var err error
		for err == nil {
			stored = append(stored, blocks...)
			blocks = r.payload(1, len(stored), 7000)
			err = <-r.send(1, len(stored), blocks)
		}
		r.wantCode("an append", err, rpc.Full)
		call(r, stream.ConfirmOwner, stream.ConfirmOwnerRequest{Extent: 1})
		r.wantStored(1, stored)

		r.delete(2)
		time.Sleep(3 * maintenanceInterval)
		r.ok(<-r.send(1, len(stored), blocks))
		stored = append(stored, blocks...)
		r.disk.SetCapacity(0)
		r.crashAndRestart()
		r.wantFence(1, stream.Restarted, len(stored))
		r.wantStored(1, stored)
	})
}

func TestJournalWorksOnADiskWithNoSpace(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.churn(10, func() {})
		time.Sleep(maintenanceInterval)
		r.disk.SetCapacity(r.disk.UsedBytes())
		for id := stream.ExtentID(100); id < 150; id++ {
			r.create(stream.Log, id)
			r.grow(id, nil, 10000)
			r.delete(id)
			time.Sleep(maintenanceInterval)
		}
	})
}

func TestSpillHorizon(t *testing.T) {
	now, limits := time.Now(), Limits{JournalBytes: 60, JournalAge: time.Minute}
	for name, tc := range map[string]struct {
		ageSeconds []time.Duration // Of segments of 10 bytes, numbered from 1.
		want       uint64
	}{
		"within both limits":          {[]time.Duration{60, 5, 4, 3, 2, 1}, 0},
		"too large frees extra":       {[]time.Duration{7, 6, 5, 4, 3, 2, 1}, 3},
		"too old takes the near ones": {[]time.Duration{61, 55, 40}, 3},
	} {
		var filled []journal.Segment
		for i, age := range tc.ageSeconds {
			filled = append(filled, journal.Segment{Number: uint64(i + 1), Bytes: 10, FilledAt: now.Add(-age * time.Second)})
		}
		if got := spillHorizon(filled, now, limits); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

// A quiet server's log is not flushed for what other servers write, and keeps all of that in the journal.
// The bound on disk use under churn allows for half a minute of it.
func TestAQuietLogKeepsOtherLogsInTheJournalForHalfAMinuteAtMost(t *testing.T) {
	now := time.Now()
	filled := []journal.Segment{{Number: 1, Bytes: 16 << 20, FilledAt: now.Add(-31 * time.Second)}}
	if got := spillHorizon(filled, now, defaultLimits); got != 2 {
		t.Errorf("logs are moved from the segments below %d, and not from the first", got)
	}
}

func TestSparseHorizon(t *testing.T) {
	now, limits := time.Now(), Limits{JournalBytes: 100 * earlyBytesDivisor, JournalAge: time.Minute}
	for name, tc := range map[string]struct {
		ageSeconds []time.Duration // Of segments of 64 bytes, numbered from 1.
		liveBytes  int64
		want       uint64
	}{
		"old and nearly empty": {[]time.Duration{25, 21, 19}, 2, 3},
		"too full":             {[]time.Duration{25, 21, 19}, 3, 0},
		"too little to free":   {[]time.Duration{25, 19}, 1, 0},
	} {
		var filled []journal.Segment
		for i, age := range tc.ageSeconds {
			filled = append(filled, journal.Segment{Number: uint64(i + 1), Bytes: 64, FilledAt: now.Add(-age * time.Second)})
		}
		if got := sparseHorizon(filled, now, limits, func(uint64) int64 { return tc.liveBytes }); got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

func TestALightLoadZeroesItsRingOnce(t *testing.T) {
	withRig(t, 1, func(r *rig) {
		r.limits.JournalAge = time.Minute
		r.crashAndRestart()
		writeLog := func(id stream.ExtentID) (zeroedBytes int64) {
			before := r.node.Stats().JournalZeroedBytes
			r.create(stream.Log, id)
			var stored []byte
			for range 60 { // With the empty batches between them, these fill six segments.
				stored = r.grow(id, stored, 500)
				time.Sleep(300 * time.Millisecond)
			}
			r.delete(id)
			return r.node.Stats().JournalZeroedBytes - before
		}
		first, _, third := writeLog(1), writeLog(2), writeLog(3)
		if third > smallLimits.MaxSegmentBytes { // It may begin later in a segment than the others did.
			t.Errorf("the first log zeroed %d bytes, and the third %d", first, third)
		}
	})
}

package extent

import (
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/disk"
	"strake/internal/stream"
)

// requestTime is what a request costs a timedDisk. A sync is three: the data, the inode and a flush.
const requestTime = 200 * time.Microsecond

// timedDisk serves the requests of syncs one at a time, or else all at once.
type timedDisk struct {
	disk.FS
	parallel bool

	mu        sync.Mutex
	busyUntil time.Time
}

func (d *timedDisk) sync() {
	for range 3 {
		d.mu.Lock()
		if d.parallel || d.busyUntil.Before(time.Now()) {
			d.busyUntil = time.Now()
		}
		d.busyUntil = d.busyUntil.Add(requestTime)
		wait := time.Until(d.busyUntil)
		d.mu.Unlock()
		time.Sleep(wait)
	}
}

func (d *timedDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return timedFile{file, d}, err
}

func (d *timedDisk) OpenSynchronous(name string) (disk.SynchronousFile, error) {
	file, err := d.FS.OpenSynchronous(name)
	return timedSegment{file, d}, err
}

type timedFile struct {
	disk.File
	disk *timedDisk
}

func (f timedFile) Sync() error {
	f.disk.sync()
	return f.File.Sync()
}

type timedSegment struct {
	disk.SynchronousFile
	disk *timedDisk
}

func (f timedSegment) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.sync()
	return f.SynchronousFile.WriteAt(p, offset)
}

// playBursts appends to a log without a break, while blobs come for twelve files at once. It returns
// the longest that an append to the log took during the last bursts, and the longest of those bursts.
func playBursts(r *rig, parallel bool, rowBytes int) (slowestRow, slowestBurst time.Duration) {
	const log, files, bursts, measured = 100, 12, 6, 3
	r.limits.MinSegmentBytes, r.limits.MaxSegmentBytes, r.limits.JournalBytes = 4<<20, 4<<20, 64<<20
	r.wrap = func(tree disk.FS) disk.FS { return &timedDisk{FS: tree, parallel: parallel} }
	r.crashAndRestart()
	r.create(stream.Log, log)
	stored := map[stream.ExtentID][]byte{}
	for id := range stream.ExtentID(files) {
		r.create(stream.Blobs, id+1)
	}
	for burst := range bursts {
		if burst == bursts-measured {
			slowestRow, slowestBurst = 0, 0
		}
		began := time.Now()
		var answers []<-chan error
		for id := stream.ExtentID(1); id <= files; id++ {
			blocks := r.payload(id, len(stored[id]), 4<<10)
			answers, stored[id] = append(answers, r.send(id, len(stored[id]), blocks)), append(stored[id], blocks...)
		}
		took := make(chan time.Duration, 1)
		go func() {
			if slices.ContainsFunc(answers, func(answer <-chan error) bool { return <-answer != nil }) {
				r.t.Error("a blob was not written")
			}
			took <- time.Since(began)
		}()
		for time.Since(began) < 30*time.Millisecond {
			sent := time.Now()
			stored[log] = r.grow(log, stored[log], rowBytes)
			slowestRow = max(slowestRow, time.Since(sent))
		}
		slowestBurst = max(slowestBurst, <-took)
	}
	r.crashAndRestart()
	for id, want := range stored {
		r.wantStored(id, want)
	}
	return slowestRow, slowestBurst
}

func TestABurstOfBlobsDoesNotHoldUpRows(t *testing.T) {
	const sync = 3 * requestTime
	for name, tc := range map[string]struct {
		parallel         bool
		rowBytes         int
		maxRow, maxBurst time.Duration
	}{
		"a disk that serves requests in turn": {false, 1000, 4 * sync, 26 * sync},
		"a disk that works in parallel":       {true, 1000, 2 * sync, 2 * sync},
		"the journal has little but blobs":    {false, 1, 15 * sync, 15 * sync},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 1, func(r *rig) {
				if row, burst := playBursts(r, tc.parallel, tc.rowBytes); row > tc.maxRow || burst > tc.maxBurst {
					t.Errorf("a row waited for %v and a burst for %v, want at most %v and %v", row, burst, tc.maxRow, tc.maxBurst)
				}
			})
		})
	}
}

package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The turns double for each patience that the oldest write has waited. So small blobs lose at
	// most a few of these, however many the disk needs at once, and whichever of them hangs.
	patience = 12 * time.Millisecond

	// Small blobs give way only while they bring no more than this many times the journal's bytes.
	// Beyond that, those who wait for the journal are mostly the blobs' own writers.
	maxBlobsOverJournal = 8

	// Each sync of the journal has this weight in the averages.
	syncWeight = 1.0 / 32
)

// BlobTurns has a disk write and sync one file of small blobs at a time, while more would delay its journal.
//
// A sync is several requests, one after another. On a disk that serves requests in turn, each of them waits for
// every file that is being written, so a burst of a few blobs holds up hundreds of rows. Such a disk loses nothing if the blobs
// wait here instead, where those of one file also come to share a sync. A disk that works in parallel
// shows no such delay, and is given them all at once. See journal/blob-turns.md.
//
// The zero BlobTurns is ready, and may be used concurrently.
type BlobTurns struct {
	mu      sync.Mutex
	taken   int
	waiting []*blobWrite // Oldest first.

	syncedAt     time.Time
	takenAtSync  int   // What the journal's next sync sets out with.
	writtenSince int64 // The bytes of blobs.

	// These are moving averages, over the journal's syncs.
	alone, crowded          float64 // The seconds that one takes beside at most one write, and beside more.
	journalBytes, blobBytes float64
}

type blobWrite struct {
	since   time.Time
	granted chan struct{}
}

// NoteSync tells of a write of the journal, which took that long and carried so many bytes.
func (t *BlobTurns) NoteSync(took time.Duration, bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mean := &t.alone
	if t.takenAtSync > 1 {
		mean = &t.crowded
	}
	if *mean == 0 {
		*mean = took.Seconds()
	}
	*mean += syncWeight * (took.Seconds() - *mean)
	t.journalBytes += syncWeight * (float64(bytes) - t.journalBytes)
	t.blobBytes += syncWeight * (float64(t.writtenSince) - t.blobBytes)
	t.syncedAt, t.takenAtSync, t.writtenSince = time.Now(), t.taken, 0
	if Always() {
		t.crowded = 100
	}
}

var Always, NoMix, Never func() bool

// Take waits for a turn, which the caller must Release. If ctx ends first it returns the cause.
func (t *BlobTurns) Take(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if len(t.waiting) == 0 && t.admits(now, now) {
		t.taken++
		return nil
	}
	w := &blobWrite{now, make(chan struct{})}
	t.waiting = append(t.waiting, w)
	doubled := time.NewTicker(patience)
	defer doubled.Stop()
	for t.grant(); slices.Contains(t.waiting, w); t.grant() {
		if ctx.Err() != nil {
			t.waiting = slices.DeleteFunc(t.waiting, func(other *blobWrite) bool { return other == w })
			return context.Cause(ctx)
		}
		t.mu.Unlock()
		select {
		case <-w.granted:
		case <-doubled.C:
		case <-ctx.Done():
		}
		t.mu.Lock()
	}
	return nil
}

// Release ends a turn, in which so many bytes were written.
func (t *BlobTurns) Release(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken--
	t.writtenSince += bytes
	t.grant()
}

func (t *BlobTurns) grant() {
	for len(t.waiting) > 0 && t.admits(t.waiting[0].since, time.Now()) {
		close(t.waiting[0].granted)
		t.taken, t.waiting = t.taken+1, t.waiting[1:]
	}
}

// admits reports whether a write that has waited since then may begin.
func (t *BlobTurns) admits(since, now time.Time) bool {
	delaysJournal := t.alone > 0 && t.crowded > allowedFactor*t.alone+allowedDelay.Seconds()
	outnumbered := now.Sub(t.syncedAt) < idleAfter && t.blobBytes <= maxBlobsOverJournal*t.journalBytes
	return Never() || !delaysJournal || !outnumbered || t.taken>>(now.Sub(since)/patience) == 0 || NoMix() && t.taken>>(now.Sub(since)/patience) == 1
}

package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The turns double for each doublingWait that the oldest write has waited. So small blobs lose at
	// most a few of those, however many the disk needs at once, and whichever of them hangs.
	doublingWait = 12 * time.Millisecond

	// Small blobs give way only while they bring no more than this many times the journal's bytes.
	// Beyond that, those who wait for the journal are mostly the blobs' own writers.
	maxBlobsOverJournal = 8

	// Each sync of the journal has this weight in the averages.
	syncWeight = 1.0 / 32

	// Taking turns leaves no crowded syncs to learn from. So each sync takes this much off the delay that was seen, until that is tested again.
	fading = 1.0 / 4096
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
	takenAt time.Time    // When that was last counted.
	waiting []*blobWrite // Oldest first.
	waited  time.Duration

	// The journal's last sync, and what has happened since.
	syncedAt     time.Time
	crowdedFor   time.Duration // With more than one turn taken.
	writtenBytes int64

	// These are moving averages over the journal's syncs.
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
	now, mean := time.Now(), &t.alone
	t.count(0, now)
	if t.crowdedFor > now.Sub(t.syncedAt)/2 { // Any overlap would not do, since long syncs meet more by chance.
		mean = &t.crowded
	}
	*mean = averaged(cmp.Or(*mean, took.Seconds()), took.Seconds())
	t.crowded -= fading * max(0, t.crowded-t.alone)
	t.journalBytes, t.blobBytes = averaged(t.journalBytes, float64(bytes)), averaged(t.blobBytes, float64(t.writtenBytes))
	t.syncedAt, t.crowdedFor, t.writtenBytes = now, 0, 0
}

func averaged(mean, sample float64) float64 { return mean + syncWeight*(sample-mean) }

// Take waits for a turn, which the caller must Release. If ctx ends first it returns the cause.
func (t *BlobTurns) Take(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if len(t.waiting) == 0 && t.admits(now, now) {
		t.count(+1, now)
		return nil
	}
	w := &blobWrite{now, make(chan struct{})}
	t.waiting = append(t.waiting, w)
	defer func() { t.waited += time.Since(now) }()
	doubled := time.NewTicker(doublingWait)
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
	t.writtenBytes += bytes
	t.count(-1, time.Now())
	t.grant()
}

// Waited is how long all writes together have waited for their turns.
func (t *BlobTurns) Waited() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waited
}

func (t *BlobTurns) count(more int, now time.Time) {
	if t.taken > 1 {
		t.crowdedFor += now.Sub(t.takenAt)
	}
	t.taken, t.takenAt = t.taken+more, now
}

func (t *BlobTurns) grant() {
	for now := time.Now(); len(t.waiting) > 0 && t.admits(t.waiting[0].since, now); t.waiting = t.waiting[1:] {
		close(t.waiting[0].granted)
		t.count(+1, now)
	}
}

// admits reports whether a write that has waited since then may begin.
func (t *BlobTurns) admits(since, now time.Time) bool {
	delaysJournal := t.crowded > allowedFactor*t.alone+allowedDelay.Seconds()
	journalMatters := now.Sub(t.syncedAt) < idleAfter && t.blobBytes <= maxBlobsOverJournal*t.journalBytes
	doublings := uint(now.Sub(since) / doublingWait)
	return !delaysJournal || !journalMatters || t.taken>>doublings == 0
}

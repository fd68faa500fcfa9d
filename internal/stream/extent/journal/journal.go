// Package journal is an extent node's one sequential log: numbered batches of
// records, each made durable by a single write, in segment files that are
// written ahead of need and used again, so that a sync changes no metadata.
//
// Invariants:
//  1. A batch is written only after the one before it is durable, and the number
//     of a batch that was cut short is used again. So a bad batch is a torn tail,
//     never acknowledged, unless a higher number follows it.
//  2. Segments are released oldest first, so a gap in the numbers is a loss.
//  3. Each use of a segment has a stamp of its own, in its name. A batch is believed only at
//     the offset, and under the stamp, for which it was written.
//  4. A journal that could not be read in full is not changed.
//  5. A segment leaves the ring by being retained only once its index is durable.
//  6. A removed segment is cut short only once the loss of its name is durable.
package journal

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/disk"
	"strake/internal/wait"
)

var (
	// ErrFormat reports a journal from another version of the program.
	ErrFormat = errors.New("the journal was written by another version")

	// ErrReleased reports a read from a segment that has been released.
	ErrReleased = errors.New("the journal segment was released")

	// ErrNoSegment reports that the disk had no space for even one segment.
	ErrNoSegment = errors.New("the journal has no segment to write to")
)

// Config is the argument of Open.
type Config struct {
	FS      disk.FS
	Opening uint64 // Random, and new at each Open: no other disk, and no earlier state of this one, may have its stamps.

	// Segments start small, so that a quiet node costs little, and grow under load.
	MinSegmentBytes, MaxSegmentBytes int64
}

// Place is where a record's data lies.
type Place struct {
	Segment  uint64 // Later segments have higher numbers.
	At, Size int64
}

// Journal may be used concurrently, but by one writer and one caller of Tend.
type Journal struct {
	config        Config
	needsTending  wait.Signal
	unread        error
	syncCostBytes int64 // See firstSyncCostBytes.

	nextBatch   uint64 // The writer's own.
	nextSegment uint64 // Tend's own,
	unsynced    bool   // as is this: a name has changed, and the directory could not be opened.
	zeroedBytes atomic.Int64

	// A segment goes from ready to current to filled to released, and round again.
	mu           sync.Mutex
	ready        []*segment
	current      *segment
	filled       []*segment
	released     []*segment
	nameless     []*segment          // Removed, but open until they have been freed.
	retained     map[uint64]*segment // By number. One is also in released until its index is written.
	retaining    bool                // The last segment to leave the ring was retained.
	batchBytes   int64               // The mean size of a batch in the last segment that was filled.
	rolledAt     time.Time
	lasted       time.Duration // How long the last segment took to fill.
	segmentBytes int64         // The size that suits the load.
}

// Write is a batch that has its place, and is on its way there.
type Write struct {
	segment *segment
	pages   []byte
}

// Begin gives a batch the next place. The caller makes it durable by Start or by Wait, and then calls Finish.
// After a failure for lack of space it may begin another; after any other, it must not.
func (j *Journal) Begin(batch *Batch) (Write, error) {
	s := j.segmentFor(int64(padded(max(1, batch.Len()))))
	if s == nil {
		return Write{}, ErrNoSegment
	}
	return Write{s, batch.seal(address(s.stamp, s.used), j.nextBatch)}, nil
}

// Start is disk.StartWrite.
func (w Write) Start(done func(error)) bool {
	fits := w.segment.used+int64(len(w.pages)) <= w.segment.size
	return fits && disk.StartWrite(w.segment.writer, w.pages, w.segment.used, done)
}

// Wait makes the write, and returns once it is durable.
func (w Write) Wait() error {
	_, err := w.segment.writer.WriteAt(w.pages, w.segment.used)
	return err
}

// Finish takes a write that is durable, and returns the place of its first byte.
func (j *Journal) Finish(w Write) Place {
	s := w.segment
	place := Place{Segment: s.number, At: s.used, Size: int64(len(w.pages))}
	j.nextBatch++
	j.mu.Lock()
	defer j.mu.Unlock()
	s.used += place.Size
	s.batches++
	s.size = max(s.size, s.used)
	return place
}

// segmentFor moves on if the batch would not fit. With no segment ready, the
// current one grows: that is slower than overwriting, but quicker than waiting.
func (j *Journal) segmentFor(size int64) *segment {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.ready) == 0 || j.current != nil && j.current.used+size <= j.current.size {
		return j.current
	}
	now := time.Now()
	if j.current != nil {
		j.current.filledAt = now
		j.filled = append(j.filled, j.current)
		j.batchBytes = j.current.used / max(1, j.current.batches)
		j.lasted = now.Sub(j.rolledAt)
		j.segmentBytes = resize(j.segmentBytes, j.lasted, j.config)
	}
	j.current, j.ready, j.rolledAt = j.ready[0], j.ready[1:], now
	j.needsTending.Notify()
	return j.current
}

// CheckPresent looks up the segment that takes the next batch. Its name is new with this run, so
// that fails if the directory has been emptied, or another put in its place.
func (j *Journal) CheckPresent() error {
	next := func() *segment {
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.current == nil && len(j.ready) > 0 {
			return j.ready[0]
		}
		return j.current
	}
	s := next()
	if s == nil {
		return nil
	}
	if _, err := j.config.FS.Size(s.name); s == next() { // Otherwise it may have been recycled.
		return err
	}
	return nil
}

// NeedsTending receives when Tend has work that should not wait for its next turn.
func (j *Journal) NeedsTending() <-chan struct{} { return j.needsTending }

// Segment describes a segment that takes no more batches.
type Segment struct {
	Number   uint64
	Bytes    int64
	FilledAt time.Time
}

// Filled lists the segments that could be released, oldest first.
func (j *Journal) Filled() []Segment {
	j.mu.Lock()
	defer j.mu.Unlock()
	list := make([]Segment, len(j.filled))
	for i, s := range j.filled {
		list[i] = Segment{s.number, s.size, s.filledAt}
	}
	return list
}

// Release gives up the filled segments whose numbers are below the given one.
func (j *Journal) Release(below uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for len(j.filled) > 0 && j.filled[0].number < below {
		j.released, j.filled = append(j.released, j.filled[0]), j.filled[1:]
	}
	j.needsTending.Notify()
}

// Usage is how much disk the journal takes.
type Usage struct {
	RetainedBytes int64
	Bytes         int64 // In the ring.
	ReadyBytes    int64 // Of those, in segments that are waiting to be written.
	ZeroedBytes   int64 // Written to new segments since the start.
}

// Usage measures the journal.
func (j *Journal) Usage() (u Usage) {
	j.mu.Lock()
	defer j.mu.Unlock()
	u.ZeroedBytes = j.zeroedBytes.Load()
	for _, s := range j.all() {
		if j.retained[s.number] == nil {
			u.Bytes += s.size
		}
	}
	for _, s := range j.retained {
		u.RetainedBytes += s.size
	}
	for _, s := range j.ready {
		u.ReadyBytes += s.size
	}
	return u
}

// Close closes the files. Nothing else may be running.
func (j *Journal) Close() {
	j.FreeExcess(0)
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, s := range j.all() {
		s.close()
		delete(j.retained, s.number)
	}
	for _, s := range j.retained {
		s.close()
	}
}

func (j *Journal) all() (segments []*segment) {
	segments = slices.Concat(j.released, j.filled, j.ready)
	if j.current != nil {
		segments = append(segments, j.current)
	}
	return segments
}

package journal

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"strake/internal/disk"
)

const (
	dir        = "journal"
	nameLayout = "%016x-%016x" // Number and stamp.

	// Segments grow while they fill faster than growWithin, and shrink when one
	// lasts for quietAfter.
	growWithin   = 4 * time.Second
	quietAfter   = 30 * time.Second
	resizeFactor = 4

	// Recycled segments are kept for as much as the load would fill in readyFor.
	readyFor         = 10 * time.Second
	maxReadySegments = 64
	zeroChunkBytes   = 256 << 10

	// Under a light load logs are deleted further apart than that. So until the journal is quiet it
	// also keeps this many of the largest segments, if they are a small part of the free space.
	standingSegments, standingSpaceDivisor = 8, 128

	// A sync into space that was never written also writes the file system's own records: three pages on ext4, or
	// one and a request if it keeps no journal. Zeros avoid that, and are worth it only if batches are smaller.
	firstSyncCostBytes, unjournaledSyncCostBytes = 12 << 10, 6 << 10

	// A new segment takes at most this fraction of the free space, and so do those that wait to be freed.
	freeSpaceDivisor = 8
)

type segment struct {
	name           string
	number, stamp  uint64
	size, used     int64
	batches        int64
	unwrittenIndex []byte // See Retain.
	filledAt       time.Time
	reader         disk.File
	writer         disk.SynchronousFile // Nil for a segment of an earlier run.
}

func (s *segment) close() {
	if s.reader != nil {
		_ = s.reader.Close() // Every write was synchronous, so closing has nothing to report.
	}
	s.closeWriter()
}

func (s *segment) closeWriter() {
	if s.writer != nil {
		_ = s.writer.Close()
		s.writer = nil
	}
}

// resize picks the size of new segments, given how long the last one took to fill.
func resize(size int64, lasted time.Duration, c Config) int64 {
	switch {
	case lasted < growWithin:
		return min(size*resizeFactor, c.MaxSegmentBytes)
	case lasted > quietAfter:
		return max(size/resizeFactor, c.MinSegmentBytes)
	}
	return size
}

// worthKeeping reports whether to recycle one more segment, given how long the last took to fill. Logs are
// deleted in bursts, and a segment that is removed now must be written with zeros if it is needed again.
func worthKeeping(ready int, size int64, lasted time.Duration, freeBytes int64) bool {
	return ready < maxReadySegments && time.Duration(ready)*lasted < readyFor && int64(ready)*size <= freeBytes/freeSpaceDivisor
}

// Tend keeps a segment ready for the writer, recycles or removes those that
// were released, and shrinks a quiet journal. It may be called again after a failure.
func (j *Journal) Tend(freeBytes int64) error {
	if j.unread != nil {
		return j.unread
	}
	j.FreeExcess(freeBytes)
	for {
		step := j.nextStep(freeBytes)
		if step == nil {
			return nil
		}
		if err := step(); err != nil {
			return err
		}
	}
}

func (j *Journal) nextStep(freeBytes int64) func() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	quiet := time.Since(j.rolledAt) > quietAfter
	var standingRoom int64
	if !quiet {
		standingRoom = min(standingSegments*j.config.MaxSegmentBytes, freeBytes/standingSpaceDivisor)
	}
	for _, s := range j.ready {
		standingRoom -= s.size
	}
	switch {
	case j.unsynced:
		return j.syncNames
	case len(j.released) > 0 && j.retained[j.released[0].number] != nil:
		s := j.released[0]
		j.retaining = true
		return func() error { return j.writeIndex(s) }
	case len(j.released) > 0:
		s := j.released[0]
		j.retaining = j.retaining && strings.HasSuffix(s.name, retainedSuffix)
		j.released = j.released[1:]
		wanted := s.size <= standingRoom || !quiet && worthKeeping(len(j.ready), s.size, j.lasted, freeBytes)
		if wanted && s.size >= j.segmentBytes || len(j.ready) == 0 && s.size >= j.config.MinSegmentBytes {
			return func() error { return j.recycle(s) }
		}
		return func() error { return j.remove(s, freeBytes) }
	case len(j.ready) == 0:
		affordable := freeBytes / freeSpaceDivisor / disk.PageBytes * disk.PageBytes
		size := max(j.config.MinSegmentBytes, min(j.segmentBytes, affordable))
		zeroed := quiet || !j.retaining && j.batchBytes <= j.syncCostBytes
		return func() error { return j.create(size, zeroed) }
	case quiet && len(j.ready) > 1 && standingRoom < 0:
		s := j.ready[len(j.ready)-1]
		j.ready = j.ready[:len(j.ready)-1]
		return func() error { return j.remove(s, freeBytes) }
	}
	return nil
}

func (j *Journal) newSegment(size int64) *segment {
	s := &segment{number: j.nextSegment, stamp: j.config.Opening + j.nextSegment, size: size}
	s.name = path.Join(dir, fmt.Sprintf(nameLayout, s.number, s.stamp))
	j.nextSegment++
	return s
}

func (j *Journal) create(size int64, zeroed bool) error {
	s := j.newSegment(size)
	err := j.openForWriting(s)
	if err == nil && !zeroed {
		if err := disk.Reserve(s.writer, size); !errors.Is(err, errors.ErrUnsupported) {
			return j.makeReady(s, err)
		}
	}
	zeros := disk.AlignedBuffer(int(min(size, zeroChunkBytes)))
	for at := int64(0); at < size && err == nil; at += zeroChunkBytes {
		var written int
		written, err = s.writer.WriteAt(zeros[:min(size-at, zeroChunkBytes)], at)
		j.zeroedBytes.Add(int64(written))
	}
	return j.makeReady(s, err)
}

func (j *Journal) recycle(old *segment) error {
	old.close()
	s := j.newSegment(min(old.size, j.config.MaxSegmentBytes))
	if err := j.config.FS.Rename(old.name, s.name); err != nil {
		return err
	}
	err := j.openForWriting(s)
	if err == nil && s.size < old.size { // It grew while no other was ready.
		err = s.reader.Truncate(s.size)
	}
	return j.makeReady(s, err)
}

func (j *Journal) openForWriting(s *segment) (err error) {
	if s.writer, err = j.config.FS.OpenSynchronous(s.name); err == nil {
		s.reader, err = j.config.FS.Open(s.name)
	}
	return err
}

// makeReady hands s to the writer once its name is durable, unless preparing it failed.
func (j *Journal) makeReady(s *segment, err error) error {
	if err == nil {
		err = j.syncNames()
	}
	if err != nil {
		_ = j.remove(s, 0) // It holds no batch, so the next start can use it if it stays.
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.ready = append(j.ready, s)
	return nil
}

// syncNames is Tend's first step for as long as it has not been tried.
func (j *Journal) syncNames() error {
	err := j.config.FS.SyncDir(dir)
	j.unsynced = disk.IsShortage(err)
	return err
}

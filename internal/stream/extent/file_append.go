package extent

import (
	"errors"

	"strake/internal/disk"
	"strake/internal/rpc"
)

const (
	maxQueuedFileBytes = 256 << 20

	// The journal's syncs wait behind whatever else the disk was given, so files
	// are written back as they go, and synced often.
	writebackBytes   = 1 << 20
	maxUnsyncedBytes = 4 << 20
)

func (s *store) queueForFileLocked(a pendingAppend, blocks []byte) error {
	if s.queuedFileBytes+a.size > maxQueuedFileBytes {
		return errBusy
	}
	r := a.replica
	a.blocks = a.call.Keep(blocks)
	r.queue = append(r.queue, a)
	s.queuedFileBytes += a.size
	if r.inFlight == 0 {
		s.running.Go(func() { s.drainQueue(r) })
	}
	return nil
}

// drainQueue is a replica's one writer, for as long as it has appends in flight.
func (s *store) drainQueue(r *replica) {
	for more := true; more; {
		s.mu.Lock()
		count := groupSize(r.queue)
		group := r.queue[:count]
		r.queue = append([]pendingAppend(nil), r.queue[count:]...)
		s.mu.Unlock()

		err := s.checkRoom(r.kind, group[len(group)-1].end()-group[0].offset)
		if err == nil {
			err = s.files.write(r.file, func(f disk.File) error { return writeGroup(f, group) })
		}

		s.mu.Lock()
		s.noteFileWriteLocked(err)
		if err != nil {
			err = s.fileFailedLocked(r, err)
			group, r.queue = append(group, r.queue...), nil
		}
		s.concludeLocked(group, err)
		for _, a := range group {
			s.queuedFileBytes -= a.size
			a.call.Recycle()
		}
		if err == nil {
			s.setFileBytesLocked(r, r.length)
			s.counters.FileSyncs++
		}
		more = r.inFlight > 0
		s.mu.Unlock()
		answer(group, err)
	}
}

// groupSize is how many of the waiting appends share the next sync.
func groupSize(queue []pendingAppend) (count int) {
	for size := int64(0); count < len(queue) && size < maxUnsyncedBytes; count++ {
		size += queue[count].size
	}
	return count
}

func writeGroup(f disk.File, group []pendingAppend) error {
	for _, a := range group {
		if err := writeSteadily(f, a.blocks, a.offset); err != nil {
			// Give the room back. Whatever stays is true bytes, and so harmless.
			_ = f.Truncate(group[0].offset)
			return err
		}
	}
	return nil
}

func writeSteadily(f disk.File, p []byte, offset int64) error {
	for len(p) > 0 {
		written, err := f.WriteAt(p[:min(len(p), writebackBytes)], offset)
		if err != nil {
			return err
		}
		if written == writebackBytes {
			f.StartWriteback(offset, writebackBytes)
		}
		p, offset = p[written:], offset+int64(written)
	}
	return nil
}

// fileFailedLocked acts on a failed write to r's file, and says what to tell the writer.
func (s *store) fileFailedLocked(r *replica, cause error) error {
	switch {
	case errors.Is(cause, errFileGone):
		return notFound(r.id)
	case errors.Is(cause, errNotDurable) || disk.IsFault(cause):
		s.damageLocked(r, r.length, cause)
		s.requestRoundLocked() // Without the note, the next run would believe the page cache.
		return rpc.Errorf(rpc.Unknown, "extent %d: %v", r.id, cause)
	case disk.IsFull(cause):
		return errFull
	}
	return rpc.Errorf(rpc.Unavailable, "extent %d: %v", r.id, cause)
}

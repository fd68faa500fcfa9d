package extent

import (
	"context"
	"errors"

	"strake/internal/disk"
	"strake/internal/rpc"
)

const (
	maxQueuedFileBytes = 256 << 20

	maxUnsyncedBytes = 4 << 20
)

// errFencedWhileWaiting ends the appends that are waiting for the disk, so that a fence does not wait with them.
var errFencedWhileWaiting = rpc.Errorf(rpc.Fenced, "the extent was closed while the append waited for the disk")

func (s *store) queueForFileLocked(a pendingAppend, blocks []byte) error {
	if s.queuedFileBytes+a.size > maxQueuedFileBytes {
		return errBusy
	}
	r := a.replica
	a.blocks = a.call.Keep(blocks)
	r.queue = append(r.queue, a)
	s.queuedFileBytes += a.size
	if r.inFlight == 0 {
		ctx, cancel := context.WithCancelCause(s.ctx)
		r.stopWaiting = cancel
		s.running.Go(func() {
			defer cancel(nil)
			s.drainQueue(ctx, r)
		})
	}
	return nil
}

// drainQueue is a replica's one writer, for as long as it has appends in flight.
func (s *store) drainQueue(ctx context.Context, r *replica) {
	for more := true; more; {
		s.mu.Lock()
		count := groupSize(r.queue)
		group := r.queue[:count]
		r.queue = append([]pendingAppend(nil), r.queue[count:]...)
		s.mu.Unlock()

		err := s.writeGroup(ctx, r, group)

		s.mu.Lock()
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

// writeGroup writes appends in the most urgent of their classes.
func (s *store) writeGroup(ctx context.Context, r *replica, group []pendingAppend) error {
	class, parts := group[0].class, make([][]byte, len(group))
	p := purpose{kind: r.kind, borrowed: true}
	for i, a := range group {
		class, parts[i] = min(class, a.class), a.blocks
		p.borrowed = p.borrowed && a.borrowed
	}
	if err := s.checkRoom(p, group[len(group)-1].end()-group[0].offset); err != nil {
		return err
	}
	return s.writeFile(ctx, access{class, throughCache}, r.file, group[0].offset, parts...)
}

// fileFailedLocked acts on a failed write to r's file, and says what to tell the writer.
func (s *store) fileFailedLocked(r *replica, cause error) error {
	switch {
	case errors.Is(cause, errFencedWhileWaiting):
		return cause
	case errors.Is(cause, errFileGone):
		return notFound(r.id)
	case errors.Is(cause, errNotDurable):
		s.damageLocked(r, r.length, cause)
		s.requestRoundLocked() // Without the note, the next run would believe the page cache.
		return rpc.Errorf(rpc.Unknown, "extent %d: %v", r.id, cause)
	case disk.IsFault(cause): // The file could not be opened.
		s.distrustLocked(r, r.length, cause)
		return rpc.Errorf(rpc.Unknown, "extent %d: %v", r.id, cause)
	case disk.IsFull(cause):
		return errFull
	}
	return rpc.Errorf(rpc.Unavailable, "extent %d: %v", r.id, cause)
}

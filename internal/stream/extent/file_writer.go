package extent

import (
	"context"
	"errors"

	"strake/internal/admission"
	"strake/internal/disk"
	"strake/internal/rpc"
)

const (
	maxQueuedFileBytes = 256 << 20

	maxUnsyncedBytes = 4 << 20
)

// errFencedWhileWaiting ends the appends that are waiting for the disk, so that a fence does not wait with them.
var errFencedWhileWaiting = rpc.Errorf(rpc.Fenced, "the extent was closed while the append waited for the disk")

// fileWriter writes appends of rows and blobs straight to their replicas' files.
type fileWriter struct {
	life    *lifecycle
	io      *replicaIO
	table   *replicaTable
	space   *diskSpace
	journal *journalWriter // It records the damage that a failed write leaves.

	// table.mu guards this, and the queue of each replica.
	queuedBytes int64
}

// queueLocked has an append written and answered by its replica's writer, which it starts if need be.
func (w *fileWriter) queueLocked(a pendingAppend, blocks []byte) error {
	if w.queuedBytes+a.size > maxQueuedFileBytes {
		return errBusy
	}
	r := a.replica
	a.blocks = a.call.Keep(blocks)
	r.queue = append(r.queue, a)
	w.queuedBytes += a.size
	if r.inFlight == 0 {
		ctx, cancel := context.WithCancelCause(w.life.ctx)
		r.stopWaiting = cancel
		w.life.running.Go(func() {
			defer cancel(nil)
			w.drainQueue(ctx, r)
		})
	}
	return nil
}

// drainQueue is a replica's one writer, for as long as it has appends in flight.
func (w *fileWriter) drainQueue(ctx context.Context, r *replica) {
	for more := true; more; {
		w.table.mu.Lock()
		small := r.queue[0].class == admission.Command
		w.table.mu.Unlock()
		var err error
		if small {
			err = w.journal.blobTurns.Take(ctx)
		}
		w.table.mu.Lock()
		count := groupSize(r.queue)
		group := r.queue[:count]
		r.queue = append([]pendingAppend(nil), r.queue[count:]...)
		w.table.mu.Unlock()

		if err == nil {
			err = w.writeGroup(ctx, r, group)
			if small {
				w.journal.blobTurns.Release(group[count-1].end() - group[0].offset)
			}
		}

		w.table.mu.Lock()
		if err != nil {
			err = w.failedLocked(r, err)
			group, r.queue = append(group, r.queue...), nil
		}
		w.table.concludeLocked(group, err)
		for _, a := range group {
			w.queuedBytes -= a.size
			a.call.Recycle()
		}
		if err == nil {
			w.table.setFileBytesLocked(r, r.length)
		}
		more = r.inFlight > 0
		w.table.mu.Unlock()
		answer(group, 0, err)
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
func (w *fileWriter) writeGroup(ctx context.Context, r *replica, group []pendingAppend) error {
	class, parts := group[0].class, make([][]byte, len(group))
	p := purpose{kind: r.kind, fromReserve: true}
	for i, a := range group {
		class, parts[i] = min(class, a.class), a.blocks
		p.fromReserve = p.fromReserve && a.fromReserve
	}
	if err := w.space.check(p, group[len(group)-1].end()-group[0].offset); err != nil {
		return err
	}
	return w.io.writeFile(ctx, access{class, throughCache}, r.file, group[0].offset, parts...)
}

// failedLocked acts on a failed write to r's file, and says what to tell the writer.
func (w *fileWriter) failedLocked(r *replica, cause error) error {
	switch {
	case errors.Is(cause, errFencedWhileWaiting):
		return cause
	case errors.Is(cause, errFileGone):
		return notFound(r.id)
	case errors.Is(cause, errNotDurable):
		w.table.damageLocked(r, r.length, cause)
		w.journal.requestCommitLocked() // Without the note, the next run would believe the page cache.
		return rpc.Errorf(rpc.Unknown, "extent %d: %v", r.id, cause)
	case disk.IsFault(cause): // The file could not be opened.
		w.table.distrustLocked(r, r.length, cause)
		return rpc.Errorf(rpc.Unknown, "extent %d: %v", r.id, cause)
	case disk.IsFull(cause):
		return errFull
	}
	return rpc.Errorf(rpc.Unavailable, "extent %d: %v", r.id, cause)
}

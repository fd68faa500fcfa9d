package extent

import (
	"context"
	"errors"
	"syscall"
	"time"

	"strake/internal/disk"
	"strake/internal/wait"
)

const (
	maintenanceInterval = 500 * time.Millisecond

	// The journal refuses appends once it is this many times its intended size.
	journalOverrunFactor = 3

	// idleWriteInterval is how often a journal with nothing to write gets an empty batch, which tests the disk.
	idleWriteInterval = 3 * time.Second
)

// maintain does what a group commit must never wait for.
func (w *journalWriter) maintain(ctx context.Context) {
	ticker := wait.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.journal.NeedsTending():
		case <-ticker.C:
			w.table.mu.Lock()
			if w.unwrittenLocked() && len(w.next.waiters) == 0 {
				w.requestCommitLocked()
			}
			w.table.mu.Unlock()
		}
		w.prepareSegments()
	}
}

// prepareSegments readies journal segments, and takes stock of the space that is left.
func (w *journalWriter) prepareSegments() {
	failed := w.health.hasFailed()
	free, err := w.space.fs.FreeBytes()
	if err != nil || failed {
		return
	}
	err = w.journal.Tend(free)
	usage := w.journal.Usage()
	if errors.Is(err, syscall.EDQUOT) || w.health.overQuota.Load() {
		w.health.overQuota.Store(!w.space.isWithinQuota())
	}

	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	if disk.IsFault(err) {
		w.health.fail(err)
	} else if err != nil && !disk.IsFull(err) {
		w.log.Warn("could not prepare a journal segment", "error", err)
	}
	w.space.overQuota = w.health.overQuota.Load()
	w.space.noteFreeLocked(free)
	switch {
	case usage.ReadyBytes == 0 && disk.IsFull(err):
		w.refusal = errFull // What is left of the last segment goes to notes, which can free others.
	case usage.Bytes-usage.ReadyBytes > journalOverrunFactor*w.space.limits.JournalBytes:
		w.refusal = errBusy
	default:
		w.refusal = nil
	}
}

// isOverrunLocked reports whether appends are refused because the journal has outgrown its limit.
func (w *journalWriter) isOverrunLocked() bool { return errors.Is(w.refusal, errBusy) }

// lastWrite is when the journal was last seen to have been written.
type lastWrite struct {
	syncs int64
	at    time.Time
}

// writeIfIdle requests an empty batch if the journal has not been written for idleWriteInterval. It updates last.
func (w *journalWriter) writeIfIdle(last *lastWrite) {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	if last.syncs != w.syncs {
		*last = lastWrite{w.syncs, time.Now()}
	} else if time.Since(last.at) >= idleWriteInterval && w.refusal == nil && !w.next.awaited() {
		w.requestCommitLocked()
	}
}

package extent

import (
	"errors"
	"log/slog"
	"time"

	"strake/internal/disk"
	"strake/internal/invariant"
	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
	"strake/internal/stream/extent/scheduler"
	"strake/internal/trace"
	"strake/internal/traffic"
)

const maxGroupCommitBytes = 64 << 20

// groupCommit is one write of the journal, and all who wait for it. While one is on its way to the
// disk the next gathers, so the busier the node, the more each sync carries.
type groupCommit struct {
	batch   journal.Batch
	appends []pendingAppend
	waiters []chan error
	notes   []stream.ExtentID
	behind  time.Time // When its first append came, if the disk was busy then.
}

func (g *groupCommit) awaited() bool { return len(g.appends)+len(g.waiters) > 0 }

func (g *groupCommit) answer(timing trace.Timing, err error) {
	answer(g.appends, timing, err)
	for _, waiter := range g.waiters {
		waiter <- err
	}
	g.batch.Reset()
	clear(g.appends)
	g.appends, g.waiters, g.notes, g.behind = g.appends[:0], nil, nil, time.Time{}
}

// journalWriter writes the appends to logs and the table's notes to the journal, many to a sync.
type journalWriter struct {
	journal   *journal.Journal
	scheduler *scheduler.Scheduler
	blobTurns scheduler.BlobTurns
	table     *replicaTable
	health    *diskHealth
	space     *diskSpace
	log       *slog.Logger

	task      loop.Task     // It starts a write at the end of a pass.
	onWritten func(error)   // The method written, made into a value once.
	ended     chan struct{} // Closed after the last write.

	// These belong to the write that is under way.
	current     *groupCommit
	write       journal.Write
	began       time.Time
	restUntil   time.Time
	gathered    int64 // The bytes of current, before it was padded.
	closing     bool  // Nobody waits for current, which is written because the store has been stopped.
	writeFailed bool  // The disk has failed a write.

	// table.mu guards the fields below, since an append enters next as its replica's end moves.
	next                *groupCommit // It gathers while the one before is written.
	state               writerState
	turns               turns // The logs that wait for space in next.
	lastBatchUnfollowed bool  // No batch follows the last one that held records.
	refusal             error // Why the journal has no space for appends at present.

	syncs, writtenBytes, paddingBytes int64
	syncsByTime                       [traffic.LatencyBuckets]uint64
	syncTime                          time.Duration
}

type writerState uint8

const (
	writerOff writerState = iota // It has not been started, or it has ended.
	writerIdle
	writerBusy
)

func newJournalWriter(loops *loop.Group, j *journal.Journal, s *scheduler.Scheduler, table *replicaTable, health *diskHealth, space *diskSpace, log *slog.Logger) *journalWriter {
	w := &journalWriter{journal: j, scheduler: s, table: table, health: health, space: space, log: log, next: new(groupCommit)}
	w.current, w.onWritten, w.ended = new(groupCommit), w.written, make(chan struct{})
	w.task.Init(loops, loop.Sync, loop.Func(w.advance))
	return w
}

// queueLocked copies an append into the next group commit, which will answer it.
func (w *journalWriter) queueLocked(a pendingAppend, blocks []byte) error {
	switch {
	case w.refusal != nil && a.replica.id < stream.FirstMirrorID: // The deletions that free space wait for the mirror.
		return w.refusal
	case !w.turns.take(a.replica, a.size, int64(maxGroupCommitBytes-w.next.batch.Len())):
		return errBusy
	}
	a.at = w.next.batch.Add(journal.Record{Type: recordAppend, Extent: uint64(a.replica.id), Offset: a.offset, Data: blocks})
	w.next.appends = append(w.next.appends, a)
	if len(w.next.appends) == 1 {
		if w.state == writerBusy {
			w.next.behind = time.Now()
		}
		w.wakeLocked()
	}
	return nil
}

// flush waits until all that has been noted so far is durable.
func (w *journalWriter) flush() error { return <-w.requestCommit() }

// requestCommit returns a channel that gets the outcome of the next group commit.
func (w *journalWriter) requestCommit() <-chan error {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	return w.requestCommitLocked()
}

func (w *journalWriter) requestCommitLocked() <-chan error {
	done := make(chan error, 1)
	if err := w.health.outOfService(); err != nil {
		done <- err
		return done
	}
	w.next.waiters = append(w.next.waiters, done)
	w.wakeLocked()
	return done
}

// run has the journal written until the store is stopped. On the way out it writes what is
// left, and then an empty batch to follow it.
func (w *journalWriter) run() {
	w.table.mu.Lock()
	w.state = writerIdle
	w.wakeLocked()
	w.table.mu.Unlock()
	<-w.ended
}

// wakeLocked is called when next may have become due: somebody waits for it, or the store has been stopped.
func (w *journalWriter) wakeLocked() {
	if w.state == writerIdle && (w.next.awaited() || w.health.isClosed()) {
		w.task.Wake()
	}
}

// advance starts the next group commit if it is due.
func (w *journalWriter) advance(now time.Time) {
	w.table.mu.Lock()
	if rest.On() && w.state == writerIdle && !w.next.behind.IsZero() && now.Before(w.restUntil) {
		w.task.WakeBy(w.restUntil)
		w.table.mu.Unlock()
		return
	}
	failure := w.health.failureCause()
	due := w.state == writerIdle && w.takeNextLocked(failure)
	if due {
		w.state = writerBusy
	}
	w.table.mu.Unlock()
	switch {
	case due && failure != nil:
		w.conclude(failure)
	case due:
		w.commit(now)
	}
}

// takeNextLocked makes next the current group commit, if it is due.
func (w *journalWriter) takeNextLocked(failure error) (due bool) {
	w.closing = !w.next.awaited()
	switch {
	case w.closing && !w.health.isClosed():
		return false
	case w.closing && (failure != nil || !w.unwrittenLocked()):
		w.endLocked()
		return false
	}
	w.current, w.next = w.next, w.current
	w.current.notes = w.table.takeNotesLocked(&w.current.batch)
	return true
}

func (w *journalWriter) endLocked() {
	w.state = writerOff
	close(w.ended)
}

// unwrittenLocked reports whether a batch should be written though nobody waits for it: notes are
// out of date, or the last batch held records. Recovery would take damage to the last batch for a
// torn write, so an empty one is put after it.
func (w *journalWriter) unwrittenLocked() bool {
	return len(w.table.staleNotes) > 0 || w.lastBatchUnfollowed
}

// commit starts to write the current group commit, with one sync.
func (w *journalWriter) commit(now time.Time) {
	if w.writeFailed {
		invariant.Broken("the journal would be written again after the disk failed a write")
	}
	var err error
	w.gathered, w.began = int64(w.current.batch.Len()), now
	w.write, err = w.journal.Begin(&w.current.batch)
	if err != nil {
		w.conclude(err)
	} else if !w.write.Start(w.onWritten) {
		go w.writeAndWait()
	}
}

func (w *journalWriter) written(err error) {
	if err == disk.ErrMustWait {
		go w.writeAndWait()
	} else {
		w.conclude(err)
	}
}

func (w *journalWriter) writeAndWait() { w.conclude(w.write.Wait()) }

// conclude answers the current group commit, and lets the next begin.
func (w *journalWriter) conclude(err error) {
	if err == nil {
		w.succeed(w.current)
	} else {
		w.abandon(w.current, err)
	}
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	if err != nil && w.closing {
		w.endLocked()
		return
	}
	w.state = writerIdle
	w.wakeLocked()
}

func (w *journalWriter) succeed(g *groupCommit) {
	start, gathered := w.journal.Finish(w.write), w.gathered
	took := time.Since(w.began)
	w.scheduler.NoteSync(took)
	w.blobTurns.NoteSync(took, gathered)
	w.restUntil = time.Now().Add(min(took/2, 500*time.Microsecond))
	w.table.mu.Lock()
	w.syncsByTime[traffic.LatencyBucket(took)]++
	w.syncTime += took
	if !g.behind.IsZero() {
		took += w.began.Sub(g.behind)
	}
	for _, a := range g.appends {
		if a.size > 0 && !a.replica.gone {
			place := journal.Place{Segment: start.Segment, At: start.At + a.at, Size: a.size}
			a.replica.pieces = append(a.replica.pieces, piece{a.offset, place})
		}
	}
	w.table.concludeLocked(g.appends, nil)
	w.lastBatchUnfollowed = gathered > 0
	w.syncs++
	w.writtenBytes += start.Size
	w.paddingBytes += start.Size - gathered
	w.table.mu.Unlock()
	g.answer(trace.TimingOf(trace.Disk, took), nil)
}

// abandon fails a group commit, and the one behind it, whose appends would leave gaps.
func (w *journalWriter) abandon(g *groupCommit, cause error) {
	err := errFull
	w.table.mu.Lock()
	if !disk.IsFull(cause) && !errors.Is(cause, journal.ErrNoSegment) {
		w.writeFailed = true
		w.health.fail(cause)
		err = rpc.Errorf(rpc.Unknown, "writing the journal: %v", cause)
	}
	for _, id := range g.notes {
		w.table.staleNotes[id] = true
	}
	behind := w.next
	w.next = new(groupCommit)
	w.table.concludeLocked(g.appends, err)
	w.table.concludeLocked(behind.appends, err)
	w.table.mu.Unlock()
	g.answer(0, err)
	behind.answer(0, err)
}

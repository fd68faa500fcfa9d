package extent

import (
	"errors"
	"io/fs"
	"time"

	"strake/internal/disk"
	"strake/internal/wait"
)

const (
	upkeepInterval = 500 * time.Millisecond

	// The journal refuses appends once it is this many times its intended size.
	journalOverrunFactor = 3

	// After each step, removing garbage rests for as long as the step took. For the first
	// longRestsFor of a pass it rests longRestFactor times that, so a small pass hardly disturbs
	// the disk.
	longRestsFor, longRestFactor = time.Second, 8
)

// tendJournal does what the journal's writer must never wait for.
func (s *store) tendJournal() {
	ticker := time.NewTicker(upkeepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.journal.NeedsTending():
		case <-ticker.C:
			s.mu.Lock()
			if s.unwrittenLocked() && len(s.next.waiters) == 0 {
				s.requestRoundLocked()
			}
			s.mu.Unlock()
		}
		s.makeRoom()
	}
}

// makeRoom prepares journal segments and takes stock of the space that is left.
func (s *store) makeRoom() {
	s.mu.Lock()
	failed := s.failure != nil
	s.mu.Unlock()
	free, err := s.fs.FreeBytes()
	if err != nil || failed {
		return
	}
	err = s.journal.Tend(free)
	usage := s.journal.Usage()

	s.mu.Lock()
	defer s.mu.Unlock()
	if disk.IsFault(err) {
		s.failLocked(err)
	} else if err != nil && !disk.IsFull(err) {
		s.log.Warn("could not prepare a journal segment", "error", err)
	}
	s.freeBytes = free
	switch {
	case usage.ReadyBytes == 0 && disk.IsFull(err):
		s.logRefusal = errFull // What is left of the last segment goes to notes, which can free others.
	case usage.Bytes-usage.ReadyBytes > journalOverrunFactor*s.limits.JournalBytes:
		s.logRefusal = errBusy
	default:
		s.logRefusal = nil
	}
}

// removeGarbage deletes files one at a time, in steps. Freeing blocks holds up the journal's syncs,
// so it rests after each step.
func (s *store) removeGarbage() {
	for range wait.Beats(s.ctx, upkeepInterval) {
		s.mu.Lock()
		garbage := s.garbage
		s.garbage = nil
		s.mu.Unlock()
		began := time.Now()
		stepBegan := began
		rest := func() {
			took := time.Since(stepBegan)
			if time.Since(began) < longRestsFor {
				took *= longRestFactor
			}
			s.sleep(took)
			stepBegan = time.Now()
		}
		for _, f := range garbage {
			if s.ctx.Err() != nil {
				return
			}
			if err := s.files.remove(f, rest); err != nil && !errors.Is(err, fs.ErrNotExist) {
				s.log.Warn("could not remove a file; the next start will find it again", "error", err)
			}
			rest()
		}
	}
}

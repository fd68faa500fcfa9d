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
func (n *Node) tendJournal() {
	ticker := time.NewTicker(upkeepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.journal.NeedsTending():
		case <-ticker.C:
			n.mu.Lock()
			if n.unwrittenLocked() && len(n.next.waiters) == 0 {
				n.requestRoundLocked()
			}
			n.mu.Unlock()
		}
		n.makeRoom()
	}
}

// makeRoom prepares journal segments and takes stock of the space that is left.
func (n *Node) makeRoom() {
	n.mu.Lock()
	failed := n.failure != nil
	n.mu.Unlock()
	free, err := n.config.FS.FreeBytes()
	if err != nil || failed {
		return
	}
	err = n.journal.Tend(free)
	usage := n.journal.Usage()

	n.mu.Lock()
	defer n.mu.Unlock()
	if isLoss(err) {
		n.failLocked(err)
	} else if err != nil && !disk.IsFull(err) {
		n.log.Warn("could not prepare a journal segment", "error", err)
	}
	n.freeBytes = free
	switch {
	case usage.ReadyBytes == 0 && disk.IsFull(err):
		n.logRefusal = errFull // What is left of the last segment goes to notes, which can free others.
	case usage.Bytes-usage.ReadyBytes > journalOverrunFactor*n.config.Limits.JournalBytes:
		n.logRefusal = errBusy
	default:
		n.logRefusal = nil
	}
}

// removeGarbage deletes files one at a time, in steps. Freeing blocks holds up the journal's syncs,
// so it rests after each step.
func (n *Node) removeGarbage() {
	for range wait.Beats(n.ctx, upkeepInterval) {
		n.mu.Lock()
		garbage := n.garbage
		n.garbage = nil
		n.mu.Unlock()
		began := time.Now()
		stepBegan := began
		rest := func() {
			took := time.Since(stepBegan)
			if time.Since(began) < longRestsFor {
				took *= longRestFactor
			}
			n.sleep(took)
			stepBegan = time.Now()
		}
		for _, f := range garbage {
			if n.ctx.Err() != nil {
				return
			}
			if err := n.files.remove(f, rest); err != nil && !errors.Is(err, fs.ErrNotExist) {
				n.log.Warn("could not remove a file; the next start will find it again", "error", err)
			}
			rest()
		}
	}
}

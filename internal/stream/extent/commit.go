package extent

import (
	"errors"
	"maps"
	"runtime"
	"slices"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/extent/journal"
)

const maxRoundBytes = 64 << 20

// round is one group commit: a write of the journal, and all who wait for it. While one round is on
// its way to the disk the next gathers, so the busier the node, the more each sync carries.
type round struct {
	batch   journal.Batch
	appends []pendingAppend
	waiters []chan error
	notes   []stream.ExtentID
}

func (r *round) awaited() bool { return len(r.appends)+len(r.waiters) > 0 }

func (r *round) answer(err error) {
	answer(r.appends, err)
	for _, waiter := range r.waiters {
		waiter <- err
	}
	r.batch.Reset()
	clear(r.appends)
	r.appends, r.waiters, r.notes = r.appends[:0], nil, nil
}

func (n *Node) queueForJournalLocked(a pendingAppend, blocks []byte) error {
	switch {
	case n.logRefusal != nil:
		return n.logRefusal
	case n.next.batch.Len()+len(blocks) > maxRoundBytes:
		return errBusy
	}
	a.at = n.next.batch.Add(journal.Record{Type: recordAppend, Extent: uint64(a.replica.id), Offset: a.offset, Data: blocks})
	n.next.appends = append(n.next.appends, a)
	n.roundDue.Signal()
	return nil
}

// flush waits until all that has been noted so far is durable.
func (n *Node) flush() error {
	n.mu.Lock()
	done := n.requestRoundLocked()
	n.mu.Unlock()
	return <-done
}

func (n *Node) requestRoundLocked() <-chan error {
	done := make(chan error, 1)
	if err := n.outOfServiceLocked(); err != nil {
		done <- err
		return done
	}
	n.next.waiters = append(n.next.waiters, done)
	n.roundDue.Signal()
	return done
}

// commitRounds is the journal's one writer. On the way out it writes what is
// left, and then an empty batch to follow it.
func (n *Node) commitRounds() {
	current := new(round)
	for {
		n.mu.Lock()
		for !n.next.awaited() && !n.closed {
			n.roundDue.Wait()
		}
		closing, failure := n.closed && !n.next.awaited(), n.failure
		if closing && (failure != nil || !n.unwrittenLocked()) {
			n.mu.Unlock()
			return
		}
		current, n.next = n.next, current
		n.addNotesLocked(current)
		n.mu.Unlock()

		var err error
		if failure != nil {
			err = n.abandon(current, failure)
		} else {
			err = n.commit(current)
		}
		if err != nil && closing {
			return
		}
		runtime.Gosched() // This thread sends the answers sooner than another could be woken to.
	}
}

// unwrittenLocked reports whether a round should be written though nobody waits for it: notes are
// out of date, or the last batch held records. Recovery would take damage to the last batch for a
// torn write, so an empty one is put after it.
func (n *Node) unwrittenLocked() bool { return len(n.staleNotes) > 0 || n.lastBatchUnfollowed }

// addNotesLocked adds to a round the present state of all that has changed since the last.
func (n *Node) addNotesLocked(to *round) {
	if len(n.staleNotes) == 0 {
		return
	}
	to.notes = slices.Sorted(maps.Keys(n.staleNotes))
	clear(n.staleNotes)
	for _, id := range to.notes {
		switch r := n.noted[id]; {
		case id == managerNote:
			to.batch.Add(journal.Record{Type: recordManager, Offset: int64(n.manager)})
		case r == nil:
			to.batch.Add(journal.Record{Type: recordForget, Extent: uint64(id)})
		default:
			to.batch.Add(noteRecord(r))
		}
	}
}

// commit writes a round with one sync, and answers it.
func (n *Node) commit(r *round) error {
	hadRecords := r.batch.Len() > 0
	start, err := n.journal.Write(&r.batch)
	if err != nil {
		return n.abandon(r, err)
	}
	n.mu.Lock()
	for _, a := range r.appends {
		if a.size > 0 && !a.replica.gone {
			place := journal.Place{Segment: start.Segment, At: start.At + a.at, Size: a.size}
			a.replica.pieces = append(a.replica.pieces, piece{a.offset, place})
		}
	}
	n.concludeLocked(r.appends, nil)
	n.lastBatchUnfollowed = hadRecords
	n.counters.JournalSyncs++
	n.counters.JournalWrittenBytes += start.Size
	n.mu.Unlock()
	r.answer(nil)
	return nil
}

// abandon fails a round, and the one behind it, whose appends would leave gaps.
func (n *Node) abandon(r *round, cause error) error {
	err := errFull
	n.mu.Lock()
	if !disk.IsFull(cause) && !errors.Is(cause, journal.ErrNoSegment) {
		n.failLocked(cause)
		err = rpc.Errorf(rpc.Unknown, "writing the journal: %v", cause)
	}
	for _, id := range r.notes {
		n.staleNotes[id] = true
	}
	behind := n.next
	n.next = new(round)
	n.concludeLocked(r.appends, err)
	n.concludeLocked(behind.appends, err)
	n.mu.Unlock()
	r.answer(err)
	behind.answer(err)
	return err
}

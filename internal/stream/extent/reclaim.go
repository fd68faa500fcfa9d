package extent

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"strake/internal/disk"
	"strake/internal/stream/extent/journal"
	"strake/internal/wait"
)

const (
	// A spill frees this fraction of the journal at once, so that a slow log costs
	// one file sync for several segments.
	spillDivisor = 6

	// Busy logs are deleted long before Limits.JournalAge, which leaves old segments nearly empty.
	// Those older than 1/earlyAgeDivisor of that age are spilled early if they make up
	// 1/earlyBytesDivisor of Limits.JournalBytes, and no more than 1/sparseDivisor of them is still
	// needed.
	earlyAgeDivisor, earlyBytesDivisor = 3, 16
	sparseDivisor                      = 64
)

// reclaimJournal empties old segments and releases them.
func (n *Node) reclaimJournal() {
	for range wait.Beats(n.ctx, upkeepInterval) {
		filled := n.journal.Filled()
		now, limits := time.Now(), n.config.Limits
		below := max(spillHorizon(filled, now, limits), sparseHorizon(filled, now, limits, n.liveBytesBelow))
		err := errors.Join(n.spill(below), n.finishSeals())
		n.releaseSegments(filled)
		if errors.Is(err, errNotDurable) {
			n.mu.Lock()
			n.failLocked(err)
			n.mu.Unlock()
			return
		}
		if err != nil && !disk.IsFull(err) && n.ctx.Err() == nil {
			n.log.Warn("could not move replicas out of the journal", "error", err)
		}
	}
}

// spillHorizon returns the segment number below which logs must move to files.
func spillHorizon(filled []journal.Segment, now time.Time, limits Limits) (below uint64) {
	var size int64
	for _, s := range filled {
		size += s.Bytes
	}
	maxBytes, maxAge := limits.JournalBytes, limits.JournalAge
	for i, s := range filled {
		if size <= maxBytes && now.Sub(s.FilledAt) <= maxAge {
			break
		}
		if i == 0 {
			maxBytes, maxAge = maxBytes-maxBytes/spillDivisor, maxAge-maxAge/spillDivisor
		}
		below, size = s.Number+1, size-s.Bytes
	}
	return below
}

// sparseHorizon is like spillHorizon, for a spill that costs little. It keeps a few
// quiet logs from making the journal grow to its limits.
func sparseHorizon(filled []journal.Segment, now time.Time, limits Limits, liveBytesBelow func(uint64) int64) (below uint64) {
	var size int64
	for _, s := range filled {
		if now.Sub(s.FilledAt) > limits.JournalAge/earlyAgeDivisor {
			below, size = s.Number+1, size+s.Bytes
		}
	}
	if size < limits.JournalBytes/earlyBytesDivisor || liveBytesBelow(below) > size/sparseDivisor {
		return 0
	}
	return below
}

// liveBytesBelow is how much of the logs lies in segments with lower numbers.
func (n *Node) liveBytesBelow(segment uint64) (bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.noted {
		if old := r.piecesBelow(segment); len(old) > 0 {
			bytes += old[len(old)-1].end() - old[0].offset
		}
	}
	return bytes
}

func (r *replica) piecesBelow(segment uint64) []piece {
	return r.pieces[:sort.Search(len(r.pieces), func(i int) bool { return r.pieces[i].place.Segment >= segment })]
}

// spill does one thing at a time, because the journal's syncs share the disk's queue.
func (n *Node) spill(below uint64) error {
	old := map[*replica][]piece{}
	n.mu.Lock()
	for _, r := range n.noted {
		if pieces := r.piecesBelow(below); len(pieces) > 0 && n.failure == nil {
			old[r] = pieces
		}
	}
	n.mu.Unlock()

	for r, pieces := range old {
		if err := n.spillReplica(r, pieces); err != nil {
			return err
		}
	}
	return nil
}

// spillReplica copies pieces to r's file. Where the journal has lost bytes the
// file is left with zeros, which fail their checksums.
func (n *Node) spillReplica(r *replica, pieces []piece) error {
	for len(pieces) > 0 && n.ctx.Err() == nil {
		run := pieces[:contiguous(pieces, maxUnsyncedBytes)]
		pieces = pieces[len(run):]
		from, to := run[0].offset, run[len(run)-1].end()
		places, _ := locate(run, from, to)
		stored := make([]byte, to-from)
		readErr := n.journal.Read(stored, places, 1)
		if readErr != nil && !isLoss(readErr) {
			return readErr
		}
		err := n.files.write(r.file, func(f disk.File) error { return writeSteadily(f, stored, from) })
		if err != nil && !errors.Is(err, errFileGone) {
			return err
		}

		n.mu.Lock()
		if readErr != nil {
			n.damageLocked(r, from, readErr)
		}
		n.setFileBytesLocked(r, min(to, r.length))
		n.counters.SpilledBytes += to - from
		n.counters.FileSyncs++
		gone := r.gone
		n.mu.Unlock()
		if gone {
			break
		}
	}
	return nil
}

// contiguous counts the first pieces that follow on from each other, up to about limit bytes.
func contiguous(pieces []piece, limit int64) int {
	count := 1
	for count < len(pieces) && pieces[count].offset == pieces[count-1].end() && pieces[count].offset-pieces[0].offset < limit {
		count++
	}
	return count
}

// finishSeals turns sealed replicas that are wholly in their files into sealed
// files, of which the journal need know nothing.
func (n *Node) finishSeals() error {
	lengths := map[*replica]int64{}
	n.mu.Lock()
	for _, r := range n.noted {
		if r.sealed && len(r.pieces) == 0 && n.failure == nil {
			lengths[r] = r.length
		}
	}
	n.mu.Unlock()

	var failures error
	for r, length := range lengths {
		if err := n.files.seal(r.file, length); err != nil {
			delete(lengths, r)
			if !errors.Is(err, errFileGone) {
				failures = errors.Join(failures, err)
			}
		}
	}
	if len(lengths) == 0 {
		return failures
	}
	if err := n.config.FS.SyncDir(filesDir); err != nil {
		return fmt.Errorf("%w: %v", errNotDurable, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for r := range lengths {
		n.forgetLocked(r)
	}
	return failures
}

// releaseSegments releases those of filled that hold no live bytes, after
// writing every note again, since they may hold a replica's only one.
func (n *Node) releaseSegments(filled []journal.Segment) {
	if len(filled) == 0 {
		return
	}
	below := filled[len(filled)-1].Number + 1
	n.mu.Lock()
	for _, r := range n.noted {
		if len(r.pieces) > 0 {
			below = min(below, r.pieces[0].place.Segment)
		}
	}
	worthwhile := below > filled[0].Number
	if worthwhile {
		n.renewNotesLocked()
	}
	n.mu.Unlock()
	if worthwhile && n.flush() == nil {
		n.journal.Release(below)
	}
}

func (n *Node) renewNotesLocked() {
	n.staleNotes[managerNote] = true
	for id := range n.noted {
		n.staleNotes[id] = true
	}
}

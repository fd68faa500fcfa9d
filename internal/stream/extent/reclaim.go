package extent

import (
	"errors"
	"io"
	"iter"
	"log/slog"
	"sort"
	"sync/atomic"
	"time"

	"strake/internal/admission"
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
	earlyAgeDivisor, earlyBytesDivisor = 3, 64
	sparseDivisor                      = 64
)

// reclaimer frees a disk's space. It moves logs out of old journal segments and releases or retains those (reclaim.go, retain.go),
// brings the names of sealed files up to date (mark.go), and removes the files of deleted replicas (garbage.go).
type reclaimer struct {
	life   *lifecycle
	fs     disk.FS
	io     *replicaIO
	writer *journalWriter
	table  *replicaTable
	health *diskHealth
	space  *diskSpace
	limits Limits
	log    *slog.Logger

	removalSteps atomic.Int64

	// table.mu guards this.
	spilledBytes int64
}

// reclaimJournal empties old segments and releases them.
func (c *reclaimer) reclaimJournal() {
	for range wait.Ticks(c.life.ctx, maintenanceInterval) {
		filled := c.io.journal.Filled()
		now, limits := time.Now(), c.limits
		below := max(spillHorizon(filled, now, limits), sparseHorizon(filled, now, limits, c.liveBytesBelow))
		plan := c.planRetention(filled, below)
		err := errors.Join(c.spill(below, plan), c.finishSeals(), c.markDamage())
		c.releaseSegments(filled, plan)
		c.table.audit()
		if errors.Is(err, errNotDurable) {
			c.health.fail(err)
			return
		}
		if err != nil && !disk.IsFull(err) && !c.life.ended() {
			c.log.Warn("could not move replicas out of the journal", "error", err)
		}
	}
}

// spillHorizon returns the segment number below which logs must move to files.
func spillHorizon(filled []journal.Segment, now time.Time, limits Limits) (below uint64) {
	var size int64
	for _, segment := range filled {
		size += segment.Bytes
	}
	maxBytes, maxAge := limits.JournalBytes, limits.JournalAge
	for i, segment := range filled {
		if size <= maxBytes && now.Sub(segment.FilledAt) <= maxAge {
			break
		}
		if i == 0 {
			maxBytes, maxAge = maxBytes-maxBytes/spillDivisor, maxAge-maxAge/spillDivisor
		}
		below, size = segment.Number+1, size-segment.Bytes
	}
	return below
}

// sparseHorizon returns the segment number below which a spill costs little. It keeps a few
// quiet logs from making the journal grow to its limits.
func sparseHorizon(filled []journal.Segment, now time.Time, limits Limits, liveBytesBelow func(uint64) int64) (below uint64) {
	var size int64
	for _, segment := range filled {
		if now.Sub(segment.FilledAt) > limits.JournalAge/earlyAgeDivisor {
			below, size = segment.Number+1, size+segment.Bytes
		}
	}
	if size < limits.JournalBytes/earlyBytesDivisor || liveBytesBelow(below) > size/sparseDivisor {
		return 0
	}
	return below
}

// liveBytesBelow is how much of the logs lies in segments with lower numbers.
func (c *reclaimer) liveBytesBelow(segment uint64) (bytes int64) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, r := range c.table.noted {
		if old := r.piecesBelow(segment); len(old) > 0 {
			bytes += old[len(old)-1].end() - old[0].offset
		}
	}
	return bytes
}

func (r *replica) piecesBelow(segment uint64) []piece {
	return r.pieces[:sort.Search(len(r.pieces), func(i int) bool { return r.pieces[i].place.Segment >= segment })]
}

// journaledLog is what a log had in the journal at one moment.
type journaledLog struct {
	replica *replica
	sealed  bool
	pieces  []piece
}

// journaledLogs lets a caller go through every piece without holding the lock that appends need.
func (t *replicaTable) journaledLogs() (logs []journaledLog) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.noted {
		if len(r.pieces) > 0 {
			logs = append(logs, journaledLog{r, r.sealed, r.pieces})
		}
	}
	return logs
}

// piecesBySegment yields the pieces that lie in each segment, in order.
func (l journaledLog) piecesBySegment() iter.Seq2[uint64, []piece] {
	return func(yield func(uint64, []piece) bool) {
		for rest := l.pieces; len(rest) > 0; {
			segment := rest[0].place.Segment
			count := sort.Search(len(rest), func(i int) bool { return rest[i].place.Segment > segment })
			if !yield(segment, rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// spill moves to files all that logs have in the segments with lower numbers, except what the plan retains.
func (c *reclaimer) spill(below uint64, plan retention) error {
	began := time.Now()
	for _, l := range c.table.journaledLogs() {
		r, pieces := l.replica, plan.mustMove(l, below)
		if len(pieces) == 0 || c.health.hasFailed() {
			continue
		}
		if err := c.spillReplica(raisedIfBehind(began, maxSpillPass, admission.Flush, admission.Command), r, pieces); err != nil {
			return err
		}
	}
	return nil
}

// spillReplica copies pieces to r's file. Where a segment has been cut short the
// file is left with zeros, which fail their checksums.
func (c *reclaimer) spillReplica(class admission.Class, r *replica, pieces []piece) error {
	for len(pieces) > 0 && !c.life.ended() {
		run := pieces[:contiguous(pieces, maxUnsyncedBytes)]
		pieces = pieces[len(run):]
		from, to := run[0].offset, run[len(run)-1].end()
		places, _ := locate(run, from, to)
		stored := make([]byte, to-from)
		readErr := c.io.readJournal(access{class: class}, stored, places)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return c.leaveInJournal(r, from, readErr)
		}
		err := c.io.writeFile(c.life.ctx, access{class, throughCache}, r.file, from, stored)
		if err != nil && !errors.Is(err, errFileGone) {
			return err
		}

		c.table.mu.Lock()
		if readErr != nil {
			c.table.damageLocked(r, from, readErr)
		}
		c.table.setFileBytesLocked(r, min(to, r.length))
		c.spilledBytes += to - from
		gone := r.gone
		c.table.mu.Unlock()
		if gone {
			break
		}
	}
	return nil
}

// leaveInJournal keeps pieces that could not be read, and so their segments, until they can be or
// the replica has been replaced. If the journal fills up first, it is the disk that needs replacing.
func (c *reclaimer) leaveInJournal(r *replica, from int64, cause error) error {
	if !disk.IsFault(cause) {
		return cause
	}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.table.distrustLocked(r, from, cause)
	if c.writer.isOverrunLocked() {
		c.health.fail(cause)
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
func (c *reclaimer) finishSeals() error {
	lengths := map[*replica]int64{}
	c.table.mu.Lock()
	for _, r := range c.table.noted {
		if r.sealed && len(r.pieces) == 0 && !c.health.hasFailed() {
			lengths[r] = r.length
		}
	}
	c.table.mu.Unlock()

	var failures error
	for r, length := range lengths {
		if err := c.io.files.seal(r.file, length); err != nil {
			delete(lengths, r)
			if !errors.Is(err, errFileGone) {
				failures = errors.Join(failures, err)
			}
		}
	}
	if len(lengths) == 0 {
		return failures
	}
	if err := c.io.files.syncNames(); err != nil {
		return errors.Join(err, failures)
	}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for r := range lengths {
		c.table.forgetLocked(r)
	}
	return failures
}

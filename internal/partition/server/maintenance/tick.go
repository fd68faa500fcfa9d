package maintenance

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"strake/internal/wait"
)

const TickInterval = 500 * time.Millisecond

// Holdings is what a server has at one moment.
type Holdings struct {
	Open         []*Workers // Of the ranges that have opened.
	Ranges       int        // With those that are still opening.
	StandbyBytes int64      // Of the standbys' memtables.
}

// RunTicks looks over all ranges until ctx ends, to share out memory and start their maintenance.
func (s *Shared) RunTicks(ctx context.Context, look func() Holdings) {
	ticker := wait.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.TickNow:
		case <-ctx.Done():
			return
		}
		held := look()
		s.reviewValues(held.Open)
		s.tick(held)
	}
}

// tick starts whatever background work each range is due. It also has ranges flush until the memtables of
// the rest take half of what the standbys leave of the budget, and their logs are within the server's bound.
func (s *Shared) tick(held Holdings) {
	var memtables, logs []rangeSize
	var compactions []wantedCompaction
	var active, frozen, tables int64
	var flushesAwaited bool
	now := s.uptime()
	totals := serverTotals{ranges: held.Ranges, loggedBytes: s.Counters.LoggedBytes.Load(), lacksMemory: !s.TakesWrite(0)}
	linkRate, seenFull := s.streams.Window().BytesPerSecond()
	bound := BoundLogs(linkRate, s.Budget.flushBytes)
	// Writes are not held back for a rate that is only a guess, nor for flushes that are all stuck.
	// Without a manager no range could change hands, so then only the server's memory bounds them.
	if stuck := s.flushProgress.isStuck(now); stuck && s.streams.ManagerSilent() {
		bound.Paced, bound.memtables = math.MaxInt64, math.MaxInt64
	} else if stuck || !seenFull {
		bound.Paced = MaxUnflushedBytes
	}
	s.LogBound.Store(&bound)
	for _, r := range held.Open {
		stats := r.Tree.Stats()
		memtables, logs = append(memtables, rangeSize{r, stats.ActiveBytes}), append(logs, rangeSize{r, r.Commits.Unflushed().Bytes})
		active += stats.ActiveBytes
		frozen += stats.FrozenBytes
		tables += stats.TableBytes
		r.tick(now, totals)
		flushesAwaited = flushesAwaited || r.Writes.IsPacing() && r.Checkpoints.awaitsSlot.Load()
		if wanted := r.Compactions.next(now); wanted.urgency > 0 {
			compactions = append(compactions, wanted)
		}
	}
	s.flushesAwaited.Store(flushesAwaited)
	s.MemtableBytes.Store(active + frozen + held.StandbyBytes)
	s.CompactionLag.Store(lagOf(compactions, tables, s.Budget))
	compactions = slices.DeleteFunc(compactions, func(w wantedCompaction) bool { return w.compactor.Due.Load() })
	for _, due := range s.compactionSchedule.due(compactions, now) {
		due.compactor.Start()
	}
	flushLargest(memtables, max(0, s.Budget.MemtableBytes-held.StandbyBytes)/2)
	flushLargest(logs, bound.server)
}

type rangeSize struct {
	r     *Workers
	bytes int64
}

// flushLargest has ranges flush, from the largest down, until the rest come to at most so many bytes.
func flushLargest(sizes []rangeSize, mostBytes int64) {
	slices.SortFunc(sizes, func(a, b rangeSize) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, size := range sizes {
		mostBytes -= size.bytes
		if mostBytes < 0 {
			size.r.FlushWanted.Notify()
		}
	}
}

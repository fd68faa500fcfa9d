package server

import (
	"cmp"
	"math"
	"slices"
	"time"

	"strake/internal/wait"
)

const tickInterval = 500 * time.Millisecond

// runMaintenanceTicks looks over all ranges, to share out memory and start their maintenance.
func (s *Server) runMaintenanceTicks() {
	ticker := wait.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.tickNow:
		case <-s.ctx.Done():
			return
		}
		s.reviewValues()
		s.maintenanceTick()
	}
}

// maintenanceTick starts whatever background work each range is due. It also has ranges flush until the memtables of
// the rest take half of what the standbys leave of the budget, and their logs are within the server's bound.
func (s *Server) maintenanceTick() {
	var memtables, logs []rangeSize
	var compactions []wantedCompaction
	var active, frozen, tables int64
	var flushesAwaited bool
	now := s.clock.Uptime()
	ranges := s.allRanges()
	totals := serverTotals{ranges: len(ranges), loggedBytes: s.counters.loggedBytes.Load(), lacksMemory: !s.budget.takesWrite(s.memtableBytes.Load(), 0)}
	linkRate, seenFull := s.config.Streams.Window().BytesPerSecond()
	bound := boundLogs(linkRate, s.budget.flushBytes)
	// Writes are not held back for a rate that is only a guess, nor for flushes that are all stuck.
	// Without a manager no range could change hands, so then only the server's memory bounds them.
	if stuck := s.flushProgress.isStuck(now); stuck && s.config.Streams.ManagerSilent() {
		bound.paced, bound.memtables = math.MaxInt64, math.MaxInt64
	} else if stuck || !seenFull {
		bound.paced = maxUnflushedBytes
	}
	s.logBound.Store(&bound)
	for _, r := range ranges {
		if r.life.isOpen() {
			stats := r.tree.Stats()
			memtables, logs = append(memtables, rangeSize{r, stats.ActiveBytes}), append(logs, rangeSize{r, r.commits.unflushedWrites().bytes})
			active += stats.ActiveBytes
			frozen += stats.FrozenBytes
			tables += stats.TableBytes
			r.maintenance.tick(now, totals)
			flushesAwaited = flushesAwaited || r.writes.isPacing() && r.maintenance.checkpoints.awaitsSlot.Load()
			if wanted := r.maintenance.compactions.next(now); wanted.urgency > 0 {
				compactions = append(compactions, wanted)
			}
		}
	}
	s.flushesAwaited.Store(flushesAwaited)
	standing := s.standbyBytes()
	s.memtableBytes.Store(active + frozen + standing)
	s.compactionLag.Store(lagOf(compactions, tables, s.budget))
	compactions = slices.DeleteFunc(compactions, func(w wantedCompaction) bool { return w.compactor.due.Load() })
	for _, due := range s.compactionSchedule.due(compactions, now) {
		due.compactor.start()
	}
	flushLargest(memtables, max(0, s.budget.memtableBytes-standing)/2)
	flushLargest(logs, bound.server)
}

type rangeSize struct {
	r     *Range
	bytes int64
}

// flushLargest has ranges flush, from the largest down, until the rest come to at most so many bytes.
func flushLargest(sizes []rangeSize, mostBytes int64) {
	slices.SortFunc(sizes, func(a, b rangeSize) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, size := range sizes {
		mostBytes -= size.bytes
		if mostBytes < 0 {
			size.r.commits.flushWanted.Notify()
		}
	}
}

package server

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/partition"
)

const (
	maxFlushes     = 2
	maxCompactions = 2

	// maxReplayBytes bounds what a range's next owner must replay, short of a
	// checkpoint that is under way.
	maxReplayBytes = 32 << 20
	maxTableBytes  = 16 << 20
	minTableBytes  = 1 << 20

	surveyInterval = 500 * time.Millisecond

	// A range that has taken no write for idleAfter is flushed and tidied. One that
	// takes a trickle is flushed at maxBacklogAge, which lets its log go.
	idleAfter     = 15 * time.Second
	maxBacklogAge = 5 * time.Minute

	// A log of some size is let go after between one and two times this, which is
	// before its replicas would have to write it again to make room in their journals.
	sizeableLogAge   = 15 * time.Second
	sizeableLogBytes = 2 << 20
)

// budget divides a server's memory. What it leaves out is for the front-end in
// the same process, and for garbage that the Go runtime has yet to collect.
type budget struct {
	cacheBytes    int64
	memtableBytes int64 // Writes wait beyond this. Flushes begin at half of it.
	requestBytes  int64
	flushBytes    int64 // One range flushes at this.
	tableBytes    int64 // Each flush and compaction holds a few times this.
}

func divide(memoryBytes int64) budget {
	memtableBytes := memoryBytes / 4
	return budget{
		cacheBytes:    memoryBytes * 3 / 10,
		memtableBytes: memtableBytes,
		requestBytes:  max(memoryBytes/8, 32<<20),
		flushBytes:    min(maxReplayBytes, memtableBytes/4),
		tableBytes:    min(max(memoryBytes/64, minTableBytes), maxTableBytes),
	}
}

// backlog is what a range has written since its last flush began.
type backlog struct {
	bytes       int64
	first, last time.Duration
}

// add reports whether the backlog has just reached limit.
func (b *backlog) add(bytes int64, now time.Duration, limit int64) bool {
	if b.bytes == 0 {
		b.first = now
	}
	before := b.bytes
	b.bytes, b.last = b.bytes+bytes+1, now
	return before < limit && b.bytes >= limit
}

func (b backlog) idle(now time.Duration) bool { return now-b.last >= idleAfter }

// stale staggers ranges by their IDs, so that siblings do not flush in step.
func (b backlog) stale(now time.Duration, id partition.RangeID) bool {
	const steps = 16
	limit := maxBacklogAge
	if b.bytes >= sizeableLogBytes {
		limit = sizeableLogAge + sizeableLogAge*time.Duration(id%steps)/steps
	}
	return b.bytes > 0 && (b.idle(now) || now-b.first >= limit)
}

// runSurveys looks over all ranges, to share out memory and start their upkeep.
func (s *Server) runSurveys() {
	ticker := time.NewTicker(surveyInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.surveyNow:
		case <-s.ctx.Done():
			return
		}
		s.survey()
	}
}

func (s *Server) survey() {
	type holding struct {
		r     *Range
		bytes int64
	}
	var holdings []holding
	var active, frozen int64
	now := s.clock.uptime()
	for _, r := range s.held() {
		if r.isOpen() {
			stats := r.tree.Stats()
			holdings = append(holdings, holding{r, stats.ActiveBytes})
			active, frozen = active+stats.ActiveBytes, frozen+stats.FrozenBytes
			r.promptUpkeep(now)
		}
	}
	s.memtableBytes.Store(active + frozen)

	slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, largest := range holdings {
		if active <= s.budget.memtableBytes/2 {
			break
		}
		largest.r.upkeep.checkpointWanted.Notify()
		active -= largest.bytes
	}
}

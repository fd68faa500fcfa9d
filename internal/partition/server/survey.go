package server

import (
	"cmp"
	"slices"
	"time"
)

const (
	surveyInterval = 500 * time.Millisecond

	// A server compacts at leisure if it has logged busyLoggedBytes since the last survey,
	// and no range's compaction is more urgent than maxLeisurelyUrgency.
	busyLoggedBytes     = 256 << 10
	maxLeisurelyUrgency = 0.6
)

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

// survey prompts each range, and has the largest flush until the memtables take half their budget.
func (s *Server) survey() {
	type holding struct {
		r     *Range
		bytes int64
	}
	var holdings []holding
	var active, frozen int64
	var urgency float64
	now := s.clock.uptime()
	ranges := s.allRanges()
	logs := logTotals{len(ranges), s.counters.loggedBytes.Load()}
	for _, r := range ranges {
		if r.isOpen() {
			stats := r.tree.Stats()
			holdings = append(holdings, holding{r, stats.ActiveBytes})
			active += stats.ActiveBytes
			frozen += stats.FrozenBytes
			urgency = max(urgency, r.promptUpkeep(now, logs))
		}
	}
	s.memtableBytes.Store(active + frozen)
	s.atLeisure.Store(logs.loggedBytes-s.surveyedBytes >= busyLoggedBytes && urgency <= maxLeisurelyUrgency)
	s.surveyedBytes = logs.loggedBytes

	slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, largest := range holdings {
		if active <= s.budget.memtableBytes/2 {
			break
		}
		largest.r.upkeep.checkpointWanted.Notify()
		active -= largest.bytes
	}
}

package server

import (
	"cmp"
	"slices"
	"sync/atomic"

	"strake/internal/partition"
	"strake/internal/partition/server/rangetime"
)

// Stats describes a server. Counts run from its start.
type Stats struct {
	Ranges                    int
	MemoryBudgetBytes         int64
	MemtableBytes, CacheBytes int64
	Runs, MostRuns            int   // Of all ranges, and of the one that has most.
	CompactionDebtBytes       int64 // What the compactions that are due would merge.
	RetainedLogBytes          int64 // One copy of the logs that tables point into.

	Commands     int64
	Stalled      int64 // Writes turned away to wait for a flush.
	WaitedWrites int64 // Writes that waited for the replicas before they ran.
	Checkpoints  int64
	Compactions  int64
	Collections  int64

	// One copy of what has been written to extents, other than logs.
	FlushedBytes, CompactedBytes, BlobBytes, CollectedBytes int64
}

type counters struct{ commands, stalled, waitedWrites, blobBytes atomic.Int64 }

// Stats returns the server's present state.
func (s *Server) Stats() Stats {
	n, work := &s.counters, &s.shared.Counters
	stats := Stats{
		Ranges: len(s.allRanges()), MemoryBudgetBytes: s.config.MemoryBytes,
		MemtableBytes: s.shared.MemtableBytes.Load(), CacheBytes: s.shared.Cache.Bytes(),
		Commands: n.commands.Load(), Stalled: n.stalled.Load(), WaitedWrites: n.waitedWrites.Load(),
		Checkpoints: work.Checkpoints.Load(), Compactions: work.Compactions.Load(), Collections: work.Collections.Load(),
		FlushedBytes: work.FlushedBytes.Load(), CompactedBytes: work.CompactedBytes.Load(), BlobBytes: n.blobBytes.Load(), CollectedBytes: work.CollectedBytes.Load(),
	}
	for _, r := range s.allRanges() {
		if r.life.isOpen() {
			runs := r.Tree.Stats().Runs
			stats.RetainedLogBytes += r.Tree.Stats().RetainedBytes
			stats.Runs, stats.MostRuns = stats.Runs+runs, max(stats.MostRuns, runs)
			stats.CompactionDebtBytes += r.maintenance.CompactionDebt()
		}
	}
	return stats
}

// Backlogs describes the lanes in which outbox entries have waited longest.
func (s *Server) Backlogs() (backlogs []partition.Backlog) {
	const maxReported = 128
	for _, r := range s.allRanges() {
		if r.life.isServing() {
			backlogs = r.outbox.AppendBacklogs(backlogs, func() rangetime.Ticks { return r.clock.ForRead(s.clock.Uptime()).Timestamp() })
			backlogs = r.appendRoles(backlogs)
		}
	}
	slices.SortFunc(backlogs, func(a, b partition.Backlog) int { return cmp.Compare(b.Age, a.Age) })
	return backlogs[:min(len(backlogs), maxReported)]
}

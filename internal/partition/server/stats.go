package server

import "sync/atomic"

// Stats describes a server. Counts run from its start.
type Stats struct {
	Ranges                    int
	MemoryBudgetBytes         int64
	MemtableBytes, CacheBytes int64
	Runs                      int // Of the range that has most.

	Commands    int64
	Shed        int64 // Refused as Busy.
	Stalled     int64 // Writes turned away to wait for a flush.
	Checkpoints int64
	Compactions int64
	Collections int64
}

type counters struct {
	commands, shed, stalled               atomic.Int64
	checkpoints, compactions, collections atomic.Int64
	loggedBytes                           atomic.Int64
}

// Stats returns the server's present state.
func (s *Server) Stats() Stats {
	n := &s.counters
	stats := Stats{
		Ranges: len(s.allRanges()), MemoryBudgetBytes: s.config.MemoryBytes,
		MemtableBytes: s.memtableBytes.Load(), CacheBytes: s.cache.Bytes(),
		Commands: n.commands.Load(), Shed: n.shed.Load(), Stalled: n.stalled.Load(),
		Checkpoints: n.checkpoints.Load(), Compactions: n.compactions.Load(), Collections: n.collections.Load(),
	}
	for _, r := range s.allRanges() {
		if r.isOpen() {
			stats.Runs = max(stats.Runs, r.tree.Stats().Runs)
		}
	}
	return stats
}

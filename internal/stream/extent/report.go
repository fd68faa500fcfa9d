package extent

import (
	"context"
	"maps"
	"slices"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	heartbeatTimeout  = 2 * stream.HeartbeatInterval
	maxDamageReported = 4096
)

// Counters count from the node's start.
type Counters struct {
	Appends, AppendedBytes int64
	Reads, ReadBytes       int64
	JournalSyncs           int64
	JournalWrittenBytes    int64 // With headers and padding.
	FileSyncs              int64
	SpilledBytes           int64 // Of logs, moved from the journal to files.
	CopiedBytes            int64
	CheckedBytes           int64 // By the scrub, and on request.
}

// Stats describes a node.
type Stats struct {
	Counters
	Replicas, DamagedReplicas int
	RunningCopies             int
	UsedBytes                 int64 // The journal included.
	JournalBytes              int64
	FreeBytes                 int64
	Failed                    bool
}

// Stats never waits for the disk.
func (n *Node) Stats() Stats {
	journalBytes := n.journal.Usage().Bytes
	n.mu.Lock()
	defer n.mu.Unlock()
	return Stats{
		Counters:        n.counters,
		Replicas:        len(n.replicas),
		DamagedReplicas: len(n.damaged),
		RunningCopies:   n.copySlots.Taken(),
		UsedBytes:       n.fileBytes + journalBytes,
		JournalBytes:    journalBytes,
		FreeBytes:       n.freeBytes,
		Failed:          n.failure != nil,
	}
}

func (n *Node) sendHeartbeats() {
	for range wait.Beats(n.ctx, stream.HeartbeatInterval) {
		ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
		orders, err := stream.Heartbeat.Call(ctx, n.config.Leader, n.report())
		cancel()
		if err == nil {
			n.mu.Lock()
			_ = n.obeyLocked(orders.Manager) // A superseded manager's answer teaches nothing.
			n.mu.Unlock()
		}
	}
}

func (n *Node) relayHold(ids []stream.ExtentID) (rpc.None, error) {
	ctx, cancel := context.WithTimeout(n.ctx, stream.Reprieve)
	defer cancel()
	return stream.Hold.Call(ctx, n.config.Leader, ids)
}

func (n *Node) report() stream.NodeReport {
	stats := n.Stats()
	n.mu.Lock()
	damaged := slices.Collect(maps.Keys(n.damaged))
	n.mu.Unlock()
	slices.Sort(damaged)
	return stream.NodeReport{
		Node:      n.config.Self,
		Boot:      n.config.Boot,
		UsedBytes: stats.UsedBytes,
		FreeBytes: max(0, stats.FreeBytes-n.config.Limits.ReserveBytes),
		Failed:    stats.Failed,
		Damaged:   damaged[:min(len(damaged), maxDamageReported)],
	}
}

package extent

import (
	"context"
	"maps"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/traffic"
)

const (
	heartbeatTimeout    = 2 * stream.HeartbeatInterval
	relayTimeout        = 3 * time.Second
	maxReportedReplicas = 4096
)

// Counters count from the node's start.
type Counters struct {
	Appends, AppendedBytes int64
	Reads, ReadBytes       int64
	JournalSyncs           int64
	JournalSyncsByTime     [traffic.LatencyBuckets]uint64
	JournalSyncTime        time.Duration
	JournalWrittenBytes    int64 // With headers and padding.
	JournalPaddingBytes    int64
	JournalZeroedBytes     int64 // Written to new segments, ahead of their batches.
	FileSyncs              int64
	FileBytes              [admission.Classes]int64         // Written to files: appends, spills and copies.
	FilePaddingBytes       int64                            // The rest of the pages that those began and ended in.
	Waited                 [admission.Classes]time.Duration // For the scheduler.
	SpilledBytes           int64                            // Of logs, moved from the journal to files.
	RemovalSteps           int64                            // In which files and segments were freed.
	CopiedBytes            int64
	CheckedBytes           int64 // By the scrub, and on request.
}

func (c *Counters) add(more Counters) {
	c.Appends += more.Appends
	c.AppendedBytes += more.AppendedBytes
	c.Reads += more.Reads
	c.ReadBytes += more.ReadBytes
	c.JournalSyncs += more.JournalSyncs
	for bucket, syncs := range more.JournalSyncsByTime {
		c.JournalSyncsByTime[bucket] += syncs
	}
	c.JournalSyncTime += more.JournalSyncTime
	c.JournalWrittenBytes += more.JournalWrittenBytes
	c.JournalPaddingBytes += more.JournalPaddingBytes
	c.JournalZeroedBytes += more.JournalZeroedBytes
	c.FileSyncs += more.FileSyncs
	c.FilePaddingBytes += more.FilePaddingBytes
	for class := range admission.Classes {
		c.FileBytes[class] += more.FileBytes[class]
		c.Waited[class] += more.Waited[class]
	}
	c.SpilledBytes += more.SpilledBytes
	c.RemovalSteps += more.RemovalSteps
	c.CopiedBytes += more.CopiedBytes
	c.CheckedBytes += more.CheckedBytes
}

// Stats describes a node, or one of its disks.
type Stats struct {
	Counters
	Replicas, DamagedReplicas    int
	RunningCopies                int
	UsedBytes                    int64 // The journal included.
	JournalBytes                 int64
	RetainedBytes                int64 // Of the journal, outside its ring.
	FreeBytes                    int64
	HardUsedBytes, HardFreeBytes int64 // Of its hard disks, which UsedBytes and FreeBytes leave out.
	BudgetBytes                  int64 // That the scheduler lets be in flight beside the journal.
	Failed                       bool  // Some disk has failed, or is hung.
}

// Stats never waits for a disk.
func (n *Node) Stats() (sum Stats) {
	for _, s := range n.stores() {
		stats := s.stats()
		sum.add(stats.Counters)
		sum.Replicas += stats.Replicas
		sum.DamagedReplicas += stats.DamagedReplicas
		sum.RunningCopies += stats.RunningCopies
		if s.hard {
			sum.HardUsedBytes, sum.HardFreeBytes = sum.HardUsedBytes+stats.UsedBytes, sum.HardFreeBytes+stats.FreeBytes
		} else {
			sum.UsedBytes, sum.FreeBytes = sum.UsedBytes+stats.UsedBytes, sum.FreeBytes+stats.FreeBytes
		}
		sum.JournalBytes += stats.JournalBytes
		sum.RetainedBytes += stats.RetainedBytes
		sum.BudgetBytes += stats.BudgetBytes
		sum.Failed = sum.Failed || stats.Failed
	}
	return sum
}

func (s *store) stats() Stats {
	usage, scheduled := s.journal.Usage(), s.scheduler.Stats()
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	counters := Counters{
		Appends: s.table.appends, AppendedBytes: s.table.appendedBytes,
		Reads: s.reader.reads, ReadBytes: s.reader.readBytes,
		JournalSyncs: s.journalWriter.syncs, JournalWrittenBytes: s.journalWriter.writtenBytes, JournalPaddingBytes: s.journalWriter.paddingBytes,
		JournalSyncsByTime: s.journalWriter.syncsByTime, JournalSyncTime: s.journalWriter.syncTime, JournalZeroedBytes: usage.ZeroedBytes, RemovalSteps: s.reclaimer.removalSteps.Load(),
		FileSyncs: s.io.syncs, FileBytes: s.io.writtenBytes, FilePaddingBytes: s.io.paddingBytes,
		Waited:       scheduled.Waited,
		SpilledBytes: s.reclaimer.spilledBytes, CopiedBytes: s.copier.copiedBytes, CheckedBytes: s.scrubber.checkedBytes,
	}
	return Stats{
		Counters:        counters,
		BudgetBytes:     scheduled.BudgetBytes,
		Replicas:        len(s.table.replicas),
		DamagedReplicas: len(s.table.damaged),
		RunningCopies:   s.copier.slots.Taken(),
		UsedBytes:       s.table.fileBytes + usage.Bytes + usage.RetainedBytes,
		JournalBytes:    usage.Bytes + usage.RetainedBytes,
		RetainedBytes:   usage.RetainedBytes,
		FreeBytes:       s.space.freeBytes,
		Failed:          s.health.hasFailed() || s.health.isHung(),
	}
}

func (n *Node) sendHeartbeats() {
	var refusal string // The last that was logged.
	var last stream.NodeReport
	pacer := n.config.pacer
	for {
		report := n.report()
		report.Rest = pacer.Promise(isCalm(last, report))
		last = report
		ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
		orders, err := stream.Heartbeat.Call(ctx, n.config.Leader, report)
		cancel()
		if err == nil {
			if n.obey(orders.Manager) == nil { // A superseded manager's answer teaches nothing.
				n.noteNodeList(orders.NodeList)
				n.reportedDisks.Store(&report.Disks)
				n.mayEmpty.Store(orders.MayEmpty)
			}
			refusal = ""
		} else if rpc.CodeOf(err) == rpc.Invalid && err.Error() != refusal {
			refusal = err.Error()
			n.config.Log.Error("the stream manager refuses this node", "reason", err)
		}
		if !pacer.Wait(n.ctx, err == nil) {
			return
		}
	}
}

// HasUnreportedDisks reports whether a disk has come, gone or failed since the last heartbeat that a manager took.
func (n *Node) HasUnreportedDisks() bool {
	reported := n.reportedDisks.Load()
	return reported != nil && !slices.EqualFunc(*reported, n.Disks(), sameHealth)
}

func sameHealth(a, b stream.DiskStatus) bool {
	return a.Failure == b.Failure && a.Hung == b.Hung && a.Opening == b.Opening && a.Unlisted == b.Unlisted
}

// isCalm reports whether nothing has changed between two reports, and nothing is likely to need the manager soon.
func isCalm(before, now stream.NodeReport) bool {
	const ampleBytes, trivialBytes = 1 << 30, 64 << 10
	growth := now.UsedBytes - before.UsedBytes
	return now.FreeBytes >= ampleBytes && max(growth, -growth) < trivialBytes && now.FetchedBytes == before.FetchedBytes &&
		len(now.Damaged)+len(now.Leaving) == 0 && now.Manager == before.Manager && slices.EqualFunc(before.Disks, now.Disks, sameHealth)
}

func (n *Node) relayReadPins(ids []stream.ExtentID) (rpc.None, error) {
	return stream.Hold.CallWithin(n.ctx, relayTimeout, n.config.Leader, ids)
}

func (n *Node) report() stream.NodeReport {
	stores := n.stores()
	report := stream.NodeReport{Node: n.config.Self, ProcessIncarnation: n.config.ProcessIncarnation, Failed: true, Disks: describe(stores)}
	for i, takesBlobs := range blobDisks(stores, report.Disks) {
		if !stores[i].hard {
			report.UsedBytes += report.Disks[i].UsedBytes
		}
		if takesBlobs {
			report.Failed, report.FreeBytes = false, report.FreeBytes+report.Disks[i].FreeBytes
		}
	}
	for _, s := range stores {
		report.FetchedBytes += s.copier.fetchedBytes.Load()
		s.table.mu.Lock()
		report.Manager = max(report.Manager, s.table.manager)
		report.Damaged = slices.AppendSeq(report.Damaged, maps.Keys(s.table.damaged))
		s.table.mu.Unlock()
		report.Leaving = append(report.Leaving, s.leavingReplicas()...)
	}
	report.Damaged, report.Leaving = firstReported(report.Damaged), firstReported(report.Leaving)
	return report
}

// firstReported bounds a heartbeat's list. The rest follow as the manager deals with these.
func firstReported(ids []stream.ExtentID) []stream.ExtentID {
	slices.Sort(ids)
	return ids[:min(len(ids), maxReportedReplicas)]
}

func (s *store) status() stream.DiskStatus {
	journalBytes := s.journal.Usage().Bytes
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	status := stream.DiskStatus{
		Name: s.name, Volume: s.volume, Opening: s.opening, Mendings: s.table.mendings, ScrubbedAt: s.scrubber.scrubbedAt.Load(),
		Unlisted: s.unlisted.Load(), UsedBytes: s.table.fileBytes + journalBytes, FreeBytes: max(0, s.space.freeBytes-s.limits.ReserveBytes),
		ForLogs: s.forLogs.Load(), Hard: s.hard,
	}
	if s.leaving.Load() {
		status.FreeBytes = 0
	}
	status.Failure, status.Hung = s.health.describe()
	return status
}

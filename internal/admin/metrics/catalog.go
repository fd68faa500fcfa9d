package metrics

import (
	"cmp"
	"slices"
	"strings"

	"strake/internal/admin"
	"strake/internal/admission"
	"strake/internal/clock"
	"strake/internal/coordinator"
	"strake/internal/partition/router"
	"strake/internal/partition/server"
	"strake/internal/stream/client"
	"strake/internal/stream/extent"
	"strake/internal/traffic"
)

func (s sink) node(h admin.Health) {
	s.gauge("node_info", "Names the node and its build.", 1, labels{"node": h.ID, "rack": h.Rack, "version": h.Version})
	s.gauge("node_ready", "Whether the node is ready for requests, as /readyz says.", oneIf(h.Ready()))
	if h.CertificateExpiry != 0 {
		s.gauge("certificate_expiry_timestamp_seconds", "When the first of the node's certificates expires.", float64(h.CertificateExpiry))
	}
	for kind, stats := range h.Traffic {
		s.service(labels{"service": string(kind)}, stats)
	}
}

func (s sink) clock(c *clock.Deadline) {
	s.counter("clock_jumped_seconds", "How far the deadline clock has jumped: once by the cluster's age, and then for pauses of this machine or jumps of another's clock.", c.Jumped().Seconds())
	s.gauge("clock_ejected", "Whether this machine's monotonic clock keeps jumping ahead, so that other nodes ignore it.", oneIf(c.Ejected()))
}

func (s sink) service(service labels, t traffic.Stats) {
	succeeded := t.Requests - t.Refused - t.Busy - t.Failed
	for outcome, n := range map[string]uint64{"ok": succeeded, "refused": t.Refused, "busy": t.Busy, "failed": t.Failed} {
		s.counter("requests", "Requests answered: refused is 4xx, busy is 503, and failed is any other 5xx.", float64(n), service, labels{"outcome": outcome})
	}
	s.counter("request_bytes", "Bytes of request bodies.", float64(t.BytesIn), service)
	s.counter("response_bytes", "Bytes of response bodies.", float64(t.BytesOut), service)
	s.histogram("request_duration_seconds", "From a request's headers to the start of its response.", &t, 1, service)
}

func (s sink) router(r router.Stats) {
	s.gauge("router_ranges", "Ranges in the front-end's map.", float64(r.Ranges))
	s.gauge("router_held_commands", "Commands that wait for credit, or for their range to be served.", float64(r.Held))
	s.counter("router_refused_commands", "Commands that were refused because their range had more waiting than it could serve in time.", float64(r.Refused))
	s.counter("router_resent_commands", "Attempts after a command's first.", float64(r.Resent))
	s.counter("router_owner_confirmed_reads", "Reads that took an extra round trip, because the replicas' stamps could not confirm them.", float64(r.OwnerConfirmed))
	s.counter("router_doubted_writes", "Attempts at writes that went unanswered, and were asked about.", float64(r.Doubted))
	s.counter("router_unresolved_writes", "Doubted writes whose outcome stayed unknown.", float64(r.Unresolved))
}

func (s sink) server(p server.Stats) {
	s.gauge("partition_ranges", "Ranges that this server owns.", float64(p.Ranges))
	s.gauge("partition_memory_budget_bytes", "The node's memory budget.", float64(p.MemoryBudgetBytes))
	s.gauge("partition_retained_log_bytes", "One copy of the logs that tables point into.", float64(p.RetainedLogBytes))
	s.gauge("partition_memtable_bytes", "Memory in memtables.", float64(p.MemtableBytes))
	s.gauge("partition_cache_bytes", "Memory in the block cache.", float64(p.CacheBytes))
	s.gauge("partition_most_runs", "Sorted runs of the range that has most.", float64(p.MostRuns))
	s.gauge("partition_runs", "Sorted runs of all ranges.", float64(p.Runs))
	s.gauge("partition_compaction_debt_bytes", "Bytes that the compactions which are due would merge.", float64(p.CompactionDebtBytes))
	for cause, bytes := range map[string]int64{"flush": p.FlushedBytes, "compaction": p.CompactedBytes, "blob": p.BlobBytes, "collection": p.CollectedBytes} {
		s.counter("partition_written_bytes", "Bytes of tables and blobs written, counting one copy.", float64(bytes), labels{"cause": cause})
	}
	s.counter("partition_commands", "Commands run.", float64(p.Commands))
	s.counter("partition_stalled_writes", "Writes turned away to wait for a flush.", float64(p.Stalled))
	s.counter("partition_waited_writes", "Writes that waited for a round trip to the log's replicas before they ran.", float64(p.WaitedWrites))
	s.counter("partition_checkpoints", "Checkpoints written.", float64(p.Checkpoints))
	s.counter("partition_compactions", "Compactions done.", float64(p.Compactions))
	s.counter("partition_collections", "Collections of garbage done.", float64(p.Collections))
}

func (s sink) streams(c client.Stats) {
	s.counter("stream_reads", "Reads asked of extent nodes.", float64(c.Reads))
	s.counter("stream_hedged_reads", "Reads that were slow, and so were also sent to another replica.", float64(c.HedgedReads))
	s.counter("stream_decoded_reads", "Pieces of coded extents that were computed from other fragments.", float64(c.DecodedReads))
	s.counter("stream_log_switches", "Times that a log gave up an extent because a replica failed.", float64(c.LogSwitches))
	s.counter("stream_hedged_appends", "Times that an append was slow, and so was also sent to another extent.", float64(c.HedgedAppends))
}

func (s sink) extents(e extent.Stats) {
	s.gauge("extent_replicas", "Replicas on this node.", float64(e.Replicas))
	s.gauge("extent_damaged_replicas", "Replicas that failed a checksum, and await replacement.", float64(e.DamagedReplicas))
	s.gauge("extent_running_copies", "Replicas being copied to this node.", float64(e.RunningCopies))
	s.gauge("extent_used_bytes", "Space in use on SSDs, the journal included.", float64(e.UsedBytes))
	s.gauge("extent_journal_bytes", "Space in use by the journal.", float64(e.JournalBytes))
	s.gauge("extent_journal_retained_bytes", "Space in journal segments that are kept for logs that tables point into.", float64(e.RetainedBytes))
	s.gauge("extent_free_bytes", "Space that is free on SSDs.", float64(e.FreeBytes))
	s.gauge("extent_hard_used_bytes", "Space in use on hard disks.", float64(e.HardUsedBytes))
	s.gauge("extent_hard_free_bytes", "Space that is free on hard disks.", float64(e.HardFreeBytes))
	s.gauge("extent_disk_failed", "Whether some disk has failed or is hung.", oneIf(e.Failed))
	s.counter("extent_appends", "Appends taken.", float64(e.Appends))
	s.counter("extent_appended_bytes", "Bytes appended.", float64(e.AppendedBytes))
	s.counter("extent_reads", "Reads served.", float64(e.Reads))
	s.counter("extent_read_bytes", "Bytes read.", float64(e.ReadBytes))
	s.counter("extent_journal_syncs", "Syncs of the journal.", float64(e.JournalSyncs))
	s.histogram("extent_journal_sync_seconds", "How long the journal's syncs took.", &traffic.Stats{Requests: uint64(e.JournalSyncs), Latency: e.JournalSyncsByTime, LatencySum: e.JournalSyncTime}, 1)
	s.counter("extent_journal_written_bytes", "Bytes written to the journal, with headers and padding.", float64(e.JournalWrittenBytes))
	s.counter("extent_journal_padding_bytes", "Bytes written to the journal to fill out each batch's last page.", float64(e.JournalPaddingBytes))
	s.counter("extent_journal_zeroed_bytes", "Bytes written to prepare new segments of the journal.", float64(e.JournalZeroedBytes))
	s.counter("extent_file_padding_bytes", "Bytes written to files only because they share a page with an append.", float64(e.FilePaddingBytes))
	s.gauge("extent_io_budget_bytes", "What the disks' schedulers let be in flight beside the journal.", float64(e.BudgetBytes))
	for _, class := range []admission.Class{admission.Command, admission.Bulk, admission.Flush, admission.Repair, admission.Compaction, admission.Scrub} {
		s.counter("extent_file_written_bytes", "Bytes written to files: appends, spills and copies.", float64(e.FileBytes[class]), labels{"class": class.String()})
		s.counter("extent_io_wait_seconds", "Time that work has waited for a disk's scheduler.", e.Waited[class].Seconds(), labels{"class": class.String()})
	}
	s.counter("extent_file_syncs", "Syncs of replicas' files.", float64(e.FileSyncs))
	s.counter("extent_removal_steps", "Steps in which deleted replicas and journal segments were freed, of up to 2 MiB each.", float64(e.RemovalSteps))
	s.counter("extent_spilled_bytes", "Bytes of logs moved from the journal to files.", float64(e.SpilledBytes))
	s.counter("extent_copied_bytes", "Bytes copied to this node, for repair or balance.", float64(e.CopiedBytes))
	s.counter("extent_checked_bytes", "Bytes read by the scrub and by strake verify.", float64(e.CheckedBytes))
}

func (s sink) coordinator(c coordinator.Condition) {
	s.gauge("coordinator_voting", "Whether the coordinator has caught up, votes, and knows of a leader.", oneIf(c.Voting))
	s.gauge("coordinator_leading", "Whether the coordinator runs the managers.", oneIf(c.Leading))
	s.gauge("coordinator_fit_to_lead", "Whether the coordinator stands by with the managers' state in memory, and is in no trouble.", oneIf(c.FitToLead()))
	s.gauge("coordinator_database_bytes", "The size of the coordinator's database file.", float64(c.Store.DatabaseBytes))
	s.gauge("coordinator_snapshot_bytes", "The size of the managers' state, at its last snapshot.", float64(c.Store.SnapshotBytes))
	s.gauge("coordinator_backlog_bytes", "The size of the changes that the next snapshot will fold in.", float64(c.Store.BacklogBytes))
	s.counter("coordinator_commits", "Transactions that the managers have committed.", float64(c.Store.Commits))
	s.counter("coordinator_written_bytes", "Bytes of changes that the managers have committed.", float64(c.Store.WrittenBytes))
}

func (s sink) cluster(c *admin.Status) {
	for _, code := range admin.CauseCodes() {
		present := slices.ContainsFunc(c.Verdict.Causes, func(cause admin.Cause) bool { return cause.Code == code })
		s.gauge("cluster_problem", "Whether the verdict has this cause.", oneIf(present), labels{"cause": code})
	}
	nodes := map[admin.NodeState]float64{admin.Up: 0, admin.Unready: 0, admin.Down: 0}
	for _, n := range c.Nodes {
		if !n.IsRemoved() {
			nodes[n.State]++
		}
	}
	for state, n := range nodes {
		s.gauge("cluster_nodes", "Nodes, but for those that have been removed.", n, labels{"state": string(state)})
	}
	s.gauge("cluster_ranges", "Ranges.", float64(len(c.Ranges)))
	s.gauge("cluster_extents", "Extents.", float64(c.Extents.Total))
	s.gauge("cluster_under_replicated_extents", "Extents with fewer than three good copies, or than all their fragments, on nodes that are up.", float64(c.Extents.UnderReplicated))
	s.gauge("cluster_lost_extents", "Extents with no good copy, nor fragments enough, on nodes that are up.", float64(c.Extents.Lost))
	s.gauge("cluster_stored_bytes", "Bytes in sealed extents, counting one copy of each.", float64(c.Extents.Bytes))
	s.gauge("cluster_coded_bytes", "Bytes in blob extents that have only fragments, counting one copy of each.", float64(c.Erasure.CodedBytes))
	s.gauge("cluster_replicated_blob_bytes", "Bytes in sealed blob extents that have replicas, counting one copy of each.", float64(c.Erasure.ReplicatedBytes))
	s.gauge("cluster_fragment_bytes", "What fragments take on the disks.", float64(c.Erasure.FragmentBytes))
	s.counter("cluster_failed_proofs", "Times, under this leader, that fragments had good checksums and the wrong content.", float64(c.Erasure.FailedProofs))
	s.gauge("cluster_free_bytes", "Free space on the nodes that are up.", float64(c.Space.FreeBytes))
	s.gauge("cluster_room_bytes", "What clients could still store.", float64(c.Space.FreeCapacityBytes))
	s.gauge("cluster_hard_room_bytes", "How much more of blobs could move to hard disks.", float64(cmp.Or(c.Space.HardDisks, new(admin.HardDisks)).RoomBytes))
	s.gauge("cluster_balance_left_bytes", "Bytes that have yet to move to the emptiest nodes.", float64(c.Space.BalanceBytesLeft))
	s.gauge("cluster_scrubbed_timestamp_seconds", "Every replica has been checked since then; 0 until that is so.", float64(max(0, c.Space.ScrubbedAt.Unix())))
	s.gauge("cluster_last_backup_timestamp_seconds", "When the last good backup began; 0 if there has been none.", float64(max(0, c.LastBackup.Began.Unix())))
	s.gauge("cluster_repair_left_bytes", "Bytes that repair has yet to copy.", float64(c.Repair.BytesLeft))
}

func (s sink) admission(all []admission.Stats) {
	for _, a := range all {
		whose := labels{"resource": a.Resource, "account": strings.ToValidUTF8(a.Tenant, "?"), "class": a.Class.String()}
		s.counter("admission_waited", "Work that was admitted after waiting its turn.", float64(a.Waited), whose)
		s.counter("admission_refused", "Work that was refused for overload.", float64(a.Refused), whose)
		s.counter("admission_wait_seconds", "Time that work spent waiting, whether it was then admitted or refused.", a.WaitTime.Seconds(), whose)
	}
}

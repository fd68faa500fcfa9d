package main

// mutation breaks one safety rule in one way.
type mutation struct {
	rule  int
	what  string
	edits []edit
}

// edit replaces text that must occur exactly once in a file under internal/.
type edit struct{ file, old, new string }

func one(file, old, new string) []edit { return []edit{{file, old, new}} }

var mutations = []mutation{
	{1, "two syncs acknowledge a record",
		one("stream/client/tally.go", "t.answers == stream.Replicas }", "t.answers == stream.Replicas-1 }")},
	{1, "a file is not synced",
		one("stream/extent/filecache.go", "err = handle.Sync()", "err = nil")},
	{1, "a directory is not synced",
		one("stream/extent/filecache.go", "durable := f.durable", "durable := true")},
	{1, "a failed sync is forgiven",
		one("stream/extent/file_append.go", "s.damageLocked(r, r.length, cause)", "")},
	{1, "replicas may share a rack", []edit{
		{"stream/manager/placement.go", "taken.has(n.Rack) || slices.Contains(tried, n)", "slices.Contains(chosen, n) || slices.Contains(tried, n)"},
		{"stream/manager/create.go", " && !seen.has(a.node.Rack)", ""},
	}},

	{2, "a fence does not stop appends",
		one("stream/extent/commands.go", "s.stopAppendsLocked(request.Extents)", "")},
	{2, "a fence does not outlast a restart",
		one("stream/extent/recover.go", "sealed: e.sealed, length: e.length,", "sealed: e.sealed, writable: !e.sealed, end: e.length, length: e.length,")},
	{2, "a takeover fences one extent, and not the spare",
		one("stream/manager/acquire.go", "open = describeAll(s.writing())", "open = describeAll(s.writing()); open = open[:min(1, len(open))]")},
	{2, "allocations and commits do not check the epoch",
		one("stream/manager/set.go", "case owner.Epoch < s.epoch:", "case false:")},
	{2, "requests do not check the epoch",
		one("partition/server/server.go", "r != nil && r.claim == claim", "r != nil")},

	{3, "reads are not guarded",
		one("stream/client/log_lease.go", "return leased\n", "return true\n")},
	{3, "an append's lease is not noted by the replica",
		one("stream/extent/append.go", "r.vouch(header.Acknowledged, header.Lease)", "r.vouch(header.Acknowledged, 0)")},
	{3, "a writer keeps its lease on an extent that it retires",
		one("stream/client/log_extents.go", "l.reviseLeaseLocked()", "")},
	{3, "a new owner serves while the old one's lease runs",
		one("stream/client/set.go", "if provisional {", "if false {")},
	{3, "a seal does not wait out the lease",
		one("stream/manager/fence.go", "wait.Sleep(ctx, time.Until(f.leasesEnd()))", "wait.Sleep(ctx, 0)")},
	{3, "reads see what is not durable",
		one("partition/server/tx.go", "t.r.tree.Durable(", "t.r.tree.Latest(")},
	{3, "a refusal does not wait for what it saw",
		one("partition/server/commit.go", "if tx.seen <= r.durable {", "if true {")},

	{4, "one restarted replica decides",
		one("stream/manager/sealrule.go", "case restarted >= 2:", "case restarted >= 1:")},
	{4, "a restarted replica counts as continuous",
		one("stream/extent/replica.go", "case r.continuous:", "case true:")},
	{4, "missing means empty",
		one("stream/manager/sealrule.go", "case stream.Continuous:", "case stream.Continuous, stream.Missing:")},
	{4, "a restarted node does not wait out its leases",
		one("stream/extent/commands.go", "s.started.Add(stream.MaxLease)", "s.started")},

	{5, "a doubtful tail is served at once",
		one("stream/client/log_open.go", "l.continueAfter(r, doubtful)", "l.continueAfter(r, doubtful[:0])")},
	{5, "a lost tail is never given up",
		one("stream/manager/forfeit.go", "return e.doubtful && ", "return false && ")},

	{6, "replay applies a resent record twice",
		one("stream/client/log_replay.go", "sequence > after {", "sequence > 0 {")},
	{6, "a hedge skips the records that are in flight to another extent",
		one("stream/client/log_send.go", "l.batches[i].last > e.sentThrough", "l.batches[i].flights == 0 || i == len(l.batches)-1 && l.batches[i].last > e.sentThrough")},
	{6, "a logged write is reported as not applied",
		one("partition/server/close.go", `rpc.Errorf(rpc.Unknown, "%v", r.notOwner())`, "r.notOwner()")},
	{6, "a write of unknown outcome is sent again",
		one("partition/router/router.go", "return effect == partition.Reads", "return true")},

	{7, "a bare majority of restarted coordinators decides",
		one("coordinator/etcd/decide.go", "case len(c.absent) > mayBeAbsent:", "case false:")},

	{8, "etcd takes a deposed manager's changes",
		one("coordinator/etcd/guard.go", "Compare: []*pb.Compare{unchanged},", "")},
	{8, "the stream manager answers before it syncs",
		one("stream/manager/manager.go", "syncErr := m.term.Sync(ctx); syncErr != nil", "syncErr := ctx.Err(); syncErr != nil")},
	{8, "extent nodes obey a deposed manager",
		one("stream/extent/commands.go", "if manager < s.manager {", "if false {")},
	{8, "partition servers obey a deposed manager",
		one("partition/server/orders.go", "if manager < s.manager {", "if false {")},
	{8, "a split is two transactions",
		one("stream/manager/relink.go", "ops := slices.Clone(also)", "m.term.Submit(also...); var ops []coordinator.Op")},

	{9, "the children of a split count as one listing",
		one("stream/manager/relink.go", "e.listings += int32(len(to))", "e.listings += int32(min(1, len(to)))")},
	{9, "a blob extent goes while it is being read",
		one("stream/manager/garbage.go", "if e.kind == stream.Blobs {", "if false {")},
	{9, "a write may refer to a collected extent",
		one("partition/collector/watch.go", "if !c.config.Set.Lists(id) {", "if false {")},
	{9, "the collector overlooks writes since its snapshot",
		one("partition/collector/watch.go", "w.referenced[id] = true", "")},
	{9, "the collector believes deletes that are not durable",
		one("partition/collector/census.go", `c.config.Rows.Run("barrier", nil, func(tx partition.Tx) error { tx.Lock(); return nil })`, "nil")},

	{10, "checksums are not checked",
		one("stream/block.go", "binary.LittleEndian.Uint32(stored) != crc32.Checksum(stored[lengthAt:end], castagnoli)^r.At.mask()", "false")},
	{10, "a bad replica is not replaced",
		one("stream/manager/extent.go", "e.broken[slot] = true", "")},

	{11, "a new owner forgets the checkpoint's time",
		one("partition/server/open.go", "r.clock.Store(uint64(inherited.Clock))", "")},
	{11, "a new owner forgets the log's time",
		one("partition/server/open.go", "r.clock.Store(max(r.clock.Load(), uint64(record.at)))", "")},
	{11, "a range opens on an unchecked clock",
		one("partition/server/open.go", "!wait.For(r.ctx, r.server.clock.checked)", "false && !wait.For(r.ctx, r.server.clock.checked)")},

	{12, "a new owner forgets the floors",
		one("partition/server/formats.go", "range part.Floors {", "range floors(nil) {")},
	{12, "a delete reaches only the first range",
		one("object/catalog/catalog.go", "left.Start = end", "left.Start = end[:0]")},

	{13, "a server takes any number of requests",
		one("partition/scheduler/scheduler.go", "if !t.pool.TryAcquire(t.work) {", "if !t.pool.TryAcquire(t.work) && t.work.Cost > maxPoolBytes {")},
	{13, "work is served in order of arrival",
		one("admission/queue.go", "parent := &q.root\n", "parent := &q.root\n\twork.Tenant, work.Group, work.Flow = \"\", 0, 0\n")},
	{13, "a log that is refused takes new extents without a pause",
		one("stream/client/log_extents.go", "l.wants.failedExtents++", "")},
	{13, "a request may be held past the promised time",
		one("partition/router/router.go", "requestTimeout = 7 * time.Second", "requestTimeout = 30 * time.Second")},

	{15, "a block's checksum does not cover its position",
		one("stream/block.go", "return uint32(uint64(p.Extent)*0x9e3779b97f4a7c15>>32) + uint32(p.Offset)", "return 0")},
	{15, "a journal batch is believed at any offset",
		one("stream/extent/journal/batch.go", "stamp + uint64(offset)*0x9e3779b97f4a7c15", "stamp")},
	{15, "a hung disk is not reported",
		one("stream/extent/health.go", "s.hung = hung", "")},
	{15, "files that were removed under a node are not missed",
		one("stream/extent/store.go", "s.running.Go(s.probe)", "")},

	{15, "a coordinator's database may lack records",
		one("coordinator/etcd/database.go", "return live[key] })", "return true })")},
	{15, "a coordinator's database may lack its last changes",
		one("coordinator/etcd/database.go", "g.Sequence < least ||", "least < 0 ||")},
	{15, "a coordinator whose store has parted from the others' goes on",
		one("coordinator/etcd/store.go", "refused.Sequence > g.Sequence {", "false {")},

	{16, "a replica without a record is garbage",
		one("stream/manager/inventory.go", "e == nil && (m.deleted.has(id) ||", "e == nil && (true ||")},
	{16, "an extent that no set is known to list is garbage",
		one("stream/manager/inventory.go", "if e.unclaimed() {", "if e.unclaimed() { m.condemn(e)")},
	{16, "a deletion leaves no record",
		one("stream/manager/garbage.go", "append(m.deleted.add(e.id), e.op())...", "e.op()")},

	{17, "heartbeats alone keep an owner",
		one("partition/manager/servers.go", "s.presence = liveness.Down", "")},
	{17, "probes are always small",
		one("health/probe.go", "bytes = paddingBytes", "bytes = 0")},
	{17, "one rack can condemn a node",
		one("health/evidence.go", "minAccusingRacks = 2", "minAccusingRacks = 1")},
	{17, "a front-end needs the accounts' range",
		one("frontend/auth/directory.go", "d.confirm(ctx)", "")},
	{12, "accounts are confirmed though they have changed",
		one("frontend/auth/directory.go", "highest == old.snapshot.Version", "highest >= old.snapshot.Version")},
}

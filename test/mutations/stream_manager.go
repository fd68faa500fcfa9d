package main

// streamManagerMutations break the stream manager.
var streamManagerMutations = []mutation{
	{18, "a new node joins before any member has stored a list that names it",
		one("stream/manager/joining.go", "return synced < neededRacks(withMembers, up, n.waitWaived)", "return synced < 0*neededRacks(withMembers, up, n.waitWaived)")},
	{2, "a recovery does not wait for the nodes that it has forgotten",
		one("stream/manager/recovery.go", "needed = !n.listRead &&", "needed = false &&")},

	{1, "replicas may share a rack", []edit{
		{"stream/manager/placement.go", "taken.has(n.Rack) || slices.Contains(tried, n)", "slices.Contains(chosen, n) || slices.Contains(tried, n)"},
		{"stream/manager/create.go", " && !seen.has(a.node.Rack)", ""},
	}},

	{2, "a takeover fences one extent, and not the spare",
		one("stream/manager/acquire.go", "m.sealer.fence(ctx, open), nil", "m.sealer.fence(ctx, open[:min(1, len(open))]), nil")},
	{2, "allocations and commits do not check the epoch",
		one("stream/manager/set.go", "case owner.Epoch < s.epoch:", "case false:")},

	{4, "one restarted replica decides",
		one("stream/manager/sealrule.go", "case restarted >= 2:", "case restarted >= 1:")},
	{4, "a machine that was rolled back with its memory decides a seal",
		one("stream/manager/sealrule.go", "if len(intact) > 1 {", "if len(intact) > stream.Replicas {")},
	{4, "missing means empty",
		one("stream/manager/sealrule.go", "case stream.Continuous:", "case stream.Continuous, stream.Missing:")},

	{5, "a lost tail is never given up",
		one("stream/manager/truncate_tail.go", "if !e.unconfirmed {", "if true {")},

	{8, "the stream manager answers before it syncs", []edit{
		{"stream/manager/leadership.go", "return l.term.Sync(ctx)", "return ctx.Err()"},
		{"stream/manager/allocate.go", "err = m.outwaitMirror(ctx)", "err = ctx.Err()"},
		{"stream/manager/acquire.go", "m.mirrorSeals(ctx, owner)", "ctx.Err()"},
		{"stream/manager/handover.go", "err = m.mirrorTakeover(ctx, state.FirstLog != 0)", "err = ctx.Err()"},
	}},
	{2, "under a slow leader, a move's new owner neither asks the old one to yield nor fences it",
		one("partition/server/open.go", "case before == nil:", "case true:")},
	{8, "an owner is given a log that the mirror lacks",
		one("stream/manager/handover.go", "return m.term.Sync(ctx)", "return m.mirror.Term.Sync(ctx)")},
	{8, "a split is two transactions",
		one("stream/manager/handover.go", "ops = append(ops, h.Also...)", "m.term.Submit(h.Also...)")},

	{9, "the children of a split count as one listing",
		one("stream/manager/relink.go", "e.listings += int32(len(to))", "e.listings += int32(min(1, len(to)))")},
	{9, "a blob extent goes while it is being read",
		one("stream/manager/garbage.go", "if e.kind == stream.Blobs {", "if false {")},

	{10, "a bad replica is not replaced",
		one("stream/manager/assessor.go", "e.broken[slot] = true", "")},

	{16, "a replica without a record is garbage",
		one("stream/manager/reconcile.go", "e == nil && (rc.meta.deleted.has(id) ||", "e == nil && (true ||")},
	{16, "an extent that no set is known to list is garbage", []edit{
		{"stream/manager/reconcile.go", "if e.lacksListing() {", "if e.lacksListing() { rc.collector.condemn(e)"},
		{"stream/manager/settle.go", "type reconciler struct {", "type reconciler struct { collector *collector"},
		{"stream/manager/manager.go", "m.reconciler = &reconciler{", "m.reconciler = &reconciler{ collector: m.collector,"},
	}},
	{16, "a deletion leaves no record",
		one("stream/manager/garbage.go", "append(gc.meta.deleted.add(e.id), e.op())...", "e.op()")},
	{16, "an owner is told of seals that the nodes could not rebuild",
		one("stream/manager/acquire.go", "m.mirrorSeals(ctx, owner)", "m.mirror.Term.Sync(ctx)")},
}

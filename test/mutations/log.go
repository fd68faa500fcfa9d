package main

// logMutations break the log client.
var logMutations = []mutation{
	{1, "two syncs acknowledge a record",
		one("stream/client/tally.go", "t.answers == stream.Replicas }", "t.answers == stream.Replicas-1 }")},

	{3, "reads are not guarded",
		one("stream/client/log_confirm.go", "case c.search.confirmed.Load():", "case true:")},
	{3, "two replicas confirm a read",
		one("stream/client/log_confirm.go", "l.set.client.confirmTime.note(now - p.sentAt)", "c.confirmed.Store(true)")},
	{3, "an owner does not check its own node's stamp",
		one("stream/client/log_stamps.go", "case localStamp(r.peer) != known[i]:", "case localStamp(r.peer) == 0:")},
	{3, "a read is accepted whatever the stamps",
		one("stream/stamps/read.go", "case r.proof != proof || ", "case ")},
	{3, "a read shares a call that has already left",
		one("rpc/outbox.go", "o.taken.Add(1)", "")},

	{5, "a doubtful tail is served at once",
		one("stream/client/log_open.go", "l.continueAfter(r, unconfirmed)", "l.continueAfter(r, unconfirmed[:0])")},

	{6, "replay applies a resent record twice",
		one("stream/client/log_replay.go", "sequence > after {", "sequence > 0 {")},
	{6, "a hedge skips the records that are in flight to another extent",
		one("stream/client/log_send.go", "l.batches[i].last > e.sentThrough", "l.batches[i].flights == 0 || i == len(l.batches)-1 && l.batches[i].last > e.sentThrough")},

	{10, "a read from the node's own replica ignores a bad checksum",
		one("stream/client/read_cached.go", "if err != nil { // Read will report the damage.", "if err != nil && false {")},

	{14, "a read is accepted though a replica's clock shows that its owner was paused",
		one("stream/stamps/read.go", " || r.clock > ranAt+JumpTolerance:", ":")},
	{14, "frames do not move the deadline clock",
		one("rpc/clock.go", "e.clock.Observe(f.clock)", "")},
	{14, "a write does not age by the deadline clock's jumps",
		one("partition/router/age.go", "return max(jumped, r.pauses", "return max(0*jumped, r.pauses")},
	{14, "the margin does not grow with the replicas' round trip",
		one("partition/router/clock.go", "unseenPause + report.ReplicaRoundTrip", "unseenPause")},
	{14, "a read is answered though a pause may have ended its signature",
		one("partition/router/router.go", "lapsed != nil {", "lapsed != nil && false {")},

	{17, "one slow replica holds up all of a server's logs",
		one("stream/client/log_rounds.go", "maxRoundWait = 300 * time.Microsecond", "maxRoundWait = time.Second")},
	{17, "a clock that keeps jumping ahead is still sent to other nodes",
		one("health/clock.go", "deadlines.Eject(watch.Ejected())", "")},
	{14, "an owner that was paused tells front-ends its old time as certain",
		one("partition/server/tx.go", "cluster.Uncertainty + missed", "cluster.Uncertainty + 0*missed")},
	{14, "a program that hears no clocks reads by stamps",
		one("partition/router/stamps.go", " || !r.config.Endpoint.IsNode()", "")},
	{14, "an ejected clock misses a pause that is shorter than its lead",
		one("clock/ejection.go", "return heard + e.lead", "return heard")},
	{14, "an owner whose clock is ejected leaves its reads to the stamps",
		one("partition/server/confirm.go", " && !r.server.deadlines.Ejected()", "")},

	{13, "a log that is refused takes new extents without a pause",
		one("stream/client/log_extents.go", "l.wants.failedExtents++", "")},
}

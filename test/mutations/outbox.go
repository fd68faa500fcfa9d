package main

// outboxMutations break the outbox, and the delivery of blob events.
var outboxMutations = []mutation{
	{3, "the pump does not wait until entries are durable",
		one("partition/server/outbox/pump.go", "p.AwaitDurable()", "p.Ctx.Err()")},

	{8, "a checkpoint forgets where outbox entries lie",
		one("partition/server/commit_checkpoint.go", "next.Outbox = p.outbox.InTables()", "")},

	{8, "a merge keeps the outbox of only one half",
		one("partition/server/records/records.go", "append(merged.Outbox, part.Outbox...)", "part.Outbox")},

	{8, "a replay does not notice outbox entries",
		one("partition/server/records/records.go", " TouchesOutbox: true,", "")},

	{16, "the pump deletes entries that were not delivered",
		one("partition/server/outbox/pump.go", "p.remove(batch.entries[:delivered])", "p.remove(batch.entries)")},

	{16, "a deleted container takes its undelivered events with it", []edit{
		{"object/events/events.go", "\npackage events\n", "\npackage events\n"}, // Its tests are the ones to run.
		{"object/catalog/min_versions.go", "e.discard && tx.HasEntries(", "false && tx.HasEntries("},
	}},

	{6, "a spool takes a change twice",
		one("object/events/spool.go", "} else if seen {", "} else if seen && false {")},

	{6, "a spool takes a paused owner's change from below its horizon",
		one("object/events/spool.go", "< horizon && !checked {", "< horizon && !checked && false {")},
	{16, "a spool drops a change that has been restored below its horizon",
		one("object/events/repeats.go", "} else if !r.Bool() {", "} else if !r.Bool() || true {")},

	{6, "a second publisher replaces a file of the change feed",
		one("object/events/feed.go", `int64(through), blob.Conditions{IfNoneMatch: "*"})`, "int64(through), blob.Conditions{})")},
}

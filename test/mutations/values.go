package main

// valueMutations break the keeping of values in the log.
var valueMutations = []mutation{
	{9, "a checkpoint drops a log that tables point into",
		one("partition/server/maintenance/tables.go", "slices.Contains(checkpoint.Tables, table) || slices.Contains(checkpoint.Pinned, table) {", "table == 0 {")},
	{9, "a retained log goes with its owner's release",
		one("stream/manager/commit.go", "e.kind = stream.Rows", "")},
	{9, "a tree does not list the logs that it points into",
		one("partition/lsm/view.go", "ids = append(ids, use.id)", "_ = use")},
	{9, "a backup leaves out the logs that tables point into",
		one("partition/lsm/manifest.go", "tables = append(tables, TableInfo{ID: use.id, Bytes: use.bytes})", "_ = use")},
	{9, "a retained segment is discarded while a log needs it",
		one("stream/extent/retain.go", "{ return len(use.pieces[s.Number]) > 0 })", "{ return len(use.pieces[s.Number]) > 1 })")},

	{1, "a restart forgets the retained segments",
		one("stream/extent/recover.go", "c.entries[id].addRetained(c.retained[id])", "")},
	{1, "a retained segment is discarded before the notes that free it are durable",
		one("stream/extent/retain.go", "if !worthwhile || c.writer.flush() != nil {", "if !worthwhile || len(unneeded) == 0 && c.writer.flush() != nil {")},

	{1, "a run keeps its filter when a compaction adds rows to it",
		one("partition/lsm/run.go", "r.filter = sstable.Filter{}", "")},

	{10, "a pointer is followed without checking the key",
		one("partition/lsm/value_read.go", "w.Kind == KindPut && bytes.Equal(w.Key, v.key)", "w.Kind == KindPut")},

	{15, "a retained segment that has vanished is not missed",
		one("stream/extent/file_check.go", "s.table.distrustLocked(r, pieces[0].offset, err)", "_ = pieces")},
}

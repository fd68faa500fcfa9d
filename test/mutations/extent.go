package main

// extentMutations break extent nodes and the block format.
var extentMutations = []mutation{
	{1, "a file is not synced",
		one("stream/extent/filecache.go", "err = handle.Sync()", "err = nil")},
	{1, "the end of a copy is not synced",
		one("stream/extent/copy_writer.go", "w.offset == w.length || ", "")},
	{1, "a directory is not synced",
		one("stream/extent/filecache.go", "durable := f.durable", "durable := true")},
	{1, "the name of a copy is not synced before the file that it replaces is removed",
		one("stream/extent/copy.go", "return c.fs.SyncDir(filesDir)", "return nil")},
	{1, "a start prefers the file that a copy was replacing",
		one("stream/extent/recover.go", "return a.generation > b.generation", "return a.generation < b.generation")},
	{1, "a removed segment is cut short before the loss of its name is synced",
		one("stream/extent/journal/remove.go", "err = j.syncNames()", "")},
	{1, "a failed sync is forgiven",
		one("stream/extent/file_writer.go", "w.table.damageLocked(r, r.length, cause)", "")},

	{2, "a fence does not stop appends",
		one("stream/extent/commands.go", "s.table.stopAppendsLocked(request.Extents)", "")},
	{2, "a fence does not outlast a restart",
		one("stream/extent/recover.go", "sealed: e.sealed, length: e.length,", "sealed: e.sealed, writable: !e.sealed, end: e.length, length: e.length,")},

	{3, "a fence draws no stamp",
		one("stream/extent/commands.go", "s.node.stamp.draw()", "")},
	{3, "an inventory draws no stamp",
		one("stream/extent/dispatch.go", "n.config.stamp.draw()", "")},

	{4, "a restarted replica counts as continuous",
		one("stream/extent/replica.go", "case r.continuous:", "case true:")},
	{4, "a restarted node has its old stamp",
		one("stream/extent/stamp.go", "s := new(stamp)\n\ts.draw()", "s := new(stamp)\n\ts.encoded.Store(new(stamps.Stamp(1).AppendTo(nil)))")},

	{8, "extent nodes obey a deposed manager",
		one("stream/extent/commands.go", "if manager < s.table.manager {", "if false {")},

	{10, "checksums are not checked",
		one("stream/block.go", "binary.LittleEndian.Uint32(stored) != r.At.checksum(stored[:end])", "false")},

	{13, "removed segments keep their space on a disk that is short of it",
		one("stream/extent/journal/remove.go", "j.nameless[kept].size <= room", "room != 1")},

	{15, "a block's checksum does not cover its position",
		one("stream/block.go", "return uint32(uint64(p.Extent)*0x9e3779b97f4a7c15>>32) + uint32(p.Offset)", "return 0")},
	{15, "a journal batch is believed at any offset",
		one("stream/extent/journal/batch.go", "stamp + uint64(offset)*0x9e3779b97f4a7c15", "stamp")},
	{15, "a sealed file that is shorter than its name says is trusted",
		one("stream/extent/recover.go", "case f.size < r.length:", "case false:")},
	{15, "a hung disk is not reported",
		one("stream/extent/health.go", "h.hung = hung", "")},
	{15, "files that were removed under a node are not missed",
		one("stream/extent/store.go", "s.life.running.Go(s.probe)", "")},

	{20, "a want of descriptors counts as damage",
		one("stream/extent/filecache.go", "err == nil || disk.IsShortage(err) {", "err == nil {")},
}

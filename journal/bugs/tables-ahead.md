# tables-ahead: a root's tables could be ahead of its position in the log

## How it showed

By reading, and then in the package's test: a compaction that ended during a flush committed a root with the flush's tables, and with the position from before that flush.

That does no harm while the log is whole. But suppose that the owner dies before its next commit, and that a forced seal then cuts the log short, or `strake range reopen` gives it up at a gap.
The records that are left are replayed over later tables, so some rows go back and others do not, where the range should go back to one instant. The test shows the root. The mixture follows by reading, and was not played.

## Cause

A flush put its tables in the tree, measured other tables, which may read from disks, and only then noted how far it had got. A commit also read the position and the tables at different moments.

## Fix

A flush does both in one step, under a lock with which a commit reads both.

## Tests

`TestARootCommittedAmidAFlushHasNoTablesAheadOfItsLog`.

## Cost

None.

## Tried and failed

Nothing.

## Attempts to break it

By reading: every freeze and flush has the range's turn, so the position that is noted is that of the memtables installed. A compaction sees no memtable.
So a compaction's commit drops only log extents that its own root covers, and the locks are always taken in one order. Nothing broke.

# half-restored: a backup held a part of a table that was being restored

## How it showed

A table was restored into a cluster while that was being backed up. The backup was complete and sound, and had the table with 2,048 of its 2,500 entities.
A load can also stop within a partition, or between the rows of one blob.

## Cause

A backup read the names only after its snapshots. A restore that was loading when those were taken could publish its table before the names were read.

## Fix

A backup reads the names before its snapshots too, and keeps only the generations that it saw both times.

## Tests

`TestABackupLeavesOutATableWhoseRestoreEndsDuringIt`, in `test/backup`.

## Cost

A backup reads the accounts and their names twice. A table or a container that a client makes during the snapshots is left out, where it might have been empty.

## Tried and failed

Nothing.

## Attempts to break it

By reading, and nothing broke. A name keeps its generation through a soft delete and its undoing, and an account that no front-end names at one reading is still found by its rows. So only a name that changes during the backup can be left out.

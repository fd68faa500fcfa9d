# restored-rename-keeps-both: a rename that was finished after a restore left files under both names

## How it showed

A rename that was unfinished in a backup is promised to be finished after a restore. An independent test of the fix for [restored-half-rename](restored-half-rename.md) killed the front-end of a rename of 1,500 files, and then made a backup, during which nothing moved. The cluster finished its own rename, and the container was restored with `--as`.

At f3ff9bbe all 27 files that had both names kept them, in two runs of two. So did all 10 after a whole restore into a cluster whose calendar had been moved by an hour. The control restores the container under its own name, and all 17 lost their old one.

## Cause

`Movable.DeliveryTo`, in `internal/object/blob/move.go`, digests both containers' names and the source's properties, which include `modifiedOffset`. `--as` changes the first, and `ShiftTimers` the second. Whoever finishes the rename then takes each copy for a client's later write, spares both, and drops the record. By reading, `resumeFile` does the same to a file's rename.

## Fix

From format 8 on, the digest leaves out run times, and the containers' names. A rename also knows the earlier form, so it can be finished after an upgrade.

## Tests

`TestADeliveryOutlastsAnUpgradeAndARestore` and `TestARenameIsFinishedInARestoredCopyOfItsContainerToo`.

## Cost

Each file that is moved is digested twice. For one that was copied before format 8, see [older-copy-keeps-both](older-copy-keeps-both.md).

## Attempts to break it

The attempt at [restored-copy-half-renamed](restored-copy-half-renamed.md#attempts-to-break-it) left no file under both names.

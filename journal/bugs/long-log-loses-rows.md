# long-log-loses-rows: rows that were logged after the first 2 GiB of an extent became unreadable

## How it showed

An independent test of the core paused the coordinators while one range logged over 2 GiB. After the next flush, the later rows got 503 for good, and the status said that all was well.

## Cause

A log cannot roll without a leader. The flush left large values in that one extent, and stored their offsets. The reader called any offset beyond 31 bits corrupt. An extent of over 4 GiB, or with over 2^24 such values, would have made the checkpoint unreadable, and wrapped the offsets of the values in memory. Nothing told the status of a read that met corruption.

## Fix

A flush copies the values out of any extent that is beyond those limits. The readers of pointers and manifests take any place within the extent, so the rows that were unreadable come back.

The other limits of readers were compared with their writers.

| Reader's limit | Writer |
| --- | --- |
| A table has at most 4 GiB, and is read in pieces of 4 MiB. | A table ends at 16 MiB and one row. Larger blocks take several reads. |
| An append has at most 16 MiB. | Only puts were bounded. A command now fails if its record, with its deletes, entries and reply, would pass 15 MiB. |
| A checkpoint travels in one call of 32 MiB. | A range refuses rows at 6 MiB of tables, and writes wait once discards have added as much again. |
| A CBOR map has at most 2^22 entries. | A checkpoint has a few minimum versions for each of 10,000 accounts. |

A range whose read meets corruption reports it in its server's heartbeats, and the verdict is `rows-unreadable` until the owner has read all its rows. A new owner knows only once it meets them itself.

## Tests

`TestRowsOutliveALogOfAnyLength`, `TestRowsThatFormat7LeftFarIntoALogAreReadAndGathered`, `TestEveryPointerAndManifestThatWasWrittenIsRead` and `TestRowsOfEverySizeThatACommandMayWriteAreRead` in `internal/partition/lsm`. `TestARecordThatTheLogCouldNotCarryIsRefused`, `TestEveryRecordThatWasAcknowledgedIsRead`, `TestEveryCheckpointThatWasWrittenIsRead` and `TestARangeIsReportedForAsLongAsItHasUnreadableRows` in `internal/partition/server`.

## Cost

The flush after such an outage writes the values once more. Heartbeats have a new field, which is sent from format 8.

## Attempts to break it

An independent test at 6291365c could not set the case up, for want of 10 GB of disk.

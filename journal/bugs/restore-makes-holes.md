# restore-makes-holes: a restored blob had zeros in place of its blocks

## How it showed

An independent test of the operator's tools restored a backup after the time of a soft-deleted version was up. The restore succeeded, and the live blob, which shared that version's segments, was served with its ETag and with many blocks of zeros.

## Cause

A restore writes a blob's rows in key order, in many commands. The collector expired the version before the rows that name its sharers had come, and so removed the segments. An expired stage, transfer or upload likewise acted on a part of its rows. A read then took the missing segments for zeros.

## Fix

A command that loads a row which can expire also marks its blob with the restore's scope. Nothing of a marked blob expires until that restore has raised its fence, so a repeated or a stalled load is covered too. A mark counts only in a range that has itself seen the restore begin, so one that a backup or a second site has copied holds nothing up.

A gap in a block blob or an append blob, and a missing last segment of any blob, is now an error for reads, copies, snapshots, renames and packing.

## Tests

`TestNothingOfABlobExpiresUntilItsLoadHasEnded` and `TestAMissingSegmentIsNeverTakenForZeros`.

## Cost

A restore writes one more row for each blob that has something to expire. What was due goes up to 15 minutes after the restore. A read sums the lengths of its pieces. The mark is stored as an upload, so no format changes.

## Attempts to break it

**Broke:** At 32f2cb33, an independent test on real processes restored into ranges whose owners still ran 4ec3250f: [old-owner-makes-holes](old-owner-makes-holes.md).
The fix held in five runs at e58a640f and 32f2cb33, in which the restore of such a blob at a primary was interrupted, and resumed after a failover and back. In some of them the load may have ended before the failover. A build with added logging showed that the other site does expire the version meanwhile, and the blob was right after that too.

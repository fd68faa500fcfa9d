# prune-drops-lost-bytes: `prune --keep` removed the last backup that had a blob's lost bytes

## How it showed

A review of the fix for [verify-ignores-lost-bytes](verify-ignores-lost-bytes.md) found it by reading. In the test, `--keep 1` removed both whole backups, and left one that lacked half a blob.

## Cause

A later backup stood in for an earlier one if its files were sound. Only its rows show that bytes are lost, and `prune` read none.

## Fix

It now stands in only if the earlier one has each of its losses too. A loss is known by its blob, its extent and that extent's length, so backups with the same loss replace each other. `prune` names the backup that stays.

Pieces that a restore has marked as lost have no extent. At first all those of one blob counted as one loss, so a second was missed if a later restore gave the container the same generation, as it can once a catalog has been put back.
Each is now known by its place in the blob, and by the time at which that content was written.

## Tests

`TestAPruneLeavesTheLastBackupFromBeforeEachLoss`, `TestAPruneTellsApartTheLossesThatRestoresHaveMarkedInOneBlob` and `TestAGapIsFoundExactlyWhereASpanWasLost`.

## Cost

A prune that removes a backup reads a later one's rows of blobs, and those of both if there is a loss. That has not been timed. A backup also stays if it never had the blob, or if a blob with lost bytes gets another name.

## Attempts to break it

**Held:** At e58a640f, in one run of an independent test on real processes, a forced seal cut the bytes that a page blob's snapshot shared with a copy in another container. There were two whole backups, from before those bytes were written, and three with the loss. `--keep 2` and then `--keep 1` left the later whole one and named it, and it restored. An earlier run damaged bytes that had already been backed up. That ended in `extents-lost`, so it did not set the case up.

**Held:** In one run of an independent test on real processes at 2b0e7ce8, a page blob with pages that a restore had marked as lost took further writes. Its later backup replaced the earlier. After a second loss in that blob, and again after both had been restored in place, `--keep 1` left and named the last backup from before it. The case of a container that gets the same generation twice was not set up.
A first run stopped because Snapshot Blob gets 500 for a restored blob with lost bytes. So do Get Page Ranges and Get Block List, though all three succeed before the restore.

# lost-bytes-refuse-upload: an upload in blocks cannot replace a restored blob that has lost bytes

## How it showed

A restored blob's lost bytes fail to read "until they are replaced". Of the changes, only those that copy the blob may fail (`docs/reference/backups.md`).

An independent test on real processes lost two disks of three, with a bad block on the third, and forced the seals. It backed the cluster up, restored it, and uploaded the damaged blob again. Put Block got 201, and Put Block List got 500, though it named only an uncommitted block. That was so in 2 runs of 2 at 5633e1b8. The control uploads to the cluster that lost the bytes, and passed 2 runs of 2. Clients upload large blobs in this way.

In one more run a list of new blocks that were named as `Latest` got 500 too. Put Blob and Delete Blob succeeded, with soft delete and with versioning. Snapshot Blob and Get Block List got 500, as [documented](lost-pages-fail-listing.md).

## Cause

`putBlockList`, in `internal/object/blob/blocklist.go`, always reads the committed blocks of the blob that it replaces. That fails with `errIncomplete` once a restore has dropped some pieces.

## Fix

Two options were weighed.

- **Read the committed blocks only if the list names one.** Most SDKs name every block as `Latest`, so this needs a second rule. It also leaves Snapshot Blob, Get Block List and renames failing.
- **Keep a mark for each lost piece, with its block's ID,** as a restore already did for pages. This was chosen. Only the command that reads checks for marks.

The marks need no new format. Release 0.8.0 takes one for a piece of an empty span, whose read fails.

Rows from earlier restores have gaps. A list of blocks reads them as marks of a second kind, which says that the IDs are gone too. The first plan was to treat them like the others.
That would have been a wrong answer: a piece without an ID belongs to the block before it, so that block would have been listed, and committed, with its lost neighbours' length.
So Put Block List does not know the block before a gap by its own ID. For Get Block List there were four options.

| option | verdict |
| --- | --- |
| Fail with 500. | This was the first fix. A client cannot even learn which blocks are sound. |
| List only the sound blocks. | A client that adds a block to that list would commit a shorter blob, silently. |
| List the block before the gap with the length that is left, and the gap as another. | That block may have lost its end, and its client would commit it short. |
| List both as one block, with their whole length and an ID that stands in. | This was chosen. The sizes add up to the blob's, and a commit of that list keeps every byte in its place, with the lost ones still failing. |

The ID is `lost-`, the time of the content and the offset. It is stored with the first commit, so that the client's list stays valid. It has 38 bytes whatever the others have, since one as short as theirs could be a lost or a staged block's.

Snapshots and renames carry the marks, for append blobs too. We first refused that, because a gap cannot be told from a segment's row that is missing. But it need not be: a restore shows a blob only when it has all its rows, and [no command opens a partial copy](half-seeded-zeros.md), so a writer that misses a row has lost those bytes too. The same reads fail in the copy as in the original. A missing last segment is still an error.

Release 0.8.0 would take a stored mark without an ID for a part of the block before it, and list that wrongly. So until format 9 is finalized none is stored, and those three requests get 500 as they did.

Reading the code showed a second fault. A restore also dropped the lost pieces of uncommitted blocks. One that had lost all of them had no first piece, where its ID is looked for, and one that had lost its end would have been committed short.
Marks mend both. An old row with no first piece now counts as a block that was never put.

## Tests

`TestOnlyAReadOfLostBlocksFails` and `TestAStagedBlockThatWasLostIsNeverReadAsAnother` try both kinds of row. `TestARestoredBlobThatLacksBytesCanBeUploadedAgainInBlocks` goes through a backup.
`TestAGapFromAnEarlierRestoreFailsOnlyItsReads` loses each of the 31 sets of five blocks, and then takes a snapshot, renames the blob, and commits its list. `TestAMissingSegmentIsNeverTakenForZeros` compares each byte's read in the blob and in its copies.

## Cost

Each write of a row passes over its pieces once more.

## Attempts to break it

An independent test on real processes had a cluster of 0.8.0 lose the last two of a blob's four blocks, and restored its backup in three ways. It read each block, and then put the lost ones again and committed the list.

**Broke:** the new command gave the loading to nodes of 0.8.0, as it would during an upgrade. They left gaps, so even after finalize Get Block List got 500, and the list with only the lost blocks put again got 400. The workers' methods get new IDs whenever their translation of rows changes, and the fix had missed that. They now have them, and `TestANodeOfAnEarlierReleaseIsGivenNoWork` stands for 0.8.0.

**Held:** with that change, nodes of 0.8.0 that were given marks answered 500 or broke off the download, and never returned wrong bytes, even from a copy. None stopped. A restore by 0.8.0's own command was mended after the upgrade by putting every block again, and one in a new cluster by putting only the lost ones. Each was run once or twice.

The carrying of gaps **held** in two more independent runs. A cluster of 0.8.0 lost all the bytes of a block blob and of an append blob, and 0.8.0 restored them. The list and the snapshot got 500 until finalize, and then worked.
No list of the old IDs could be committed. A list that used the stand-in twice, an append, a rename, the encryption of the cluster and a second backup and restore each kept every length, and the lost bytes went on failing. A copy failed and made nothing.
Those runs meant to lose only a block in the middle, but cutting the last replica's file short lost the whole extent, so that case has only the tests above.

A second reader finds the two changed tests as strict. Their old assertions still run, at format 8, and the new ones cover format 9.

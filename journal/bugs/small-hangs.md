# small-hangs: four requests that waited too long, or failed when they need not

## How it showed

1. `Settle` did not return while one of a node's disks hung with an append in flight. When that woke, the call deleted replicas on the other disks, minutes late.
2. A blob that had been overwritten 2.6 million times, with soft delete on, could not be deleted.
3. With no coordinator leading, a copy or a rename into another range gets 500. **Open.**
4. A download broke off if its front-end stalled for over 15 s, and the blob was overwritten meanwhile. It never got other bytes.

## Cause

1. It waited for the appends without limit, and took the disks in turn.
2. A delete read every soft-deleted snapshot in search of a live one. An undelete read all live versions in one command.
3. A copy shares its source's extents, and the stream manager must record that the other range lists them.
4. A hold lapsed 15 s after its last renewal.

## Fix

1. The disks are settled side by side. Once a disk counts as hung, a replica with appends in flight is answered as incomplete, and is not sealed.
2. Each live snapshot has a small row of another kind, and a delete reads only those. An undelete reads a bounded number of rows in each command.

For 4, a hold lasts 35 s, which covers a stall of 30 s and the next renewal.

## Tests

In `internal/stream/extent`: `TestSettleDoesNotWaitForAHungDisk`. In `internal/object/blob`: `TestADeleteDoesNotReadThroughWhatWasOverwritten` and `TestAnUndeleteReadsALongHistoryInParts`.
`TestUndeleteRestoresMoreThanOneCommandCan` now counts two rows for each snapshot.

In `internal/stream/manager`: `TestAHoldOutlastsAStallOfItsReader`.

Expected to fail: `TestABlobIsCopiedIntoAnotherRangeWithoutALeader` in `test/coordinators`, and `TestAReaderThatStallsBeforeItsFirstHoldKeepsItsBlob` in `test/simulation`.

## Cost

Format: the blobs' rows have version 2. A live snapshot takes one more row, so one delete can take as few as half as many snapshots with it.

Room: an extent that was being read stays for up to 35 s after that, and not 15 s. A new leader knows of no earlier holds, so for its first 35 s it deletes no blob extent. Both hold on a full cluster too.

## Tried and failed

Nothing.

## Attempts to break it

Snapshots, deletes, undeletes, purges, expiry and changes of protection in random order never put the new rows out of step: `TestADeleteIsRefusedExactlyWhileASnapshotIsLive`.
By reading, renames and expiry rules go through the same commands, and a replica that is answered as incomplete is deleted only once another has taken its place. Nothing broke.

## Left

Neither of these was attempted, and neither loses data or gives a wrong answer.

- 3: to do without the manager, a copy would have to move the bytes, which is a second way of copying and of renaming.
- Of 4, a stall in a download's first moment, before its hold has arrived. To cover that, all garbage of blobs would have to stay for 35 s, and not 3 s.

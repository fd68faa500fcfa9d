# small-hangs: four requests that waited too long, or failed when they need not

## How it showed

1. `Settle` did not return while one of a node's disks hung with an append in flight. When that woke, the call deleted replicas on the other disks, minutes late.
2. A blob that had been overwritten 2.6 million times, with soft delete on, could not be deleted.
3. With no coordinator leading, a copy or a rename into another range gets 500. **Open.**
4. A download breaks off if its front-end stalls for over 15 s, and the blob is overwritten meanwhile. It never gets other bytes. **Open.**

## Cause

1. It waited for the appends without limit, and took the disks in turn.
2. A delete read every soft-deleted snapshot in search of a live one. An undelete read all live versions in one command.
3. A copy shares its source's extents, and the stream manager must record that the other range lists them.
4. A hold lapses 15 s after its last renewal.

## Fix

1. The disks are settled side by side. Once a disk counts as hung, a replica with appends in flight is answered as incomplete, and is not sealed.
2. Each live snapshot has a small row of another kind, and a delete reads only those. An undelete reads a bounded number of rows in each command.

## Tests

In `internal/stream/extent`: `TestSettleDoesNotWaitForAHungDisk`. In `internal/object/blob`: `TestADeleteDoesNotReadThroughWhatWasOverwritten` and `TestAnUndeleteReadsALongHistoryInParts`.
`TestUndeleteRestoresMoreThanOneCommandCan` now counts two rows for each snapshot.

Expected to fail: `TestABlobIsCopiedIntoAnotherRangeWithoutALeader` in `test/coordinators`, and `TestAHoldOutlastsAStallOfItsReader` in `internal/stream/manager`.

## Cost

Format: the blobs' rows have version 2. A live snapshot takes one more row, so one delete can take as few as half as many snapshots with it.

## Tried and failed

Nothing.

## Left

3 and 4 were not attempted. Neither loses data or gives a wrong answer.

- To do without the manager, a copy would have to move the bytes, which is a second way of copying and of renaming.
- Longer holds would keep the garbage of every blob that was being read for that much longer, on a full cluster too. They would not help a stall in a download's first seconds, before its hold has arrived.

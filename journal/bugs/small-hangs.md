# small-hangs: four requests that waited too long, or failed when they need not

## How it showed

1. `Settle` did not return while one of a node's disks hung with an append in flight. When that woke, the call deleted replicas on the other disks, minutes late.
2. A blob that had been overwritten 2.6 million times, with soft delete on, could not be deleted.
3. With no coordinator leading, a copy or a rename into another range gets 500. **Open.**
4. A download broke off if its front-end stalled for over 15 s, or for over 3 s before its first hold, and the blob was overwritten meanwhile. It never got other bytes.

## Cause

1. It waited for the appends without limit, and took the disks in turn.
2. A delete read every soft-deleted snapshot in search of a live one. An undelete read all live versions in one command.
3. A copy shares its source's extents, and the stream manager must record that the other range lists them.
4. A hold lapsed 15 s after its last renewal. Until the first one arrived, nothing but the 3 s that all garbage gets kept the extents.

## Fix

1. The disks are settled side by side. Once a disk counts as hung, a replica with appends in flight is answered as incomplete, and is not sealed.
2. Each live snapshot has a small row of another kind, and a delete reads only those. An undelete reads a bounded number of rows in each command.

For 4, a hold lasts 35 s, which covers a stall of 30 s and the next renewal. The owner that names extents to a reader notes the time, and sends nothing. If it drops one of them within 35 s,
the same commit tells the manager how long to keep it. Those notes end with their owner, so a new owner takes every blob extent to have just been named. A read that the collector overtakes, between its rows and their extents, is sent again.

### Why a stall has a bound

Nobody can tell a front-end that has stalled from one that has died. Without a bound, each death would keep its downloads' garbage for good, and a full cluster could not be emptied.
So a reader that says nothing for 35 s no longer counts as running. Its download may break off, and never gets other bytes.

## Tests

In `internal/stream/extent`: `TestSettleDoesNotWaitForAHungDisk`. In `internal/object/blob`: `TestADeleteDoesNotReadThroughWhatWasOverwritten` and `TestAnUndeleteReadsALongHistoryInParts`.
`TestUndeleteRestoresMoreThanOneCommandCan` now counts two rows for each snapshot.

In `internal/stream/manager`: `TestAHoldOutlastsAStallOfItsReader`. In `test/simulation`: `TestAReaderThatStallsBeforeItsFirstHoldKeepsItsBlob`, `TestAReadThatTheCollectorOvertakesBeginsAgain`
and `TestABlobThatNobodyHasLatelyReadGoesSoon`. The simulation's random runs demand that a blob outlast its read by 35 s.

Expected to fail: `TestABlobIsCopiedIntoAnotherRangeWithoutALeader` in `test/coordinators`.

## Cost

Format: the blobs' rows have version 2. A live snapshot takes one more row, so one delete can take as few as half as many snapshots with it.

Room: an extent stays for up to 35 s after a front-end was sent to it, however short the download. So blobs that are read and then overwritten leave up to 35 s of writes as garbage.
A new leader deletes no blob extent for its first 35 s, and a range's new owner none that it inherited. All this holds on a full cluster too. A commit has one more field.

## Tried and failed

Nothing.

## Attempts to break it

Snapshots, deletes, undeletes, purges, expiry and changes of protection in random order never put the new rows out of step: `TestADeleteIsRefusedExactlyWhileASnapshotIsLive`.
By reading, renames and expiry rules go through the same commands, and a replica that is answered as incomplete is deleted only once another has taken its place. Nothing broke.

## Left

- 3: to do without the manager, a copy would have to move the bytes, which is a second way of copying and of renaming.

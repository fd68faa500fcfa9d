# no-leader: settled ranges stopped too soon while no coordinator led

## How it showed

1. With no other fault, a range's blob writes stopped 12 to 15 s after the leader was lost. Uploads got 500 after 7 s, though nothing had been applied.
2. With one node of five dead as well, ranges with live owners served neither reads nor writes until a leader was back. Two racks had come back 15 s before.

## Cause

1. Room had not run out, since a range's last blob extent grows to 512 MiB. But blobs had been deleted, and the collector ends an open extent that is mostly garbage. It did so even if that was the last.
   Each write then waited its turn to ask the manager for another, until its request's time was over.
2. A log keeps spares until no node is in all its extents. With three racks up that cannot be done, and once refused it did not ask again before its next checkpoint or failure.
   Among four nodes it could also reach its limit of four extents, two of them on the same nodes, with one node still in all.

## Fix

1. The collector ends an extent only if an unwritten one is open, or can be had, or the cluster is full. A request waits for an extent only in the first 2 s that its range has none, and is then refused at once, with 503.
   A copy that [carries its bytes](small-hangs.md) is refused once the last extent has 256 MiB, which leaves as much to uploads.
2. The manager tells each server, once a second, whether any one node could be avoided. While that holds, a log that was refused a spare asks again every 2 s. A spare that adds nothing makes way for one that does.

## Tests

In `test/simulation`: `TestTheCollectorLeavesARangeItsLastBlobExtent` and `TestALogGetsBetterSparesOnceRacksAreBack`.
`TestARangesFirstBlobIsWrittenWithoutAManager` and `TestBlobsAreWrittenWithNeitherAManagerNorOneOfFourNodes` are expected to fail, but demand a refusal that leaves no doubt.
For copies: `TestACopyLeavesTheLastRoomToUploads` and `TestRoomIsShortInTheSecondHalfOfTheLastExtent`.

## Cost

With no leader, garbage in a range's last extent waits for one. A write that waits over 2 s for an extent is sent again by its front-end.
A log whose own server avoids a node that the manager thinks sound may be refused a spare every 2 s, and each refusal is a small write to etcd. `Space` and `blob.upload` each have one more field.

## Tried and failed

Nothing failed. A log that asks the replicas of its extents every few seconds whether they still take appends, while any node could be avoided, does replace the spares of restarted nodes.
That has not been kept: every idle range would replace extents whenever a node goes, and it has not been tested at any scale.

## Attempts to break it

Nothing in the fix broke, and its tests fail without it. In the simulation:

- With the disks in their reserves, or full to the last byte, the garbage in a range's last extent went within 35 s of a leader's return.
- 50 spares made way under load and stalling disks, in 24 rounds that each ended with the owner losing its power or its links. No read was stale, and no write was lost.
- On disks so slow that an extent took over 2 s, a range's first blob was written once it came. The only write left in doubt ran out of time on those disks.
- An idle log asked for nothing, among three to eight nodes, whether one was dead, draining or neither. It asked every 2 s only while a link of its own server was cut.

By reading alone, since none of those spares had been written to: one that makes way is retired as at a checkpoint. Its answers stop counting before its seal or drop is queued,
so only an extent that a takeover must fence confirms a read. Every command writes its blobs before it writes a row, so one that is refused for want of an extent has applied nothing.
While the mirror is behind, the collector gets no extent and ends none, but no blob extent could be deleted then anyway.

## Left

Only the manager makes extents, so what a range can take without one is finite. Beyond these bounds writes get 503, or 500 if they are in a log when it stops. Nothing is lost.

- **A range takes about 512 MiB of blobs,** besides what its first open extent had room for. Deleting gives none of it back. Blobs of up to 4 KiB lie in their rows, and do not count.
  That extent may then be too long for [a full cluster](full-cluster.md) to empty.
- **A range that has never held a larger blob takes none,** since it has no blob extent. To give one to every range, those of tables and queues too, has not been tried.
- **Rows cannot be flushed,** so a range's writes stop once it has 80 MiB of them in memory, or its server's ranges have a quarter of that server's memory.
- **One dead node may stop a range's blob writes.** A range has two blob extents at most, which share its owner's node, and among four nodes one more. It has only one before its first write, and once it has filled the other.
- **One dead node stops a log that has it in every extent,** and its reads too. That is so with three nodes, and until about 3 s after a fourth is sound again, which follows its probation.
- **A spare whose node has restarted is of no use,** and is found out only at the next checkpoint, which an idle range may not have. One dead node may then stop the log, however many there are.
  That is a bug and no bound. `TestALogReplacesSparesWhoseNodesHaveRestarted` shows it, and is expected to fail.

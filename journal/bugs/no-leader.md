# no-leader: settled ranges stopped too soon while no coordinator led

## How it showed

1. With no other fault, a range's blob writes stopped 12 to 15 s after the leader was lost. Uploads got 500 after 7 s, though nothing had been applied.
2. With one node of five dead as well, ranges with live owners served neither reads nor writes until a leader was back. Two racks had come back 15 s before.
3. After a rolling restart, an idle range stopped as soon as the leader was lost, with every storage node up.
4. A range that had never held a blob of over 4 KiB took none. Among four nodes, one dead node stopped blob writes.
5. A front-end could not download a blob whose replicas had all moved since it last read that extent.
6. Two slow downloads of blobs that had just been deleted broke off while the leader was away. They gave no wrong bytes.
7. An owner could not read an extent whose replicas had all moved since it last read it. Nor could a front-end that was [cut from the leader](unreachable-owner.md).
8. Once a range had filled a blob extent, or the collector had ended one, the loss of a single node could stop its blob writes, however many nodes were left.

## Cause

1. Room had not run out, since a range's last blob extent grows to 512 MiB. But blobs had been deleted, and the collector ends an open extent that is mostly garbage. It did so even if that was the last.
   Each write then waited its turn to ask the manager for another, until its request's time was over.
2. A log keeps spares until no node is in all its extents. With three racks up that cannot be done, and once refused it did not ask again before its next checkpoint or failure.
   Among four nodes it could also reach its limit of four extents, two of them on the same nodes, with one node still in all.
3. A node that has restarted takes no appends on the extents that it had. A writer learned that only when it used one, or at a checkpoint.
4. The first blob extent was asked for by the first blob. A range had two at most, and among four nodes those share a node besides the owner's.
5. It kept the places that it knew, ignored those that the owner sent, and could only ask the manager.
6. An owner forgot where a dropped extent was, though a download in the same process still held it.
7. An owner asked where an extent was only when no replica that it knew of answered.
8. A writer left such an extent at once if it had any other. It may have been the only one without some node. Even with a leader, the gap was filled only at the next check, up to 10 s later.

## Fix

1. The collector ends an extent only if an unwritten one is open, or can be had, or the cluster is full. A request waits for an extent only in the first 2 s that its range has none, and is then refused at once, with 503.
   A copy that [carries its bytes](small-hangs.md) is refused once the last extent has 256 MiB, which leaves as much to uploads.
2. The manager tells each server, once a second, whether any one node could be avoided. While that holds, a log that was refused a spare asks again every 2 s. A spare that adds nothing makes way for one that does.
3. Every 10 s, while the manager answers and three racks are up, a range asks the replicas of its open extents whether they still take appends. An extent is replaced only if one refuses for good.
   Silence replaces nothing, so no extent that could have been of use is given up. Those of a node that goes are replaced once the manager has sealed them.
4. Every range gets a blob extent as it opens, and its spares with its first blob or within 10 s. It has up to four, until no node but its owner's is in all. The collector passes over those that are unwritten, and so does a count of the range's blobs.
5. A reader keeps what an owner tells it beside what it knows, since either may be the older, and tries both before it asks the manager.
6. A dropped extent's place is forgotten only when its last hold in that process ends. A download takes its holds before it notes the places that it was told.
7. Every 10 s a server asks where 256 of its ranges' sealed extents are, taking them all in turn. It tells front-ends what it has learned. It asks on the bulk lane, so that no heartbeat waits behind the answer.
8. Such an extent stays open, behind the others, for as long as it is the only way round some node. Its replacement is asked for at once. It is left when that comes, or when the manager says that there is none.

## Tests

They are in `test/simulation`, but for the copies' and where another place is named.

1. `TestTheCollectorLeavesARangeItsLastBlobExtent` and `TestAWriteThatHasNoBlobExtentIsRefusedBeyondDoubt`. For copies, `TestACopyLeavesTheLastRoomToUploads` and `TestRoomIsShortInTheSecondHalfOfTheLastExtent`.
2. `TestALogGetsBetterSparesOnceRacksAreBack`.
3. `TestALogReplacesSparesWhoseNodesHaveRestarted` and `TestAnIdleRangeOutlastsItsLeaderAfterARollingRestart`.
4. `TestARangesFirstBlobIsWrittenWithoutAManager`, `TestARangesFirstBlobIsWrittenWithNeitherAManagerNorOneNode` and `TestBlobsAreWrittenWithNeitherAManagerNorOneOfFourNodes`. In `internal/partition/server`, `TestARangeThatHasNeverHadABlobIsCountedWithoutAScan`.
5. `TestAReaderWithoutAManagerTriesWhereItIsToldThatAnExtentIs`.
6. `TestADownloadBesideItsOwnerOutlastsItsBlobAndTheLeader`. In `internal/stream/client`, `TestADropSparesTheLocationsThatADownloadHolds`.
7. `TestAnOwnerWithoutAManagerFindsAnExtentWhoseReplicasHaveAllMoved` and `TestAReaderThatIsCutFromTheManagersIsToldWhereAllTheReplicasHaveMoved`. In `internal/stream/client`, `TestEverySealedExtentIsAskedAfterInItsTurn`.
8. `TestBlobsAreWrittenThoughAnExtentEndsAndThenANodeDiesWithoutAManager`, both of whose cases failed before.

## Cost

With no leader, garbage in the extents that a range cannot do without waits for one. A write that waits over 2 s for an extent is sent again by its front-end.
A log whose own server avoids a node that the manager thinks sound may be refused a spare every 2 s, and each refusal is a small write to etcd.

Every range has two to four open blob extents, even one that holds only tables or queues. Its takeover must fence and seal those too, so with several racks down it is likelier to wait.
In the simulation, a range of rows lost its owner and one more node while a third restarted. It waited for them in 5 of 12 such cases among five racks, and in 3 of 42 among eight. Before, it was 4 and 2.
After a failover the collector scans such a range once, before it drops the empty extents.
Each range makes 12 to 24 small calls every 10 s, which keep connections to those nodes.

These are of 7,000 empty ranges of a table on five nodes, one run each on a busy machine:

| | Without 3 to 5 | With them |
|---|---|---|
| Open extents | 23,000 | 41,000 |
| The five nodes when idle | 0.3 cores, 2.1 GiB | 0.8 cores, 2.5 GiB |
| Failover of the 1,400 ranges of a node that is killed | 2.4 s | 1.9 s |
| The coordinators in the next 12 s | 1.3 cores | 2.3 cores |

A server that has sealed extents keeps one more connection to the leader. A thousand such servers have it describe up to 26,000 extents a second, which was not measured.

`Space` has two more fields, and `blob.upload` one.

## Tried and failed

Spares would outlast restarts if a replica that is still empty stayed writable, and fences were stored. That was tried in `test/model`: only an empty replica on the one old disk forgot its fence.
The search lost an acknowledged write in six steps. A seal rests on that replica's word alone, the replica comes back unfenced, and the old owner's append then reaches all three.
A seal would have to wait for two replicas of every extent, so a failover with two nodes down would wait instead.

## Attempts to break it

For 1 and 2, nothing broke, and their tests fail without them. In the simulation:

- With the disks in their reserves, or full to the last byte, the garbage in a range's last extent went within 35 s of a leader's return.
- 50 spares made way under load and stalling disks, in 24 rounds that each ended with the owner losing its power or its links. No read was stale, and no write was lost.
- On disks so slow that an extent took over 2 s, a range's first blob was written once it came. The only write left in doubt ran out of time on those disks.
- An idle log asked for nothing, among three to eight nodes, whether one was dead, draining or neither. It asked every 2 s only while a link of its own server was cut.

Those spares had not been written to. So a build was made in which every log asked for another spare each 0.3 s, and one that it had written to made way if there was any.
100 seeds of the simulation's random faults passed with it, from 7710001. In them 2,475 written spares made way, 2,157 of them while they were the tail, and 136 with appends in flight. That build also looked for stale extents each 0.3 s.
In a first run the spares never stopped coming, so the check that all garbage goes could not pass. No other check failed there.

With real processes, on four racks and on five and with the seeds that first showed 1 and 2, no range paused for over 0.4 s while no coordinator led, and no answer was wrong.

For 3 to 5 one thing broke. With extents kept ready, a count of a range's blobs scanned all its rows though it had never had a blob, as a quota asks for after each split, move or failover. It no longer does. Their tests fail without them, and these held:

- Among three, four and six racks, an idle range replaced no extent over and over, whether a node was dead, full or cut from the owner. Among four and six, nor did it when one was drained or removed.
- Twelve rounds of a failover, a split, a move and a merge left no empty extent behind.
- With one of three racks lost, the owner's, a range of rows was read again within 10 s.
- The tests of rebuilds, forced recoveries, lost racks and a full cluster passed with real processes.

A range that had only inherited its blobs still counted them, through three takeovers. No test had noticed if it did not: `TestARangeCountsTheBlobsOfAnEarlierOwner`. By reading, a count drops nothing, and no collection goes by it to drop an extent.

By reading alone: an extent that the collector passes over is not dropped either. A stale blob extent is sealed by the last append to leave it, as a failed one is. Places that a reader has only heard of are checked as those that it knew.

By reading alone: every command writes its blobs before it writes a row, so one that is refused for want of an extent has applied nothing.
While the mirror is behind, the collector gets no extent and ends none, but no blob extent could be deleted then anyway.

For 6 and 7 two things broke, and both are mended. A server's cache of places holds 131,072, and then forgets at random. An owner never learned such a place again until it read the extent: `TestAnOwnerLearnsAgainWhatItsCacheHasLost`.
And it never forgot the tables and logs that a checkpoint dropped, so they filled that cache: `TestATableThatACommitDropsIsForgotten`. Both tests are in `internal/stream/client`, and failed before.

The case that first showed 6 was run twice more with its seed, before those two were mended. One run failed on a gap of 204 s, while the whole machine stood still. The other passed every check over 53,603 requests, and no download broke off.

By reading alone: a deposed manager cannot answer where an extent is, since it first confirms its term. An answer that comes late is put right in the next turn, or by a read that finds no replica.
A hold that begins as the last one ends either keeps the place, or notes it again afterwards.

**Held:** For 8, at 2b0e7ce8, an independent test on real processes killed the coordinators of four nodes, wrote 70 MiB of blobs to one range, killed a node, and wrote 40 MiB more. It did so for each node but the owner, once with overwrites for the collector.
No write was refused, none after a kill took over 0.07 s, and all 238 blobs were read back. That was one run.

## Left

Nothing is lost in any of these. Writes get 503, or 500 if they are in a log when it stops.

**What a range holds in advance is finite.** A takeover is safe because it fences every extent that the old owner could write to, and it learns of those from the coordinators.
An extent that an owner made by itself would escape that. Nor can rows be flushed, since the coordinators keep the root. More spares would only move these bounds:

- A range takes about 512 MiB of blobs among three nodes, and as much for each extent that it keeps to avoid a node among more. Deleting gives none of it back. Blobs of up to 4 KiB lie in their rows, and do not count.
  That extent may then be too long for [a full cluster](full-cluster.md) to empty. `TestManyBlobsAreWrittenWithoutALeader`, in `test/slow`, shows the bound, and is expected to fail.
- A server's writes stop once its ranges' rows take a quarter of its memory. One case of `TestManyRowsAreWrittenWithoutAManager` shows that, and is expected to fail.
  The bound of 80 MiB for each range is now lifted while the manager is silent. The price is a long replay, if the owner dies just after a leader is back and before it has flushed.
- The spares cover one node. A second that dies or restarts may stop a range, and its reads too. `TestBlobsAreWrittenThoughNodesRestartWithoutAManager` shows that, and is expected to fail.
  One is enough if the other sound nodes are in two racks. No write may be acknowledged while it is dead, and [trusting its replicas after a restart](#tried-and-failed) lost a write in the model.
  A node that restarted, or came back from its probation, in the last 10 s of the leader counts as the first. Checking more often would only shorten that time, since the leader may go before it has answered, so that was not tried.

We looked again once takeovers drew stamps. An owner could be given a block of extent IDs, and create their replicas itself when it needs them. But a takeover would then have to fence that block on every node, or on all of all but two racks,
where it now needs one replica of each extent. And a node that restarts with an old disk has forgotten that fence, which is why it takes no appends on what it had. So that was not built.

**Only the manager knows where replicas have gone.** An owner hears of a move within 10 s for each 256 sealed extents on its server: about 7 minutes for 10,000.
If all three of an extent's replicas moved within that time, and the leader was then lost, it could not be read. We had thought that a move would have to wait for every owner.
It need not: a block is checked against its extent and offset, so any node's copy will do. A reader with no manager now asks every node of the node list, which each node keeps.
`TestAnOwnerFindsAnExtentWhoseReplicasAllMovedJustBeforeTheManagerWent` failed before. A process makes one search at a time, and rests 10 s after one that fails.
It also searches for the fragments of an extent that it knows to be coded: `TestAReaderFindsFragmentsThatMovedJustBeforeTheManagerWent` failed before. A front-end with no other role could not get the node list, and now asks the fragments' holders too.
One that has only heard of an extent's replicas [looks for fragments too](copy-of-open-extent.md). If it knew the extent as open, it finds their length by bisection: `TestAReaderWithNoManagerFindsTheFragmentsOfWhatItKnewAsOpen` failed before.
A place that a full cache forgets is unknown until the owner next hears of it. A server fills its cache by serving downloads from 131,072 extents.

There was no time for a further attempt at the three bounds, each of which needs a new protocol. Their marks excuse only writes that are refused beyond doubt: after 500 MiB of blobs, after three quarters of the bound on rows, or once nodes have restarted.

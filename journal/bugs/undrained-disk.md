# undrained-disk: the extents of a removed disk fell to two copies until they were repaired

## How it showed

The manual and [many-disks](../many-disks.md) admitted it. A disk that was taken off a node's list stopped serving at once, so its extents had two copies until repair had made the third. One edit that reached nodes in three racks left them with none.

## Cause

The manager records which node has a replica, and not which disk, so it could not empty one disk as it empties a node.

## Fix

A working disk that is taken off a running node's list takes no new replica, and goes on serving. The node's heartbeats name its replicas and fragments, and the manager moves those as it does for a node that is being removed.
If they name a replica of the mirror, the leader writes a new snapshot, and only then deletes that replica. The node lets go of the disk once it holds no replica, and another of its disks has the node list. Until then the verdict is not healthy.

So the node never judges whether a replica can be spared. Each one leaves the disk by the manager's order, or because a whole copy has just been made on another disk of the node.

A disk that has been renamed, and is listed under its new path, is let go of at once, as before.

A node records in `known.json` which disks it uses. At a start it also opens those that are no longer listed, and empties them.
It leaves one alone if the node's folder is a copy, if a newly listed disk has all of its replicas, or if it is of an abandoned branch. It gives up one that fails or hangs.

## Tests

For a restart, `TestDisksAreEmptiedThoughTheirNodesRestart` in `test/operations`, `TestOnlyTheFolderThatUsedADiskGoesOnToEmptyIt` in `internal/node`, and `TestAnUnlistedDiskIsLeftOutIfItHangsOrHasBeenCopied` in `internal/stream/extent`.
In `test/operations`, `TestDisksThatAreTakenOffEveryListAtOnceAreEmptiedFirst`. In `internal/stream/manager`, `TestDisksThatLeaveTogetherTakeNoReplicaWithThem`, `TestDisksThatLeaveTogetherTakeNoFragmentWithThem`, `TestDisksThatLeaveTogetherLeaveAWholeMirror` and `TestADiskStaysWhileItsReplicasHaveNowhereToGo`.
In `internal/node`, `TestAnUndoneSwapIsUnfinishedWhileTheNewDiskHasReplicas` and `TestADiskThatIsGivenAnotherPathKeepsItsReplicas`. The last, and that of the mirror, each failed with their part of the fix taken out.

## Cost

A field in the heartbeat, from format 8 on. While a disk is being emptied its node is `unready`, and a drain or a removal of another node waits. Each removal of a disk may cost a snapshot of the metadata.
A disk that is to keep its files must now be unmounted or renamed. One that hangs delays the start that gives it up by 5 s.

## Tried and failed

A first version was undone. An independent test found [undone-disk-swap](undone-disk-swap.md) in it, which lost data with no fault, and [swap-drops-mirror](swap-drops-mirror.md) and [emptying-looks-critical](emptying-looks-critical.md).
By reading, it also deleted the replicas of a disk that had been copied by hand, as duplicates. All four are mended.

A second version gave the disk up at a restart, so as never to open a directory that the configuration does not name. An edit and a restart in three racks then left extents with no copy in service.

## Limits

A disk stays while its replicas have [nowhere to go](emptying-fills-node.md), or while it has some that no record explains. The verdict reports both.

A cluster that is over nine tenths full makes no third copy for a node that is only absent. That node still has the third, and the room is kept for writes, as promised. Removing the node has the copy made.

## Attempts to break it

At 4aa87e34, on real processes, an independent test made 92 rounds of random swaps under a checked load of blobs and rows, and wiped each disk once the verdict was healthy. Two runs changed several nodes at once, in three racks and in seven with fragments. They undid swaps, killed the leader, paused nodes and moved ranges meanwhile. A third changed one node at a time, and also killed nodes. Each ended with a rebuild of the coordinators, and nothing was lost.
Nor was anything when the disk had the last copies, or damaged ones, in one run each. It found [emptying-fills-node](emptying-fills-node.md).

**Held:** At 04a6f96e an independent test on real processes swapped the disks of three stopped nodes, and killed all three six times during the emptying, once with the lists put back. The old disks were wiped after the healthy verdict, and all 651 blobs of the one run were read back.
It also copied each disk by hand, wrote to the copies, and listed the stale originals again. With a restart no blob was lost, in one run with the nodes in turn and one with all at once.
When all three running nodes were so changed at once, which the manual advises against, 20 of 60 blobs got 503 until the newer disks were listed again. That was [stale-copy-drops-disk](stale-copy-drops-disk.md).

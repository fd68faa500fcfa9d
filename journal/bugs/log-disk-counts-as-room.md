# log-disk-counts-as-room: emptying a disk fills a node that has a log disk

## How it showed

An independent test of the fix for [emptying-fills-node](emptying-fills-node.md) gave the node a log disk of 1,500 MiB, and left it a disk of 200 MiB for 280 MiB of replicas. Writes of 2 MiB got 503 again and again, in 2 runs of 2 at e174f2e4. In the first, 58 failed in 35 s, and 29 verdicts of 65 were `cluster-full`.
The control has no log disk, and no write failed in 2 runs of 2. Nor did any in one run with a log disk and writes of up to 300 kB.

## Cause

`roomWithoutUnlisted`, in `internal/stream/manager`, counted the log disk's room, though that disk takes no blobs. It capped the sum at the node's room for blobs, but that includes the unlisted disk's room whenever it is not leaving. So the manager allowed the emptying and forbade it by turns, and the node was full whenever it was allowed.

## Fix

A heartbeat says which disk is for logs. The manager counts its room only if no other disk stays, and works the reserve out from the disks that stay. So the estimate no longer depends on whether the emptying has begun.
A log disk on a shared volume also lowered its node's share of the cluster's room, and no longer does.

## Tests

`TestALogDiskIsNoRoomForTheReplicasOfAnother`, in `internal/stream/manager`, failed without the fix. In the script's one run with it, no write failed, and all 55 verdicts said why the disk stays.

## Cost

An optional field in the heartbeat, from format 8 on.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes changed one node's lists five times in one run, under writes of up to 2 MiB. It took off the large disk and the log disk together, listed the log disk again, made it a data disk, took it off while adding a new log disk, and left only that one. The verdict said why a disk stayed whenever room was short. No write failed, and all 183 blobs were read back.

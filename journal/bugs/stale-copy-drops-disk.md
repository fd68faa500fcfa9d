# stale-copy-drops-disk: a disk was let go unemptied when an old copy of it was listed in its place

## How it showed

An independent test of maintenance copied each disk by hand, wrote more blobs, and listed the stale copy in place of the newer disk on all three nodes. 20 of 60 blobs then got 503, and the status reported `extents-lost`, until the newer disks were listed again.
A script showed that again in one run on running nodes, and in one with the nodes stopped for the edit, where none of the 60 could be read. 4ec3250f empties no disk.

The status could also report `disk-failed` for a moment after a disk had been emptied.

## Cause

A disk that was off the list was let go at once if a newly listed one had any one of its replicas. That rule dates from when a restart gave such a disk up, and would have left the node with the replicas of neither.

A disk counted as failed from its release until it was detached, and a heartbeat could fall in between.

## Fix

A running node empties the disk like any other. At a start it leaves the disk alone only if the newly listed one has every replica, each as long and as sound.
A disk that has been emptied does not count as failed when it is released.

## Tests

`TestADiskIsEmptiedThoughAnOldCopyOfItIsListed` in `internal/node`. In `internal/stream/extent`, two cases of `TestAnUnlistedDiskIsLeftOutIfItHangsOrHasBeenCopied`, and `TestADiskThatHasBeenEmptiedIsNeverReportedAsFailed`. Each failed without the fix.
The script lost no blob in one run of each kind, with the newer disks wiped after the healthy verdict.

## Cost

Copying a running node's disk by hand saves nothing: the copy's duplicates are deleted, and made again as the original is emptied.

## Attempts to break it

**Held:** At b710d358 an independent test on real processes listed a copy in place of the disk on all three nodes at once, in seven ways, once each. A stale copy was listed on running nodes, on stopped ones, on nodes that were killed 0.7 s later, beside the original at first, and with the edit taken back after 0.7 s.
A whole copy was listed on killed nodes, with and without one large file cut in half. After each healthy verdict the nodes were killed and the unlisted disks deleted. All acknowledged blobs, 1,428 in the end, were read back each time.

# undone-disk-swap: after a swap of disks was undone, the verdict let a disk go that still had replicas

## How it showed

[The manual](../../docs/operations/maintain.md) said of a disk that is off the list that "the verdict is healthy once it can go". An independent test of disks listed a new disk in place of the old one on three nodes, and put the lists back halfway.
`strake status --wait` succeeded while the new disks still had the replicas that had moved. Once those disks were gone, 40 to 48 of 48 blobs could not be read, and the status reported `extents-lost`.

That was so in three runs of four. The script now restarts the nodes, since a deleted file stays readable while it is open, and both runs since have shown it. The control lets the swap end first, and lost nothing in two runs. 4ec3250f empties no disk.

## Cause

`diskKeeper.unfinished` compares the file with the last list that was carried out. A swap that has not ended is never recorded as that, so the old list looks finished although the new disk is attached and being emptied.

## Fix

A node forgets the list that it had carried out as soon as it reads another, and its disks are then changing until some list has been carried out in full.
It also records that `data_dir` is listed without waiting for the end of the change.

## Tests

`TestASwapThatIsUndoneHalfwayIsUnfinished`, which fails without that, and `TestAnUndoneSwapIsUnfinishedWhileTheNewDiskHasReplicas`, in `internal/node`. The script lost no blob in three runs.

## Cost

None.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes listed a second disk in place of the first on three nodes, then a third halfway, and then the first again as it killed the leader. After the first healthy verdict it killed the nodes and wiped the other two disks. All 457 blobs of the one run were read back.

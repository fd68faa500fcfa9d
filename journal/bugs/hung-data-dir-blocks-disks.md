# hung-data-dir-blocks-disks: a running node whose data directory hung took no new disk

## How it showed

A node is promised to go on without a hung disk, and to take a new one while running. An independent test of maintenance mounted a FUSE file system that never answers over a running node's `data_dir`, and listed a new disk. After 30 s the node had not taken it, and was "not ready". That was so in 2 runs of 2 at 52c4c11c. In the control the node's other disk hangs, and the new one was taken in 1 run of 1. In a further run a restart mended it.

## Cause

A dump of the node's stacks had `diskKeeper.follow` in the `exists` of `diskDirs` (`internal/node/disk_list.go`). `lacksDataDir` spares it that call only if the directory hung at the start.

## Fix

The node notes at its start whether `data_dir` holds extents, and does not look again. It looks whether a disk that is taken off the list has been moved, but waits only 5 s for that.

## Tests

`TestARunningNodeListsItsDisksWithoutLookingIntoItsDataDirectory`, in `internal/node`. `TestADiskThatBeginsToHangAsItLeavesTheListIsNeitherAwaitedNorGivenUp` fails without the bound of 5 s. The script that showed the bug passed in its one run with the fix.

## Cost

A `data_dir` that is not on the list, and loses its files while the node runs, stays a disk until it has been listed and taken off, or the node restarts.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes took a hung `data_dir` off the list, added two disks and had another emptied, in one run under writes. Four writes got 500, the longest time without a success was 7 s, and all 803 blobs were read back. In one run at 04a6f96e it took another disk off the list at the moment when that began to hang, and the new disk was in service after 7 s.

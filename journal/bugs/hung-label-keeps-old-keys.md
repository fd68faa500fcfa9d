# hung-label-keeps-old-keys: a node whose data directory hung heard of only one more change to the membership

## How it showed

It was found by reading. A test then made the label in a running node's `data_dir` hang, and removed two other nodes. The node heard of the first removal and never of the second, so it went on accepting that node's key.

## Cause

The label was written under the lock that orders changes to the membership, and by the goroutine that asks the coordinators for them.
By the code, such a node did not stop when it was removed, and took no new disk, since that waited for the label's lock.

## Fix

A change takes effect at once, and the label is written behind it. Only those who confirm a change to another process wait for that. A new disk does not wait for the labels of the others.

## Tests

`TestANodeWhoseLabelHangsHearsOfEveryRemovalAndTakesANewDisk`, in `test/operations`.

## Cost

None.

## Attempts to break it

**Held:** In one run of an independent test on real processes at 2b0e7ce8, the labels of two storage nodes and one coordinator hung under a load of writes, while two other nodes were removed. One of the two storage nodes was then removed too, and stopped by itself. The other stopped on SIGTERM in 0.1 s. The leader was killed as well. All 1,711 acknowledged blobs were read back, and the longest wait was 6.5 s. No call was made with a removed node's key.
`strake coordinator list` called the coordinator with the hung label down, while the verdict was healthy.

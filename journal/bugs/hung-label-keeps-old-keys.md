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

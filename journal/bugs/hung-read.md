# hung-read: one hung disk stopped rows and queues for as long as it hung

## How it showed

A node's disk hung at the block level, with four other racks well. In about half of such hangs, writes to some rows or to a whole queue got no success until the disk came back. The ranges showed as serving.

## Cause

A read from the page cache was taken never to wait, and was made on its caller's goroutine. But it can: ext4 stores the time of access through its journal. For the node's own replica the caller was the command or the compaction itself,
which so never reached its hedge or its timeout, and kept its latches. For another node's read it was the connection's reader.

Also, a flush or a compaction waited a minute for a table's third replica if that one's node seemed healthy, as it may when only one of its disks hangs.

## Fix

- No read touches a disk on the goroutine that delivers it. Each disk has 16 workers for the page cache, each with a bounded queue and a share of the extents. The caller hedges to another replica as it does for any slow one, so the range need not move.
- Such a read counts towards a disk's being reported as hung.
- A flush, or a compaction that is behind, begins a table again elsewhere once its third replica is 8 s behind the second.

## Tests

In `internal/stream/client`: `TestReadsGoOnWhileTheOwnDiskHangsEvenForWhatIsCached` and `TestAFlushLeavesAHungDiskOfAHealthyNode`.

## Cost

Speed: each read that the page cache answers passes to another goroutine, and those of one replica take turns. That was not measured.

## Tried and failed

One queue for all the workers, which lost the order of reads that then wait for the disk. `O_NOATIME` would close only the way that was seen, and is not used.

## Attempts to break it

Nothing broke. On real file systems each of five nodes' disks hung in turn, and then one of two disks on each node. No write waited over 1.2 s.
By reading, a table's first attempt that wakes late writes only to an extent that was dropped, from memory that is not used again.

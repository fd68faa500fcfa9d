# The journal's removed segments are freed in steps

## The problem

Logs are deleted in bursts, and the journal then removes the segments that it will not recycle, at 16 MiB each. On a file system that is mounted with `discard`, the disk serves nothing else while it discards them.
[Two of five slow seconds](slow-seconds.md) in an earlier run had hundreds of megabytes being discarded. A script that removed 512 MiB raised a neighbouring file's median sync from 0.25 ms to 5 or 6, for over 100 ms.

## What was tried

`--switch` cannot see an event as rare as this. So `BenchmarkWritesBesideRemovals` writes a batch each millisecond to a real journal, while 32 segments go and for 200 ms afterwards. It ran three times on ext4 with `discard`, on a loop device of a busy machine.

| | time to free 512 MiB, ms | a batch's p90, ms | p99 | longest |
| --- | --- | --- | --- | --- |
| each segment at once, as before | 172, 196, 205 | 3.9, 4.7, 4.5 | 5.0, 6.1, 7.0 | 6.7, 6.4, 7.8 |
| truncated by 2 MiB at a time | 43, 42, 115 | 3.8, 1.9, 1.8 | 29, 32, 28 | **48, 46, 48** |
| **the same, with a sync after each step** | 3,126, 527, 733 | 1.3, 1.6, 1.8 | 3.8, 2.4, 3.8 | 19, 5.9, 8.5 |

The median was 0.4 to 0.7 ms throughout. The steps halve the p99 and do nothing for the longest batch. They also last longer, so more batches meet one. We have not measured what a whole cluster gains.

**Our wrong guess was that a truncation discards.** The first version, commit 7e804dc1, truncated in steps and rested between them, as the prototype did. It seemed excellent: the median batch fell from 4.4 to 5.1 ms to 0.4 or 0.5.
But it freed everything as quickly as before, rests included, which was too good. ext4 discards when it commits, and a truncation commits nothing. The measurement had ended before the commit, which then discarded all 512 MiB at once.
The second row has that commit in it, and shows a stall seven times as long as with no change at all. The script that had suggested the steps ended too early in the same way.

That version also paced itself by rests. The steps now go to the [disk's scheduler](disk-scheduler.md), with the store's other garbage.

## Crashes and full disks

- A segment loses its name, and the directory is synced, before it is cut. So a crash leaves it whole or gone, and the file system frees an open file without a name when it is next mounted. If the sync fails, the segment is closed and never cut. Nothing stored has changed.
- Segments that wait to be freed hold at most 64 descriptors, and an eighth of the free space. Any beyond that are freed at once, and all are within half a second or so of the store finding itself short.
- Freeing does not run in `Tend`, where the prototype slept. There it would have held up the recycling of other segments, which count towards the size at which a journal refuses appends.

## What is left

`reclaimer.removeFile` shortens a replica's file in steps without syncing them. By the table above, those steps may reach the disk together whenever nothing else makes the file system commit. That has not been measured.

**A crash between those steps harms nothing.** It leaves the file gone, whole, or shorter than its name says, and a start calls the last of these damaged. A file becomes garbage in three ways:

- *The manager deleted it.* Whatever comes back is a replica of an extent that nobody refers to, as it would be had the crash come before the first step.
- *A copy replaced it.* The copy's name is synced first, and has the higher generation, so a start keeps the copy and removes the rest again.
- *Another disk has a better one.* That one was durable before this was given up, and a damaged replica never supplants it.

`TestACrashAsAReplacedFileIsRemovedLeavesAWholeReplica` was added for the second. No test of a crash had had a replaced file that was long enough to be shortened.
Five mutations now break these steps and those of segments, and each is noticed by the package's own tests.

# swap-drops-mirror: disks that were let go of together took the whole mirror with them

## How it showed

[The guarantees](../../docs/reference/coordinator-faults.md#losing-every-coordinators-disk) say that each change of the metadata is on at least two racks. An independent test of disks listed a new disk in place of the old one on all three nodes.
For about 0.5 to 1 s after each of three such swaps, `strake coordinator rebuild --dry-run` found "no complete snapshot of the metadata". The verdict was healthy for part of that time.

When the coordinators lost their disks just then, the rebuild failed in three runs of three. In one of those the old disks were listed again, and the rebuild then lost nothing.
The control loses the coordinators five seconds later, and passed in its one run. 4ec3250f was not tried, since it empties no disk.

## Cause

`leavingReplicas` left out the mirror's replicas, so `Drain` let a disk go that still had them. The leader wrote a new mirror only once it had noticed the loss.

## Fix

The mirror's replicas keep a disk like any others, and a disk that is being emptied takes no new one. When a heartbeat names one, the leader writes a snapshot to new replicas, and deletes the old ones once a quorum has it.

## Tests

`TestDisksThatLeaveTogetherLeaveAWholeMirror`, in `internal/stream/manager`, reads the mirror at the moment when the last disk goes. Without the fix it finds no complete snapshot. The script that first showed the bug passed three runs of three.

## Cost

A snapshot of the metadata for each disk that is removed while it has a part of the mirror.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes swapped the disks of all three nodes under writes. At the first healthy verdict it killed them, and wiped the old disks and those of the coordinators. In the one run the rebuild succeeded, all 701 blobs were read back, and `strake verify` found nothing.

# date-bound-lost: a primary that has lost every storage disk can date writes before the Last Sync Time

This is open. It is what the fix of [sync-time-after-loss](sync-time-after-loss.md) leaves.

## How it shows

Both sites' calendars are ahead, and the primary's is then set back. Every storage node of the primary loses its disks, and the operator forces it to go on. Its next write is dated before the time that the secondary shows.
The same happens if all the nodes that stored the latest bound are down when the ranges open. That takes three racks at least, and usually every node that was up.

## Cause

Nothing that is left at the primary knows the time.

## What was tried

The bound is on every node, and not on three, so that one disk is enough. Beyond that, [every sound rule](../last-sync-time.md#why-every-sound-rule-hides-the-time-in-an-outage) hides the Last Sync Time whenever the primary cannot be reached, which is when clients need it.

## Test

`TestAWriteAfterTheLossOfEveryStorageDiskIsDatedAfterTheLastSyncTime`, which is marked as expected to fail.

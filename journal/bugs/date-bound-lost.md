# date-bound-lost: a primary that has lost every storage disk can date writes before the Last Sync Time

This is open. It is what the fix of [sync-time-after-loss](sync-time-after-loss.md) leaves.

## How it shows

Both sites' calendars are ahead, and the primary's is then set back. Every storage node of the primary loses its disks, and the operator forces it to go on. Its next write is dated before the time that the secondary shows.
The same happens if all the nodes that stored the latest bound are down when the ranges open. That takes three racks at least, and usually every node that was up.

## Cause

Nothing that is left at the primary knows the time.

## What was tried

The bound is on every node, and not on three, so that one disk is enough. Beyond that, [every sound rule](../last-sync-time.md#why-every-sound-rule-hides-the-time-in-an-outage) hides the Last Sync Time whenever the primary cannot be reached, which is when clients need it.

## Why no fix is possible

The test leaves the primary with no byte that was written after the time was published, and with no way to the secondary. It is then in the very state of a cluster whose calendar has always been right, and which must serve and date its writes by that calendar.
The secondary is in the very state of one whose primary is dead, and which must go on showing the time. Neither can act otherwise without breaking the ordinary case.

The coordinators could keep a copy of the bound too. It would cost a replicated write every 3 s, and help only if they are intact while every storage node is gone. That site has lost all its data, accounts included, and is as good as a new cluster, which has no bound either.
One way to lose the bound without losing data [has been closed](replaced-disks-lose-date-bound.md).

## Test

`TestAWriteAfterTheLossOfEveryStorageDiskIsDatedAfterTheLastSyncTime`, which is marked as expected to fail.

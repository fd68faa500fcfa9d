# sync-time-after-loss: after a loss, writes were dated before the Last Sync Time

## How it showed

An independent test had both sites' calendars ten minutes ahead, and set the primary's back while the secondary was down. The primary was then recovered from a coordinator's old disk, which lost its logs.
Its next write was dated 9 min 39 s before the time that the secondary showed. 0.9.0 narrowed the promise instead of fixing this.

## Cause

A range's closed timestamps were only in its log and its checkpoints. One that had lost those dated its writes by the calendar.

## Fix

From format 10, every storage node keeps [a date bound](../last-sync-time.md#after-an-accepted-loss), which is raised before a Last Sync Time is published. A range that opens after a loss starts above it.

## Tests

`TestAWriteAfterALossIsDatedAfterTheLastSyncTime`, whose write is 9 min 47 s early without the fix, and `TestALossMisdatesNoWriteWhileTheCalendarIsRight`.
`TestOneDiskKeepsTheDateBoundForTheNextLeader` and `TestTheDateBoundIsStoredInThreeRacksAndWaitsForNoOther` test the bound itself.

## Cost

While a cluster is the primary of a link, each of its SSDs replaces one small file every 3 s, and every second at most with many accounts. That is two syncs. No request waits for it, and it has not been timed under load.
After a loss, each opening of a range asks the leader once more until that range has a checkpoint, which takes half a second if a node is silent.

## Limits

[date-bound-lost](date-bound-lost.md) is left.

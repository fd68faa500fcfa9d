# upkeep-stall: a backup, or two long compactions, stalled a busy range

## How it showed

With hundreds of ranges on a server and slow syncs, a busy range took no writes for up to 19 s during a backup, which could then fail after two minutes. And while two ranges of a server compacted, a third reached 40 runs and refused writes until one of them ended.

## Cause

Snapshots queued for the two slots of flushes, ahead of the flush that would end a stall, and a backup gave all its snapshots two minutes. A compaction kept its slot through all its steps.

## Fix

- Snapshots have a slot of their own. A backup waits for as long as more of them come.
- A range with 20 runs or more goes ahead of others for a compaction's slot, and a running compaction gives its slot up between steps to such a range, if that has more runs than its own. So the wait is one step, which writes eight tables.

## Tests

`TestSnapshotsOfManyRangesDoNotHoldUpAFlush`, `TestLongCompactionsDoNotStallAnotherRange`, `TestASurveyGoesOnWhileSnapshotsCome`.

## Cost

A server takes its snapshots one at a time, so they take longer: a backup of 990 ranges on three servers, with syncs of 50 ms, took 3 min 13 s, and paused the busy range for at most 0.8 s. A server may run three flushes in place of two. Large compactions pause for crowded ranges.

## Tried and failed

Asking again each minute for the snapshots that had not come. The servers went on with the calls that had been given up, and a backup of 990 ranges with syncs of 50 ms still failed.

## Attempts to break it

- A compaction took a slot and then waited for its range's turn, which an operator's `range collect` can have for minutes. Two of those stalled a third range as before. It now takes the turn first: `TestCompactionsThatWaitForTheirTurnHoldNoSlot`.
- A collection of minutes kept a snapshot waiting until the backup gave up. A snapshot now ends a collection for which it has waited 30 s: `TestALongCollectionGivesWayToASnapshotAndThenGoesOn`. The next one repeats the scan, and keeps what was moved. A `range collect` that is ended so fails, and can be run again.
- It ended only one, so a second that was queued kept it waiting as before. It now ends one each second until its turn comes: `TestEveryCollectionAheadOfASnapshotGivesWay`.
- By reading, a range that closes while it waits for a slot, or has given way, passes its slot on.

A collection that is ended early loses nothing: `strake chaos` passed with a build that set a random time limit, of up to 65 ms, on every other one.

# restore-after-delete: a queue that was restored just after its delete had no messages

## How it showed

The queues were deleted, as a whole restore demands, and restored at once. A queue counted its messages, and answered 500 to a peek.

## Cause

A delete discards the keys of the queue's messages, and a restore writes those very keys. Until the range has flushed, the discard hides later rows too, and the flush drops them.

## Fix

Each run of a whole restore first has every range commit a checkpoint, by the snapshots that a backup takes, which no load excuses. It fails if they cannot be had. Nothing remembers a discard after that, and no owner replays it.

## Tests

`TestAQueueThatWasJustDeletedIsRestoredWithItsMessages`.

## Cost

One flush of each range of a cluster that is empty, or whose restore was interrupted.

## Tried and failed

Nothing.

## Attempts to break it

It held. Its reproduction passes. By reading, a resumed restore flushes again, so a delete between two runs is covered too.

# restore-again: a restore that was run again emptied a queue

## How it showed

A queue had many messages that had expired since the backup. The restore was killed, and run again while the collector was removing them. It reported success, and the messages that never expire were gone.

## Cause

The second load put back the header with its full count, and rows that the collector had counted off. They were counted off again, and at zero the queue gave up the rest of its line.

## Fix

A restore writes each queue's header marked as loading. The collector leaves such a queue alone, and clients get 503 for all but a delete and its properties. The mark comes off only after every loader has been fenced, and that brings the collector back.
Blobs need nothing of the kind: what expires among their rows owns all that is removed with it, and nothing is counted.

## Tests

`TestALoadThatIsRepeatedKeepsEveryLiveMessage`, `TestExpiredMessagesAreCollectedAfterARestore`.

## Cost

A queue's rows have format 3, with one more byte in the header, and the restore's scope while it loads. A queue that is deleted meanwhile leaves one small row for good. Queues cannot be used until the restore is over. The end of a restore takes one write for each queue.

## Tried and failed

Nothing.

## Attempts to break it

- A client made a queue before the load reached it, and put messages. The load replaced its header, and those were lost. A load now refuses to replace a queue that is in service, and the restore goes on once that is deleted: `TestALoadReplacesNoQueueThatAClientHasMade`.
- A backup of a half-restored cluster held queues with only some of their rows, which a restore then put into service. It now leaves them out, as it does the tables that were not yet published: `TestAQueueThatWasBackedUpHalfRestoredIsLeftOut`.
  A table that was published during the backup [was not left out](half-restored.md).
- A queue that a client deleted during its load came back, without its messages, if its first batch was repeated. The delete now leaves a row that names the restore, which then writes no more of that queue:
  `TestAQueueThatIsDeletedDuringItsLoadStaysDeleted`, `TestAnotherRestoreLoadsAQueueThatWasDeletedDuringOne`.

# rebuild-dooms-restore: a restore that was interrupted while it published could not be finished after a rebuild

## How it showed

After a rebuild a restore "loads everything again when it is resumed" (`docs/reference/backups.md`).

A restore of 600 containers was killed once the first had appeared, and the coordinators were rebuilt with no loss. The resumed restore failed, and said only `ContainerAlreadyExists:`. All that had appeared was deleted, as the command advises after a loss. It then failed with `ContainerNotFound:`, and left 33 containers.

It was found by an independent test of recoveries and access, and showed in 2 runs of 2. The control has no rebuild, and passed 1 run of 1. Commit 4ec3250f was not run, and never starts a restore over.

## Cause

`startOverAfterLoss` in `internal/backup/losses.go` stages new generations for the names that it has published already, and those collide. Once they have been deleted it does not start over again, so it publishes generations that have gone.

## Fix

A restore that starts over leaves alone the tables and containers that have appeared, since clients may have written to them, and retention may forbid their deletion. It restores all others, those that have been deleted for good included. It then fails and names what it left alone, since it cannot tell whether anything was lost.

Even with no rebuild, a name that was deleted after it had appeared kept a resumed restore from publishing the rest. That restore now ends too, and names it.

A queue that is already in service stops a restore that starts over. It goes on once that queue has been deleted, as the command advises.

## Tests

`TestARestoreThatStartsOverUndoesNothingThatFollowedItsFirstRun`, `TestARestoreThatStartsOverLoadsAQueueOnceThatHasBeenDeleted` and `TestARestoreEndsThoughANameThatHadAppearedIsDeleted`.

## Cost

The state file has two more fields.

## Attempts to break it

An independent test on real processes killed a restore once 38 containers had appeared, wrote to one, linked an account that had only a queue, and rebuilt the coordinators. The write stayed. The resumed restore asked for the queue to be deleted, as documented, but said that a client had made it, which none had. The message now names both causes. A second run, which deletes the queue, was stopped before it had a verdict.

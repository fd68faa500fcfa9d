# rename-given-up: a rename that had begun was never finished

## How it showed

The manual admitted it. The front-end that took over an interrupted merge replaced only 20,000 files. It also gave up after an hour on a file that had a lease or a snapshot.

## Cause

A rename's record is one row, which listed at most 20,000 files to replace. The hour keeps a rename that cannot end from holding its source for good.

## Fix

From format 8, further records list the other files. They are stored before the rename's own, and are dropped once that has gone.

After the hour a rename is now suspended. It gives up its claims, so it keeps nothing from other requests, but its record stays. Each front-end that takes the record looks for an obstacle, without any lock.
If it sees none, it makes an ordinary attempt. That first waits for any rename that has begun above either directory meanwhile, and only then claims them again. The look decides only when an attempt is made, and never what is moved.

At first a linked account still gave the rename up, since its seed waited for every record. A record now says that it has been suspended, and the seed does not wait for such a one.
That is safe because the rename then [deletes a file only once its copy has crossed](rename-across-link.md#fix). A planned failover moves the account's records to the new primary.

## Tried and failed

Trying without a limit kept every rename and recursive delete from the source and from the directories above it, and kept a new link's seed from ending.

## Tests

`TestAMergeThatReplacesVeryManyFilesIsFinished`, `TestAPlanKeepsEveryFileThatIsToBeReplaced`, `TestARenameIsFinishedThoughALeaseHasStoppedItForHours`, `TestASuspendedRenameTakesNoLockAndKeepsNoPath`, `TestASuspendedRenameDoesNotTakeItsOwnCopyForAnObstacle` and `TestASuspendedRenameLeavesItsFileToOneThatHasBegunSince`, in `internal/frontend/datalake`. `TestASuspendedRenameOutlastsALinkAndAFailover`, in `test/sites`.

## Cost

A merge takes eight bytes of its front-end's memory for each file that it replaces, and one more write for each 20,000.
A suspended rename costs a write of its record and a listing of its source about every 15 s. Its account keeps the small rows that note the removal of a renamed file for as long.

## Attempts to break it

An independent test on real processes at f3ff9bbe stopped five renames of 1,501 files with leases, and restarted the nodes with 4,000 s more uptime, in one run. One was finished once its lease had gone. Three rightly moved nothing more: their source was deleted and made anew, the rest of it was renamed elsewhere, or their destination was renamed and made anew.
**Broke:** the fifth [cancelled a merge into its source](suspended-rename-cancels-merge.md).

Another test's seed had not ended 90 s after three such renames were suspended. Its added uptime had put the primary's calendar 4,000 s ahead of the secondary's, and the seed waited just the same without any rename. With both sites moved alike it ended in 6 s.
A promotion [ended such a rename](promotion-ends-rename.md).

**Held:** in one independent run on two real sites at 2b0e7ce8, seven renames were suspended behind leases, and the seed of a later link ended. One was finished after a planned failover, as was a merge, and one after a failover and back. The last file kept its unflushed append, and files that had been written to the source since stayed there. After a promotion a rename stood still, and it did not wake once the first site had been wiped and made the primary again.

# promotion-ends-rename: a promotion of the secondary left a rename unfinished

## How it showed

A rename that has begun is promised to be finished, and the manual admitted this exception. On real processes, leases had suspended three renames. The account was linked, the primary was stopped, and the secondary was promoted. A minute after the leases had been released, they were still unfinished. That was one run.

## Cause

The records of renames lie outside the account's keys, and so do not cross the link. Only a planned failover carried them over.

## Fix

The primary's leader keeps a copy of each record beside the link's progress, before the Last Sync Time or the seed can pass it. A promotion stores the records again from those copies.
A copy is removed only once all that was written before its record went has crossed. One that is left over finds nothing to do, like any record whose removal has failed.

Such a record still needs the [notes of deleted copies](rename-again.md). So in a linked account the collector keeps those while there is a copy, or the Last Sync Time is half a day old.

## Tests

`TestAPromotionFinishesASuspendedRename` and `TestAPromotionFinishesARestoredRenameOnlyIfThatHasNotEnded`, in `test/sites`. `TestTheOtherSiteMayResumeARenameUntilItHasHeardOfItsEnd` and `TestTheNoteOfADeletedCopyStaysWhileTheOtherSiteMayNeedIt`.
In one more run of the case above, the renames were finished 14 s after the promotion.

## Cost

The leader lists the records and the copies every 3 s for each linked account. The copies and their command need format 8.

## Attempts to break it

**Held:** At 7120567e an independent test on real processes linked an account with five suspended renames, among them a merge and one between containers. One was then cancelled and one finished, and clients wrote beneath the sources and deleted moved files. One run had a planned failover, and then promoted the first site again just after its leader had been killed. Another ended the link before the promotion. Each finished the other three renames, and undid no client's change.
Three earlier runs never finished their seed, since the test had put only the primary's time two hours ahead.

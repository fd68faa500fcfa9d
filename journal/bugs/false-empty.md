# false-empty: a delete of a directory that a rename was filling succeeded, and left its files

## How it showed

With no fault, and two clients. A recursive delete of a rename's destination got 200, and every file was there afterwards. Only the directory's own blob had gone, with its properties.
A delete that was not recursive got 200 too, though the directory had never been empty.
And after a recursive delete had succeeded, a create or a rename that raced with it could bring its directories back, empty.

## Cause

A rename marks a directory before it brings its files. A delete that found nothing beneath a mark deleted that blob alone. It waited for the rename's claim, and did not look again.
A request that marked the directories above a path that it had written did not know whether that was still there.

## Fix

A delete that finds a marked directory empty claims it, waits for any claim above it, and then looks again. The claim keeps renames off until the blob has gone.
A claim does not cover what lies beneath it, so a path may still be made there after the last look. Before that look, the delete therefore *hides* the directory's blob: reads and listings of it wait for the claim, as writes do.
Nobody can then tell that the delete did not take effect at its last look, ahead of the new path. That holds for the Blob API too, and across ranges. Readers are let in again after 5 s, and from then on the delete is refused and begins again.
A listing does not wait if its range shows that nothing lies beneath the directory, since the delete can then count as of that moment.
A create waits until no directory above it is hidden.

A create or a rename that has written its path, and finds no blob for a directory above it, marks that under two claims. The one on the path keeps it there, so no mark is made once it has gone.
The one on the path's directory makes a walk above wait, so that this lists the marks too. If a walk has begun already, the request lets go and tries again, for a second. If a mark's outcome is unknown, both claims are left to lapse, which takes longer than a write lives.

A delete that has seen a file deletes only that file. If another blob has taken the name, it begins again.

## Tests

`TestADeleteDoesNotTakeARenamesDestinationForEmpty` and `TestADeleteThatIsHeldUpLeavesTheBlobOfADirectoryThatARenameHasFilled`.
`TestADeleteThatIsHeldUpLeavesADirectoryThatWasSeenWithANewFile`, `TestADirectoryThatADeleteHasHiddenComesBackAndStays` and `TestAFileThatIsHeldUpMarksItsDirectoryAgainAfterADelete`.
For the marks, `TestADeletedDirectoryNeverComesBackEmpty`, `TestNoMarkOutlivesTheWalkThatTookItsPath`, `TestAMarkThatIsLateDoesNotUndoADelete` and `TestMarkingDoesNotMakeAWalkFail`.

## Cost

The delete of an empty directory makes one more listing and two more writes, and reads a claim for each directory above it. It gets 503 while one of those is being renamed or deleted.
The delete of a file gets 503 if that is replaced four times while it runs. So does that of a directory whose properties are set as often.

A read of a hidden directory waits, and gets 503 after a second. So does a listing, if any row lies beneath the directory, even a deleted blob's, or a range ends there. If the deleting front-end dies, that lasts for 5 s. Reading or listing an empty blob that has metadata looks up one more row.
`blob.claim` has one more argument, and the stored ID of a claim that hides ends in a zero byte.

Marking directories afterwards takes four more writes, and up to a second. It happens only where the Blob API has made them, or after a race with a delete.
If the front-end dies meanwhile, or a mark gets no answer, then for 10 s the path cannot be written, and no directory above it or within its directory can be renamed or deleted.

## Tried and failed

Marking without claims, and withdrawing marks that were then found empty. They could be seen meanwhile, and stayed if the front-end died.
Waiting for one claim while holding another. Of sixty renames into four unmarked directories, those above kept those beneath from ever marking theirs: `TestManyRenamesIntoUnmarkedDirectoriesAllSucceedAndMarkThem`.

Rejected on paper: having every new path wait for claims on the directories above it. That would refuse writes for as long as any walk lasts, and the Blob API would still pass by.
Having the owner look beneath in the command that deletes: its lock does not keep off the writers of other names, and those may lie in another range.

## Limits

A walk [may miss a blob that is written meanwhile](../../docs/reference/data-lake.md), and a mark is such a blob. So the marks that a create makes ahead of its path stay if it then gets 500.
Hadoop's walk waits for a claim only if a second's search finds it. A path that a walk has missed, or that was written under a claim of over a second, may lie in a directory without a blob. That exists for as long as the path does.

## Attempts to break it

Seven deletes, of the source, the destination and directories beneath them, were raced with a rename, with either one held up at each of its steps. The destination was absent, empty, or had an empty directory.
No file was lost or brought back. But a delete that was held up before its last step took the blob of a directory that a whole rename had filled meanwhile.
So did one that had seen a file of that name. Both are mended.

The hiding was attacked in memory. Three faults were found, and are mended:

- A listing began again at each hidden directory, and got 503 while forty were deleted in turn. `TestAListingGetsPastDirectoriesThatAreDeletedInTurn`. Going on from the hidden one was rejected, since a page is a snapshot within each range.
- A recursive delete that came between a new path's last look and its marks was undone: the empty directories came back. `TestMarkingADirectoryAgainDoesNotUndoItsDelete`.
- A continuation whose ID ended in a zero byte hid the blob that it claimed. `TestAContinuationCannotHideABlob`.

After a front-end died while hiding, a listing, and a rename and a delete of the parent, got 503, changed nothing, and succeeded later. `TestADeleteThatDiesWhileHidingHarmsNothing`.
By reading alone: a lifecycle sweep tries the same step again, and Find Blobs by Tags fails as a listing does. A backup reads rows and not commands, and a hiding ends by the time that is stored in it.

Those three mends were attacked in turn. A delete and a rename of a directory were raced with a create and two kinds of rename into it, with either side held up at each step. Three more faults were found, and are mended:

- A create that replaced a file marked its directories with no second look at all, so they came back for good, though nothing had failed. `TestNoMarkOutlivesTheWalkThatTookItsPath`.
- A directory's rename sent its destination's claim along with the marks above it. If a blob had been soft-deleted there, none was made. `TestDirectoriesAreMarkedOverBlobsThatWereSoftDeleted`.
- A file that clashed with a directory was not withdrawn if its name was claimed for over a second. `TestAFileThatClashesIsWithdrawnThoughItsNameIsLocked`.

By reading alone: a listing that passes a hidden directory is right even if a path has come and gone since the delete's last look, since the delete can count as of the listing. A continuation whose ID is all zero bytes hides nothing, and ends no other claim.

Marking under claims was attacked in turn, and nothing came back or was lost.

- In memory, the front-end died at each step of a create and of both kinds of rename. A recursive delete then succeeded, or got 503, changed nothing, and succeeded 11 s later.
- Under real processes, with the tree cut into several ranges, 64 clients at once created, renamed and deleted paths in three unmarked directories, twelve times. Every request succeeded, and every directory was marked. Sixty races with a recursive delete brought none back.
- Beneath 250 unmarked directories, 24 requests at once took up to 1.3 s. On a machine that was overloaded they took 2.7 s, and 10 of 24 renames of directories got 503, since another request held its claim for over a second to mark them.

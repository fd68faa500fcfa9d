# false-empty: a delete of a directory that a rename was filling succeeded, and left its files

## How it showed

With no fault, and two clients. A recursive delete of a rename's destination got 200, and every file was there afterwards. Only the directory's own blob had gone, with its properties.
A delete that was not recursive got 200 too, though the directory had never been empty.

## Cause

A rename marks a directory before it brings its files. A delete that found nothing beneath a mark deleted that blob alone. It waited for the rename's claim, and did not look again.

## Fix

A delete that finds a marked directory empty claims it, waits for any claim above it, and then looks again. The claim keeps renames off until the blob has gone.
A claim does not cover what lies beneath it, so a path may still be made there after the last look. Before that look, the delete therefore *hides* the directory's blob: reads and listings of it wait for the claim, as writes do.
Nobody can then tell that the delete did not take effect at its last look, ahead of the new path. That holds for the Blob API too, and across ranges. Readers are let in again after 5 s, and from then on the delete is refused and begins again.
A listing does not wait if its range shows that nothing lies beneath the directory, since the delete can then count as of that moment.
A create waits until no directory above it is hidden. One that finds its directory's blob gone afterwards marks it again, if the new path is still there. It withdraws those marks if it then finds them empty.

A delete that has seen a file deletes only that file. If another blob has taken the name, it begins again.

## Tests

`TestADeleteDoesNotTakeARenamesDestinationForEmpty` and `TestADeleteThatIsHeldUpLeavesTheBlobOfADirectoryThatARenameHasFilled`.
`TestADeleteThatIsHeldUpLeavesADirectoryThatWasSeenWithANewFile`, `TestADirectoryThatADeleteHasHiddenComesBackAndStays` and `TestAFileThatIsHeldUpMarksItsDirectoryAgainAfterADelete`.

## Cost

The delete of an empty directory makes one more listing and two more writes, and reads a claim for each directory above it. It gets 503 while one of those is being renamed or deleted.
The delete of a file gets 503 if that is replaced four times while it runs. So does that of a directory whose properties are set as often.

A read of a hidden directory waits, and gets 503 after a second. So does a listing, if any row lies beneath the directory, even a deleted blob's, or a range ends there. If the deleting front-end dies, that lasts for 5 s. Reading or listing an empty blob that has metadata looks up one more row.
`blob.claim` has one more argument, and the stored ID of a claim that hides ends in a zero byte.

## Tried and failed

Nothing. Rejected on paper: having every new path wait for claims on the directories above it. That would refuse writes for as long as any walk lasts, and the Blob API would still pass by.
Having the owner look beneath in the command that deletes: its lock does not keep off the writers of other names, and those may lie in another range.

## Left

A create or a rename that marks its directories again may do so just after a recursive delete has taken them, with the new path, and has succeeded. The empty marks can be seen until they are withdrawn, and stay if the front-end dies or fails just then.
No file comes back. `TestADeletedDirectoryNeverComesBackEmpty` shows both, and is expected to fail. A mark would have to be made only if the path still exists, and the two may lie in different ranges. That has not been tried.

## Attempts to break it

Seven deletes, of the source, the destination and directories beneath them, were raced with a rename, with either one held up at each of its steps. The destination was absent, empty, or had an empty directory.
No file was lost or brought back. But a delete that was held up before its last step took the blob of a directory that a whole rename had filled meanwhile.
So did one that had seen a file of that name. Both are mended.

The hiding was attacked in memory. Three faults were found, and are mended:

- A listing began again at each hidden directory, and got 503 while forty were deleted in turn. `TestAListingGetsPastDirectoriesThatAreDeletedInTurn`. Going on from the hidden one was rejected, since a page is a snapshot within each range.
- A recursive delete that came between a new path's last look and its marks was undone: the empty directories came back. `TestMarkingADirectoryAgainDoesNotUndoItsDelete`. A part of that is left.
- A continuation whose ID ended in a zero byte hid the blob that it claimed. `TestAContinuationCannotHideABlob`.

After a front-end died while hiding, a listing, and a rename and a delete of the parent, got 503, changed nothing, and succeeded later. `TestADeleteThatDiesWhileHidingHarmsNothing`.
By reading alone: a lifecycle sweep tries the same step again, and Find Blobs by Tags fails as a listing does. A backup reads rows and not commands, and a hiding ends by the time that is stored in it.

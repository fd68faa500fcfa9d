# false-empty: a delete of a directory that a rename was filling succeeded, and left its files

## How it showed

With no fault, and two clients. A recursive delete of a rename's destination got 200, and every file was there afterwards. Only the directory's own blob had gone, with its properties.
A delete that was not recursive got 200 too, though the directory had never been empty.

## Cause

A rename marks a directory before it brings its files. A delete that found nothing beneath a mark deleted that blob alone. It waited for the rename's claim, and did not look again.

## Fix

A delete that finds a marked directory empty claims it, waits for any claim above it, and then looks again. The claim keeps renames off until the blob has gone.
A delete that has seen a file deletes only that file. If another blob has taken the name, it begins again.

## Tests

`TestADeleteDoesNotTakeARenamesDestinationForEmpty` and `TestADeleteThatIsHeldUpLeavesTheBlobOfADirectoryThatARenameHasFilled`.
`TestADeleteThatIsHeldUpLeavesADirectoryThatWasSeenWithANewFile` is expected to fail.

## Cost

The delete of an empty directory makes one more listing and one more write, and reads a claim for each directory above it. It gets 503 while one of those is being renamed or deleted.
The delete of a file gets 503 if that is replaced four times while it runs.

## Tried and failed

Nothing. Rejected on paper: having every new path wait for claims on the directories above it. That would refuse writes for as long as any walk lasts, and the Blob API would still pass by.

## Left

The last look and the delete are two steps, and a claim does not cover what lies beneath it. If a path is made there between them, the delete still takes the directory's own blob, with its properties.
Every file stays, as if the delete had come first. But a reader may have seen the old directory with the new file.

## Attempts to break it

Seven deletes, of the source, the destination and directories beneath them, were raced with a rename, with either one held up at each of its steps. The destination was absent, empty, or had an empty directory.
No file was lost or brought back. But a delete that was held up before its last step took the blob of a directory that a whole rename had filled meanwhile.
So did one that had seen a file of that name. Both are mended.

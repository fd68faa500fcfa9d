# false-empty: a delete of a directory that a rename was filling succeeded, and left its files

## How it showed

With no fault, and two clients. A recursive delete of a rename's destination got 200, and every file was there afterwards. Only the directory's own blob had gone, with its properties.
A delete that was not recursive got 200 too, though the directory had never been empty.

## Cause

A rename marks a directory before it brings its files. A delete that found nothing beneath a mark deleted that blob alone. It waited for the rename's claim, and did not look again.

## Fix

A delete that finds a marked directory empty waits for any claim on it or above it, and then looks again.

## Tests

`TestADeleteDoesNotTakeARenamesDestinationForEmpty`.

## Cost

The delete of an empty directory makes one more listing, and reads a claim for each of its segments. It gets 503 while a directory above it is being renamed or deleted.

## Tried and failed

Nothing.

## Left

The last look and the delete are two steps. If a file is written between them, or a whole rename comes, the delete takes only the directory's own blob. Every file stays, as if the delete had come first, but the directory has no blob, and so no properties.

## Attempts to break it

Seven deletes, of the source, the destination and directories beneath them, were raced with a rename, with either one held up at each of its steps. The destination was absent, empty, or had an empty directory.
No file was lost or brought back. Only the case above was found.

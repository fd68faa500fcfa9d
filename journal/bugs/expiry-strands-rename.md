# expiry-strands-rename: a rule's deletes stopped a rename for good

## How it showed

A job published 2,000 files by renaming a directory over the last ones, just before a rule deleted those. Its front-end was killed. 1,968 of the new files stayed at the source, and the rename was logged as finished.

An independent test of the fix for [cooling-strands-rename](cooling-strands-rename.md) showed it in 2 runs of 2.

## Cause

The delete of a file that any directory's rename has brought leaves a note, so that no rename makes again what a client has deleted. A rule's delete left one too. The first fix had looked only at a rule's delete of the rename's own copy, and had missed that of an earlier rename's.

## Fix

A rule's delete leaves no note. If it has taken this rename's own copy while the source is still there, the file is moved again, and the rule deletes it when it is next due.

## Tests

`TestARenameIsFinishedThoughARuleHasDeletedWhatItWasToReplace`.

## Cost

None.

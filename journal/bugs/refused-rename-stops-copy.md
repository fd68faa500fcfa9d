# refused-rename-stops-copy: a refused rename has a long copy refused too

It is open. Nothing is lost, and a retry succeeds.

## How it showed

An independent test of the fix for [long-commit-overwrites](long-commit-overwrites.md) copied a very large blob to a new name, and meanwhile tried to rename that name. The rename got 404, as it should. The copy then got 503, though nothing had been written.

## Cause

The baseline of a blob that does not exist rests on a note of its absence, which shares its row with intent locks. A rename locks its source before it looks at it, and so replaces the note.

## What was tried

Nothing, since it was found shortly before the release. The note needs a row of its own, which every delete of a blob would then have to remove, and which 0.9.0 would not.

## Test

`TestARefusedRenameDoesNotStopACopyInSteps` is expected to fail.

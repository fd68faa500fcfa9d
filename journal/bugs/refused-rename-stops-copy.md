# refused-rename-stops-copy: a refused rename has a long copy refused too

## How it showed

An independent test of the fix for [long-commit-overwrites](long-commit-overwrites.md) copied a very large blob to a new name, and meanwhile tried to rename that name. The rename got 404, as it should. The copy then got 503, though nothing had been written.

## Cause

The baseline of a blob that does not exist rests on a note of its absence, which shares its row with intent locks. A rename locks its source before it looks at it, and so replaces the note.

## Fix

A lock carries the note whose place it takes, and puts it back when it is released. A note may also be made while the name is locked. Whoever deletes the blob still removes the whole row.
A row of its own would have cost every delete another look-up, and 0.9.0 would not have removed it. That release passes over the new field and drops it, which only refuses the write as before.

## Tests

`TestARefusedRenameDoesNotStopAWriteInSteps` and `TestALockEndsAnAbsenceOnlyIfTheBlobComesAndGoes`.

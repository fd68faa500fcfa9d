# merge-refuses-held-file: a directory's rename does not replace a held file, though versioning would keep it

## How it showed

With versioning, a blob that has a hold "can be overwritten, and stays as a protected version" (`docs/operations/retention.md`).

An independent test compared random requests with a model, and four renames of directories got 409 `BlobImmutableDueToLegalHold` for a file in the destination. The script showed that in 2 runs of 2 at 32f2cb33. The control renames the file alone, and passed its one run.

## Cause

`checkMutable`, in `internal/frontend/datalake/rename_directory.go`, asks whether the file could be deleted, and not whether it could be replaced. `prepareDestination` asks the same of the destination's mark, which a merge does not write. So in one run a merge also got 409 because that mark had a snapshot, and another because its container had a retention period.

## Fix

From format 8 the merge asks the owner whether the file could be replaced, by the rule that the copy will meet. Of the destination's mark it checks only the request's conditions and the lease.

## Tests

`TestAMergeIsRefusedOnlyForWhatItCannotReplace`.

## Cost

There is one more command, `blob.replaceable`.

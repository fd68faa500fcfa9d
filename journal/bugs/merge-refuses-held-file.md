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

## Attempts to break it

**Held:** an independent test on real processes at 2b0e7ce8 ran 20 kinds of merge between two containers, each without versioning, with it, and with files from before it was turned on. They had holds, running and ended policies, retention periods, snapshots, leases, tiers and unflushed appends, on files and on marks. Each of the 60 either moved everything and kept the held versions, or was refused with nothing moved. A lease on a held mark, or a failed condition, still refused it. None was interrupted.

# rename-keeps-creation: a file that is renamed onto another gets that one's creation time

## How it showed

A renamed file "gets a new ETag and creation time" (`docs/reference/data-lake.md`). In an independent test of features in pairs, a file was renamed onto an older one. Its creation time was then that of the older file, in 2 runs of 2 at 32f2cb33. In the control the name is free, and that passed its one run.

## Cause

`replaceWith`, in `internal/object/blob/head.go`, keeps `Created` for every overwrite. By reading, `Properties.Delivered` then does not know such a file for a rename's copy, since it demands that `Modified` equals `Created`.

## Fix

A rename's copy always gets a new creation time.

## Tests

`TestAFileThatIsRenamedOntoAnotherGetsANewCreationTime`.

## Cost

None.

## Attempts to break it

**Held:** in one independent run on real processes at 2b0e7ce8, a file got a new creation time from its own rename onto another, and from a merge, whose destination's mark kept its own. Copy Blob from a renamed file onto an older blob, onto itself or from its snapshot kept the destination's creation time, as Put Blob did.

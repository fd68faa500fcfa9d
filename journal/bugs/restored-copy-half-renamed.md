# restored-copy-half-renamed: a container that was restored under another name kept a directory half renamed

## How it showed

A rename that was unfinished in a backup is promised to be finished after a restore. An independent test of the fix for [restored-half-rename](restored-half-rename.md) stopped a rename of 1,501 files by leasing the last. It made a backup, restored the container with `--as`, and released both leases.

At f3ff9bbe the copy still had that file in the source after 75 s, in two runs of two. In the control the original's rename had ended before the restore, and the copy's was finished.

## Cause

`renamesIn`, in `internal/backup/rename_records.go`, gives the record the copy's name, but keeps its ID. `RenameLog.Restore` stores nothing if that ID is in use. A suspended rename keeps its ID for as long as its obstacle lasts.

By reading, `renamesIn` also drops a rename between two containers that are restored one after the other: see [rename-restored-in-parts](rename-restored-in-parts.md).

## Fix

If the ID belongs to a rename of other paths, the copy's record gets its containers' names in front of that. It knows its destination by the rest.

## Tests

`TestARenameIsFinishedInARestoredCopyOfItsContainerToo`.

## Cost

Such a rename has no claims until a front-end takes it, within about half a minute, as if it had been suspended.

## Attempts to break it

An independent test on real processes backed up two unfinished renames. A lease had stopped one, and the other's front-end had died, which left one file with unflushed appends under both names. The container was restored twice under one name and once under another. A second backup was then restored as a copy of a copy, under the original's name, and whole into a new cluster. In that one run, both renames were finished in all seven containers.

# rename-restored-in-parts: a rename between two containers stayed unfinished if they were restored one after the other

## How it showed

A review of the fix for [restored-copy-half-renamed](restored-copy-half-renamed.md) found it by reading. In the test, both restores succeeded, and the file never reached its destination.

## Cause

`renamesIn`, in `internal/backup/rename_records.go`, kept only the records whose two paths lay in the container that was restored.

## Fix

Storing the record with the first container could move files out of one that was never restored. So that restore stores a *half*: a record that moves nothing, and names the restored container and its generation.
The restore of the other container finds it, stores the rename's own record with both new names, and drops the halves. Each restored copy is thus paired only once. From format 8 the digest by which a rename knows its copies has no container's name.

## Tests

`TestARenameIsFinishedOnceBothItsContainersHaveBeenRestored`.

## Cost

A half stays until the other container is restored or its own is gone for good. Until then it costs a small write about every 15 s, and its account keeps the small rows that note the removal of a renamed file.

## Attempts to break it

**Broke:** an independent test on real processes at 2b0e7ce8 found that a step of the calendar between the two restores [brings back a deleted file](restored-halves-revive-file.md).
Its one run killed the front-end of a merge of 1,200 files, and restored the containers under new names, in both orders, into the same cluster and into another. Clients wrote, replaced, deleted and renamed files in the first container meanwhile. Every name and content was right, except in the other cluster with the destination first, where the nodes had been restarted with more uptime in between.

# rename-both-names: a file lost both its names when a client deleted one of them during a rename

## How it showed

Data Lake requests that race with each other are promised to lose nothing. A client hung up during a directory's rename, which left a file as both `old/a` and `new/a`. Once another front-end had taken the rename over, a delete of `new/a` got 202, and a later read of `old/a` got 200. At the end both got 404. The reference warns of this.
The script gives the file 3,000 paths beneath its name, so that it has both names for seconds.

An independent test of features in pairs showed it with a script, in 2 runs of 2. The control deletes `new/a` before the rename is taken over, and `old/a` stayed.

## Cause

`moveBeneath` in `internal/frontend/datalake/move.go` locks only a file's source. Once it has made or seen the copy, nothing keeps that in place until the source is deleted, there or in `deleteCopied`. By reading, a rename that was never interrupted has the same gap.

## Fix

Whoever takes a directory's rename over, or sends it again, locks each file's copy and looks at it once more before it deletes the source. A delete of the new name then waits, or comes first and leaves the file at its old name. The finishing of a single file's rename already did so.

A request that has never been interrupted does not, nor does one of Hadoop's. A delete of the new name during such a request counts as coming after that file's move, and a reader may still see the old name for a moment. No lock can make that delete safe, since the move may as well end just before it.

## Tests

`TestAFileThatOutlivesTheDeleteOfItsCopyKeepsItsOldName`, in `internal/frontend/datalake`.

## Cost

Finishing a rename takes two more writes and a read for each file.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f deleted or replaced the new name while a rename was being finished, by a front-end or by the client's retry, with soft delete and with versioning. All five such writes got 503, and the file arrived.
The retry's front-end was then paused for 12 s, so that its locks lapsed. With four racks the delete got 202, and the file kept its old name, in both cases. With three racks the delete got 503. Each case ran once, and none was Hadoop's.

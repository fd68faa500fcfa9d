# many-names-never-restore: a backup of 160,000 tables could not be restored

## How it showed

An independent test of the operator's tools made and verified such a backup. Its restore failed, because a request was over the limit of 32 MiB.

## Cause

One call carried the mappings of all the names in a range.

## Fix

A call carries at most 16,384. The groups do not depend on where a restore resumes, so each finds the shared bytes that it has parked.

## Tests

`TestEachOfVeryManyNamesIsLoadedOnce`.

## Cost

Copies in containers of different groups no longer share their bytes after a restore. The check for room counts that.

## Attempts to break it

**Held:** At 32f2cb33, in one run of an independent test on real processes, a backup had 16,500 containers, a table and a queue, with copies of one blob on both sides of the end of a group. Its restore was killed twice while it loaded, and once while it published. All the containers came back, and the 28 copies and about 5,500 other blobs were right.

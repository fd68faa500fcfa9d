# refused-halfway: a directory's rename or delete was reported as refused, with most of its files gone

## How it showed

With no fault. One file of twenty had a lease or a snapshot. The request moved or deleted the others and got 500, and the SDK's retry raised 409 or 412, which says that nothing has happened.

## Cause

A walk met its obstacles only as it came to them.

## Fix

It first lists the directory, and is refused if a lease or a snapshot is in the way, or a name would be too long. A merge also looks at each path's new place.

## Tests

`TestAWalkThatWouldMeetAnObstacleChangesNothing`, `TestAMergeTakesEvenTheDeepestFile`, and `TestARenameThatStopsHalfwaySaysSoAndResumes` for a lease that is taken meanwhile.

## Cost

A directory is listed twice, and each directory in it is read once more. A merge reads each path's new place once more.

## Tried and failed

Nothing.

## Left

An obstacle that arises during the walk still gives 500 and then a refusal, each of which is true of its own attempt. So does one that a second's search does not find, for Hadoop, which cannot wait for long.

If the source has both a file `a` and a path `a/b`, and the rename fails with only one of them moved, its retry is refused. It cannot be told from a merge in which a file meets a directory, which must be.
`TestARetryFinishesTheRenameOfASourceWhoseNamesClash` shows that. Deleting such a file last would mend it, but a continuation has no room to remember which they are. That was not tried.

## Attempts to break it

- 6,000 random trees were renamed, merged or deleted. They had leases, snapshots, versions, archived and soft-deleted blobs, all three types, empty segments and names that clash. None got 500, and no refusal changed anything.
- In 3,000 random runs of four clients that renamed and created paths, half of them with stalls and failed commands, no file was lost. None had two names unless a request got 500.
- **Broke:** a merge that took a file deeper than 254 segments stopped there with 500, and could never be finished. That limit now holds only for the path that a request names.
- **Broke:** [a delete could take a rename's destination for empty](false-empty.md).

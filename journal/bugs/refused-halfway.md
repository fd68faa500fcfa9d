# refused-halfway: a directory's rename or delete was reported as refused, with most of its files gone

## How it showed

With no fault. One file of twenty had a lease or a snapshot. The request moved or deleted the others and got 500, and the SDK's retry raised 409 or 412, which says that nothing has happened.

## Cause

A walk met its obstacles only as it came to them.

## Fix

It first lists the directory, and is refused if a lease or a snapshot is in the way, or a name would be too long. A merge also looks at each path's new place.

## Tests

`TestAWalkThatWouldMeetAnObstacleChangesNothing`, and `TestARenameThatStopsHalfwaySaysSoAndResumes` for a lease that is taken meanwhile.

## Cost

A directory is listed twice, and each directory in it is read once more. A merge reads each path's new place once more.

## Tried and failed

Nothing.

## Left

An obstacle that arises during the walk still gives 500 and then a refusal, each of which is true of its own attempt. So does one that a second's search does not find, for Hadoop, which cannot wait for long.

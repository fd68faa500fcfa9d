# slow-lookup: a directory with no mark could not be found behind very many deleted files

## How it showed

The manual admits that such a look-up took 0.5 s for 150,000 kept versions. In virtual time, with each command of the listing slowed to 3 s, a directory behind 30,001 soft-deleted files got 503. At the measured rate that would take nearly three million files, which was not run.

## Cause

Such a directory exists only if a live blob lies beneath it. `lookBeneath` reads past every deleted name until it meets one, and each retry starts again.

## Fix

When such a look-up has read a whole command's rows and found no blob, the owner remembers that interval, and later look-ups skip it. Any put there ends that before the row can be seen, so a file that is made or undeleted is found.
If the range has taken any write since the command's snapshot, the owner reads the interval once more, in its latest state, before it relies on it. Nothing is stored or sent.

## Tests

`TestADirectoryIsFoundBehindAnyNumberOfDeletedFiles`, in `internal/frontend/datalake`. `TestNoIntervalStaysBarrenOnceARowIsPutThere`, in `internal/partition/server`, and `TestABarrenSetPassesOnlyWhatWasNotedAndNotPutSince`, in `internal/partition`.

## Cost

In a busy range the first look-up reads its rows twice. A range that remembers any interval makes a binary search for each row that is put.

## Attempts to break it

On real processes, the first look-up behind 42,000 deleted files took 38 ms, and the next five 2 to 4 ms. Files among those were then made or undeleted, and deleted again, 796 times beside other look-ups and writes. Every answer was right. Millions of files were not tried.

An independent test undeleted a file, staged a block and committed it at nine places among 24,000 deleted files, before and after a split. Each of its 45 look-ups was right.

## Left

The first look-up under each owner still reads every deleted name: see [first-lookup-refused](first-lookup-refused.md).

# exclusive-retry-refused: the retry of an interrupted rename got 409, and the rename was then finished

## How it showed

A directory of 300 files was renamed with `If-None-Match: *`, as Hadoop does, and its front-end was killed once the first file had moved. The retry got 409 `PathAlreadyExists`, which says that nothing has been done. Every file then moved anyway.

## Cause

A retry joined the earlier try's claim, and then ran as a new rename. It judged the destination afresh, and met its own copy. Any condition on the destination could fail so: `If-None-Match`, `If-Match`, a date, or [a signature that may only create](create-only-retry-refused.md).

## Fix

No new request passes a claim on its source any more. If the claim is of a rename with the same source and destination, the request finishes that record by the code that takes renames over, and then starts again. Its own checks therefore see only a state that no rename is amid.

| What it finds then | Answer |
| --- | --- |
| It could not finish the record. | 500, with the obstacle's name |
| The source has gone by its work, and it has no conditions, and no properties that the destination lacks. | 201, with the ETag that the first try would have given |
| The source has gone otherwise. | 404 `SourcePathNotFound` |
| Files that were written since are left. | that of a new rename of those |

This deletes the state of having rejoined a rename, and both of its special cases. A record's list of files to replace is read by the command that backups use, since the command that takes a record waits until that is due. So nothing new is stored or sent, and the fix works at format 8.

## Options

| option | why not |
| --- | --- |
| Let each check of the destination know its own copy. | That is one more case for each condition, and a directory's ETag or date cannot be judged afterwards at all. |
| Give 201 to every retry that finishes the rename. | Strake cannot tell a retry from a rival, so two exclusive renames could both succeed. |
| Give 404 to every one. | SDKs retry a 500 by themselves, and would report a failure for a plain rename that 0.8.0 answered with 201. |
| Count a signature that may only create as a condition. | This was built first. Two tests showed that such a client had got 201 for a directory, and would now get 404, for no gain. |

A wrong guess was that a retry which is refused could also leave every name as it was. It has finished the earlier try by then, as another front-end would have within half a minute.

## Tests

`TestARetryIsNotRefusedWhereverTheFirstTryDied` and `TestARetryIsNotRefusedWhereverTheLastRetryDied` cross ten kinds of condition with a file, a file over another, a directory and a merge, and kill the front-end after each command in turn.
`TestNoExclusiveRenameTakesAnothersSuccessForItsOwn`, `TestARetryIsJudgedByWhatTheEarlierTryLeaves` and `TestARetrysETagIsNotThatOfALaterWrite` cover the rest. All are in `internal/frontend/datalake`.

## Cost

A retry with a condition that still held used to get 201, and now gets 404. Hadoop's retry gets no continuation while it finishes the record. If it hangs up, its next retry goes on from there.

A rename that is refused while its destination has a blob also reads the log of renames, which has only those that are under way or suspended.

## Attempts to break it

**Broke, twice.** An independent reading found two more ways to a 4xx for a rename that had begun, and tests in virtual time showed both.

- A rename that an obstacle has stopped for an hour [gives up its claims](rename-given-up.md). Its retry was then a new rename, and got 409 or 412, though the rest was moved once the lease had gone. Before a refusal is sent, the request now looks in the log for a suspended rename of the same names, and finishes that as it would any other. If the obstacle is still there it suspends the rename again, and gets 500.
- An account that had been linked to a second site since the first try refused the retry with 400. That check now comes after the source has been locked, so an earlier try is met first. A rename of a missing source in a linked account therefore gets 404.

| other way to find a suspended rename | why not |
| --- | --- |
| Follow the ID in the destination's delivery. | A merge leaves none, and a restore gives the record another. |
| Leave a claim that stops nobody. | Renames that 0.8.0 has suspended would lack it. |

The first version of that fix got `BlobBeingMoved` from its own lock, which is released in the background. It now waits for that.
The tests are `TestTheRetryOfASuspendedRenameIsNotRefused`, and `TestALinkDoesNotRefuseTheRetryOfARenameThatHasBegun` in `test/sites`.

**Held** on real processes, in one run of each case. The front-end was killed as it began to rename 20,000 files. A retry like Hadoop's got 503 while the lock lasted and then 404, also when its own front-end was killed too, and an unconditional one got 201. Every file had moved by then. The same held when the first try ran on 0.8.0, in a mixed cluster.
The request that finished the rename took 10 to 38 s on a loaded machine. Java's `HttpURLConnection`, with a read timeout of 8 s, waited out one of 10 s, since a `100 Continue` keeps coming. Hadoop itself was not run.

# refused-halfway: a directory's rename or delete was reported as refused, with most of its files gone

## How it showed

With no fault. One file of twenty had a lease or a snapshot. The request moved or deleted the others and got 500, and the SDK's retry raised 409 or 412, which says that nothing has happened.
And if the source had both a file `a` and a path `a/b`, and the rename failed with only one of them moved, every retry got 409.
A client that may create files, but not replace them, got 403 for any retry once a file had both its names.

## Cause

A walk met its obstacles only as it came to them. The retry could not be told from a merge in which a file meets a directory, nor its own copy from another file.

## Fix

It first lists the directory, and is refused if a lease or a snapshot is in the way, or a name would be too long. A merge also looks at each path's new place.

If names in the source clash, each batch is copied from the top down, and deleted from the bottom up. A file keeps its claim until all beneath it has gone. So wherever the rename stops, `a` is a file at the destination or absent with all beneath it, and the source still shows the clash.
A continuation takes over the claims of the files that are left, and goes on from the first of them. It gives each an ID of its own, since it may have been sent twice.
A request that cannot leave them all to its continuation gets 500.
Hadoop's search ends after a second, so its rename also looks for a clash in each batch, and beneath the files at the batch's end, before it moves any of them.

If names clash, or the client may not replace files, each copy carries a digest of both names and of the source's state, with its unflushed appends. A later request that finds an unwritten copy with the digest that it would give only deletes the source.
An undelete takes the digest away, since the delete has dropped those appends.

## Tests

`TestAWalkThatWouldMeetAnObstacleChangesNothing`, `TestAMergeTakesEvenTheDeepestFile`, and `TestARenameThatStopsHalfwaySaysSoAndResumes` for a lease that is taken meanwhile.
For names that clash, `TestARetryFinishesTheRenameOfASourceWhoseNamesClash`, `TestARetryFinishesTheRenameOfASourceWhoseNamesClashWhereverItStopped` and `TestARenameOfNamesThatClashKeepsAWriteThatPassesALapsedLock`.
For clients that may not replace files, `TestAClientThatMayOnlyCreateCanRetryTheRenameOfASourceWhoseNamesClash`, `TestARenameThatMayReplaceNothingCanBeFinishedWhereverItStopped` and `TestARetryThatMayOnlyCreateTakesNoOtherFileForItsCopy`.
For Hadoop, `TestARenameOfNamesThatClashCanBeFinishedAfterAnyContinuation` and `TestHadoopRenamesNamesThatClashThoughItsSearchHasMissedThem`.

## Cost

A directory is listed twice, and each directory in it is read once more. A merge reads each path's new place once more. Hadoop's rename as a rule makes one more short listing for each batch but the last.
If names clash, a whole batch may have both its names, and its files cannot be written until it ends. The command that claims has a new flag, and can name a claim that it replaces.
Of two equal continuations, one may get 503 or 500, and must be sent again.
The digest adds 33 bytes to such a copy's row, after the stored ID of its origin. Other rows are as they were.

## Tried and failed

A continuation at first let go of the files that it had copied. One could then be deleted, and still arrive.

## Limits

[A directory's rename is not atomic](../../docs/reference/data-lake.md). An obstacle that arises during the walk gives 500 and then a refusal, each of which is true of its own attempt. So does one that a second's search does not find, for Hadoop, which cannot wait for long.

An independent test of features in pairs showed the first case with a script, for a rename and for a delete, in 2 runs of 2. The last of 3,000 files was leased during the walk. Python's SDK retried the 500 by itself and raised 412 `LeaseIdMissing`, with one file left. The control takes the lease first, and kept all 3,000.
From format 8 a rename's retry finds the earlier try's [claim](delete-overtakes-rename.md), and gets 500 for such an obstacle. `TestARetryThatMeetsAnObstacleSaysThatItsRenameHasBegun` shows that. So does any continuation.
From format 8 a recursive delete also leaves a note on its directory, from before its first change until its end, or for a day. A delete that meets an obstacle and finds the note gets 500, with the obstacle's name.
That costs each recursive delete of a directory with contents two small writes. A directory with no mark cannot be told from a later one of its name, whose delete may then get 500 in place of a refusal.
`TestARetryThatMeetsAnObstacleSaysThatItsDeleteHasBegun` and `TestAnInterruptedDeleteSaysNothingOfALaterDirectory` show it.

A client that may not replace files gets 403 if the source of a copied file has changed since, or the copy has a new ETag or has been undeleted. So it does if the collector has moved the file's unflushed appends, and for [the retry of a single file's rename](create-only-retry-refused.md) that left both names. It can delete the name that it does not want.
Tags, a tier or blocks that the copy alone has been given count as coming after the rename, and stay.

## Attempts to break it

An independent test killed the front-end of a recursive delete, and leased one of the files that were left. The retry got 500, and another finished the delete once the lease had ended.

- 6,000 random trees were renamed, merged or deleted. They had leases, snapshots, versions, archived and soft-deleted blobs, all three types, empty segments and names that clash. None got 500, and no refusal changed anything.
- In 3,000 random runs of four clients that renamed and created paths, half of them with stalls and failed commands, no file was lost. None had two names unless a request got 500.
- In 2,500 random renames of names that clash, with stalls, lapsed claims and failed commands, clients wrote and deleted the source's files. No write was lost, and no deleted name came back.
  A delete that passes a lapsed claim leaves the copy at the new name, as in any rename, and the rename then gets 500.
- **Broke:** a merge that took a file deeper than 254 segments stopped there with 500, and could never be finished. That limit now holds only for the path that a request names.
- **Broke:** [a delete could take a rename's destination for empty](false-empty.md).
- **Broke:** two equal continuations shared their claims on files. One that was held up then replaced a later write to the new name, or deleted one to the old name, or to the directory's. `TestAContinuationThatIsSentTwiceLosesNoWrite`.
  Since the mend, 40 renames whose continuations were all sent twice have ended with every file moved.
- **Broke:** a copy that had been deleted and undeleted passed for whole, so the retry deleted the only unflushed appends. `TestARetryDoesNotTakeAnUndeletedCopyForWhole`.
- By reading alone, no other blob can have a matching digest. Copy Blob and a file's rename drop it, so no snapshot or version brings it back, and a restore under another container's name changes what is expected.
- A copy's unflushed appends may expire before the source's, if those were sent again. No retry loses them: an append is stored anew each time, and the digest covers its place. `TestARetryKeepsAnAppendThatWasSentAgainAfterItsCopy`.
- **Broke:** a request that met a backup's pause left its claims to the continuation last of all, and ignored failures. If commands were slow or one failed, it answered 201 with copied files unclaimed. `TestHadoopGetsNoContinuationWhileAFileThatItHasCopiedIsUnlocked`.
- 700 random trees were renamed by Hadoop, with clashes that its search found or missed, pauses, lost answers and failed commands. Every file arrived, but for nine renames that got 500 and were not sent again.
  In those each command took about 80 ms or more, and a request outlived its 9 s.
- 450 random trees, half of them merged into others, were renamed by Hadoop with its search cut short, while Put Blob wrote to the source. Some continuations were sent twice. No write was lost, and no file of the destination.

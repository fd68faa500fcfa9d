# Finishing a rename from a durable record

**Decision.** A Data Lake rename stores a record before its first change. Every front-end looks for records that are over 12 s old, and finishes their renames with the code that a request runs.
A blob with too many pieces for one command moves in parts.

A rename was a transaction that only its client could finish. If that had gone, a directory stayed under two names. Hadoop could not finish one at all, since its retry sends `If-None-Match: *`.
And [one file with 40,000 uncommitted blocks](bugs/stuck-rename.md) stopped every retry.

## Where the record lies

| option | why not |
| --- | --- |
| in the source's intent lock | It costs no write. But nothing lists those rows, and their expiry runs at an owner, which cannot call another range. |
| under its account or its container | Front-ends visit one account every 15 s. With a thousand accounts and three front-ends, a rename would wait for over an hour. |
| in the coordinators | They would be on the path of a request. |
| **under `$renames/`, one partition key each** | chosen: one scan finds all, and the range can split |

So a rename makes two more writes, of which it waits for one, and it gets 503 while that range is not served. The scan passes over the tombstones of finished renames until they are compacted. That was not measured at scale.

## What the record does not say

It says that a rename *may* have begun. A request that fails after storing it is often refused, and a 4xx must mean that nothing happens, then or later. Removing the record first cannot be relied on, since that may fail too.
So the evidence is in the destination: the file's copy, or the directory's mark, carries the record's ID. Without it the record is dropped. That also stops a rename whose destination a client has cleared away.
A merge into a directory that has no blob gives it one, and so goes the same way. Any other makes nothing first, so its record names that blob by its creation time. There the record counts as the first change, and any later failure is a 500.

It holds no place in the listing. What has been moved has left the source, so a walk from the start does only what is left. Nor is it renewed: the source's intent lock already tells whether a request is still at work.

## Later writes

Finishing is a write that comes long after its request, which Strake otherwise forbids. A client that got 500 may have written either name since.

| option | why not |
| --- | --- |
| refuse writes beneath both directories until the end | Every write would have to look for records of the directories above it, in other ranges. |
| list every blob's ETag in the record | It is exact, but the record is then as large as the directory. |
| two timestamps | It was built first, and broken: see below. |
| **a run time for the source, and a fingerprint of each file to be replaced** | chosen |

A source blob moves only if, by run time, it is no newer than the record or than the newest that the survey saw. An error there moves a file, and loses none.
A file is replaced only if the record lists its name, ETag and tags, in eight bytes, and only while it has no uncommitted blocks. The list is empty unless directories merge, and stops at 20,000.

Somebody else broke the two timestamps in five ways, which are now in `resume_later_test.go`:

| what happened after the 500 | what finishing did |
| --- | --- |
| The calendar was stepped back, and a file was written. | It moved or replaced the file. We had taken the error to be that between two clocks, but a range that was idle can be behind by the whole step. |
| A file in a merge's destination got an append, a block or tags. | It replaced the file, since none of those changes a timestamp. |
| The destination of a merge was deleted, and the Blob API wrote beneath its name. | It took that for the same directory. |
| The same was done to the file system. | Likewise. |
| A destination that had no blob got one, by a create beneath it. | It took that for another directory, and stopped halfway. |

A file that had both names, and whose copy a client then deleted or renamed, was copied a second time. Its source cannot tell whether the copy was made, so the evidence has to be at the destination.
A row beside each copy would cost every moved file a write and an expiry. So the row is written when such a copy is removed, if that is within a day, and whoever finishes the rename then leaves the source alone.
It does not delete the source, since the client may have been clearing up, and counting on it.

We meant to let a retry with `If-None-Match: *` join the rename and answer 201. But a client may have seen the destination by then, and 201 would say that it had not existed. The retry gets 409, and the rename is finished all the same.

## Limits

- That row at first expired after a day, which was [a bug](bugs/rename-again.md).
- Backups at first did not read the records, which was [a bug](bugs/restored-half-rename.md) too.

## Tests

In virtual time, `TestARenameIsAllOrNothingWhereverItsFrontendDies` kills the front-end after each command of six kinds of rename, and `TestARenameIsFinishedWhereverItsFinisherDies` also kills the one that takes over.
`TestFinishingARenameUndoesNoLaterWrite` has thirteen writes come in between. `TestARenameIsFinishedAfterItsFrontendIsKilled` kills a real node during a rename of 2,000 files.

## A crowd of large renames (2027-01-08)

The slow suite found that 60 renames of 50,000-block files, on a budget of 256 MiB, nearly all failed with 503. Each kept its first part's memory while it waited
for its second. A rename of several parts now keeps one at a time, and reads the first again. All 60 then finish in about 2 s.
The test also took an interim `100 Continue` for the answer, and now reads on to the final status. That alone let the old binary pass, so it also requires all 60.

# staged-blob-has-no-lease: a blob that had only uncommitted blocks could not be leased

## How it showed

Two live tests of Microsoft.Azure.Storage.Blob 11 put a block, take a lease, and expect it to hold against other writers. Lease Blob got 404 `BlobNotFound` at 82e5cbd1.

## Cause

A lease is a field of a blob's head, and such a blob has none.

## Fix

| option | verdict |
| --- | --- |
| Make a hidden head for the lease. | Every reader of heads would have to pass it over, and it would outlive blocks that expire. |
| Give the lease a row of its own. | That is one more kind of row to expire, to back up and to delete. |
| Keep it in the row that stands for the uncommitted blocks. | This was chosen. The row already lives exactly as long as such a blob does. |

Every command that makes a blob passes through `replaceable`, which checks that lease when it finds no head, and the new head takes it over. Delete Blob, Get Block List and listings go by it too.
Following the row's other readers found two more places. A restore must move the lease's end into its own cluster's time. And Undelete Blob makes a head without passing through `replaceable`, so it would have ended the lease silently.

Release 0.8.0 cannot read the longer row, so the answer stays 404 until format 9 is finalized. A lease does not prolong the blocks' seven days.

## Tests

`internal/object/blob/staged_lease_test.go` tries each writer, a lapse, an undelete, a restore and format 8. `TestAPI/UncommittedLeases` goes through the API.

## Cost

A write that makes a new blob looks for that row once more.

## Attempts to break it

An independent reading followed every place that judges a lease without passing through `replaceable`, and tests showed two faults.

- The Data Lake API checks a create's conditions before it marks the parents, and assumed that a missing blob has no lease. So the lease's own holder got 412. That check now asks the owner about a lease that the request names. See `TestTheHolderOfALeaseOnUncommittedBlocksMayCreateTheFile`.
- Copy Blob needs an infinite lease on its destination, but took a finite one on uncommitted blocks. See `TestACopyNeedsAnInfiniteLeaseOnUncommittedBlocksToo`.

A third was found by reading, and then shown by a test, in 9 cases of 9. A directory's rename did not look for such a lease at each new name before it began, and so got 500 when it was partly done. Its survey now refuses it with 412.
Uncommitted blocks make no directory, so the check is needed even when the destination does not exist, where the survey had looked at no new name. Asking about each would have cost every such rename one more command for each file. It lists the destination once instead, with uncommitted blobs, and asks only if that command finds something or does not reach the end. That listing is left out if the survey has no time left. Without that rule five tests of Hadoop on slow listings got 500, even with the listing run beside the survey. Running it on demand, behind a `sync.Once`, hung the tests, probably since virtual time stands still while a goroutine waits for a mutex. A merge asks about each new name that has no blob.
The question is a Get Block List under a lease ID that nobody can have, which needs no new command. See `TestADirectorysRenameOntoALeaseOnUncommittedBlocksIsRefusedAtOnce`.

**Held** in one run on real processes. Lease Blob got 404 in a mixed cluster, whichever release owned the range. After finalize, a lease kept out a block, a put, a delete, a create and a file's rename. It did so after a split, after its owner was killed, and in a restored copy. `TestTheLeaseOfUncommittedBlocksOutlastsAFailover` adds a second site.

The directory's rename **held** in an independent test on real processes, once for each case. It got 412 and moved nothing when the leased name came after 300 others with uncommitted blocks, lay in another range, had just lost its owner, or was in a directory that existed.
It succeeded whole when the lease had been released, had been broken, had lapsed, or was on a name that the rename did not need.

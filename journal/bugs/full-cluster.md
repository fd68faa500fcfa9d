# full-cluster: deleting blobs freed nothing, and with a log disk a full cluster was called healthy

## How it showed

1. Three quarters of a full cluster's blobs were deleted. Minutes later nothing had been freed, and every upload was still refused.
2. With a `log_disk`, every upload was refused for want of room while the verdict was healthy.

## Cause

1. The collector must rewrite an extent's live blobs before it can drop it, and neither the manager nor the nodes let blobs into the reserve. It also left any waste of under a quarter.
2. A node reported the log disk's room as its own. It chose a data disk by its free bytes, though that refused blobs.

## Fix

1. One set at a time may borrow the reserves, down to their last quarter, which stays for tables and logs. The manager says how much that is, and the collector takes only the emptiest extents that it can empty with it, down to a waste of 1/32.
   Its appends are marked, so uploads get no more room than before. A collection that would take over a quarter of the cluster's room borrows too, so that it does not fill the cluster again.
2. A log disk takes no blobs and is not reported as free, unless no other disk works. A disk is chosen by its room for the extent's kind.

## Tests

`TestDeletingBlobsFromAllOverEndsAFullCluster`, in `internal/partition/server`, and `TestOneSetAtATimeBorrowsTheReserve`, in `internal/stream/manager`. In `internal/stream/extent`:
`TestOnlyBorrowedBlobsGoBeyondHalfOfTheReserve`, `TestALogDisksRoomIsNotReportedAsRoomForBlobs` and `TestBlobsPassOverADiskThatHasRoomOnlyForTables`.

## Cost

A cluster with little room rewrites one range at a time. If a borrower dies, the others wait for up to four minutes.
Protocol: the procedures `Borrow` and `EndBorrowing`, and a field each in `Space` and `CreateRequest`.

## Tried and failed

Nothing.

## Attempts to break it

On real file systems, with two nodes a rack, extents shared by splits, and each coordinator killed in turn, deleting every other blob gave the room back within two minutes, and the rest read back whole.
Meanwhile the cluster was for a time full again, since a shared extent goes only when each range has rewritten its part. With every disk filled to its last byte by another program, nearly all deletes
succeeded, and uploads did once that program's files were gone.

With 200 small ranges of one server, which all ask at the same moment, room came back steadily but slowly: about one range had its turn every 10 s, and after 160 s the cluster was not quite out of its reserve.

One thing broke. A range took its turn even if the loan would empty none of its extents, and the pause after that refused the next to ask, which may be the same range every time.
A range now says how much it needs, in `BorrowRequest`, and gets no turn for less: `TestARangeThatNoLoanWouldHelpKeepsNoOtherFromBorrowing`.

## Left

An extent's live blobs must fit in what can be lent: three quarters of a reserve, or one quarter if uploads outran the news that the cluster was full. On disks of 10 GiB or more that is at least 256 MiB, half of the largest extent.
If no extent is that empty, more must be deleted. `TestDeletingHalfOfEachLargeExtentEndsAFullCluster` shows that, and is expected to fail.

If the disks' reserves are gone too, so that neither a log nor the mirror takes another byte, a read or a listing gets 503 if it would show a lease that has ended since its range last stored the time.
Answering would bring back [lapsed-lease](lapsed-lease.md) after a rebuild. `TestALeaseIsShownAsOverThoughNoDiskTakesAnotherByte` shows that, and is expected to fail.

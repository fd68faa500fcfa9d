# lapsed-lease: a read showed a lease as over, and its holder's write appeared afterwards

## How it showed

With slow disks, successive reads gave `leased, "old"`, then `expired, "old"`, then `expired, "new"`. No order of the requests explains that.

## Cause

A read saw only durable rows, but judged the lease by the present time. A write that was not yet durable had been let in at an earlier one.

## Fix

Reads of blobs and containers, and their listings, tell the range when a lease that they show ends (`Tx.DependOn`). If that has passed, and an earlier write to the same partition key is not yet durable,
the read runs again on the latest state, and its answer waits for the log. A write that took an earlier time and is still running is not applied, and the router sends it again.

Giving the read the time of the oldest such write would have shown a lease as running long after its end, whenever a log was stuck.

## Tests

`TestWhichReadsWaitForAPendingWrite`, `TestAWriteThatIsStillRunningWhenALeaseIsShownAsOverIsNotApplied` and `TestEveryReadThatShowsALeaseDependsOnItsEnd`.

## Cost

A read that shows a lapsed lease takes the range's lock, and on a busy range may run twice and wait for one append. A listing decodes each blob's properties at the owner.
A container's entry holds the end of its lease, as an optional last field.

## Tried and failed

Nothing.

## Attempts to break it

Under one owner it held, also when the time is set back. It did not hold across a change of owner: see below.

## Left

A read stores nothing. So if a range fails over, or is split or merged, and the new owner's time is still before the lease's end, the lease runs again for the difference.
That takes a time that has gone back, as by `strake clock accept`, or a change of owner that is quicker than the two servers' clocks are apart.
`TestALeaseThatWasShownAsOverStaysSoThoughTheTimeIsSetBack` shows it. No fix has been tried. The read would have to store the moment first: in the log, which it cannot while only two racks are up, or in the root, at the cost of a commit by the coordinators.

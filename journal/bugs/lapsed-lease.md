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

# lapsed-lease: a read showed a lease as over, and its holder's write appeared afterwards

## How it showed

With slow disks, successive reads gave `leased, "old"`, then `expired, "old"`, then `expired, "new"`. No order of the requests explains that.

## Cause

A read saw only durable rows, but judged the lease by the present time. A write that was not yet durable had been let in at an earlier one.

## Fix

Reads of blobs and containers, and their listings, tell the range when a lease that they show ends (`Tx.DependOn`). If that has passed, and an earlier write to the same partition key is not yet durable,
the read runs again on the latest state, and its answer waits for the log. A write that took an earlier time and is still running is not applied, and the router sends it again.

A next owner's clock may be behind. So the answer, and likewise a refusal, also waits until the root or the log has a time past the lease's end. If no write has seen to that, the owner commits its root,
which needs no third rack. If that takes over 0.2 s it appends an empty record, which needs no coordinators.

Giving the read the time of the oldest such write would have shown a lease as running long after its end, whenever a log was stuck.

## Tests

`TestWhichReadsWaitForAPendingWrite`, `TestAWriteThatIsStillRunningWhenALeaseIsShownAsOverIsNotApplied` and `TestEveryReadThatShowsALeaseDependsOnItsEnd`.
Across owners, `TestALeaseThatWasShownAsOverStaysSoThoughTheTimeIsSetBack`, `TestALeaseThatWasShownAsOverStaysSoUnderAnOwnerWhoseClockIsBehind` and `TestALeaseIsShownAsOverWhileTheLastWritesAreInDoubt`.
The `lapses` check of `strake chaos` finds it with no fault.

## Cost

A read that shows a lapsed lease takes the range's lock, and on a busy range may run twice and wait for one append. A listing decodes each blob's properties at the owner.
A container's entry holds the end of its lease, as an optional last field.
On a range that has had no write since a lease ended, the first answer that shows it waits for a commit by the coordinators and the mirror, or without them for 0.2 s and an append. If neither can be had in 2 s, it gets 503,
as when only one rack is up, or every disk is full or very slow. A next owner may have to store the time again. A root has one more field, which may be absent.

## Tried and failed

Nothing.

## Attempts to break it

Under one owner it held, also when the time is set back. It did not hold across a change of owner, since a read stored nothing. Now it does.

That held, and no row was lost, with the time stored amid flushes and compactions, while the last writes were in doubt, without coordinators, and with two racks, each followed by a new owner whose clock was behind.

It did not hold that the time would outlast a rebuild, since the commit did not wait for the mirror. Now it does, without holding up other commits, which may be what makes room for the mirror.
No other commit counts, and a root tells a next owner how much of its time is safe. `TestALeaseIsNotShownAsOverWhileARebuildWouldForgetTheTime` and `TestANextOwnerReliesOnlyOnATimeThatARebuildWouldKeep`.

That wait held in virtual time with two racks, on a cluster that uploads had filled, and across changes of leader: `stored_time_limits_test.go`. With syncs of 0.5 s the first answer took up to 1 s, and with syncs of 1.2 s half got 503.
With no byte left on any disk it gets 503 until there is room, which is [a known bug](full-cluster.md#left).

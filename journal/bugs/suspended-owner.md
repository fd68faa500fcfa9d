# suspended-owner: an owner whose machine was suspended served stale reads as it woke

## How it showed

With a monotonic clock that stood still during a stall, as it does in a suspended machine, a read that was sent after the next owner had acknowledged a write got the old value.

## Cause

The lease that guards reads was timed on the monotonic clock alone.

## Fix

A lease also ends when the wall clock says so. Both are read before the lease is asked for. Linux puts the wall clock right before any process wakes from a suspension.

## Tests

`TestAnOwnerThatWasSuspendedHasNoLease`. `TestAnOwnerWhoseClocksBothStoodStillHasNoLease` shows what is left, and is marked as known.

## Cost

One more reading of the clock for each read and each round of appends. After a step forward of the wall clock, reads wait for a renewal.

## Tried and failed

Nothing.

## Left

A hypervisor may pause a machine so that every clock in it stands still, and be slow to correct them. Nothing in the machine can then tell, and reads may be stale for what was left
of the lease: usually under 0.1 s, and at most 0.6 s. Only a check with the replicas after every read would mend that. It [was built and measured](../leases-and-fencing.md) once, and
made the median read half as slow again. We have not brought it back. Stop a node before pausing its machine.

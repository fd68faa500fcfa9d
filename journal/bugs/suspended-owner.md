# suspended-owner: an owner whose machine was suspended served stale reads as it woke

## How it showed

With a monotonic clock that stood still during a stall, as it does in a suspended machine, a read that was sent after the next owner had acknowledged a write got the old value.
A hypervisor can stop the wall clock too.

## Cause

The lease that guards reads was timed on the owner's own clock alone.

## Fix

A lease also ends when the wall clock says so, which Linux puts right before any process wakes from a suspension.

And after each batch of reads, the owner asks the time of two of the lease's replicas in other racks, its *witnesses*. The first to answer must find that the lease still runs, counting
from a reading of its clock that was taken at most a second before the lease was asked for. Otherwise all three replicas, or the manager, must confirm the owner, which needs no clock.
So a read is fresh if either the owner's clocks or that witness's ran. A pause of one rack, or of the whole cluster, does no harm.

## Tests

`TestAnOwnerThatWasSuspendedHasNoLease`, `TestAnOwnerWhoseClocksBothStoodStillHasNoLease`, and the story `witness`. Their clocks are emulated: no hypervisor was tried.
Real processes whose two clocks were held back for a stall gave 12 stale answers in 160 without the witnesses, and none with them.
`TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease` shows what is left, and is marked as known.

## Cost

Every read and every refusal waits for a round trip to the quicker of two other racks, and for up to two more behind earlier batches. A server has one such call in flight to each witness, for all its ranges.
A read waits for all three replicas if its server had asked neither witness in the second before its lease began, or after a step forward of the wall clock. Extent nodes have a new method, `extent.read-clock`.

## Tried and failed

Rejected on paper: asking one replica whether it is fenced, since a takeover may have reached only another; and whether its own grant still runs, since it may have had a renewal that the fenced one never got.

## Left

If the witness that answers first was paused too, within the same second or so and with all clocks stopped in both racks, reads may be stale for what was left of the lease: usually under 0.1 s, and at most 0.6 s.
A takeover may hear from one replica alone, so only a read that waits for all three can exclude that. [That was measured](../leases-and-fencing.md) once. It is not used, since every read would wait for the slowest.

What a pause does to the life of a write, and to a front-end's keys, is in [suspended-write](suspended-write.md).

## Attempts to break it

The arithmetic of `lastsAt` was worked through for a pause at each step, a reading that comes after the lease was dated, a witness that restarts, and an extent that is retired during the question. It held.
The tests fail with the witnesses taken out, and with no guard at all. Writes did break, as [suspended-write](suspended-write.md) tells.

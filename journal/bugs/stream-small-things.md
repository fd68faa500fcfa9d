# stream-small-things: replicas that were wrongly counted as good, and a commit that never ended

## How it showed

These were found by reading, and then reproduced in the packages' tests.

1. A node that went absent while its inventory waited for a slot, and still answered, was not told on its return of the seals that it had missed.
2. A copy succeeded though its disk had failed meanwhile, and so counted as a good replica.
3. An owner whose extent had been sealed short of what it wrote, as `force-seal` may do, repeated its commit for ever, and went on taking writes.

A fourth, that a disk's directory was not synced in its parent, no longer holds: the label's directory is made by `disk.MakeDirs`.

## Cause

1. The inventory counted as the one that a node owes on its return.
2. Only a copy's own writes could fail it, and the inventory that follows a disk's failure had come before it.
3. The manager's refusal was taken for one that passes.

## Fix

1. An inventory is called off if its node has gone by the time that it has a slot.
2. A copy fails if its disk has. If that happens just after the copy, [another inventory follows](swapped-disk.md).
3. That refusal ends the set, so the range is opened again from what the manager has.

## Tests

`TestANodeThatGoesWhileItsInventoryWaitsIsToldWhatItMissed`, `TestCopyFailsIfItsDiskHasFailedMeanwhile` and `TestASetEndsIfAnExtentWasSealedShortOfWhatItWrote`.

## Cost

None.

## Tried and failed

Nothing.

## Attempts to break it

Only by reading, and nothing broke. The manager gives the answer that ends a set only for an extent that is sealed short of what its writer saw acknowledged.

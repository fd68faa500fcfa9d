# swapped-disk: a replica counted as good though its disk had gone while it was being made

## How it showed

A random test of the stream layer once found the status healthy while an empty, open extent lacked a replica. The package's tests then showed it for a creation, and also for a repair's copy of real data.
Either counted as good until the next routine inventory, within ten minutes.

## Cause

The inventory that follows a change of disks passes over a replica that is not yet on record. Whoever then recorded it asked for another inventory only if the node had restarted.

## Fix

It also does so if any of the node's disks has failed, come or gone meanwhile.

## Tests

`TestAReplicaWhoseDiskIsSwappedDuringItsCreationIsMissed` and `TestACopyWhoseDiskIsSwappedBeforeItsAnswerArrivesIsMadeAgain`.

## Cost

One more inventory in those cases.

## Tried and failed

Nothing.

## Attempts to break it

By reading: the news of a swap before, during and after the recording each leads to an inventory that follows the record. A stray replica that is adopted after its disk has gone is found missing by the seal that follows. Nothing broke.

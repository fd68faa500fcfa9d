# cooling-stops-expiry: a rule stopped deleting just when the cluster was full

## How it showed

A full cluster serves deletes. A rule had both `--cool-after` and `--blobs-after`, and young blobs sorted before the old ones. Once the disks were full, none of the old ones went, and the status said nothing.

Three independent tests showed it, each in every run, and a review of the code found it too.

## Cause

Cooling is a write, which a full cluster refuses. That failed the whole step, which was repeated for ever. Any other range that kept failing likewise kept its pass from ending, and so stopped the rule everywhere.

## Fix

A step passes over a blob that it cannot cool for lack of room. A range that has failed for two minutes is left to the next pass. The status names the rule and the reason under `rules-stalled`.

## Tests

`TestAFullClusterStopsARulesCoolingAndNotItsDeletes` and `TestARangeThatKeepsFailingHoldsUpNoOther`.

## Cost

After an outage of over two minutes, what was due in a range may wait for the next pass.

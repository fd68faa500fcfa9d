# removed-rule-returns: a recovery brought back a removed rule, which deleted blobs that the disaster had spared

## How it showed

"A rule that is removed or replaced deletes nothing once the command has succeeded." A rule of 40 s covered 20 blobs, and was removed before they were due. A forced recovery forgot the removal, and its command was interrupted, so the account stayed closed. All 20 blobs were deleted meanwhile.

A review of the code suspected it, and an independent test of recoveries showed it in 4 runs of 4. In the control the surviving coordinator knows of the removal.

## Cause

The leader asked for the site's role before it applied a rule, and not whether the account was closed. Neither answer about access touched the rules, so an uninterrupted recovery, a promotion and a restore would have deleted too. Rules for rows and for the change feed came the same way.

## Fix

Every job asks [one gate](../background-jobs.md). Whatever ends a loss holds the rules, and the command and the status say so. `strake account resume` puts them in force. A step's commands carry the accounts' version, so one that has stalled through the loss is refused.

## Tests

`TestARuleThatALossMayHaveBroughtBackWaitsForAnOperator`, `TestAStepThatStallsThroughALossDeletesNothing` and `TestARebuildThatLosesNothingHoldsNoRule`. On a whole cluster, `TestAfterARecoveryRulesWaitForAnOperatorAndPurgesGoOn`.

## Cost

The operator has one more step after a recovery, a promotion or a restore.

## Attempts to break it

**Broke.** An independent test of upgrades found [old-release-frees-held-rule](old-release-frees-held-rule.md).

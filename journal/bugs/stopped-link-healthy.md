# stopped-link-healthy: the verdict named no cause though a link had stopped for good

## How it showed

Independent tests left two leads. After a forced seal at the secondary, the status showed no cause for 22 s. And after the primary's upgrade had been finalized first, it was healthy while nothing was replicated. On real processes, a secondary that had had a forced recovery showed no error in 90 s.

## Cause

`site-lagging` went only by the age of the waiting changes, and allowed a minute whatever their error. A secondary has no waiting changes.

## Fix

An error that no retry will end is a cause at once. Those are `Diverged`, `FormatBehind`, `CannotApply` and an earlier release's refusal. A secondary's first range keeps the least version at which its link has diverged, and its owner reports that error too.

## Tests

`TestBothSitesSayThatARecoveryHasStoppedTheirLink` in `test/sites`, and `TestSitesThatTheLastReleaseLinkedAreUpgradedOneAfterTheOther` in `test/upgrade`.

## Cost

The secondary's part needs format 8. The cause may show for some seconds during a rebuild that the link then outlives.

## Attempts to break it

**Held:** At 32f2cb33, in one run of an independent test on real processes, both sites reported `site-lagging` 8 s after a forced recovery of the secondary, and still did after a split and a restart there. The cause went with `link --discard`, came back when the other site was recovered as the secondary, and went with its promotion.
One stop is still reported late. After `unlink --discard` at the secondary, the primary named no cause 15 s later, and `site-lagging` a minute after that.

# forgotten-names: after a forced recovery or a forced seal, writes were acknowledged into a container that did not exist

## How it showed

The coordinators were recovered from a survivor that was behind, or the catalog's log was lost and sealed by force, and the catalog forgot a container. Once every range was served again, a front-end
that had it cached acknowledged an upload to it. In a test of one range, a row that was written to a table whose delete the catalog had forgotten was gone after the next flush.

## Cause

A catalog's version, and the accounts', went back with their rows, while caches and the floors of other ranges did not. So a cache could be above every later floor,
a floor could be above the catalog, which stops its names, and a generation could be given out twice. A discard hides later writes too until it is flushed.

## Fix

Both versions go on from a *least version*, and a range refuses a guard from below it. A discard carries such a guard too, so a front-end that has stalled cannot finish a delete that has been forgotten.

- A recovery raises it with the epochs. A range whose log has a floor from before the recovery is flushed as it opens.
- `strake extent force-seal`, if a log waits, and `strake range reopen` first have the partition manager raise it, and wait until every server that is not down goes by it, and no other can write to a log.
  Ranges adopt it at one place in their logs, under their present owners. One that has raised a floor takes no guarded write until its next checkpoint.
- The two commands refuse to raise it as far as the next recovery would. That recovery would otherwise raise nothing.
  So they do not raise it while an owner is down and its log cannot be fenced, and a forced seal that was refused does not raise it again for the same logs.

## Tests

`TestNoWriteGoesToAContainerThatARecoveryHasForgotten`, `TestNoWriteGoesToAContainerThatAForcedSealHasForgotten`, `TestADiscardFromBeforeARecoveryTakesNoLaterWrite`, `TestADiscardFromBeforeALossTakesNoLaterWrite`,
`TestNoRowsChangeUnderTheLeastVersionOnceItHasBeenRead`, `TestEveryServerHasTheLeastVersionBeforeALossAndKeepsIt`, `TestNoLossIsAcceptedWhileAServerThatCountsAsDownMayTakeWrites`,
`TestAnOwnerCountsAsDeposedOnlyOnceAReplicaOfItsLogHasBeenFenced`, `TestADeleteThatTheCatalogHasForgottenDiscardsNothing`, `TestATableIsServedThoughItsFloorHasOutlivedTheCatalogsVersion`,
`TestLossesNeverRaiseTheLeastVersionToThatOfTheNextRecovery`.

## Cost

After any of these, or a rebuild, each front-end looks up each name once more, so no name is served until its catalog's range is. Some requests may get 503 while the servers hear of it. The two commands wait for two heartbeats, or
for a silent server to count as down and lose its ranges. They refuse, after 25 s, while some range's log has no node that answers, or no server is up. Guards are up to 5 bytes longer, new generations have 10 digits or more, and some ranges flush once. Heartbeats, the order to open and the manager's settings have a new field.
Once the two commands have raised it 255 times, they refuse until the coordinators have been rebuilt or recovered. Their disks must be emptied for that. A reopening counts even if it is in vain.

## Tried and failed

Nothing. Rejected on paper: having a front-end raise the catalog's version, which would let writes in under a discard that is not yet flushed; and giving every range a new owner, which in a disaster could lose what only its owner has.

## Limits

The scheme allows for 2³² changes to one catalog between two losses, which is a thousand a second for seven weeks. Such a loss is itself [more than the cluster promises to survive](../../docs/reference/runbook.md#seal-waiting).

## Attempts to break it

A delete that races a forced seal was worked through, on paper, with the loss at each of its steps, and held. No test showed that `range reopen` raises the least version first.
`TestNoRangeSkipsAGapBeforeEveryServerHasANewLeastVersion` now does, and fails without that.

At first a server that counted as down was passed over. One that was cut off from the managers, along with the three nodes of its log, could not be taken over, and went on with the old versions for as long as the cut lasted.

That wait then never ended after a recovery from a survivor so far behind that all three nodes of one of its logs had since been shut out. Both commands refused, for every range.
Such a log now counts as fenced, and can be sealed by force: `TestARecoveredLogWhoseNodesHaveAllBeenShutOutCanBeSealedByForce`. Nothing else seals it.
At first that made it empty, though it had whole copies elsewhere: see [moved-log](moved-log.md).
By reading alone, it lets no old owner go on. `node remove` shuts a node out only once a leader says that it holds nothing, and the takeover still waits for logs that the recovery has forgotten.

Four of seven racks were wiped under real processes, which left eight extents to seal, and logs with no replica. `strake extent force-seal` waited while a log had no node that answered.
Once two of the four ran on empty disks it succeeded within a second, and every range was served.
Under real processes too, a log was wiped whose later records a hedge had left on other nodes. After the forced seal its range stayed closed, and `strake range reopen` had it served. No write went to the container that it had forgotten.
And after a recovery with a log on three nodes that had been shut out, `strake node write-off` and then a forced seal had every range served.

Refusals used up the 255 raises, and a forced seal tries again by itself, twice a second. So a script that waited for one could have locked its operator out within minutes.
`TestAForcedSealThatIsRefusedAgainAndAgainPreparesForOneLoss` and `TestALossThatIsRefusedForALogThatIsCutOffUsesUpNoVersions` failed, and both cases are mended.
By reading alone, one raise does for all the tries: a log waits only once it has been fenced, any other log needs a raise of its own, and a new term forgets what was prepared.
The way out was run under real processes, on a build that began with all 255 spent. A rebuild and a recovery were both refused, since there was a leader.
Once the coordinators' disks had been emptied, a rebuild and a forced seal had every range served.

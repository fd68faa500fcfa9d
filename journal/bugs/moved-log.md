# moved-log: after a recovery, a forced seal emptied a log that had whole copies on other nodes

## How it showed

The coordinators were recovered from a survivor that had a log on record as open. Since its time the log had been sealed, and its three nodes had been emptied.
`strake extent force-seal` sealed it at no length, and the three whole copies on other nodes were then deleted.

## Cause

A forced seal asked only the nodes on record.

## Fix

An inventory notes the sealed, undamaged copies of extents from before a recovery that are on record as open, and elsewhere. A forced seal takes the longest of those and of the replicas on record, and whole copies are adopted.
One on a node that is leaving is adopted only if no other can be read. The seal is refused while a node that runs has given no inventory, or one that is down, and not being removed, is known to have more.

A copy may still be missed, as when its node has been down since the leader's term began. So the record says that the length was forced, and a sealed replica that is longer is kept and reported as unexplained.
It is not cut, deleted or copied over until `strake extent drop-unexplained`. If the extent is dropped, it stays on record until every node that has not been removed has said what it holds, and none has such a replica.

## Tests

In `internal/stream/manager`: `TestAForcedSealKeepsTheCopiesOfALogThatHasMovedSinceTheSurvivorsTime`, `TestAForcedSealNeedsOnlyOneOfTheCopiesThatHaveMoved`, and those below.

## Cost

Those refusals, for extents from before a recovery. Either holds up the other forced seals too. A node that runs and never gives an inventory must be stopped.
An extent's record may end with one more field. Older records read as before, so the format keeps its number.
A forced extent that is dropped keeps its room while a node is down. One whose longer copy is on the only node of a third rack has two replicas until that copy is dropped.

## Tried and failed

Nothing.

## Left

A forced seal accepts the loss of what it cannot see. A longer copy that turns up later is kept, but no command brings its writes back.
The rest is by reading alone. A replica that was never sealed is cut to the forced length, as it is without a recovery. A damaged copy on a node that is up at the time is not counted, and may be deleted.
Nor is one counted on a node that joined after the survivor's time. Such a node is not used, and keeps what it has.

## Attempts to break it

Three attacks had the first fix seal the log at no length. Each is mended.

- The nodes with the copies had just been started, and had given no inventory: `TestAForcedSealWaitsToHearWhatTheNodesThatHaveJustStartedHold`.
- The last copy was on a running node that was being removed: `TestAForcedSealKeepsALastCopyOnANodeThatIsBeingRemoved`.
- The last copy was on a node that had listed it, and then gone down: `TestAForcedSealGivesUpACopyOnANodeThatIsDownOnlyOnceTheNodeIsRemoved`.

Four more destroyed the last copy when its node came back, having been down since the term began. Each is mended.

- It was deleted, whether or not the log had been dropped since, or repair copied the empty extent over it: `TestACopyThatIsLongerThanAForcedSealIsKeptUntilAnOperatorDropsIt`.
- It was on record, and was cut to the forced length: `TestAForcedSealDoesNotCutASealedReplicaThatWasDown`.

A node that is known to have more cannot be removed if too few racks would be left. Starting it on an empty disk ends the refusal: `TestAForcedSealIsNotHeldUpByANodeThatHasComeBackEmpty`.
By reading alone, so does a new term, and neither the refusals nor the adoption from a node that is leaving can happen in a cluster that has never been recovered.

A replica on record with an unacknowledged tail was longer than the copies. The seal took its length, as it would without them, and the extent ended with three replicas that verified.

By reading alone: a copy that is shorter than the seal is not adopted. One in a rack that has a replica can replace only that one. None is deleted until three others are known to be good.
New extents have IDs above any that the recovery can have forgotten, and only those below count. A copy that is damaged after its inventory may be adopted, and is then like any damaged replica.

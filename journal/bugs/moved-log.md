# moved-log: after a recovery, a forced seal emptied a log that had whole copies on other nodes

## How it showed

The coordinators were recovered from a survivor that had a log on record as open. Since its time the log had been sealed, and its three nodes had been emptied.
`strake extent force-seal` sealed it at no length, and the three whole copies on other nodes were then deleted.

## Cause

A forced seal asked only the nodes on record.

## Fix

An inventory notes the sealed, undamaged copies of extents from before a recovery that are on record as open, and elsewhere. A forced seal takes the longest of those and of the replicas on record, and whole copies are adopted.
One on a node that is leaving is adopted only if no other can be read. The seal is refused while a node that runs has given no inventory, or one that is down, and not being removed, is known to have more.

## Tests

In `internal/stream/manager`: `TestAForcedSealKeepsTheCopiesOfALogThatHasMovedSinceTheSurvivorsTime`, `TestAForcedSealNeedsOnlyOneOfTheCopiesThatHaveMoved`, and the three below.

## Cost

Those refusals, for extents from before a recovery. Either holds up the other forced seals too. A node that runs and never gives an inventory must be stopped.

## Tried and failed

Nothing.

## Left

A forced seal accepts the loss of what it cannot see. It does not count a copy on a node that has been down since this leader's term began, and that copy is deleted when the node returns.
By reading alone, nor does it count one that is damaged, or one on a node that joined after the survivor's time. Such a node is not used, and keeps what it has.

## Attempts to break it

Three attacks had the first fix seal the log at no length. Each is mended.

- The nodes with the copies had just been started, and had given no inventory: `TestAForcedSealWaitsToHearWhatTheNodesThatHaveJustStartedHold`.
- The last copy was on a running node that was being removed: `TestAForcedSealKeepsALastCopyOnANodeThatIsBeingRemoved`.
- The last copy was on a node that had listed it, and then gone down: `TestAForcedSealGivesUpACopyOnANodeThatIsDownOnlyOnceTheNodeIsRemoved`.

A replica on record with an unacknowledged tail was longer than the copies. The seal took its length, as it would without them, and the extent ended with three replicas that verified.

By reading alone: a copy that is shorter than the seal is not adopted. One in a rack that has a replica can replace only that one. None is deleted until three others are known to be good.
New extents have IDs above any that the recovery can have forgotten, and only those below count. A copy that is damaged after its inventory may be adopted, and is then like any damaged replica.

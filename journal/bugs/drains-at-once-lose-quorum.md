# drains-at-once-lose-quorum: two coordinators of three that are drained at once were both called safe to restart

## How it showed

The manual says that a drain is refused if too few coordinators would be left. An independent test of the fix for [two-drains-lose-quorum](two-drains-lose-quorum.md) gave two of three coordinators the partition role, and drained both at once.
Each was called "safe to restart", and nobody led once both had stopped, in 2 runs of 2 at 04a6f96e. The control runs the commands in turn, and passed its one run.

## Cause

Neither command had marked its node when it read its first status. The check was repeated after the mark, but the command took its own kind from the state of the node's extents. A node with none so got the checks of a removal.

## Fix

One function, `vacate`, is told which state the nodes are to have, has the managers store it, and then makes that state's checks on a status which it reads afterwards. Of two commands that overlap, one therefore sees the other's mark, and takes its own back.
The check is not in the partition manager, because a node that is told to stop uses the same call to hand its ranges over, and must not be refused.

The same mistake had three more forms.

- A command did not notice that a node with no extents had been put back in service meanwhile, or that another command had turned a drain into a removal, or the reverse. It now fails.
- A server with no extents that was being removed counted as staying for another removal. A drained server no longer does.
- No manager can record the drain of a coordinator whose only other role is the front-end's. That drain did nothing, and is now refused.

`coordinator replace` needs no such check, since it takes only the seat of a coordinator that has stopped.

## Tests

`TestTwoCoordinatorsOfThreeAreNotBothDrainedAtOnce`, in `test/operations`. In `internal/cli`, `TestACommandEndsOnceAnotherHasChangedItsNodesState`, `TestTheLastRunningNodeOfARoleIsNotShutOut` and `TestACoordinatorThatTheQuorumNeedsIsNotDrained`.

## Cost

Two drains at the same moment may both be refused.

## Attempts to break it

**Held:** An independent test on real processes drained two or three coordinators at once. At aea4fa2c, with three coordinators, at most one command passed in each of 12 tries, and none in 7 of them. At b710d358, with five, at most two passed in each of 6.
At b710d358 these also succeeded under load, once each: a drain and a removal as the leader was killed, the removal of a drained node that restarted meanwhile, and the drain and removal of a dead node. All 701 acknowledged blobs were read back.

# two-drains-lose-quorum: two of three coordinators were both drained and called safe to restart

## How it showed

The manual says that a drain is refused if too few coordinators would be left. An independent test of maintenance gave two of three coordinators the partition role, and drained one after the other. Each was called "safe to restart", and nobody led once both had stopped. That was so in 2 runs of 2 at 52c4c11c. The control drains one, and passed 1 run of 1.

## Cause

By the code, `checkAQuorumStays` (`internal/cli/drain.go`) counts a coordinator that is up as staying, though it has been drained. This is what [drain-ignores-quorum](drain-ignores-quorum.md) left.

## Fix

A coordinator that has been drained no longer counts as staying.

## Tests

`TestACoordinatorThatTheQuorumNeedsIsNotDrained`, in `internal/cli`. The script that showed the bug passed in its one run with the fix.

## Cost

None.

## Attempts to break it

**Broke:** At db34b539 an independent test on real processes ran the two drains at once, and both succeeded four times of four: see [drains-at-once-lose-quorum](drains-at-once-lose-quorum.md). When they ran in turn, with the leader killed in between, the second was refused 20 times of 20.

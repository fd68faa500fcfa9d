# drains-at-once-lose-quorum: two coordinators of three that are drained at once are both called safe to restart

## How it showed

The manual says that a drain is refused if too few coordinators would be left. An independent test of the fix for [two-drains-lose-quorum](two-drains-lose-quorum.md) gave two of three coordinators the partition role, and drained both at once.
Each was called "safe to restart", and nobody led once both had stopped, in 2 runs of 2 at 04a6f96e. The control runs the commands in turn, and passed its one run.

## Cause

`drain`, in `internal/cli/drain.go`, calls `checkAQuorumStays` only with the status that it read at its start. Neither command has marked its node by then, and neither looks again.

## Fix

It is open.

## Tests

`test/known/scripts/maintenance/drains-at-once-lose-quorum.py`.

## Cost

Nothing has been changed.

# renewal-passes-slow-node: a slow node of 0.8.0 was taken for one that was gone

## How it showed

A search for tests that fail by chance saw `TestOnlyALossAfterAnUpgradeHasBegunClosesTheAccounts` fail so in 2 of 287 runs on starved processors. With the last node of 0.8.0 paused for 2 s, `coordinator recover --renew-access` went ahead in 3 runs of 3.

## Cause

A node of 0.8.0 closes no account, so a renewal is refused while one runs. The check gave each node a second, and passed over those that had not answered.

## Fix

A node is passed over only if it answers with a later release, or if its machine refuses the connection. Any other silence refuses the command, and the operator can name such nodes with `--without`, as for a founding. The check also covers storage nodes that have called the coordinators and are missing from `cluster.json`.

| Option | Why not |
| --- | --- |
| Wait for 10 s | A node that is paused for 11 s, or cut off from the operator and not from the clients, would still pass. |
| Refuse with no way round | A machine that has died amid an upgrade would rule out a renewal, since removing it takes a leader. |
| Ask the other nodes for its release | They do not keep that, and the node may have gone back since. |

## Tests

`TestARenewalTakesNoSilentNodeForOneThatIsGone`.

## Cost

At format 8 only, a renewal with a machine switched off waits 5 s, and must be run again with `--without`.

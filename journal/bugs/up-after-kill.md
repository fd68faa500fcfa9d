# up-after-kill: `strake up` could refuse to start just after its nodes were killed

## How it showed

On a busy machine `TestLinkedSitesAreUpgradedOneAfterTheOther` killed a cluster and started it again at once. `strake up` ended with "r1n1 cannot have port 24903", which r1n1 itself had had.

## Cause

The kernel takes a dying process's lock on its pid file before it closes its sockets. A node allows for that, and waits up to 3 s for its ports. But `strake up` first checks the ports of every node that has no lock, and that check did not wait.
We did not catch the old process with the port. No other test had that block of ports, and the log shows no other start.

## Fix

The check waits as a node does. Earlier releases keep the fault, so the tests wait for the ports themselves before they run an earlier `strake up`.

## Tests

`TestUpWaitsForAPortThatAKilledNodeStillHas` holds a node's port for a second.

## Cost

A port that another program has is reported after 3 s, and not at once.

## Tried and failed

Nothing.

# changing-disks-called-down: the verdict was `nodes-down` while a node only emptied a disk

## How it showed

An independent test of maintenance took a disk off a node's list. The verdict's code was `nodes-down`, though the node served. For a disk that could not be emptied, the next step spoke of `strake node remove`.

## Cause

A node is `unready` while its disks change, so that no verdict is healthy too soon. Every such node counted among those that are down, and a coordinator among the coordinators that are.

## Fix

It is reported as `removal-unfinished`, with a next step of its own.

## Tests

`TestANodeThatChangesItsDisksIsNotCalledDown`, in `internal/admin`.

## Cost

None.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes polled the verdict while one node or all three changed disks, with too little room, with a hung disk, and across the leader's death. No verdict in those three runs had `nodes-down` for a node that ran. A coordinator that changes disks was not tried.

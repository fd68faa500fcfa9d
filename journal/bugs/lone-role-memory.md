# lone-role-memory: a node that was only a front-end took several times its budget

## How it showed

An independent check of recorded requests gave each node one role and 256 MiB. Under a plain load of blobs the front-end took about 700 MiB.

## Cause

Only a node with the partition role set a limit for its heap, and `strake init` wrote `--memory` only for those. The others still let garbage grow to many times what was live.

## Fix

Every storage node gets the budget, and sets the limit. A node that is also a coordinator has none, as before.

## Tests

`TestEveryStorageRoleHasAMemoryLimit` and `TestEveryStorageNodeIsGivenTheBudget`.

## Cost

Such nodes collect garbage more often. In a new cluster they also count among those that share a machine's memory.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c gave seven nodes one role and 128 MiB each, and had 128 clients read and write blobs of 8 MiB for 7 s. The highest peak was 111 MiB, in one run.

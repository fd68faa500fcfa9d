# link-wipes-restore: a resumed restore overwrote a table that a link had put in the place of its own

## How it showed

A check of other tests' leads interrupted the restore of a table, linked the cluster to the one that the backup came from, and failed over. The resumed restore undid clients' updates and deletes.

## Cause

The link wiped what the restore had staged, and brought the primary's table, which had the same generation. The restore believed its state file, and nothing tied a load to its staging.

## Fix

Each command of a load carries a version of the catalog at which its generation was still staged, by that very call of `Stage`. Whatever brings a name from another site, or discards a staged one, first raises the minimum version. So even a load that has stalled is refused by the owner.

A link now needs `--discard` if the second site has staged names. A restore also notes each account's term. If that has changed and none of its names is still staged, it refuses to go on or to publish. It refuses to begin where the account takes no writes, so it no longer changes a secondary's account.

## Tests

`TestARestoreThatALinkHasWipedWritesNothingMore`, with a restore that is killed and one that stalls.

## Cost

A load looks its name up once in each slice, and again whenever the account deletes a name. The state file has two more fields.

## Attempts to break it

**Held:** At 32f2cb33, in one run of an independent test on real processes, the restore of a container with `--as` was killed at a primary. The secondary was promoted, and a client made a container of that name there. The first site was then wiped by `link --discard`, failed over to, and unlinked. The restore refused to resume, and the client's container was unchanged.

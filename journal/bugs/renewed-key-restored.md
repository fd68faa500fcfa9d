# renewed-key-restored: a restore brought back the keys that a renewal had ended

## How it showed

An independent test recovered a cluster of three racks with `--renew-access`, and both old keys got 403. It then restored a backup into new machines with the same keys in their files and in `cluster.json`. The old keys got 200 at every front-end, and the renewed one 403, in its one run. With the fix it was the other way round, in one run.

## Cause

A restore gives the cluster's own account the keys in `cluster.json`, which is why [a rotation records its key there](restored-key.md). A renewal replaces the keys at the leader, and nothing told the file. Its connection string, which `strake bench` uses, had stopped working too.

## Fix

Recording the new keys at the end of the command was the first idea. It is not enough: after `coordinator recover` the accounts' range may wait for a forced seal, and the leader renews the keys long after the command has ended.
So the command first overwrites the file's keys, and then records the new ones if it sees the accounts open.

It overwrites them with random keys, and not with none. A restore compares the file's keys with those that the nodes have seeded, and refuses to load one container into an account whose key has been replaced. With no key in the file it would not notice.

An edit of `node.toml` under 0.8.0 left the replaced key in `cluster.json` too, as another run showed, and it stayed there through the upgrade. `strake upgrade finalize` now records the keys that the cluster has stored.

A file that cannot be written gets a warning, since that must not hold up a recovery.

## Tests

`TestARecoveryBringsBackNoPublicAccess`, `TestAnInterruptedRecoveryLeavesTheAccountsClosed` and `TestAnUpgradeStopsNoKeyAndBringsNoneBack`.

## Cost

If the command ends before the renewal, or a later command keeps access after all, `cluster.json` has keys that admit nobody, until a rotation records both. Copies of that file on other machines are not changed, as after a rotation.

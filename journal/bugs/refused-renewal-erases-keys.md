# refused-renewal-erases-keys: a rebuild that was refused overwrote the keys in `cluster.json`

## How it showed

An independent test of the operator's tools ran `coordinator rebuild --accept-data-loss --renew-access` with one coordinator of three. It was refused, and a plain rebuild later changed no access. But `cluster.json` had random keys, so the restore of one container was refused for a false reason, in 5 runs of 5.

## Cause

The command [forgets the file's keys](renewed-key-restored.md) before a renewal, and did so before the rebuild had made its checks. Nothing put them back.

## Fix

It forgets them after the last check, just before the state is installed. A command can still die just then, or access be kept after all. So the random keys end with their own digest, and a command that sees the account open replaces such keys with the real ones.

Recording the cluster's keys after every reopening would have been simpler. But after a loss the file may have the only copy of a later key, and the row the one that it replaced.

## Tests

`TestARefusedRebuildLeavesTheDescriptionItsKeys`.

## Cost

None.

# last-sound-backup: a prune removed a cluster's last backup that could be restored

## How it showed

1. A cluster and a copy at the same addresses backed up to one place. The original's only backup since the copy lacked a file, had a damaged mark, or was unfinished. The copy's backups then pushed out the original's earlier ones.
2. The latest backup had a damaged file, and the one before it a damaged mark. `--keep 1` kept those two, and removed the third.

## Cause

1. A prune knew of a cluster only by its whole backups.
2. It read the mark only of a backup that stayed by its place in the order, and not of one that stayed because the later ones were damaged.

## Fix

1. Any backup that stays shows that its cluster exists. Only whole ones are counted, as before.
2. The mark of every backup that stays is read before that one is counted.

## Tests

`TestASoundBackupOfACopyDoesNotStandInForADamagedOneOfTheOriginal`, `TestABackupThatStaysForALaterOnesDamageMustHaveASoundMarkToCount` and `TestAnUnfinishedBackupDoesNotOvertakeAnother`.

## Cost

A damaged or unfinished backup that the cluster has forgotten, as when it is put back from snapshots, keeps as many earlier ones as `--keep` says, until it is removed.

## Tried and failed

Nothing.

## Attempts to break it

By reading, and nothing broke. The test of a copy keeps its first case, and its three new ones fail without the fix.

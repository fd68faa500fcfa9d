# foreign-backup: a restore gave another cluster's bytes, or took another cluster's backup

## How it showed

A cluster and a copy of it backed up to one place. A "sound" backup of the one restored blobs with the other's bytes. And in a place that two clusters shared, a restore of a container took the other cluster's, unasked.

## Cause

A file was shared if the founding, the extent's ID and its length agreed, and a copy of a cluster uses the same IDs. A restore took the latest backup, whoever had made it.

## Fix

- Each extent gets a random stamp when it is made, and a file is shared only if that agrees too.
- A manifest names its cluster by the founding and the coordinators' addresses, of which two backups must share one. `list` shows it, and `--keep` counts by it.
- If a place has several clusters, a table or a container comes from the target's own latest backup. Otherwise the restore asks for `--id`, as a whole one always does then, since an empty cluster may have backed itself up.

## Tests

`TestAClusterThatWentBackInTimeSharesNoFileWithItsOtherSelf`, `TestAFileIsSharedOnlyWithTheVeryExtentThatItCopies`, `TestARestoreTakesNoOtherClustersBackupUnasked`, `TestWhichBackupARestoreMeans`, `TestACopyOfAClusterHasItsBackupsCountedApart`.

## Cost

The stream manager's records have a new format, with 8 more bytes for each extent, in memory too. A restore without `--id` reads every manifest, and asks for `--id` if one is damaged.
Once all coordinators have new addresses, the next backup copies everything, and the earlier ones go only by `--id`.

## Tried and failed

Nothing.

## Attempts to break it

The stamps and the choice held. A copy's keys were taken for the original's: see [restored-key](restored-key.md).

## Left

A copy that runs in another network, with the very same addresses, is taken for the original when backups are counted or chosen. So `--keep` can remove the original's backups in favour of the copy's. Its files are never confused.
`TestACopyAtTheSameAddressesDoesNotPushOutTheOriginalsBackups` shows it, and is expected to fail. A cluster could store the ID of its last backup, and `--keep` count only a backup's descendants. That has not been tried.

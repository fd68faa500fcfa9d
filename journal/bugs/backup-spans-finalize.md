# backup-spans-finalize: a backup that was made during `upgrade finalize` lacked the records of renames

## How it showed

An independent test of upgrades restored 11 such backups, and 3 kept a directory divided.

## Cause

The backup skipped the records at format 7, and was then marked with format 8.

## Fix

A backup takes its snapshots again if the format has risen meanwhile. One that ends before that has format 7, and no records, as the reference says. The 11 runs were not repeated.

## Tests

`TestABackupThatSpansTheEndOfAnUpgradeHasTheRecordsOfRenames`.

## Cost

Such a backup takes its snapshots twice.

## Attempts to break it

At e58a640f, an independent test on real processes upgraded two linked sites from 4ec3250f under load, and started a backup together with each site's `upgrade finalize`. Both were restored with the right blobs, rows, messages and events. It did not confirm that the format rose during their snapshots, and a linked account has no renames, so the bug's own case was not tried.

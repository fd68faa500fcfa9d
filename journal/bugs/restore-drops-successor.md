# restore-drops-successor: a restore left out a sound blob that had replaced a damaged page blob

## How it showed

If a cluster had lost some bytes of a blob, "a restore brings back all else" (`docs/reference/backups.md`).

With soft delete on, a page blob lost bytes in a forced seal. A client replaced it with a new one, which read well. The next backup verified. Its restore named the blob, and a read of it got 404.

It was found by an independent test of recoveries and access, and showed in 2 runs of 2. The control has no soft delete, and passed 1 run of 1. Commit 4ec3250f was not run; it [restores nothing](lost-blob-spoils-backups.md) of such a backup.

## Cause

`salvage` in `internal/backup/findings.go` leaves out every row of the name, whichever of its snapshots or versions has the lost page.

## Fix

A restore stores a mark in place of the lost pages, and a read that meets one fails. So it leaves out nothing else of that name: other pages, snapshots, versions and successors all come back. Writing those pages again mends the blob.

A cluster of format 7 cannot store the mark, so there the name is still left out, and reported.

## Tests

`TestOnlyTheLostPagesOfARestoredPageBlobFailToRead`.

## Cost

A piece has one more state, from format 8. Snapshots fail too while they would cover a lost page.

## Attempts to break it

An independent test on real processes kept the damaged page blob by versioning, with two clones in another range. In its one run, the sound successor was restored.

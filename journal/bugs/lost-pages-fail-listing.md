# lost-pages-fail-listing: Get Page Ranges got 500 for a restored blob with lost pages

## How it showed

An independent test of backups restored blobs that had lost bytes before their backup. Get Page Ranges, Get Block List and Snapshot Blob got 500 for them, though all three had succeeded before the restore.

## Cause

All three gathered the blob's pieces as a read does, which fails if any are missing.

## Fix

Get Page Ranges lists lost pages as written, so a client can find the sound ones, and takes no lost one for zeros.

The other two still fail and change nothing, as `docs/reference/backups.md` now says. A restore drops the IDs of lost blocks with their pieces, so any list would be wrong. A snapshot would be a copy that lacks bytes.

## Tests

`TestOnlyTheLostPagesOfARestoredPageBlobFailToRead`. The case was not run again on real processes.

## Cost

There is none.

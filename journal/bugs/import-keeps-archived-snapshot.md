# import-keeps-archived-snapshot: `--overwrite` could not undo the archiving of a snapshot

## How it showed

An independent test of the fix for [import-misses-tier](import-misses-tier.md) archived the copy of a snapshot. It stayed archived after `--overwrite`, and the final pass failed for it.

## Cause

The pass tried to set its tier, but no snapshot can leave the archive.

## Fix

The pass copies that snapshot again, with all later ones so that they keep their order, and then deletes the old copies.

## Tests

`TestImportFromThisBuild/coldsnapshot`.

## Cost

Those snapshots get new names.

## Attempts to break it

**Held:** one independent run on real processes at 2b0e7ce8 archived the first of three snapshots, the second, one of three that equal their blob, and the last together with its blob. Plain passes skipped all four blobs, `--overwrite` mended them, and the final pass succeeded. Content, order, metadata, tags and tiers were then the source's.
In another run, Python's SDKs wrote 60 Data Lake files with four snapshots each, and archived a random snapshot of every copy, three times over. The account had versioning and soft delete. Four passes were killed meanwhile, and three nodes. After the final pass all 306 blobs and snapshots equalled the source's.

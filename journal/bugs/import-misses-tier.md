# import-misses-tier: a final import overlooked a tier that a client had set

## How it showed

Passes are promised to skip whatever a client changes, and to fail until `--overwrite` undoes that. An independent test of imports archived an imported blob whose original had the default tier. The next pass succeeded and named nothing. A pass with `--overwrite --final` said that both sides agree, and a read of the blob then got 409 `BlobArchived`.

That happened in two runs of two. In the control the original was put with the tier Hot. The pass named the blob, and `--overwrite` made it readable.

## Cause

`attributesOf`, in `internal/tools/importer/attributes.go`, leaves out a tier that is inferred, and `relabel` in `blobs.go` then compares no tiers at all.

## Fix

If a block blob has a tier of its own here, that is compared with the tier that its original has, even by default.

## Tests

`TestImportFromThisBuild/tier`.

## Cost

Such a blob's tier is then no longer reported as inferred.

## Attempts to break it

An independent test on real processes archived one imported blob whose original then gained a snapshot, cooled another, and archived a snapshot of a third. In its one run, a pass named all three, and `--overwrite` mended both blobs. The snapshot stayed archived, and the final pass failed for it: see [import-keeps-archived-snapshot](import-keeps-archived-snapshot.md).

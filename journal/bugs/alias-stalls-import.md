# alias-stalls-import: a final import never succeeded once the source had deleted `/a` beside the Data Lake path `a`

## How it showed

An import deletes what the source has deleted, and a final pass of a source that has no writers finishes it (`docs/operations/import.md`).

In an independent test of the fix for [file-loses-alias](file-loses-alias.md), a pass copied the blob `/a`. The source then deleted that, and created the Data Lake file `a`. Three final passes failed, each advising to stop the source's writers, and `/a` stayed here. It showed in 2 runs of 2 at 7120567e. In the control Put Blob makes `a`, and that passed its one run.

## Cause

`dropIfGone`, in `internal/tools/importer/blobs.go`, asks the source for a blob that its listing lacks. The source answers for `/a` with the ETag of `a`, so the blob seems to have changed, in every pass. That fix did not change this.

## Fix

A name with a slash before it counts as gone if it answers with the ETag of the name without.

## Tests

`TestImportFromThisBuild/files`.

## Cost

None.

## Attempts to break it

**Held:** At 933d727c the script that showed it passed. So did the random test under [alias-blocks-import](alias-blocks-import.md#attempts-to-break-it), which deletes such blobs between passes.

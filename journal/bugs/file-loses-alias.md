# file-loses-alias: a Data Lake path no longer answered to `/NAME` after an import, or with an MD5

## How it showed

The Blob API is to take `/a` for `a` if the Data Lake API has written that, since JavaScript's SDK reads files so. An independent test of [imported-blob-has-alias](imported-blob-has-alias.md) got 404 for imported files and directories, where the source gave 200.
A review of the cause found that an empty file got 404 too once it had been given an MD5.

## Cause

`HasAlias` inferred the API from a count of flushed blocks, which an import does not keep, or from the lack of an MD5.

## Fix

From format 8, a file says in its properties that the Data Lake API has created or flushed it. An import asks the source for `/NAME`, and marks the copy if that gives the same ETag.

## Tests

`TestImportFromThisBuild/files` and `TestAnEmptyFileThatIsGivenAnMD5KeepsItsOtherName`.

## Cost

One more bit of a blob's stored type has a meaning. An import sends one more request for each block blob that it copies.

## Attempts to break it

**Broke:** At 7120567e an independent test on real processes imported 37 blobs that had been made, flushed, copied, renamed or overwritten in different ways. It found [import-loses-appended-alias](import-loses-appended-alias.md) and [alias-stalls-import](alias-stalls-import.md). At 60ea8d72 all answered to `/NAME` as at the source.

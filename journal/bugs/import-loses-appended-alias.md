# import-loses-appended-alias: an imported blob that the Data Lake API had only added to lost its other name

## How it showed

An import keeps a Data Lake path's other name (`docs/reference/import.md`).

An independent test of the fix for [file-loses-alias](file-loses-alias.md) made a blob with Put Blob, and appended to it through the Data Lake API. After a successful final pass, `/a` got 200 at the source and 404 here. It showed in 2 runs of 2 at 7120567e. In the control the Data Lake API creates the file, and that passed its one run.
In one other run, the same happened to two blobs that had only been flushed at their own length.

## Cause

`IsFile`, in `internal/tools/importer/source/blobs.go`, asks the source only about a blob that is empty, or whose list of blocks ends with an ID of eight bytes. Any flush makes a blob a file, whatever that list shows.

## Fix

An import asks the source about every block blob. If another blob has the name `/NAME`, it asks with more slashes.

## Tests

`TestImportFromThisBuild/files`.

## Cost

An import sends one more request for each block blob that it copies.

## Attempts to break it

**Broke:** At 933d727c the script that showed it passed, but an independent test on real processes found that the fix had caused [alias-blocks-import](alias-blocks-import.md).

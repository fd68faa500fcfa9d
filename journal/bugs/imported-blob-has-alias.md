# imported-blob-has-alias: requests for `/a` took an empty blob `a` that an import had copied

## How it showed

The Blob API is to take `/a` for `a` only if the Data Lake API has written that. An independent test of the fix for [alias-takes-plain-blob](alias-takes-plain-blob.md) imported an empty blob whose content type had been set. At the source, a read and a delete of `/a` got 404.

At b4a9b3f6 both got 200 here, and `a` was gone, in two runs of two. In the control the blob has content, and both got 404. In one further run, an imported blob with an empty block list could be read as `/a` too.

## Cause

`put`, in `internal/object/blob/put.go`, sets `NoFile` only if the blob has an MD5, and takes any other put for the creation of a file. An import puts the blob with its original's headers.

## Fix

An import marks each empty block blob when it completes it.

## Tests

`TestAnEmptyBlobThatWasImportedIsNoFile`.

## Cost

Imported Data Lake paths at first [lost their other names](file-loses-alias.md).

## Attempts to break it

**Held:** an independent test on real processes at e58a640f imported an empty blob with no MD5, an empty block list, and a blob that was emptied between two passes. None answered to `/NAME`, even after a change of its metadata and properties, a copy from its own snapshot, or an undelete. That was one run.
An imported directory, and an imported Data Lake file with content, also got 404 for `/NAME` where the source gave 200.

# alias-takes-plain-blob: requests for `/a` took an empty blob `a` that only the Blob API had written

## How it showed

The Blob API is to take `/a` for `a` only if the Data Lake API has written that. An independent test of the fix for [delete-takes-other-blob](delete-takes-other-blob.md) put an empty blob `a` with metadata, and set its content type. Get Blob of `/a` then got 200, Set Blob Metadata of `/a` replaced the metadata of `a`, and Delete Blob of `/a` with `Accept: application/json` deleted it.

That happened in two runs of two. In the control the blob has content, and all three got 404. In one further run, the delete also took a blob with an empty block list, and one that Copy Blob had made of a file.

## Cause

`HasAlias`, in `internal/frontend/blob/alias.go`, infers the API from a count of flushed blocks, or from an empty blob's lack of an MD5. Set Blob Properties clears the MD5, Put Block List stores none, and a copy inherits the count.

## Fix

From format 8, a block blob that the Blob API makes empty, or as a copy of another, says so in its properties. A flush or a rename clears that, since the Data Lake API has then written it.

## Tests

`TestNoBlobThatOnlyTheBlobAPIHasWrittenAnswersToAnotherName`, in `internal/frontend/datalake`.

## Cost

One more bit of a blob's stored type has a meaning.

## Attempts to break it

An independent test on real processes copied an empty blob from a listed host in three ways, once each, and then cleared its MD5. None answered to another name. An import showed [imported-blob-has-alias](imported-blob-has-alias.md).

## Left

Such blobs from before format 8 are stored just as files are, so nothing can tell them apart: see [old-blob-has-alias](old-blob-has-alias.md).

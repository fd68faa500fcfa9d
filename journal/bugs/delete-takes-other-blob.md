# delete-takes-other-blob: deleting the missing blob `/a` deleted `a`

## How it showed

An independent test of clients sent Delete Blob for `/a` to a path-style address, with `Accept: application/json`. It got 200, and the blob `a` was gone.

## Cause

That header alone gave the request to the Data Lake API, which drops leading slashes, and takes a backslash for a slash.

## Fix

If only that header has chosen the API, and the name had to be rewritten, the delete takes only a path that the Data Lake API has written. That is the rule by which the Blob API reads `/a`. Any other gets 404.

## Tests

`TestADeleteThatMayBeTheBlobAPIsTakesNoBlobOfAnotherName`, in `internal/frontend/datalake`.

## Cost

At a path-style address, a Data Lake client must use the exact name to delete a blob that the Blob API wrote.

## Attempts to break it

An independent test made `a` in several ways. Blobs whose content was put whole or in blocks were safe, but [some others were not](alias-takes-plain-blob.md).

## Since

That rule is gone, since [`Accept` no longer chooses the API](json-delete-misrouted.md).

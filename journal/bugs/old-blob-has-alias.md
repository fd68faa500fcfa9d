# old-blob-has-alias: requests for `/a` can take a plain blob `a` from before format 8

## How it showed

The fix for [alias-takes-plain-blob](alias-takes-plain-blob.md) left it. An empty block list that was committed at format 7 can still be read as `/list` at format 8. Changes of its properties, and a delete with `Accept: application/json`, go by the same test.

## Cause

Before format 8, a blob does not say which API has written it. An empty blob with no MD5, and a copy of a flushed file, are stored just as files are. Likewise an empty file that had an MD5, or an imported file with content, is stored as a plain blob is, and gets 404 for `/NAME`.

## Fix

It is open, and the rows do not hold what a fix would need. Taking all such blobs for plain ones would give JavaScript's SDK a 404 for every empty file and directory that it has made under `/`.
Blobs that are written from format 8 on are told apart [both ways](file-loses-alias.md).

## Tests

`TestNoPlainBlobFromBeforeFormat8AnswersToAnotherName`, which is expected to fail.

## Cost

None.

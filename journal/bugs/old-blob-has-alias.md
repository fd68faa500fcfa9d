# old-blob-has-alias: requests for `/a` could take a plain blob `a` from before format 8

## How it showed

The fix for [alias-takes-plain-blob](alias-takes-plain-blob.md) left it. An empty block list that was committed at format 7 can still be read as `/list` at format 8. Changes of its properties, and a delete with `Accept: application/json`, go by the same test.

## Cause

Before format 8, a blob does not say which API has written it. An empty blob with no MD5, and a copy of a flushed file, are stored just as files are. Likewise an empty file that had an MD5, or an imported file with content, is stored as a plain blob is, and gets 404 for `/NAME`.

## Fix

Only a blob that has the mark `File` answers to another name, and the guess from its size, its MD5 and its blocks is deleted. The Data Lake API sets the mark when it creates or flushes a path, and now also when it renames a file, which used to get its other name by the guess.

`NoFile` only served to override the guess. It is not written from format 9 on. Until then it is, because a front-end of format 8 still guesses. It is read for good, because format 8 left `File` on a copy of a file, and overrode that with `NoFile`.

## Options

| option | why not |
| --- | --- |
| Leave it open, as was first decided, to spare JavaScript's SDK a 404 for the old paths that it has made under `/`. | That 404 is true, and loses nothing. Reading or changing another blob is a wrong answer. |
| Mark old files in a migration. | Their rows lack the fact, so it would only store the guess. |
| Tell the Data Lake SDK by its `User-Agent`. | Three versions of JavaScript's were tried, and all read under the Blob SDK's name. |
| Go by `File` alone. | Every copy of a file that format 8 has made would gain another name. |
| Fold `NoFile` into `File` when a row is decoded. | A rename's digest covers those bits, so one that was interrupted before the upgrade would no longer know its copy. |

## Tests

`TestABlobWithoutTheMarkAnswersToNoOtherNameUntilItIsFlushed` and `TestNoFileIsStoredOnlyWhileFrontendsOfFormat8MayNeedIt`, in `internal/frontend/datalake`.

## Cost

A file or a directory from before format 8 gets 404 for `/a` in the Blob API, and a file until it is flushed. Either can always be read as `a`.

## Attempts to break it

**Held,** in one independent run on real processes. Files, empty blobs, empty block lists and copies of files were written by 0.8.0, by each kind of front-end and owner in a mixed cluster, and after finalize. Through every front-end, old or new, only the files answered to `/NAME`. Rows from before format 8 were tried only by the test above.

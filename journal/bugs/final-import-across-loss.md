# final-import-across-loss: an import finished over an unreadable blob

## How it showed

An independent test of the fix of [restore-across-blob-seal](restore-across-blob-seal.md) had a forced seal give up a blob's bytes while `import --final` was checking, after that blob had been read back.
The command said that both sides agreed. No later import touched the blob. We had looked at the import for this, and wrongly thought that reading every blob back was enough.

## Cause

The step that finishes an import did not look at [the record of losses](../one-record-of-losses.md). A check that could not read a blob back also only skipped it, so no pass mended that.

## Fix

An import finishes no collection if the least version has risen since the command began, or if one of its blobs lies in a lost extent. It asks again at the end.
Our first fix counted from the start of the check. A second test then lost messages that the first pass had moved, and the command still said that both sides agreed. It now says so once, and cannot bring them back.
A check copies a blob again if it cannot read that back. A snapshot is copied by way of its blob, so it is skipped if the source has archived that.

## Tests

`TestAnImportDoesNotFinishAcrossALoss`.

## Cost

Finishing sends one more command for each collection. A rebuild that loses nothing also makes a check fail.

## Limits

Only the check of `--final` reads blobs, and it tries for two minutes before it copies one again. A loss that comes while the collections are being finished fails the command, but those that have finished are left alone from then on.

# long-block-list-gets-413: a block list of over 8 MiB got 413, and not Azure's error

## How it showed

An independent check of users' reports sent a list of 88,000 IDs. Azure answers 400 `BlockListTooLong`, and Strake answered 413 `RequestBodyTooLarge`.

## Cause

The limit on the document's bytes came before its blocks were counted.

## Fix

That limit gives `BlockListTooLong`. The most blocks that a blob may have fit it, with the longest IDs.

## Tests

The case of block lists in `test/blob`'s `TestAPI` sends 100,000 IDs.

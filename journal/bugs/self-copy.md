# self-copy: a copy of a blob onto itself undid an acknowledged write

## How it showed

With no fault. Put Blob got 201 while the blob was being copied onto itself, as tools do to change its metadata, and the blob then had its old bytes again. `x-ms-source-if-match` did not help.

## Cause

Copy Blob and the From URL operations read their source by one command, and wrote by another that did not depend on it.

## Fix

If the source is the destination's current blob, the write carries the ETag, the tags and the tier that were read, and the owner refuses it if any has changed. The client's own conditions on the destination are checked first.
Copy Blob then begins again, up to three times in all. After that, and at once for Put Blob, Put Block, Append Block and Put Page From URL, the answer is 503 `BlobChanged`. Restoring a snapshot or a previous version is as it was.

## Tests

`TestAPI/SelfCopies` in `test/blob`, `TestAWriteIsRefusedOnceItsPremiseHasCeasedToHold`, and the `files` check of `strake chaos`.

## Cost

A copy within one blob may get 503 while others write that blob, even at other offsets. Each blob command carries two more bytes.

## Tried and failed

Nothing.

## Attempts to break it

Append Block and Put Block From URL onto their own blob raced with another writer, 300 times each, through two front-ends. Every outcome had a serial order.

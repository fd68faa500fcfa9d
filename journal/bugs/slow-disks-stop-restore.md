# slow-disks-stop-restore: small blobs could not be restored to slow disks

## How it showed

An independent test made every sync 60 ms longer. Clients wrote 100 blobs of 8 KiB in 2 s, and their restore failed after 145 s, every time. With no fault, small blobs were restored six times more slowly than they had been uploaded.

## Cause

A batch has up to 64 chunks, and its owner wrote one after another, each with its own syncs. It had to end within 7 s, and was sent again unchanged.
A secondary had the same loop, so a blob of 64 small blocks stopped a link to such disks for good. We found that by reading, and then showed it in a test.

## Fix

A command gives all its chunks at once, and they go as one append for every 4 MiB.

## Tests

`TestSmallBlobsAreRestoredOnSlowDisks` and `TestABlobOfSmallBlocksReachesASecondaryWithSlowDisks`.

## Cost

None is known. The gain on quick disks has not been timed.

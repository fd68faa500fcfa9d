# restore-across-blob-seal: a restore reported success over unreadable blobs

## How it showed

An independent test of the operator's tools killed a restore whose blobs were loaded and still hidden. It emptied the three disks with their open extent, and ran `extent force-seal`.
Run again, the restore loaded nothing, published the container and succeeded. Every read of the blob broke off, under a healthy verdict.

## Cause

A restore starts over if the least version has risen, and [a forced seal of bytes did not raise that](sealed-secondary-takes-over.md).

## Fix

It [does now](../one-record-of-losses.md). A restore also starts over, and does not end in success, if a row that it has loaded refers to an extent that is lost or whose seal waits. Other lost extents do not hold it up.

## Tests

`TestARestoreLoadsAgainTheBytesThatTheClusterHasLost`, with both kinds of loss, between two runs and while the restore publishes.

## Cost

A restore asks the leader for its status up to three times more. In a cluster with lost extents it reads the rows that it has loaded as often, and that needs a leader and owners of this release.

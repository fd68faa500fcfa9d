# restore-size: a restore can need many times the room of its source

## How it showed

A page blob of 4 MiB with 60 snapshots, each after a small write, was restored as 212 MiB. A blob of 4 MiB with 60 copies was restored as 244 MiB.

## Cause

A restore shared bytes only between spans that were equal, and of one blob.

## Fix

A loader holds a blob's rows back, up to 16 MiB of them, and stores the union of the spans that overlap once. That mends snapshots and versions. **Copies are not mended.**

## Tests

`TestTheSnapshotsOfAPageBlobShareItsBytesAfterARestore` and `TestUnionsOf`. `TestCopiesOfABlobShareItsBytesAfterARestore` shows what is left, and is expected to fail.

## Cost

Up to 16 MiB more memory for each of a node's four loads. The arguments of `ingest.write` have changed.

## Tried and failed

Nothing.

## Attempts to break it

By reading, the unions hold while the collector moves a parked chunk, since it moves that whole and parts are counted from its start.

A restore that could not fit still began, and filled the cluster. It now runs its loaders once without writing, and refuses if the blobs alone exceed the cluster's room: `TestARestoreThatWillNotFitChangesNothing`. That costs one more scan of the backup's rows, and two fields in `backup.load-rows`.

## Left

Each copy of a blob is restored with bytes of its own. The check beforehand counts neither rows nor quotas. A restore that runs out of room stops, and goes on when there is more.
Sharing them needs a span to be passed from one partition key to another, across a loader's calls and the target's splits, while the collector moves it. That has not been tried.

# restored-loss-unnamed: a backup of a restored cluster passed for whole, though a blob had lost its bytes

## How it showed

If a cluster had lost bytes of a blob, `verify` and a restore are promised to fail and name it. An independent test of the fix for [verify-ignores-lost-bytes](verify-ignores-lost-bytes.md) restored such a backup, and then backed the new cluster up.

At b4a9b3f6 that backup verified, and its restore succeeded, but a read of the blob got 500, in two runs of two. The control judges the first backup, for which both commands failed.

## Cause

`loader.salvage`, in `internal/backup`, notes only rows with a span beyond the end of a file. `blob.WithoutLost` replaces those spans with pieces that are marked as lost, and nothing looks for such pieces.

## Fix

The pass over the rows also asks of each head and each segment what a read does: whether its pieces cover its stretch, and none is marked as lost.

## Tests

`TestARestoreNamesHollowBlobsAndKeepsTheRest`, `TestAGapIsFoundExactlyWhereASpanWasLost` and `TestNoChangeLeavesAGap`.

## Cost

Each survey decodes the segments too.

## Attempts to break it

**Held:** At e58a640f, in one run of an independent test on real processes, only the snapshot of a sparse page blob had lost bytes. Its container was restored with `--as`, and that cluster was then linked. `verify` failed and named the blob in a backup of the primary, and in one of the secondary.

# tie-takes-earlier-key: a link takes a replaced key if half the front-ends have old files

## How it showed

An earlier key "returns only when no front-end has a later one in its file" (`docs/reference/limits.md`).

An independent test on real processes replaced a key at all four front-ends of 4ec3250f, upgraded and finalized the cluster, and started two front-ends with their old files. After a link and a failover, every front-end of the new primary admitted the replaced key, and refused the new one, in 2 runs of 2 at 2b0e7ce8. The control has one old file, and passed its one run.

## Cause

The fix of [link-takes-earlier-key](link-takes-earlier-key.md) goes by a majority, since no front-end remembers a key from before this release. Where the files do not show which key is the later, `KeyWatch.Confirm` still takes one, and neither `link` nor `failover` says that the front-ends disagree.

## Fix

It is open.

## Tests

`test/known/scripts/calls/tie-takes-earlier-key.py`.

## Cost

Nothing has been changed.

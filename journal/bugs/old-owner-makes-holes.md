# old-owner-makes-holes: a restore during a rolling upgrade leaves zeros in place of a blob's blocks

## How it showed

During an upgrade, "the commands of either release work" (`docs/operations/upgrade.md`).

An independent test of the fix for [restore-makes-holes](restore-makes-holes.md) upgraded only the coordinators of a cluster of 4ec3250f. This release's command then restored a container, whose blob of 4,000 blocks shared them with a soft-deleted version. The restore succeeded, and a read got 200 with 1,250 and 1,500 blocks of zeros, in 2 runs of 2 at 32f2cb33.
The control upgrades the storage nodes too, without finalizing, and passed its one run.

## Cause

It is the owner that marks a blob as being loaded, and that heeds the mark. An owner of 4ec3250f does neither, so its collector expires the version halfway through the load. The restore gives such a node [no work](old-worker-rows.md), but still writes to its ranges, and neither refuses nor warns.

## Fix

It is open.

## Tests

`test/known/scripts/calls/old-owner-makes-holes.py`.

## Cost

Nothing has been changed.

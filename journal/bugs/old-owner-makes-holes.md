# old-owner-makes-holes: a restore during a rolling upgrade leaves zeros in place of a blob's blocks

## How it showed

During an upgrade, "the commands of either release work" (`docs/operations/upgrade.md`).

An independent test of the fix for [restore-makes-holes](restore-makes-holes.md) upgraded only the coordinators of a cluster of 4ec3250f. This release's command then restored a container, whose blob of 4,000 blocks shared them with a soft-deleted version. The restore succeeded, and a read got 200 with 1,250 and 1,500 blocks of zeros, in 2 runs of 2 at 32f2cb33.
The control upgrades the storage nodes too, without finalizing, and passed its one run.

## Cause

It is the owner that marks a blob as being loaded, and that heeds the mark. An owner of 4ec3250f does neither, so its collector expires the version halfway through the load. The restore gives such a node [no work](old-worker-rows.md), but still writes to its ranges, and neither refuses nor warns.

## Fix

Only a blob that has a row which can expire, and that takes several batches, is at risk. Those batches now go by a new command, which an old owner refuses. Before format 8 its reply names the range's epoch, and the blob is loaded again if that changes, since an old owner may have come between.
The restore then stops with its containers hidden, and says to upgrade the storage nodes and run it again. A check of the nodes' releases beforehand would have missed one that comes back later.

## Tests

`TestNoEarlierReleaseCanOwnHalfABlobThatExpires`.

## Cost

A container with soft-deleted blobs or uncommitted blocks may not be restored until all storage nodes have been upgraded. The earlier command still has the fault while its own release owns the range.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes left one storage node of three at 4ec3250f, and moved ranges among all three while a blob of 4,000 blocks was restored. The restore stopped, and said to upgrade. The container's range was then given to the old node for 6 s.
After that node's upgrade the restore was run again, and the blob read back whole, as did three other restored copies. That was one run. Three earlier ones could not be set up: one by a mistake in the script, and two because restores of three such blobs outlasted its limits of 200 s, with slow syncs, and 25 s.

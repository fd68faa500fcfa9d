# lost-bytes-refuse-upload: an upload in blocks cannot replace a restored blob that has lost bytes

## How it showed

A restored blob's lost bytes fail to read "until they are replaced". Of the changes, only those that copy the blob may fail (`docs/reference/backups.md`).

An independent test on real processes lost two disks of three, with a bad block on the third, and forced the seals. It backed the cluster up, restored it, and uploaded the damaged blob again. Put Block got 201, and Put Block List got 500, though it named only an uncommitted block. That was so in 2 runs of 2 at 5633e1b8. The control uploads to the cluster that lost the bytes, and passed 2 runs of 2. Clients upload large blobs in this way.

In one more run a list of new blocks that were named as `Latest` got 500 too. Put Blob and Delete Blob succeeded, with soft delete and with versioning. Snapshot Blob and Get Block List got 500, as [documented](lost-pages-fail-listing.md).

## Cause

`putBlockList`, in `internal/object/blob/blocklist.go`, always reads the committed blocks of the blob that it replaces. That fails with `errIncomplete` once a restore has dropped some pieces.

## Fix

It is open, and none has been tried. A list that takes no committed block need not read them.

## Tests

`test/known/scripts/calls/lost-bytes-refuse-upload.py`, which is expected to fail.

## Cost

None.

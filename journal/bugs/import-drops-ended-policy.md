# import-drops-ended-policy: an import left out an immutability policy that had ended

## How it showed

An import is promised to keep immutability policies, and one that has ended still forbids changes in place. An independent test of features in pairs suspected it. In the test, a final pass succeeded, and the copy's metadata could then be changed.

## Cause

No request may set a policy that ends in the past, so `relabel` passed such a one over.

## Fix

An import may set one, where no policy is running.

## Tests

`TestImportFromThisBuild/ended`.

## Cost

None.

## Attempts to break it

**Broke:** an independent test on real processes at 2b0e7ce8 found that a final pass [overlooks an ended policy that the source has deleted](import-keeps-ended-policy.md), and that a pass [locks a policy that follows an ended, locked one](import-locks-policy.md).
In its one run, ended policies were copied for all three types of blob and for a snapshot, whether locked or not. Such blobs could then be overwritten, deleted, given a snapshot or given a later policy at the source, and the next pass followed.

# import-keeps-ended-policy: a final import overlooked an ended policy that the source had deleted

## How it showed

An import skips "a blob with a hold or an unlocked policy that the source no longer has" (`docs/reference/import.md`), and a final pass succeeds only if it finds no difference.

In an independent test of the fix for [import-drops-ended-policy](import-drops-ended-policy.md), a pass copied an append blob whose policy had ended. The source then deleted that policy. The final pass said that both sides agreed, but an append got 201 at the source and 409 `BlobImmutableDueToPolicy` here. It showed in 2 runs of 2 at 2b0e7ce8. In the control the policy is deleted before the first pass, and that passed its one run.

## Cause

`protectedBeyond`, in `internal/tools/importer/blobs.go`, names only a policy that is still running, and is not locked. By reading, the same goes for one that ends after it was copied, and for a locked one that has ended.

## Fix

A pass names any policy here that outlasts the source's and that the operator can delete, whether or not it has ended.

## Tests

`TestImportFromThisBuild/ended`.

## Cost

None.

## Attempts to break it

**Held:** At 7120567e and 60ea8d72 an independent test on real processes let a locked and an unlocked policy end after they had been copied, and deleted them at the source. A pass named both, and each could be deleted here. Blobs that were deleted or made again after a locked policy had ended were imported right. The script that showed it passed at 7120567e.

# import-blames-release: an import takes the release of a deleted blob's hold for a client's change

## How it showed

An import skips a blob with a hold that the source no longer has, and the operator is to deal with that (`docs/operations/import.md`).

In an independent test of features in pairs, the source released a hold and deleted the blob between two passes. The pass gave only `BlobImmutableDueToLegalHold: ` as its reason. Once the hold had been released here too, the next pass failed with "a client has changed it here", in 2 runs of 2 at 32f2cb33. In the control the source keeps the blob, and that passed its one run.

## Cause

`drop`, in `internal/tools/importer/blobs.go`, passes the refusal on, and not `errHeldOnlyHere`. So `conclude` offers no remedy. By reading, the same goes for an unlocked policy, for a snapshot, and for `errProtected`, where the source has released a blob and overwritten it.

## Fix

When a delete or an overwrite is refused for a hold or an unlocked policy that the source lacks, the pass now says so, and offers its release.

The test showed a second cause. A front-end that had not yet seen the offer asked the catalog to take the name from the import, and that did so without looking at the offer. It now decides by the kind of the write.

## Tests

`TestImportFromThisBuild/gone`.

## Cost

None.

## Attempts to break it

**Held:** in one independent run on real processes at 2b0e7ce8, the source ended a policy and deleted its blob, released a blob and overwrote it, released a snapshot and deleted it, and ended both a hold and a policy and deleted their blob. Each pass named what to end here, and the passes after that needed no `--overwrite`. The last blob took two rounds, one for each protection.

# self-copy-passes-undelete: a copy of a blob onto itself undid a delete that followed an undelete

## How it showed

A copy of a blob onto itself is promised to undo no other write. An independent test ran the case that [self-copy-undoes-delete](self-copy-undoes-delete.md#left) had left. A proxy undeleted the blob before each fetch, and deleted it before passing the answer on.

At b4a9b3f6 the copy got 202 and the blob was back, in two runs of two. The control puts the blob in place of each undelete, and the copy got 503. With no proxy it did not show after 249 deletes, beside which only five copies succeeded.

## Cause

`checkLasts`, in `internal/frontend/blob/outside_self.go`, takes an ETag that it sees twice as proof that the source existed in between. An undelete keeps the ETag, and `destination` cannot see a soft-deleted blob.

## Fix

No number of reads can tell a blob that comes and goes from another blob, so the source now says whether it is the destination. A fetch carries `x-strake-copy-target`, a hash of the cluster's ID, the account, the container and the name. Get Blob answers with `x-strake-own-source` if it serves that blob.
Such a copy is refused unless the destination existed before the fetch with the source's ETag, and is unchanged at the write. That holds however the blob came back, and whatever its age.

## Tests

`TestACopyOntoItselfUndoesNoDeleteAfterAnUndelete`, in `test/blob`, is the case above. `OutsideSelfCopies` now also runs through a proxy that drops the header.

## Cost

A fetch has one more header, and Get Blob looks for it. The time was not measured. Two clusters that were given one ID by hand refuse copies between blobs of the same account, container and name.

## Left

If a proxy drops either header, or the source's front-end is of an earlier release, only the ETags are compared, and by reading this case still passes.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f made 128 copies through a proxy that led to another front-end. They were Copy Blob, Copy Blob From URL and Put Blob From URL, of all three types of blob and of a Data Lake file. The sources had a backslash, and some had the `-secondary` name or a leading slash too.
All 96 that met a delete after an undelete, the same for the container, or a change of tags got 503, and no blob came back. The 32 that met nothing succeeded. That was one run, without versioning.

# self-copy-passes-undelete: a copy of a blob onto itself undid a delete that followed an undelete

## How it showed

A copy of a blob onto itself is promised to undo no other write. An independent test ran the case that [self-copy-undoes-delete](self-copy-undoes-delete.md) had left. A proxy undeleted the blob before each fetch, and deleted it before passing the answer on.

At b4a9b3f6 the copy got 202 and the blob was back, in two runs of two. The control puts the blob in place of each undelete, and the copy got 503. With no proxy it did not show after 249 deletes, beside which only five copies succeeded.

## Cause

`checkLasts`, in `internal/frontend/blob/outside_self.go`, takes an ETag that it sees twice as proof that the source existed in between. An undelete keeps the ETag, and `destination` cannot see a soft-deleted blob.

## Fix

No number of reads can tell a blob that comes and goes from one that stays away, so the destination's owner now keeps a note. Before a copy of a whole blob fetches, `blob.note-absence` gives the destination's absence a name.
The note is an intent lock that has always been lapsed: it keeps nobody out, and any delete removes it. The copy goes on only if it finds the same name once the source has begun to answer. The source then existed while the destination did not.
That needs nothing of the source or of a proxy.

A destination that exists is taken for the source unless the source's `ETag`, or else its `Last-Modified`, is one that it cannot have had during the fetch. Before, a source with no ETag passed for another blob.

## Tests

`TestACopyOntoItselfUndoesNoDeleteAfterAnUndelete`, in `test/blob`, is the case above. It and `OutsideSelfCopies` run through proxies that pass every header, only the `ETag`, only `Last-Modified`, or none. Both failed before.
`TestAnAbsenceKeepsItsNameOnlyWhileTheBlobStaysAway` is in `internal/object/blob`.

## Cost

The command needs format 8. A copy of a whole blob from outside to a new name makes two small writes, in place of a second request to its source, and the collector later removes the note. Every copy from outside reads its destination twice. The time was not measured.
A copy from a server that sends neither header gets 503 if its destination is written meanwhile.

## Tried and failed

At a42ac517 the fetch named its destination in a header, and Get Blob said in another if it was serving that blob. A proxy that dropped either, or a front-end of an earlier release, left the bug as it was. Both headers are gone.

## Attempts to break it

**Held:** an independent test on real processes at e58a640f made 128 copies through a proxy that led to another front-end. They were Copy Blob, Copy Blob From URL and Put Blob From URL, of all three types of blob and of a Data Lake file. The sources had a backslash, and some had the `-secondary` name or a leading slash too.
All 96 that met a delete after an undelete, the same for the container, or a change of tags got 503, and no blob came back. The 32 that met nothing succeeded. That was one run, without versioning.
That was the fix of a42ac517.

**Broke:** an independent test on real processes at 6291365c made 411 copies through a proxy that passed every header, weakened the `ETag`, or dropped it and `Last-Modified`. Tags that changed and changed back were [undone](self-copy-undoes-tags.md).
No copy undid a delete, a put, a change of metadata, a rename of the file or its directory, or a directory's delete, with versioning or without. Without versioning, none undid a delete after an undelete, and the notes of failed copies showed in no List Blobs.
A race in the test's proxy spoiled the cases in which an absent blob was to come and then go after the source's headers, and perhaps the case after each. The cases of Set Blob Expiry showed nothing, since that request got 400.

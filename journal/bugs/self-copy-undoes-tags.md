# self-copy-undoes-tags: a copy of a blob onto itself undoes a write that set its earlier tags again

## How it showed

[A copy of a blob onto itself undoes no other write](../../docs/reference/api.md). An independent test of the fix for [self-copy-passes-undelete](self-copy-passes-undelete.md) copied a blob with its tags, through a listed proxy.
Another client changed a tag before the copy fetched the tags, and changed it back afterwards. The copy succeeded, and the blob then had the tag from in between.

At 6291365c that happened to 24 copies of 24, by Copy Blob From URL and Put Blob From URL, with versioning and without. It happened to none of 24 when the second write set a new value.

## Cause

`relyIfOwnSource`, in `internal/frontend/blob/outside_self.go`, makes the write depend on the tags that the destination had before the fetch. Those need not be the tags that were fetched, and setting tags changes no ETag.

## Fix

From format 8 a blob records when its tags or its tier last changed, and each change now moves that time on, even within one tick. If a copy of tags may have its destination for its source, and that time has moved during the fetch, the copy begins again or gets 503.

## Tests

`OutsideSelfCopies`, in `test/blob`, changes a tag and changes it back around the fetch, and failed before. It also copies the tags onto another blob, through proxies that drop headers.

## Cost

The fix needs format 8, and stores no new field. Such a copy may get 503 if its destination's tags are set meanwhile, even to what they were.

## Tried and failed

A first fix refused the copy if the fetched tags were not the destination's. But another blob can pass for the destination, behind a proxy that drops the `ETag` or in a cluster that was restored from this one. Its tags could then never have been copied.

## Attempts to break it

**Held:** At 7120567e the script that showed it passed. Then an independent test on real processes made 270 copies by Copy Blob From URL and Put Blob From URL, with versioning and without, through proxies that dropped `ETag` or `Last-Modified` too. It changed the tags and changed them back around different fetches, also to none, or followed by an undelete or a change of tier. Some sources named the current version. Of those copies 108 got 503, and none undid a change.

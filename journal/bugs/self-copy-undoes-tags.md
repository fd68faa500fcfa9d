# self-copy-undoes-tags: a copy of a blob onto itself undoes a write that set its earlier tags again

## How it showed

[A copy of a blob onto itself undoes no other write](../../docs/reference/api.md). An independent test of the fix for [self-copy-passes-undelete](self-copy-passes-undelete.md) copied a blob with its tags, through a listed proxy.
Another client changed a tag before the copy fetched the tags, and changed it back afterwards. The copy succeeded, and the blob then had the tag from in between.

At 6291365c that happened to 24 copies of 24, by Copy Blob From URL and Put Blob From URL, with versioning and without. It happened to none of 24 when the second write set a new value.

## Cause

`relyIfOwnSource`, in `internal/frontend/blob/outside_self.go`, makes the write depend on the tags that the destination had before the fetch. Those need not be the tags that were fetched, and setting tags changes no ETag.

## Fix

There is none yet. The copy could be refused if the source may be the destination, and the fetched tags are not those that it relies on.

## Tests

`test/known/scripts/calls/self-copy-undoes-tags.py` showed it in two runs of two, and its control passed twice.

## Cost

Nothing yet.

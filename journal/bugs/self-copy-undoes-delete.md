# self-copy-undoes-delete: a copy of a blob onto itself through a listed host brought back a deleted blob

## How it showed

A copy of a blob onto itself is promised to undo no other write. An independent test of the fix for [listed-self-copy](listed-self-copy.md) listed the cluster's own Blob endpoint. One client put and deleted a blob for 20 s, while four copied it onto itself. There was no fault.

At f3ff9bbe the blob came back after 18 of 614 and 12 of 702 deletes. The control lists no host, and it came back after none of 550.

## Cause

`relyIfOwnSource`, in `internal/frontend/blob/outside.go`, reads the destination again if the source's ETag is later than the one before the fetch. If the blob has been deleted by then, its time is zero. The source is then taken for another blob, and the write has no precondition.

## Fix

A copy is refused if its destination has been created or deleted during the fetch. At first, one whose destination was missing both before and after asked the source once more. The destination's owner now [notes its absence](self-copy-passes-undelete.md#fix).

## Tests

`OutsideSelfCopies`, in `test/blob`, puts and deletes the blob around the proxy's read.

## Cost

See [self-copy-passes-undelete](self-copy-passes-undelete.md#cost).

## Attempts to break it

An independent test on real processes raced four copiers with undeletes and deletes for 12 s, and with renames for 6 s. The blob never came back, but only six copies succeeded. With a proxy to order them, undeletes showed [self-copy-passes-undelete](self-copy-passes-undelete.md).

# deleted-container-wedges-seed: a seed waited for a lost blob whose container had been deleted

## How it showed

A seed waits until a lost blob "has been replaced or deleted for good" (`docs/reference/limits.md`).

In an independent test of links between sites, a forced seal gave up part of a blob, and a seed waited for it. A client deleted its container. The seed still waited 90 s later, and the status advised deleting that blob. In another run, on an overloaded machine, it waited for 45 s, and for 20 s more after a new link. Both runs were at 50d49dc3, and neither waited longer. The control deletes the blob itself, and passed its one run.

## Cause

A deleted container keeps its rows until their entries have been delivered. `dropReplaced` in `internal/object/site/unreadable.go` passes over a row only once its value has changed, and it does not ask whether the row's container still exists.

## Fix

The seed also passes over lost bytes whose container has been deleted for good.

## Tests

`TestASeedPassesLostBytesOnceTheirRowHasGone`, in `internal/object/site`.

## Cost

None.

## Attempts to break it

**Held:** At e58a640f, in one run of an independent test on real processes, a seed waited for the lost bytes of a snapshot and of a copy, in two containers. Both were soft-deleted for 25 s, and new ones took their names at once. The seed ended 27 s later, and the sites' listings and blobs were the same.

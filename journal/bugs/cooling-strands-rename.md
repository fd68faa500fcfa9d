# cooling-strands-rename: a rule's change of tier stopped a rename for good

## How it showed

"A rename that has begun is finished." A directory of 3,000 files was renamed just before a rule cooled them, and the client hung up. After 100 s all were still at the source.

An independent test of clients and connectors showed it in 3 runs of 3.

## Cause

Whoever finishes a rename spares what has been written since it began, and a rule's cooling looked like a client's write in three ways. It moved `ChangedAt` on. It changed the digest by which a copy is known to be of its source. And it changed the fingerprint of a file that a merge was to replace.

A rule's delete could do the same harm, by taking the old directory into which a rename merges. The rename then seemed never to have begun.

## Fix

A rule's cooling leaves `ChangedAt` alone. The digest and the fingerprint leave out the tier, and have `ChangedAt`, which a client's change of tier moves. A rule does not delete an empty blob that has a rename's claim.

Having rules pass over whatever lies beneath a claim was rejected. The claim is in another range, so that would have left a window, and a suspended rename has none.

## Tests

`TestARenameIsFinishedThoughARuleHasCooledItsFiles` and `TestARuleLeavesTheDirectoryThatARenameMergesInto`.

## Cost

The new digest and fingerprint are stored from format 10. For a file that no client has given a tier or later tags, they are the same as the old ones, so that case is mended at once. Until `strake upgrade finalize`, any other file that is cooled after it was copied, or before it was replaced, stays at the source.

## Attempts to break it

**Broke.** An independent test found [expiry-strands-rename](expiry-strands-rename.md).

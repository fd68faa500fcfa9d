# link-takes-earlier-key: a link takes a key that was replaced before the upgrade from one front-end's old file

## How it showed

An earlier key "returns only when no front-end has a later one in its file" (`docs/reference/limits.md`).

An independent test of the fix for [link-takes-old-file](link-takes-old-file.md) replaced a key at all three front-ends of 4ec3250f, upgraded and finalized the cluster, and started one front-end with its old file. It linked the account and failed it over. Every front-end of the new primary admitted the replaced key, and refused the new one, in 2 runs of 2 at e58a640f. The control has no old file, and passed its one run.

## Cause

No front-end remembers a key from before this release. `withoutOldFiles`, in `internal/object/account`, asks for a majority only of a key that is known to have been replaced. `KeyWatch.Confirm` so takes the first answer, though two front-ends of three have another key.

## Fix

Among keys that nobody knows to have been replaced, a link and the commands take those that most front-ends have.

## Tests

`TestANewLinkTakesNoKeyFromAnOldFile`, in `internal/object/account`.

## Cost

There is none.

## Attempts to break it

**Broke:** In an independent test on real processes at 2b0e7ce8, one front-end of four had its old file and another was down during the link. The new primary had the right key, in one run. Two old files of four showed [tie-takes-earlier-key](tie-takes-earlier-key.md). A first run with three racks did not set the case up, since the link failed while a node was down.

# tie-takes-earlier-key: a link takes a replaced key if half the front-ends have old files

## How it showed

An earlier key "returns only when no front-end has a later one in its file" (`docs/reference/limits.md`).

An independent test on real processes replaced a key at all four front-ends of 4ec3250f, upgraded and finalized the cluster, and started two front-ends with their old files. After a link and a failover, every front-end of the new primary admitted the replaced key, and refused the new one, in 2 runs of 2 at 2b0e7ce8. The control has one old file, and passed its one run.

## Cause

The fix of [link-takes-earlier-key](link-takes-earlier-key.md) went by a majority, since no front-end remembers a key from before this release. Where the files do not show which key is the later, `KeyWatch.Confirm` still took one, and neither `link` nor `failover` said that the front-ends disagreed.

## Fix

A file from before the upgrade looks just like an edit that is under way, so any majority is a guess. A new link and a planned failover are now refused, and change nothing, while the front-ends that answer admit the account by different keys. A front-end that already refuses its old key does not count, nor does a key that has been rotated. The leader notes no first keys for a link until they agree either.

## Tests

`TestNoKeyIsChosenWhileTheFilesDiffer`, in `internal/object/account`. `TestANewLinkTakesNoKeyFromAnOldFile` now expects the refusal where it expected the majority's key, and that key once the file has been mended. The script that showed the bug passed its one run.

## Cost

An edit of the keys must reach every running front-end before a link or a planned failover. A promotion asks nobody, and keeps the keys that the link had.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. A link and a planned failover were refused in the middle of an edit, and worked once it had reached every front-end. Two front-ends that refused their old files' key held up neither, and the other site got the later key. A planned failover also worked in the middle of a rolling upgrade from 4ec3250f. A link while the only front-ends with the later key are down was not tried.

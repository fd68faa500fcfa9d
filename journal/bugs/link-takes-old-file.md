# link-takes-old-file: a link took a replaced key from one front-end's old file

## How it showed

An earlier key "returns only when no front-end has a later one in its file" (`docs/reference/limits.md`).

An independent test of ended access replaced a key at all three front-ends, and then started one with its old file. It linked the account and failed it over. Every front-end of the new primary admitted the replaced key, and refused the new one, in 2 runs of 2 at 50d49dc3. The control has no old file, and passed its one run.

## Cause

`KeyWatch.Confirm` in `internal/object/account/key_watch.go` takes the first answer that is not among the link's `FormerKeys`, and a new link has none. The front-end itself remembers the key as a former one, but does not say so. By the code, `Link.Next` also drops the `FormerKeys` of an earlier link.

## Fix

A front-end that is asked for its configured keys also gives the fingerprints of its earlier ones. A key that any of them has replaced is taken only if most of them have it. The commands choose in the same way.

## Tests

`TestANewLinkTakesNoKeyFromAnOldFile`, in `internal/object/account`.

## Cost

If an old file leaves no keys that most front-ends have, a new link sends none and has no Last Sync Time until the files agree.

## Attempts to break it

**Broke:** At e58a640f, an independent test on real processes replaced the key under 4ec3250f, before the upgrade: [link-takes-earlier-key](link-takes-earlier-key.md). The fix held when only the second of two keys had been replaced, and when that key had been removed, in one run each.

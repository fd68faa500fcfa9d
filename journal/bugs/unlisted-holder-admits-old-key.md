# unlisted-holder-admits-old-key: a replaced key can return while a front-end that has the later one is down

## How it showed

A replaced key "returns to its place only when no front-end has a later one there instead" (`docs/reference/limits.md`).

An independent test on real processes replaced a configured key at six front-ends in turn, and stopped the last. The other five started with their old files, and all admitted the replaced key, in 2 runs of 2 at b710d358. The control stops the first instead, and got 403 in its one run.

## Cause

The account's row lists only five holders of a key (`maxHolders`, in `internal/object/account/key_holders.go`). A front-end that is down cannot take the place of one that leaves the list, so nothing records that it has the later key.

## Fix

It is open, and there was no time to try a fix.

## Tests

`test/known/scripts/calls/unlisted-holder-admits-old-key.py` shows it.

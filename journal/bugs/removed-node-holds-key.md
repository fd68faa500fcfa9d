# removed-node-holds-key: a key that every file names is refused

## How it showed

An independent test on real processes replaced a configured key in every `node.toml`, removed a node, and undid the edit at the others. Both keys then got 403 at every front-end, in 2 runs of 2 at 4f49ac8c. The control undoes the edit before the removal, and passed its one run.

## Cause

The fix of [old-file-revives-key](old-file-revives-key.md) at 02360fd3 caused it. By the code, the removed node still counts as a holder of the later key.

## Fix

It is open, and there has been no time for an attempt. The earlier fix stays, since a withdrawn key that admits again is worse.

## Tests

`test/known/scripts/calls/removed-node-holds-key.py`.

## Cost

Nothing has been changed.

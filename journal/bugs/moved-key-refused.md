# moved-key-refused: a key that every file names is refused

## How it showed

An independent test on real processes put a new key before the clients' key in every `node.toml`, and took it out again at two front-ends of three. Those refused the clients' key, though every file had always named it, in 2 runs of 2 at 4f49ac8c. The control puts the new key second, and passed its one run.

## Cause

The fix of [old-file-revives-key](old-file-revives-key.md) at 02360fd3 caused it. By the code, `noteEdit` keeps a history for each of the two places, so a key that moves counts as replaced.

## Fix

It is open, and there has been no time for an attempt. The earlier fix stays, since a withdrawn key that admits again is worse.

## Tests

`test/known/scripts/calls/moved-key-refused.py`.

## Cost

Nothing has been changed.

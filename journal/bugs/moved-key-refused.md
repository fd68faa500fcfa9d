# moved-key-refused: a key that every file names is refused

## How it showed

An independent test on real processes put a new key before the clients' key in every `node.toml`, and took it out again at two front-ends of three. Those refused the clients' key, though every file had always named it, in 2 runs of 2 at 4f49ac8c. The control puts the new key second, and passed its one run.

## Cause

The fix of [old-file-revives-key](old-file-revives-key.md) at 02360fd3 caused it. `noteEdit` keeps a history for each of the two places, so a key that moves counted as replaced.

Where the row has a copy of the keys, a key could be lost too. One edit gave its place to a new key and moved it back to the other, where it counted as an earlier one.

## Fix

A front-end is listed with both its keys, and does not count against one that it has in the other place. It does if a rotation has replaced the key there. In the row's copy, a key that loses one place takes the other if the file has it there.

## Tests

`TestAKeyThatChangesItsPlaceStaysGood`, `TestAnOldFileUndoesNoRotationOfAKeyThatHadMoved` and `TestConfiguredKeysFollowTheirRules`, in `internal/object/account`. Each failed with its part of the fix taken out. The script that first showed the bug passed its one run.

## Cost

A listed front-end has one more field in the row, which is part of format 8.

## Limits

To put a key in a place where it has never been is a new edit, and no old file. That front-end admits it, even if it had been replaced in the other place.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. A new key was added second at four front-ends, moved first, and left alone. It got 200 at all of them after each restart of the last two edits. Two old files brought the earlier key back nowhere. After a failover, a rotation, a failover back and a full restart, only the rotated key admitted, though two files had the moved key in its other place.

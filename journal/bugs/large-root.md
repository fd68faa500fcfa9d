# large-root: a root of over 32 MiB cannot be committed

## How it showed

By reading. A root lists each of its range's tables with its first and last key, and a range that has one partition key cannot be split.
With row keys of about 2 KiB that share no prefix, 8,000 tables reach the limit. That is over 100 GiB in one partition key, or a sixteenth of it on the smallest nodes, whose tables are smaller. With short keys it is terabytes.

No such range was built. The test shows that the commit is refused before it is sent, and that the set goes on. By reading, the last root and all of the log since then are kept, so nothing is lost.
But the log is never dropped again, the range cannot be moved in the ordinary way or backed up, and each failover replays more.

## Cause

A root is committed in one call, and no call may be larger.

## Fix

None.

## Tests

`TestARootMayBeLargerThanOneCall` shows it, and is expected to fail.

## Cost

None.

## Tried and failed

Nothing.

## Left

All of it. A large root could be stored in an extent, which changes the format. Or the range could refuse writes that add rows well before the limit. Neither was attempted.

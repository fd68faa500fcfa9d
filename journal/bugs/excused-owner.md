# excused-owner: an owner with a bad link was excused without limit when its load rose

## How it showed

One server's link fell to 20 Mbit/s while it was quiet, and then one of its keys got busy. It was called limping, but kept the range for up to 60 s, and writes stopped for 10 to 56 s.

## Cause

A verdict is put down to load if no server has carried as much. In a quiet cluster none has, and the excuse had no limit of time.

## Fix

The excuse runs out, and the server then counts as limping. A range that makes its next owner limp too stays there, as before.

A verdict now says what the peers' links carried in the test of bandwidth that the server failed. If that is six times the bytes that it is offered, the excuse lasts 4 s.
If it has failed no such test, the excuse lasts 30 s, which is time for a split. If the other links are too narrow as well, it stands, since a move would only add a long replay.

## Tests

`TestAKeyThatGetsBusyOnABadLinkTriesAnotherOwner` in the simulation, and `TestAnExcusedOwnersRangeTriesOneOtherServer` in the partition manager.
`TestARangeThatSwampsItsOwnerIsSplitAndNotPassedRound` still has no failover.

## Cost

A range whose load is too much for any server may be failed over once for nothing. A link that allows bursts looks wider in a test than it is: with all links at 100 Mbit/s, that move stopped a range for about 4 s.

## Tried and failed

Nothing.

## Left

The busiest node's bandwidth is not tested while it carries over 5 MiB/s, so a bad link that is wider than that keeps its ranges for the 30 s. If the next owner is sick too, the range stays there.

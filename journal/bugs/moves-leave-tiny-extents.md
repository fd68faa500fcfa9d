# moves-leave-tiny-extents: the number of extents grew with a cluster's age

## How it showed

A hundred moves, with one blob of 20 kB between each two, left 101 sealed extents even after `strake range collect`. With no moves there were two.
If 7,000 ranges each took a blob and moved once a day, they would add 2.6 million extents a year, and the managers were tested with five million.

## Cause

A new owner begins new extents, and the collector chose extents only by their waste.

## Fix

An extent is tiny if it has under a sixteenth of the length at which its range would end one, and under 8 MiB. Once a range has sixteen, they are rewritten together, unless room is short.

The plan was to count a fixed cost for each extent as waste. But waste is weighed against a quarter of the range's data, so a range of 64 GiB could then have kept thousands of tiny extents.
A fixed threshold would also rewrite for ever in a cluster whose disks are so small that every extent is short.

## Tests

`TestTinyExtentsAreJoinedOnce` found 40 extents before. It also checks that no byte is copied twice.

## Cost

What has been joined may still be tiny, and is then copied again after fifteen more moves. A round copies under 8 MiB for each extent that it removes.

# pile-moves-stall: ranges that have piled up on one node of a small cluster leave it too slowly

## How it showed

`TestRangesThatHavePiledUpOnOneNodeAreServedInTime` puts 53 ranges on one of ten nodes, offers nearly twice what its link carries, and allows a wait of 10 s. When we repeated it to see its margin, it passed 77 times, but twice took over 9 s.
We suspected that day's changes to the balancer. Further runs cleared them: it passed 10 s in 3 runs of 53 before those, and in 2 of 52 after. When the test was written its longest wait was 1.1 s, and we did not find which change had raised that.

## Cause

Ten servers may have only nine changes under way, and a move off that owner often takes 1.2 s, since its answer to the order to yield waits in its link's queue. In each run of over 9 s the moves then stopped for 1 to 3 s, with about 33 ranges left, and some ranges failed over because they could not write.
By reading, a range whose log has waited for 2 s is not known to serve, and so counts as changing. Nine of those leave no place for the moves that would relieve them.

## Fix

A pile may have 48 more changes under way than the usual bound, and still begins at most eight at a time.

| the longest wait | runs | median | worst | over 10 s |
| --- | --- | --- | --- | --- |
| before | 105 | 4.3 s | 11.3 s | 5 |
| now | 122 | 3.3 s | 4.8 s | 0 |

This came after b41838e9, the build that was measured on one machine and on 600 nodes.

## Cost

The bound is looser by design: 54 changes on five servers where it was 6, and 352 on 600 where it was 304. The overloaded owner flushes that many more ranges at once. That was not tried on real processes.

## Tests

The simulation's test is unchanged. `TestAPileGoesOnMovingWhileManyOfItsRangesAreChanging` holds the new bound, and one case of `TestOnlyALastingQueueMakesAPileMove` now expects eight moves and not six.

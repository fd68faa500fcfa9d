# needless-move: on narrow links, a range moves again just after it has failed over

A slow owner now hands its ranges over by moves, so tests that counted only failovers stopped seeing it. Once `TestALongLogIsReplayedByAServerThatHoldsIt` counted both, its range changed hands twice in 15 runs of 20.

The new owner answered probes in 22 to 26 ms, where its peers took under 4, and was called `limping`. The gap stayed near 0.2 s.

We had suspected the flush of the long log, on a link of 2.9 MB/s. The window's samples showed that the flush alone kept round trips at 12 to 17 ms. They rose to 43 to 184 ms five seconds after the kill,
when the node began to send more than its flush. That is when repair starts, and the new owner has one of the log's two remaining replicas.

Leaving a range with a slow owner while it had the long log that it came with ended the moves, in 20 runs of 20. But that is an excuse, which also kept a range on an owner that was really sick,
as `TestNothingThatASlowOwnerIsDoingKeepsItsRangeThere` showed. So it was not kept.

Having repair copy a log from another node than its new owner did not help: the range still moved twice in 9 runs of 12, and in one of those the probes took 20 ms, which is just the limit. So repair of the log is not the whole cause, and that change was not kept.

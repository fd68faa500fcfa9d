# needless-move: on narrow links, a range moved again just after it had failed over

## How it showed

A slow owner now hands its ranges over by moves, so tests that counted only failovers stopped seeing it. Once `TestALongLogIsReplayedByAServerThatHoldsIt` counted both, its range changed hands twice in 15 runs of 20.

The new owner answered probes in 22 to 26 ms, where its peers took under 4, and was called `limping`. The gap stayed near 0.2 s.

## Cause

Five seconds after a range opens, the garbage collector scans its rows. Those reads were not marked as background work, so they did not keep to the node's window.
Each fetched 400 KB at once, which held up the link for 135 ms, and the probes with it.

## Fix

The scan's reads keep to the window. They have the class that the disks do not delay on purpose.

## Tests

The test above has lost its mark. The range changed hands once in each of 60 runs.

## Cost

A scan of tables that lie on other nodes yields to a busy link, and so does the count of a range's blobs. That was not timed.

## Left

An owner whose link one key fills does answer slowly, and may be called `limping`. That is [busy-owner-limps](busy-owner-limps.md).

## Tried and failed

We had suspected the flush of the long log, on a link of 2.9 MB/s. The window's samples showed that the flush alone kept round trips at 12 to 17 ms. They rose to 43 to 184 ms five seconds after the kill,
when the node began to send more than its flush. We took that for repair, since the new owner has one of the log's two remaining replicas.

Leaving a range with a slow owner while it had the long log that it came with ended the moves, in 20 runs of 20. But that is an excuse, which also kept a range on an owner that was really sick,
as `TestNothingThatASlowOwnerIsDoingKeepsItsRangeThere` showed. So it was not kept.

Having repair copy a log from another node than its new owner did not help: the range still moved twice in 9 runs of 12, and in one of those the probes took 20 ms, which is just the limit. So repair of the log is not the whole cause, and that change was not kept.

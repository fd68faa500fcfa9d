# collector-memory: the scan of a large range of small blobs took memory outside the node's budget

## How it showed

It was found by reading the collector, and measured on its own data structure. For 64 GiB of blobs of 8 KiB, which is the most that a range holds before it is split for its size, one scan keeps 229 MiB.
A server runs one collection and up to four counts at once. The least budget that a node is promised to keep to is 128 MiB. It has not been shown on real processes, which would take 192 GiB of disk.

## Cause

A liveness scan kept 24 bytes for each distinct span of the range, until it ended. An evacuation kept several times that for each span of up to 2 GiB, until the range's next collection. Nothing bounded either.

## Fix

- A scan keeps only the gaps between the spans, as varints. A server's scans share an eighth of its memory, and each has 512 KiB of its own, so none waits for another.
- A scan that runs out leaves the extents with the highest IDs to a further pass over the same snapshot. So its counts are exact, whatever its memory. A pass takes at least one extent.
- An evacuation goes in rounds, each of as many spans as fit in a thirty-second of the memory. A round never parts spans that overlap. A large one is followed by another, so that only a small one is remembered.

At the full size, in a random order and with the least budget, the scan now keeps 8.3 MiB, and takes two passes.

## Tests

In `internal/partition/collector`, `TestAScanOfALargeRangeOfSmallBlobsFitsTheLeastBudget` measures the heap during a scan, with a sixteenth of that range and of that memory.
`TestAScanInSeveralPassesCountsEachBlockOnce` and `TestRoundsOfFewMovesMakeTheSameMovesAsOneOfAll` compare random cases with the unbounded results.
`TestOneCollectionMovesMoreSpansThanItCanPlanAtOnce`, in `internal/partition/server`, reads back what several rounds have moved.

## Cost

Each round of an evacuation scans the rows once more, to plan. A count that takes several passes takes that much longer, and [a quota lags](late-quota.md#left) by it.
The two passes above took 9 s without the reading of rows, in one run on a busy machine. The earlier scan was not timed.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c gave four nodes 128 MiB each, and one range 22,000 small blobs. Clients wrote block, page and append blobs, snapshots, versions, copies, uncommitted blocks and slow uploads.
Meanwhile ranges were rewritten and collected, across five splits, four merges, four moves and eight kills or pauses. After a restart of every node, all 24,132 objects had the right bytes.
Another run had 708,451 appended blocks of 130 bytes, on nodes of 16 MiB. It copied half the blobs, deleted the others, collected the range and killed the storage nodes. All 256 blobs were right.
Each ran once. A scan of several passes was not shown to occur: in a build that records coverage, the second case took only one.

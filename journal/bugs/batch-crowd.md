# batch-crowd: a crowd of large queries in batches refused each other

## How it showed

`TestNoCrowdTakesANodePastTwiceItsMemory` failed once, on a quiet machine: none of its 100 queries in batches was served. Usually two were. No answer was wrong.

## Cause

A request that finds no memory for its answer gives up what it holds, waits its turn and is run again, but only if it has no body. A batch has one, so it got 503 at once.
Queries that began together each held a part of the pool, and all could be refused.

## Fix

The query inside a batch waits and is run again, up to three times. The batch itself is not read twice.

## Tests

`TestQueriesInBatchesWaitTheirTurnForMemory` (slow). Without the fix one or two of its 20 callers were served, in four runs. With it all were, in sixteen.

## Cost

Such a query may be run up to four times. What its batch was parsed into is not counted while it waits, though the body is.

## Attempts to break it

None yet. Other reads that come with a body were not gone through.

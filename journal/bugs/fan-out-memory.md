# fan-out-memory: searches by tags took a node past its memory budget

## How it showed

In an independent stress test, 400 clients searched 100 containers by ten tags. A node of 256 MiB took up to 394 MiB. Deep Data Lake paths did the same.

## Cause

A search started up to 176 goroutines, and a Data Lake request up to 32. No pool counted them.

## Fix

Both now go through `rest.Spread`, which takes each further goroutine from a count that a sixteenth of the front-end's memory sets. A request that gets none sends its commands in turn, so nobody waits for one. A directory's walk always has one goroutine for each 16 blobs of its batch, so that it ends in time.

## Tests

`TestACrowdOfSearchesHasFewCommandsUnderWay`, in `internal/frontend`.

## Cost

Searches and walks have less parallelism while a crowd of them runs.

## Attempts to break it

**Held:** an independent test on real processes at 6291365c had 600 clients search 300 empty containers by ten tags, on nodes of 128 MiB. The peak was 108 MiB, in one run.

# The parts of a range

**A range only connects parts that own their fields and locks. None refers back to the range or the server.**

## The problem

Every request passes through `Range`. Fixes for bugs had taken it from 32 fields and 68 methods to 52 and 97, in 23 files, and from 3 atomic fields to 17.
One lock guarded the log's order, the requests that wait for a handover, the flushes' positions and the count of blobs. Nothing could be tested without three extent nodes and a stream manager.
Event loops and write credit will both have to drive this code, and a loop cannot call anything that waits.

## What was built

| part | owns | methods |
| --- | --- | --- |
| `lifecycle` | opening, serving or closing | 10 |
| `requestQueue` | requests that wait for a handover, and their credit | 7 |
| `writeController` | whether a write is rejected for a backlog | 2 |
| `activeWrites` | which partition keys have a write in progress | 7 |
| `rangeClock`, `timeStore` | timestamps, and storing them for the next owner | 15, 3 |
| `minVersions` | the minimum versions of the catalog and of credentials | 11 |
| `commitPipeline` | the log's order, what is durable, and the jobs that wait for it | 26 |
| `checkpointer`, `compactor`, `collectionRunner` | the three kinds of maintenance | 10, 8, 4 |

`Range` was left with 32 methods. The pipeline and the queue start no goroutine and answer no job: they return the jobs that may go on, and the caller runs them.
The pipeline sees the log, the memtable and the collector through small interfaces, so its tests need no cluster and no virtual time. The maintenance workers still need a real stream layer.

## Options

These were weighed on paper. Only the last was built, and its speed was not measured apart from [stamps](stamps.md).

- **A package for the pipeline.** A job, the clock and the minimum versions would have had to be exported with it, and all three were about to be redesigned.
- **A lock in every part.** The base version, the latest time that a read has shown, and the end of serving must each change at one place among the writes. With their own locks, each needs the pipeline's too, in a fixed order.
- **One lock for the log's order, which the pipeline lends through `atLogEnd`.** The clock and the versions are then read with no lock, as before. The queue and the count of blobs got locks of their own, since neither has a place in the log.

## What needed care

- Splitting the lock separated "the range serves" from "the queue is emptied". The state must change first: a request that is offered in between then either sees the new state or is in the queue when it is emptied.
- One reading of the clock served both deadlines and the timing of flushes. That was harmless until deadlines moved to a clock that jumps, so the pipeline now takes two clocks.
- A mutation went on matching its text after a change that left it an unused variable. The quick test of mutations does not compile them.

## Packages for what is off the way of a request

The parts had stayed in one package, which grew to 6,900 lines, and a reader could not tell which files a request passes through. Five packages now take a third of that: `maintenance`, `backups`, `sites`, `guards` and `records` (328e882d).
None knows of a job. Maintenance sees the commit pipeline through an interface of seven methods, and a paced write through one of three. One comment, in `commit.go`, follows a write through what is left.

The commit pipeline stayed, since it reads many of a job's fields. So did the checks that sites and recoveries add to a commit, which must run under its lock.
The move added about 290 lines. The tests of maintenance need whole ranges and so stayed too, which makes that package export some thirty names for them alone.

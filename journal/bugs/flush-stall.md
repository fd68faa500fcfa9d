# flush-stall: a range refused writes for 15 s, waiting for a flush that nobody had started

## How it showed

With no fault, on nodes of more than 640 MiB, a range stopped for 15 to 17 s after every 260,000 small rows, or 20,000 clears of a queue.

## Cause

Writes stall by the memory of a range's memtables, but a flush was started by the bytes logged. A small row takes six times its log in memory, and a discard far more.
The stall ended only because the refused writes left the range idle.

The other two conditions for a stall had smaller gaps. The server's total counts its standbys, but the survey flushed as if it did not, so writes could wait 4 s for a standby to go.
And a range that had just opened started no compaction for 5 s, however many runs it gathered meanwhile.

## Fix

A range also flushes when its memtable takes half of what would stall it. The survey flushes down to half of what the standbys leave. The rest after an open ends once reads suffer, at 16 runs; writes stall at 40.

## Tests

In `internal/partition/server`, with 4 GiB: `TestWritesThatTakeMuchMemoryAndLittleLogAreFlushedInTime`, `TestMemoryThatStandbysHoldIsMadeUpForByFlushes` and `TestRangeThatHasJustOpenedCompactsBeforeItsRunsStallIt`.

## Cost

A busy range whose rows take over a quarter more memory than log flushes sooner, into smaller tables. That was not measured.

## Tried and failed

Nothing.

## Attempts to break it

Each of the three conditions for a stall was traced to the work that ends it, as were the memtables that a failed snapshot or move leaves frozen. Nothing was found.

# blind-checker: the checker of `strake chaos` passed histories that lost data

## How it showed

An independent review of the project's checks wrote five histories that break promises, and no check failed. In three, a write that got 500 took effect an hour later. In one, a blob under its container's retention was gone. In the last, a front-end that had been frozen for a millisecond answered after an hour.

## Cause

The search for an order let a write of unknown outcome come at any later time, and the check `life` saw only puts. A container's period counted only once a read had shown the blob. Any freeze exempted a request wholly.

## Fix

A write that got 500 fits only before that answer. One that got no answer fits only before the writes that were sent after its life. A blob counts as protected if nothing can have removed it before its container's period was set. A front-end has 10 s for each stretch in which it runs.

The first form of this fix computed a write's life from a time that had been overwritten, and so failed honest histories in a run of the fault tests. `TestHonestHistoriesPass` now has that case.

## Tests

`TestBrokenPromisesAreNoticed`. The honest history of rows had a write that appeared after a read that followed its 500, which rule 4 of "The life of a write" forbids, so its answer now comes later. A second reader confirmed that the old history was wrong.

## Cost

Nothing.

## Limits

Timers are still allowed 500 ms, where the promise is 250 ms and a heartbeat's round trip. A history does not record that round trip.

## Attempts to break it

**Held:** an independent test at 6291365c recorded 20 s of `strake chaos`, with a kill and a pause, and spoiled one record at a time. A last read showed an absence or a value that nobody wrote, or the write that it showed got 503.
The checker failed all 21 such histories, of rows, blobs, leases, files, copies, appends and pages, and passed the unspoiled one. Late writes, retention and frozen front-ends were not tried.
When an item was cut out of a read, and not marked absent, two histories failed, four passed, and the one of blobs made the checker exit with 2. See [checker-ignores-missing-items](checker-ignores-missing-items.md).

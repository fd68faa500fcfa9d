# sync-time-stays-ahead: the Last Sync Time covered a missing write after both calendars had been set back

## How it showed

The secondary is promised to have all that was acknowledged before the Last Sync Time. An independent test of timers set both sites an hour ahead, and stopped the secondary. It mended the primary's calendar, wrote a blob, and stopped the primary. It then started the secondary and mended its calendar too. The Last Sync Time was almost an hour after the write, and the blob got 404. That was so in 2 runs of 2 at 3f30d1d7. The control keeps the clocks right, and passed 1 run of 1.

## Cause

By the code, only the primary takes the stored time back (`yieldsTo`, in `internal/object/site/progress.go`), and that change must cross the link. `LastSync` returns the row even if it is ahead of the secondary's own calendar.

## Fix

A site shows no Last Sync Time that lies ahead of both its calendar and its clocks. One whose calendar is only behind after an outage still shows it.

That alone let the time come back if the link stayed down until the calendar had reached it again. So the primary also stores the run time at which it was accepted. A site hides a Last Sync Time that, by its present calendar, was then still to come (`internal/object/site/step_back.go`). Its leader stores that finding, since a later outage may go uncounted.

## Tests

`TestALastSyncTimeFromTheFutureIsNotShown` and `TestALastSyncTimeFromTheFutureStaysVoid`, in `internal/object/site`.

## Cost

The second part needs format 8. Showing the time takes one more read, and each leader makes two more every 3 s for a linked account. A secondary whose calendar has been set back by mistake shows no Last Sync Time until it gets the next.

## Limits

The Last Sync Time is a reading of the calendars. While both are wrong, it is as wrong as the dates of the writes that it is compared with.

## Attempts to break it

**Broke:** In an independent test on real processes at 2b0e7ce8, both sites were 45 s ahead, and the link stayed down until the calendar had reached the wrong time. That time stayed hidden across a restart of all the secondary's processes, in one run. It came back after a reboot, which is [reboot-revives-sync-time](reboot-revives-sync-time.md).

## Since then

The Last Sync Time is now [defined by the writes' timestamps](../last-sync-time.md). The stored findings, the gaps in run time and their tests are gone.

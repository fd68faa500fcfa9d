# reboot-revives-sync-time: the Last Sync Time covers a missing write after a reboot has mended the secondary's clocks

## How it showed

The secondary "has all that was acknowledged before the Last Sync Time" (`docs/operations/sites.md`).

An independent test on real processes set both sites 45 s ahead, and stopped the secondary. It mended the primary's calendar, wrote a blob, and stopped the primary. A minute after it had stopped, the secondary booted with right clocks, which were accepted. The blob got 404, and the Last Sync Time was 38 s after its write, in 3 runs of 3 at 2b0e7ce8 and fcf3ce01. In the control the machines do not reboot, and no time was shown in its one run.
In one more run, the secondary was mended first, and hid the time. Its leader was killed at once, and all its machines rebooted some 3 s later. The time then came back too.

## Cause

The fix of [sync-time-stays-ahead](sync-time-stays-ahead.md) tells a step back by run time, which does not count such an outage. Its leader stores the finding only if it runs for up to 3 s while the step can be seen (`internal/object/site/step_back.go`).

## Fix

It is open.

## Tests

`test/known/scripts/calls/reboot-revives-sync-time.py`.

## Cost

Nothing has been changed.

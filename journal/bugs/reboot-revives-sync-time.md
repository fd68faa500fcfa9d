# reboot-revives-sync-time: the Last Sync Time covers a missing write after a reboot has mended the secondary's clocks

## How it showed

The secondary "has all that was acknowledged before the Last Sync Time" (`docs/operations/sites.md`).

An independent test on real processes set both sites 45 s ahead, and stopped the secondary. It mended the primary's calendar, wrote a blob, and stopped the primary. A minute after it had stopped, the secondary booted with right clocks, which were accepted. The blob got 404, and the Last Sync Time was 38 s after its write, in 3 runs of 3 at 2b0e7ce8 and fcf3ce01. In the control the machines do not reboot, and no time was shown in its one run.
In one more run, the secondary was mended first, and hid the time. Its leader was killed at once, and all its machines rebooted some 3 s later. The time then came back too.

## Cause

The fix of [sync-time-stays-ahead](sync-time-stays-ahead.md) told a step back only by run time, which does not count such an outage. Its leader stored the finding only if it ran for up to 3 s while the step could be seen (`internal/object/site/step_back.go`, at 82e5cbd1).

## Fix

A site whose machines have all rebooted without synchronised clocks cannot tell a short outage from a long one in which its clocks were set back. Comparing the calendar's offset would miss a step that is as long as the outage.

So the keeper of the cluster's time now names each gap that run time may have missed, and stores that before it tells any time. A gap is such an outage, a time that a minority has accepted, or a founding, as after a rebuild. A site shows no Last Sync Time after a new gap until its leader has made the stored one void. The next that the link brings is shown.

## Tests

`TestNoLastSyncTimeOutlastsAGapInRunTime`, in `internal/object/site`, and `TestOnlyTimeThatMayHaveGoneUncountedIsAGap`, in `internal/partition/clustertime`. The script that showed the bug passed its one run.

## Cost

It needs format 8, and adds a field to the record of the time and to the answer to a heartbeat. A secondary that has had such an outage shows no Last Sync Time while its primary is out of reach, even if all clocks were right.

## Limits

A time that was on its way when the link broke arrives after the gap, and only the primary's run time can show it to be wrong. By the code, it could be shown until the next arrives, if the primary's clocks were also mended in an outage that was not counted. That has not been tried.

## Attempts to break it

**Broke:** In an independent test on real processes at b710d358, the time came back if one of the secondary's three machines did not reboot. That is [partial-reboot-revives-sync-time](partial-reboot-revives-sync-time.md).
With right clocks, the time advanced again after a reboot of either site and `strake clock accept`. While the primary was down, it outlasted a restart of the secondary's processes, was hidden after a reboot, and stayed so across one more restart. It returned with the primary.
One run rebooted both sites and never accepted their clocks, which the manual asks for. Four waits of 40 s for the time to pass the present then failed, and once none was shown after a restart of the processes. The calendars were presumably behind, which was not checked.

The script that first showed the bug passed at that commit. The fix of the partial reboot [held](partial-reboot-revives-sync-time.md#attempts-to-break-it) in two further cases.

## Since then

The Last Sync Time is now [defined by the writes' timestamps](../last-sync-time.md). The stored findings, the gaps in run time and their tests are gone.

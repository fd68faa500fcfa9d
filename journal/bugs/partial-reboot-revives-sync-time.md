# partial-reboot-revives-sync-time: the Last Sync Time can cover a missing write if the secondary's clocks are mended while only some of its machines reboot

## How it showed

The secondary "has all that was acknowledged before the Last Sync Time" (`docs/operations/sites.md`).

An independent test on real processes set both sites 25 s ahead, and stopped the secondary. It mended the primary's calendar, wrote a blob, and stopped the primary. After 35 s the secondary started with right clocks, which were accepted. Two of its three storage machines had rebooted. The blob got 404, and the Last Sync Time was 18 s after its write, in 2 runs of 2 at b710d358. In the control all three reboot, and no time was shown in its one run.

## Cause

The fix of [reboot-revives-sync-time](reboot-revives-sync-time.md) left it. By the code, the two mended wall clocks are a majority, and make run time short by their step. `bearingOut`, in `internal/partition/clustertime/settle.go`, let them bear that time out if any machine had an uptime, even one which said that more had passed. So no gap was noted.

## Fix

No machine bears a run time out if an uptime disagrees with it, so a gap is noted.

## Tests

The case "most are set back, against an uptime" of `TestOnlyTimeThatMayHaveGoneUncountedIsAGap` failed without the fix. The script that showed the bug passed its one run.

## Cost

One wrong uptime can hide the Last Sync Time after most machines have rebooted, until the link brings the next.

## Limits

By the code, no gap is noted if all machines reboot and their kernels call the clocks synchronised both before and after they are mended. Nothing then tells the step from a shorter outage. That has not been tried.

## Attempts to break it

**Held:** An independent test on real processes at 238668fc varied the case twice, with one run each. In one, the machine that had not rebooted started 6 s after the others. In the other, only one machine of three rebooted. Neither showed a Last Sync Time. Synchronised clocks were not tried, since no fault setting gives them.

## Since then

The Last Sync Time is now [defined by the writes' timestamps](../last-sync-time.md). The stored findings, the gaps in run time and their tests are gone.

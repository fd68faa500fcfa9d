# fresh-damage-forgotten: damage that a verification had just reported was forgotten in a restart

## How it showed

An independent test of maintenance damaged a replica in a folder that took no renames, and killed every process as soon as `strake verify` had reported it. After the restart the verdict was healthy, and a second verification found the same damage. That was so in 5 runs of 8 at 4aa87e34. The control waits for 3 s before the kill, and passed 3 runs of 3.

## Cause

By the code, only a heartbeat adds to the damage in a node's record (`internal/stream/manager/heartbeat.go`). A verification returns without waiting for one.

## Fix

A verification stores the damage that it has found before it answers.

## Tests

`TestDamageIsOnRecordOnceAVerificationHasReportedIt`, in `internal/stream/manager`. The script passed four runs of four.

## Cost

None.

## Attempts to break it

**Held:** At db34b539 an independent test on real processes damaged two replicas of one extent in folders that took no renames. As soon as `strake verify` had reported it, the test stopped every process, wiped the coordinators' disks and rebuilt them. In the one run the verdict was degraded until the repair, and a second verification found nothing.

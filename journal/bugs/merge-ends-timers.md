# merge-ends-timers: a merge just after an outage ended leases and messages early

## How it showed

After an outage, timers must end late and never early. An independent test of the core wrote to one range for 18 s, and rebooted every machine. It then gave an idle range a message and a lease of 15 s each, and merged the two ranges by hand. Within a second the message was gone, and a write without the lease got 201.

That happened in three runs of three, and in one run of 4ec3250f. Both lasted in the control, which restarts only the processes.

## Cause

When an outage is not counted, run time goes on from a value that is up to a minute old. A range that has been written since is ahead by as much, and runs at half speed for up to two minutes. An idle range has the cluster's time. A merge takes the later clock, in `internal/partition/server/records/records.go`, so the idle range's timers jump ahead.

[rebooted-backup-ends-timers](rebooted-backup-ends-timers.md) and [failover-revives-lease](failover-revives-lease.md) come from the same lead.

## Fix

An owner refuses the first step of a merge while its range is over 250 ms ahead of the cluster's run time. That holds for the balancer's merges too.

## Tests

`TestARangeIsMergedOnlyOnceTheClusterHasCaughtUpWithIt` in `internal/partition/server`. The script asked for the merge for as long as its timers lasted, so it could no longer set its case up. A copy that asks for 5 s passed with the fix, and failed without it, in one run each.

## Cost

It needs format 8. Merges wait for twice the lead, which is usually at most two minutes.

## Attempts to break it

An independent test of timers stepped a real cluster's calendar an hour back and then a day ahead, and killed the leader straight after each step. It then delayed two servers' heartbeats by 450 ms, lengthened a rule from 20 s to 25 s, rebooted every node, mended the calendar and merged two ranges. In one run a message that was hidden for 4 s came back no sooner in 28 rounds. No row went early: 75 went at ages of 77 to 100 s, and 309 were left at the end. A shorter run ended before any row had gone.

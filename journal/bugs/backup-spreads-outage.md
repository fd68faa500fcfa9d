# backup-spreads-outage: a backup held up renames and events for minutes while it could take no snapshots

## How it showed

Ranges that are not changing owners are promised to go on serving without the coordinators. A review of [halts](renamed-away.md#fix) suspected it. In virtual time, all coordinators were killed during a halt, and a rename still got 503 after 25 s.

## Cause

Snapshots need the leader and every range. Whoever took them tried each step for two minutes, and kept the halt, or renewed the pause of events, all the while.

## Fix

Whoever holds anything up now reads the cluster's status each second, and lets go once the leader or one range has been out for 10 s. Only progress depends on the holding. The backup waits for up to two minutes for the outage to end, and only then begins another halt.

Three other cases were only read. A halt's commands count as deletes, so a full cluster takes them. After a recovery or the deletion of the account, an owner that still has the halt finds its record closed, or takes it over, and lifts it.

## Tests

`TestAHaltDoesNotWaitForALeaderToComeBack` and `TestEventsDoNotWaitForABackupThatHasLostItsLeader`.

## Cost

An outage during a backup can still hold up renames and events for about 20 s. Each halt reads the status once a second.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes killed all five coordinators during a backup's halt, under four renamers and a subscription. Renames and events stood still for 16 s, which is within the cost above though over the 10 s that a range may refuse requests, and then went on with no leader.
The backup ended once the coordinators were back. All 635 events came, and the restored copy had each file under one name. That was one run. In an earlier one, both faults missed the halt.

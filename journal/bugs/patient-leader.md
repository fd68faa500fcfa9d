# patient-leader: after several changes of leader, a slow one keeps the lead, and a split takes over 10 s

## How it showed

Three leaders in turn gave way because their syncs took 0.45 s. The fourth had the same fault, and stayed, with the verdict healthy.
A split then stopped its range for 9.4 s in one run, and for 12.3 s in the other (21 s through one front-end). The machine's load average was 42 to 76 on 32 cores.
After only one or two such changes the leader gave way, and the gap was 0.2 s at most (one run each).

A leader that follows four others also bears a delay of 0.39 s each way on all its links. In virtual time a split under it stopped its range for 10 to 13.6 s in eleven runs of twelve.
A failover took 7.3 s, and a move 5.8 s. At 0.3 s each way a split took 8.8 s, and at 0.2 s it took 5.8 s. A delay to only two racks cost 4.6 s at most. Those are single runs.

No write is lost.

## Cause

Each leader that has given way in the last five minutes doubles what the next one bears, up to 16 times: 1.6 s for a probe of a link, which crosses it four times.
The limit for [a slow disk](sick-leader.md) doubles with it. That keeps the lead from going round when leading is itself what makes a coordinator slow.
The bound was chosen to leave time for a failover. A split makes more calls and commits in a row.

## Fix

None yet. A lower bound would do for splits, but the lead would go round under a load that it now bears. Or a leader that stays only by its patience could put splits off. Neither was tried.

## Tests

Both are expected to fail. `TestAfterFourLeadersHaveGivenWayASlowOneStillDoes` shows that the leader stays, and `TestASplitUnderTheSlowestLeaderThatIsBorneEndsInTime` what that costs.
The second once failed outright, and in none of 480 more runs: the split was given up twice, and a further failover stopped the range under the test's last write. That is the same symptom, and now counts as such, up to 40 s. A write must succeed once the leader is mended.

## What did no harm

After four changes of leader, a narrow link between its rack and two others, under 1,500 requests/s of `depots`, with no split forced. The longest gap through one front-end was 1.2 s at 10 Mbit/s, where the leader stayed,
and 2.8 s at 2 Mbit/s, where the lead passed. That is one run each, at load averages of 66 and 85.

A leader that lost 5% of its packets. The first gave way within 17 s, and the second stayed for the 54 s that were left. Three splits and three kills of an owner cost 0.6 s at most (one run, at 62).

# patient-leader: after several changes of leader, a slow one kept the lead, and a split took over 10 s

## How it showed

Three leaders in turn gave way because their syncs took 0.45 s. The fourth had the same fault, and stayed, with the verdict healthy.
A split then stopped its range for 9.4 s in one run, and for 12.3 s in the other (21 s through one front-end). The machine's load average was 42 to 76 on 32 cores.

A leader that followed four others also bore a delay of 0.39 s each way on all its links. In virtual time a split under it stopped its range for 10 to 13.6 s in eleven runs of twelve.
So did a failover in eight runs of twenty, and a move in two. No write was lost.

## Cause

Each leader that had given way in the last five minutes doubled what the next one bore, up to 16 times: 1.6 s for a probe of a link, which crosses it four times.
The limit for [a slow disk](sick-leader.md) doubled with it. That keeps the lead from going round when leading is itself what makes a coordinator slow.
The bound was meant to leave time for a failover, and did not. A split makes still more calls and commits in a row.

## Fix

A split, a merge or a move stops its range only after five of the leader's reads from a quorum in a row have taken under 0.25 s each, and then five commits under 1 s each. Until then the range serves, and after 20 s the change fails and says why. That holds too when all coordinators' links or disks are slow.
A read that has waited under 1 s for somebody's commit counts as quick, if the range's owner then answers within 0.25 s. One change makes these trials for all that wait.
After a slow one it rests twice as long, to leave room for a failover's. A drain's moves do not wait, and a change that is put off gives way to them at once.

A leader bears less:

| | a probe of a link | of its disk |
| --- | --- | --- |
| in its first minute, once three have given way | 0.8 s, under which a failover takes 4 to 6 s | 0.6 s |
| in its first minute, once eight have given way in five minutes | 1.6 s | 0.6 s |
| after that minute | 0.4 s, under which splits go on | 0.6 s |

What is slow for all still counts against none.

## Tests

`TestAfterFourLeadersHaveGivenWayASlowOneStillDoes`, `TestASplitUnderTheSlowestLeaderThatIsBorneEndsInTime` and `TestAMoveUnderASlowLeaderIsPutOffButNotADrain` failed before.
So did `TestASplitIsPutOffWhileEveryCoordinatorsDiskIsSlow`, `TestADrainDoesNotWaitForASplitThatIsPutOff`, `TestADrainBeginsAtOnceThoughOneSlowCommitHasPutASplitOff`,
`TestManyChangesAtOnceDoNotPutEachOtherOff` and `TestALeaderThatIsAlwaysCommittingPutsASplitOffOnlyIfItIsSlow`.
`TestASplitUnderALeaderThatIsJustQuickEnoughEndsInTime` and `TestAFailoverUnderASlowLeaderEndsInTime` try the limits. `TestGreatTroubleThatFollowsTheLeadMovesItSeldom` and `TestEquallySlowCoordinatorsLeaveTheLeadAloneForGood` bound the changes of leader.

While the test of the split was expected to fail, aec9cad and 39cbdc1 changed it, and a review found it less strict than at 5598557. It watched for 60 s longer. But it had demanded a write within 10 s under the slow leader,
and now excused a second gap of up to 40 s, and demanded that write only of a mended leader. It makes the first demand again, and excuses no gap.

## Cost

Each planned change waits for five more reads and five more commits, which those that begin together share. While those stay slow, no range is split, merged or balanced, however hot or large.
That is so with syncs of 0.3 s on every coordinator's disk, or of 0.16 s under a load of blobs. With 0.1 s, making 100 ranges and dealing them out took 40 s, against 14 s at 39cbdc1.
On sound disks 7,000 took 38 and 52 s, against 42 s (one run each, at load averages of about 45).
A delay of 0.4 to 1.6 s that follows the lead now moves it: 20 times in ten minutes, at 0.9 s in virtual time.

## Tried and failed

For what is left, the manager was given 9 s of patience with an open, and 6 s with a range that cannot write. The failover still took 10 to 13 s in 22 runs of 60, so that was undone.

One limit of 0.25 s for commits too put every split off under syncs of only 0.1 s, where it would have stopped its range for 2.9 s. Commits in a row take three to six syncs each.
With no limit, syncs of 0.05, 0.15, 0.2 and 0.25 s gave gaps of 1.1, 3.9, 6.0 and 6.2 s (one run each).

## The second fix

A stopped range now waits for [at most two commits](../few-commits.md), so no change is put off any more, and the trials of the leader are gone. The tests above that required a change to be put off now require it to be made in time.
A failover under a leader that is 0.39 s away took 10 to 20 s in 71 runs of 125, and now takes about 4 s. Four tests that were expected to fail now pass:
`TestAFailoverEndsInTimeThoughEveryLeaderIsVerySlow`, `TestAFailoverEndsInTimeThoughEveryCoordinatorsDiskIsVerySlow`, `TestASplitEndsInTimeThoughTheCoordinatorsDisksTurnSlowDuringIt` and `TestARangeSplitsThoughEveryCoordinatorsDiskIsSlow`.
None of that has been run with slow coordinators on real processes.

## The third fix

Fewer commits and longer timeouts had done nothing for a delay that follows the lead. We had blamed the short terms, but the gap was over 30 s under one leader too. There were four causes:

| cause | change | gap, with 0.9 s each way |
| --- | --- | --- |
| A node waited 1 s for the answer to "do you lead?", so it never found the leader. And a server whose heartbeat took over 0.6 s to be answered was always suspect. | 6 s, and a heartbeat's round trip is not held against its sender | 6.4 to 7.2 s under one simulated leader, but about 20 s in one run of 30 |
| The mirror gave a new replica 0.6 s, and a sync 2.5 s. It then counted as behind, and the new owner had to make its own calls. | Both grow by twice the round trip of its quickest replica. | under 10 s in 150 runs |
| A snapshot replaced all the mirror's replicas during the takeover, which once took 10.25 s. News of the death also waited behind an unanswered report. | A snapshot lets syncs end first, a replica has twelve appends in flight and not four, and news ends such a report. | 6.4 to 9.3 s in 720 runs. With the slowest commit that the test can draw, its steps add up to 9.5 s. |
| Each leader gave way after 3 s. | One whose links turn slow as it takes the lead, after two have given way, bears 4.5 s for a probe. This replaced the rule for eight resignations. | on real processes, two changes of leader, and 6.2 s for an owner that was killed after them (one run) |

`TestAFailoverEndsInTimeThoughTheLeaderIsNearlyASecondAway` and `TestGreatTroubleThatFollowsTheLeadMovesItSeldom` hold those.
The price of the last is that a third leader whose own links turn slow within 1.5 s of its election keeps the lead until they are sound.

## The fourth fix

Real leaders stop giving way after two changes. With the lead passed only once or twice, under 0.9 s each way, the simulated failover had not ended after 28 s. A restart under one such leader cost 16 to 26 s.

| cause | change |
| --- | --- |
| Servers need 4.5 s to find such a leader, which has called them all down by then. It acted on the first heartbeat: it took ranges from live owners, and had too few nodes for a log. | It waits for the others, for up to 1.5 s from the first heartbeat. |
| The mirror knew no round trip until a replica had taken an append, and forgot it at each snapshot. A takeover gave up on it, and the new owner was failed over before it could get a log by itself. | The making of a replica is timed, the round trip is kept, and a sync follows it while it waits. |
| A restarted server gets no answer to a heartbeat in time, so it lacks the time and can open nothing. It was given ranges. | It is given none while there is another. |
| It is told of no peers to watch either. Once its one suspect, the dead owner, did not answer, it said that it was cut off, and sound nodes were called unreachable. | Only a node with appointed peers says so. |

| case | gap before | gap now, in four runs |
| --- | --- | --- |
| the lead passes as the owner dies | over 28 s | 12.3 to 13.1 s |
| it passes 3 s later | over 28 s | 14.8 to 16.6 s |
| it passes 3 and 6 s later | over 28 s | 18.8 to 20.1 s |
| the owner restarts | 26 s | 9.5 to 10.2 s |
| it dies after two others have restarted | 16 to 18 s | 8.0 to 8.5 s |

`TestANewLeaderThatIsNearlyASecondAwayEndsAFailoverAtItsFirstAttempt`, `TestANewLeaderThatIsNearlyASecondAwayTakesNoRangeFromALiveOwner` and `TestAFailoverUnderAVerySlowLeaderPassesOverServersThatLackTheTime` failed before.
The cost is that a new leader which has yet to hear of a server, or has fewer than three racks, begins its failovers later by twice the time to its first heartbeat, or by that time and 1 s if that is less.

A longer wait for a heartbeat's answer would give a restarted server the time. That was not built, since a time that is 0.9 s off could end a visibility timeout early.

## Left

A new leader under that delay needs 4.5 s to be found and 6 to 8 s for the takeover, so a failover that meets a change of leader still takes over 10 s.

A failover under that delay takes a report, a fence, an append to the mirror and an order: 5.4 s, which no term of 3 or 4 s has room for. With the owner killed just as the delay began, the gap on real processes was 14 s, and 23 s before the change to the mirror (one run each).
The two tests below pass the lead by hand every 4 s, which real leaders no longer do, and still fail. To pass them the new owner would have to fence and seal with no leader, which is a second consensus protocol.

A restarted node watches no peer, so a death may be noticed 1.25 s later. With slow commits the last case of the fourth fix then takes 10.0 to 10.3 s, as it did in 4 runs of 60, and its test is marked for that.
A wait of 3 s for a monitor's first answer still left 5 such runs in 210, and was not kept. With no restart, the longest of 150 was 9.6 s.

A server that starts under that delay opens no range until the delay ends. A leader knows that only of a server that it saw restart.

For those last two, a heartbeat was given twice the round trip of the one before, up to 3 s, and a monitor's report 3 s. The failover after two restarts was then in time in three runs of three.
One that met one or two changes of leader still took 16.2 and 22.9 s, and the tests that keep passing the lead still failed. It was not kept: it only moves the limit to a delay of 1.5 s, and a lost heartbeat would silence a sound server for longer.

There was no time for a further attempt. The marks excuse a gap that ends 15.5 s after the last change of leader, one of 12 s after two restarts, and one that outlasts by 5 s a lead that keeps passing.
That of `strake locate` excuses only the error of a range that is not served.

The rest of this section is from before the third fix.

With 0.9 s each way on the links of whoever leads, but for Raft's, the lead goes round about every 5 s. Each new leader calls live owners down, and gives way before their failovers end.
On real processes, with a split and a killed owner in each run, the longest gap was 41 to 69 s in four runs at b99002f, and 34 to 66 s in seven at 39cbdc1. Before the split it was up to 19 s and 39 s.
Three more runs at b99002f ended early, since `strake locate` timed out. Ranges serve again once the delay ends. These runs checked no answers.
`strake locate` timed out at 39cbdc1 too. Called again and again for 100 s of that delay, it failed 11 times in 31 there, and 13 in 22 at 5740a06. The lead changed about 19 and 24 times.
That is three runs of each, side by side, at load averages of 130 to 210. In a fourth pair the machine stalled.
`TestAFailoverEndsInTimeThoughADelayFollowsTheLeadRound` shows a dead owner's range stopped for as long as the delay lasts, and is expected to fail. It passes the lead by hand, and the gap is over 30 s under one leader too.
`TestAKeyIsLocatedThoughADelayFollowsTheLeadRound` shows `strake locate` timing out, since it must look a name up in such a range, and is expected to fail.
No test shows the leaders giving way while ranges stop, or the gap with no owner dead. The simulation has no elections, and with no kill its range did not stop for 10 s.

## What did no harm

Before the fix, and after four changes of leader, a narrow link between its rack and two others, under 1,500 requests/s of `depots`, with no split forced. The longest gap through one front-end was 1.2 s at 10 Mbit/s, where the leader stayed,
and 2.8 s at 2 Mbit/s, where the lead passed. That is one run each, at load averages of 66 and 85.

A leader that lost 5% of its packets. The first gave way within 17 s, and the second stayed for the 54 s that were left. Three splits and three kills of an owner cost 0.6 s at most (one run, at 62).

## Attempts to break it

Six attacks worked, and are mended:

- The five syncs wrote nothing, and so only read. With syncs of 0.45 s on every coordinator's disk, a split went ahead and stopped its range for 21.9 s. Now it is put off, and the longest gap in that case was 0.1 s.
- A split that was put off kept its range from a drain for 20 s. Once it gave way, the operator's order was tried again and took the range first. An order that was put off now fails at once.
- After a single commit of 2 s, a drain still began 5.8 s late, and a node that is stopping waits for only 5. The split slept on, and then the range rested. Now neither holds up a drain.
- Under a slow leader each server is suspect now and then. A drain's move whose target was suspect gave the range back to the drained server, once seven times in a row.
  Now it goes to any other that is up, or else to its target unless that is down. If that one has died, the range waits for a failover. `TestADrainsMoveGoesElsewhereIfItsTargetFallsSilent` and `TestADrainsMoveKeepsItsTargetWhileEveryOtherServerIsSuspect` failed before.
- Changes put each other off, since the reads of one waited for the commits of another. With syncs of 0.1 s on every coordinator's disk, dealing out 100 ranges took 83 s, and 88 moves were given up. Now none is.
- On such disks, 64 MiB/s of blobs left no moment without a commit. Every read took 0.3 to 0.7 s, so the busy range could not be split at all. Now it is, with a gap of 3.7 s at 0.11 s a sync.

The last two are of real processes, one run each, with splits that an operator asked for. The balancer's take the same path.
By reading alone, the trials wait only for the coordinators, so neither a full cluster nor a mirror that is behind holds them up.

The trials made a change about 40% longer in `TestAChangeToTheMapSurvivesACrashAtAnyPoint`. With 75 points its crashes are as close together as they were with 50, and reach beyond the last of its 21 transactions.
Somebody else measured 17 to 24 ms with the trials and 13 to 16 ms without, and found the test as strict.

Later attacks on the shared trial and on drains found nothing:

- In virtual time, with the race detector, every range was split, merged or moved at once while a server was drained, and commits took up to 1.5 s. Meanwhile the leader changed, or lingered, or a node lost power.
  After each of 160 rounds every range served, no write was lost, and a new move went through.
- A drain whose only target dies during the move fails, and the range comes back: `TestADrainWhoseOnlyTargetDiesLeavesItsRangeServed`.
- On real processes and sound disks, the balancer split a hot range into 16, and one of those into 3. A node was then drained under that load in 2.2 s. No request of 890,000 failed, and the longest gap was 0.24 s (one run). `TestRollingRestart` passes.

At load averages of 120 to 135 on 32 cores, the first leader stayed throughout three runs in which every coordinator's disk was slow. By reading, the limits differ from the old ones only once two leaders have given way.

Somebody else read two changes to older tests, and found them as strict. `TestAFailoverEndsInTimeThoughEveryLeaderIsVerySlow` makes the same checks of each failover, and only tries again if the bug has not shown.
`leadRound` has the steps of `TestAFailoverEndsInTimeThoughADelayFollowsTheLeadRound` in their old order, with the same limits.

An independent test of maintenance delayed the links between four real storage nodes and the coordinators by 300 ms each way, and killed an owner and the leader together. Writes were back after 2.1 s and 2.2 s, in two tries.

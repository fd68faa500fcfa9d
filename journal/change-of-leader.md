# A change of leader stops no range

**A leader that resigns first finishes the changes that have stopped their ranges, and lets no other stop. A new leader asks every owner what it serves.**

## The problem

In the run of 82e5cbd1 on 600 nodes, three ranges failed over with no fault. The leader had found its links slower than a standby's, and resigned with 53 changes under way.
Two hot ranges had been stopped for a change, and a third's move was committed but not opened. The successor led within 0.2 s, but those ranges were stopped for 2.3 to 3.1 s.

The manager [stores no steps](reassignment.md), so a successor presumes that each range is served until two heartbeats of its owner have lacked it. Three waits add up:

1. The owner must find the new leader, which it tries at its next heartbeat. That is up to 0.25 s away, or 1 s if it is resting.
2. The second heartbeat takes another 0.25 s.
3. While any owner is unheard, the manager assigns nothing for 0.5 to 1.5 s from the first heartbeat, so that the first servers do not get all of a dead rack's ranges. Among hundreds of owners one is likely to be late.

## Reproducing it

The simulation has five nodes, commits of 40 ms and an election of 50 ms. Two clients write every 10 ms, one to each side of the change. The leader went at each 10 ms of the first 300 of a split, a move and a merge.

| The leader goes | longest wait between writes | failovers |
| --- | --- | --- |
| while the owner prepares and still serves | 12 to 90 ms | none |
| between the yield and the open, which was 4 moments of 31 | 475 to 672 ms | 1 or 2 |
| after the open was sent | 44 to 57 ms | none |

So only a window as long as one commit matters. With five prompt servers the stop is a quarter of that on 600. The third wait and slow machines probably make up the rest, but that was not measured.

## What was built

**Settling.** Every change passes one gate, just before it stops its ranges. A leader that means to resign closes it, and waits up to 1 s until no range is stopped or opening.
The gate stays closed until the term has ended. If the lead cannot be handed over it opens again, and the changes go on from there.
A leader whose own disk or managers are at fault closes the gate but does not wait, since its commits would not end in time. Nothing new is sent, so this works beside 0.8.0.

**Asking.** From format 9 a new manager calls `range.list` on all owners at once. The owner first takes the new epoch, and so refuses the last leader's orders, as safety rule 8 has it.
It lists what it serves or is opening, and sends a heartbeat as soon as it has found the leader. An inherited range that is not listed gets a new epoch, on the same owner, without the third wait.
The answer only decides when that happens. The new epoch fences the old as in any failover, so rule 2 does not depend on it. Without an answer, heartbeats decide as before.

## What each half gains

Each figure is the least and the greatest of twelve runs, with different seeds, in which the leader goes inside the window. They are in virtual time, so the machine's load plays no part.
A death before format 9 uses neither half, and is what any change of leader was before.

| longest wait, ms | split | move | merge | failovers in 36 runs |
| --- | --- | --- | --- | --- |
| neither | 465–575 | 577–679 | 648–675 | 51 |
| settling alone | 46–57 | 45–56 | 48–54 | 0 |
| asking alone | 148–247 | 157–274 | 154–228 | 50 |
| asking, without the prompt heartbeat | 213–300 | 172–345 | 340–348 | 49 |
| both | 48–58 | 46–55 | 47–55 | 0 |

Settling leaves only the change's own commit. Asking adds nothing to it then, and is for a leader that dies, is stopped, or runs out of its second.
A range that is reopened in that way is fenced and replayed, so it still counts as a failover.

## Options not taken

These were reasoned about, and not built.

- **Refusing to begin changes.** The balancer, drains, slow owners, owed splits and operators each begin them, and it would not hold one that is preparing, which may take 20 s and then stop its range in the leader's last moment. One gate at the stop covers all. A held change has flushed for nothing, while its range served.
- **Waiting for every change under way.** Those that have not stopped a range lose nothing by being dropped, so they would only use up the second.
- **Believing the first heartbeat.** It may have been composed before the last leader's open arrived, and a range that is served would then be stopped. It also leaves the first wait.
- **Waiting for a range that is closing.** Only the manager that ordered the yield could commit what it hands back, so the wait gains nothing. Such a range is not listed.
- **Storing each change's steps.** That costs a commit while the range is stopped, in every change.

A wrong guess was that the prompt heartbeat could go, since the first test passed without it. The wider measurement showed that it saves up to 0.19 s: the manager gives a range only to a server whose heartbeat it has had.

## Tests

- `TestAChangeOfLeaderStopsNoRangeForLong` fails without either half. It also fails if its moments miss the window.
- `TestAnOwnerThatHasListedItsRangesRefusesTheLastLeader`
- `TestAChangeWaitsWhileItsLeaderTriesToResign`
- `TestANewLeaderReopensWhatIsUnlistedThoughAnotherOwnerIsSilent`
- `TestALeaderThatResignsHoldsItsManagersUntilItsTermHasEnded`, with real etcd
- `TestANewTermsOrderMakesAHeartbeatDueOnceItsLeaderIsFound`

## On real processes

An independent test ran five racks and five coordinators, whose syncs were made 40 ms longer to widen the window. Three operators split, merged and moved ranges without a pause, and six clients each wrote a row and read it back through any front-end, with no retries.
The leader was harmed twelve times. The machine's load average was 50 to 90, so the waits are rough: with no fault the longest was 0.46 s.

| The leader | longest wait between writes in each try, s | ranges reopened |
| --- | --- | --- |
| is killed | 0.54, 0.79, 0.77 | 0 |
| is told to stop | 0.52, 1.29, 0.74 | 2 |
| is paused for 3 s | 0.57, 0.78, 1.06 | 2 |
| resigns, because its links take 150 ms each way | 0.70, 1.10, 1.12 | 0 |

All 3,787 writes and as many reads succeeded, and none was stale, across 195 changes. Each range that was reopened stayed with its owner. The old program was not run beside it, so this shows that the design holds, and not what it gains.

## What is left

- This has not been measured at full size. There a new leader dials some 600 owners at once.
- A leader whose process is told to stop ends its term at once, and does not settle. Asking covers it.
- A new leader needs three racks' extent nodes to report before it opens anything. Those that own no range are not asked, and may rest for 1 s.
- A leader that keeps trying to resign, and cannot, holds each change for up to 2 s. That includes a move from a slow owner, but no failover.

## Under overload

In the twelfth run on 600 nodes the leader resigned again, while the cluster was being filled. It had made 84 changes in under three seconds, and its commits took 0.4 to 0.7 s. At rest it sent 5,000 to 7,000 packets a second.
Each change was told to all 600 routers, though only 200 have clients. Five things made that worse, or followed from it.

| | before | now |
| --- | --- | --- |
| Routers with no requests | heard of every change | wait 1 ms for each range after a change, up to 2 s, or until a request comes |
| Updates in a storm of changes | 10,000 a second | 2,500, or ten a second for each front-end. The first 2,500 go with no pause, where a second split used to wait for up to 60 ms. |
| A router whose requests stall | also asked through another server, which doubled the watches under overload | does so only if the leader has not answered it for 0.5 s |
| A node that finds the leader slow | asked it ten times a second whether it still led | has one such question open |
| A leader's late probes | counted against its link | do not while it sends as much as it did when they were prompt, as far as most of them are late |
| Settling | lasted 1 s | goes on for up to 4 s while the leader commits and hears the owners |

The rule on traffic rests on this: a link that has narrowed carries less than it did, and so does one with long round trips, since each heartbeat waits for the last. A fault towards some racks leaves most probes prompt. A link that loses large packets answers none.
It does not apply below 100 kB a second, nor to a leader that has never had prompt probes, which has no usual traffic to go by. We first took the mean as usual, but the real leader sent three times as much in one sample of five, so it is the median.
A leader with round trips of about 0.3 s and over a thousand calls a second now keeps the lead.

`TestALeaderTellsItsOwnTrafficFromABadLink`, `TestAResigningLeaderWaitsForASlowChangeOnlyWhileItHearsTheOwner` and `TestAFewChangesAreToldAtOnceAndAStormAtABoundedRate` force these cases in virtual time. `TestASlowLeaderThatResignsFailsNoRangeOver` has a split that takes well over a second to end. It had a failover in 19 runs of 20 with the old wait, and in none of 100 now.

A harsher simulation still has failovers. It gave every leader 40 kB/s for 30 nodes and 30 routers, had 24 operators reshape without a pause, and changed the leader every 4 s. Owners then waited so long for new extents that they were failed over for not writing, which needed the same leader, and writes waited for up to 43 s.
A range should probably not be blamed while it waits for the leader. That was not built, and the bug is open as [starved-leader-blames-owners](bugs/starved-leader-blames-owners.md), with a smaller simulation as its test. None of this has been run at 225,000 requests/s.

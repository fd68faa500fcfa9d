# wrong-clock: one machine's clock, or all clocks for three seconds, set the time for good

It is fixed by [keeping two times](../run-time.md). The sections from "Fix" to "Left" describe the first fix, which kept one, and what no vote could mend in it.

## How it showed

With the leader's machine eight days fast and another node restarting, or with every clock wrong for a moment, messages expired and rules deleted new blobs.
After the clocks were mended every key got 403, timeouts stood still and backups could not be restored. The verdict was healthy.

## Cause

The time was the median of the processes that were up, so the leader's machine voted twice, and a step of any size was followed at once.
A range's time never goes back, and front-ends judged dates by the first range's.

## Fix

- Each machine has one vote, and it takes a majority of all that are known, up or down.
- The time runs on monotonic clocks. It is stored as the time at which each machine booted, so it outlasts leaders and processes. Wall clocks only trim it.
- A step in either direction waits for `strake clock accept`, and the verdict is `time-in-doubt`. A step back is no safer than one forward: what is written meanwhile is old when the clocks are mended.
- When every machine has booted, a majority's clocks are believed for an outage of up to a day. Otherwise the time goes on from where it was.
- Front-ends go by the cluster's time and not a range's. A range that is ahead runs at half speed.

[The promises](../../docs/reference/timers.md) have the exact terms.

## Tests

`clock_test.go` of the partition manager, `TestARangeGoesOnWhenTheTimeIsSetBack`, `TestCredentialsWhileTheTimeIsInDoubt`, `TestWrongClocksCostNothingUntilAnOperatorAcceptsThem` and
`TestEveryClockIsWrongUnderLoad`. In the simulation and `strake chaos` a machine's processes now share a clock, and all clocks can jump.

## Cost

- After every machine has booted, no range opens until most are up with clocks that agree, and 3 s later if any is missing.
- A new cluster opens no range until three machines, or three racks, are up.
- An outage of over a day, or a true step of over 10 s, needs an operator. Until then timestamps are off, and shared access signatures that are not valid at both times are refused.
- The coordinators store one more record, once a minute. Heartbeats and the accounts' reply have new fields.

## Tried and failed

Two survivors of three disagree, and each one's clock bears out its uptime. Taking the later mends the step back after a pause, but follows a machine that has jumped ahead, which ends timeouts early.
Taking neither moves no time, but opens no range until the third is back, and `strake clock accept` refuses clocks that disagree. Each failed `TestAnUptimeThatJumpsAheadDoesNotMoveTheTime`.

Where no majority settles the time, a new leader was made to take a survivor's wall clock that its own bears out, within the 90 s. That mended both runs of [the table below](#left), in whose tests the leader's clock is sound.
But a coordinator often shares its machine with a storage node, which then votes twice. With both on a machine whose wall clock alone was a minute fast, the time went a minute ahead. With both on one of two survivors, which had jumped by 20 s, it went 20 s ahead.
Both are right without the change. It also failed `TestAnUptimeThatNoMajorityCanCheckWaitsForOneOrForAnOperator`, which wants a majority or an operator.

The leader was then given a vote only if its boot ID was that of no server that is up. Where no majority settled the time, and that vote contradicted the chosen uptime, it could choose another uptime, or a survivor's earlier wall clock,
that it bore out to 2 s, within the 90 s. It took about 50 lines. Three kinds of vote were built. One was its wall clock. One was the election, as it had timed it on its own uptime while it stood by:
it dated its boot by each stored time that it saw, and voted if the last two dates agreed. The third was that timing, only if its wall clock agreed.

Each mended both runs of the table, in tests whose leader had a machine of its own, and passed the manager's other tests of clocks. Each was also run in 130 cases, in virtual time: one or two survivors of three, jumps of 20 s ahead
or 4 s back in an uptime, a wall clock or both, and a leader that shared the faulty machine, had just started, or had a fault of its own. Without the change the time is wrong in 45 of them.

| the vote | mended | made wrong | what it made wrong |
| --- | --- | --- | --- |
| its wall clock | 8 | 5 | One of two survivors has jumped with both clocks, and the leader's wall clock is as fast: 20 s ahead. The only survivor's wall clock and the leader's are both slow, as when all clocks step: 4 s back. |
| its timing | 6 | 4 | One of two survivors has jumped with both clocks, and the leader's uptime has too: 20 s ahead. The only survivor's wall clock is slow, and the leader's uptime stood still as long: 4 s back. |
| both | 2 | 2 | The same two, where both of the leader's clocks have the fault. |

Nothing changed where the leader shared the faulty survivor's kernel, or where only the leader was faulty. Each case that was made wrong takes like faults on two machines, and some that were mended take only one.
But virtual machines on one host have different boot IDs and may jump together, and a time that is ahead ends timeouts early. [The promise](../../docs/reference/timers.md) covers those cases, whichever machine leads, and they are right today. So none was kept.

Last, a new leader polled every coordinator, itself included, until the time was set. Each machine had one vote, by its boot ID, and none if a server on it was up. The votes were of the same three kinds, and could choose among the same times.
Under one rule most of the votes had to bear a time out. Under the other all had to, and there had to be two. It took about 130 lines, and a new call between coordinators.

It was run in 844 cases, in virtual time, with the same survivors and faults, and two or three coordinators up. Those had machines of their own, shared a survivor's or each other's, or had just started.
One with a machine of its own was sound, had the survivor's fault, or had jumped or stood still with both clocks. Without the change the time is wrong in 259. The cases were chosen to find faults, so the counts are not odds.

| the vote | most of them: mended | made wrong | all, and at least two: mended | made wrong |
| --- | --- | --- | --- | --- |
| wall clocks | 49 | 23 | 18 | 7 |
| timing | 21 | 17 | 2 | 3 |
| both | 26 | 19 | 3 | 3 |

With most of the votes, like faults on two machines still mislead, since one coordinator may be the only one with a vote. With all of them it takes three machines, but nothing is mended unless two coordinators that are up have machines of their own.
The strictest, which wants both clocks of all, mended the first run of each row of [the table below](#left) where two such coordinators were sound, and passed the manager's other tests of clocks. It made these wrong:

- One of two survivors has jumped by 20 s with both clocks, and so have the coordinators that are up, be they two or three: 20 s ahead.
- The only survivor's wall clock is 4 s slow, and both coordinators that are up were paused as long: 4 s back.

The first is a host that carries the coordinators and one server as virtual machines. Only one of the three machines that the promise counts is faulty, and the time is right today. So this was not kept either.

## Attempts to break it

- **Broke:** a boot was dated by a late heartbeat, and prompt ones then put the time ahead by the difference, while the clocks were fast. The simulation found it.
  A boot is now dated as early as a heartbeat's round trip allows. `TestLateHeartbeatsFromABootDoNotPutTheTimeAhead`.
- **Broke:** going on from the stored time lost the wait for votes too, however long. It is counted now.
- **Broke:** machines that came back from an outage at new addresses were counted twice, so there was no majority, and no range opened. `TestMachinesThatBootWithNewAddressesAreCountedOnce`.
- **Broke:** while a new leader was waiting for votes, `strake clock accept` took the clock of one machine of five. It now does without a majority only after the wait, and if no uptime tells the time.
  `TestAnOperatorCannotAcceptAMinorityWhileANewLeaderWaitsForVotes`.
- **Broke:** a new leader believed an uptime that had jumped ahead, if at most one other machine had not booted. A majority must now say, by uptimes or clocks, that it is at least so late. Otherwise their clocks count, unless
  those are before the stored time. With no majority, the earliest uptime within 90 s of the stored time counts, and failing that no range opens. `uptime_test.go`.
  The cost is that wait, and that slow clocks on most machines can set the time back, as far as the stored time, when most have booted.
- **Held:** three machines that lost one and their leader, with wrong clocks on either survivor, or one booted anew or paused, after 2 s or 5 minutes without a leader. With a survivor whose clock was behind and
  that had also booted or been paused, there was no majority, and after the long gap no range opened.
- **Broke:** after the short gap, that survivor's uptime counted because it was the earlier, and the time went back by the pause. If a majority have not booted, an uptime that its own machine's clock contradicts
  now gives way to one that is borne out. `TestAPausedMachineThatItsOwnClockContradictsDoesNotSetTheTimeBack`.
  The cost is that of two faulty survivors, one whose uptime and clock have jumped ahead together is believed over one whose clock alone is wrong, within the 90 s.
- **Broke:** while the time was in doubt, a signature that had started by the clocks, and not by the cluster's time, got 403 as if it were known to be early. It now gets 503, which says why.
- **Broke:** seed 884559 of the simulation had a time that was 5 s ahead. All three machines had booted, and two of their clocks were fast, by 5 s and by a year, so the middle one was believed.
  If no other clock is within 4 s of that one, the earliest that is not before the stored time now counts. `TestTheTimeAfterEveryMachineHasBooted`.
  The cost is that with one clock slow and another fast, the time may be behind and in doubt where it used to be right.
- **Broke:** one right machine whose first heartbeat seemed 5 s late stood alone too, and so one clock of three that was 30 s slow set the time. The earliest clock now counts only once each machine has sent eight heartbeats,
  which takes 2 s. `TestALateHeartbeatLetsNoSlowClockSetTheTimeAfterEveryMachineHasBooted`, in which a skew stands for the lateness. Slow links did not show it: among three, four and five machines, with delays of up to 20 s, the time was right.

## Left

While no majority is up, a new leader believes uptimes that have jumped by under 90 s, unless one that is up has not. `TestASmallJumpOfTheOnlyUptimeDoesNotMoveTheTime` shows it, and is expected to fail.
So it does if one of two survivors of three has jumped with both its clocks, and the other's wall clock is wrong.
The servers' votes cannot tell the first from a slow election. Going on from the stored time would lose up to a minute at each such change of leader, and waiting would open no range while most machines are down.

If one of two survivors of three has been paused with all its clocks, a new leader sets the time back by the pause, though not to before the stored time. It hears just what it would if the other had jumped ahead.
`TestAMachineWhoseClocksAllStoodStillDoesNotSetTheTimeBack` shows it, and is expected to fail.

By those votes alone, neither has a fix that keeps ranges open. Each is one of two runs in which a new leader has the same stored time and hears the same votes, and the true times differ:

| what it hears | one run | the other |
| --- | --- | --- |
| The only uptime is 60 s past its machine's wall clock. | The uptime has jumped. | The wall clock is slow, and the election took 60 s longer. |
| One survivor is 4 s behind the other, by both clocks. | It was paused. | The other has jumped, and the election took 4 s less. |

The stored time is only a lower bound, and the leader's own clock may be one of the survivors'. So whichever time it takes is wrong in one run. It could only wait for more machines, and open no range meanwhile.

A leader on a machine of its own has clocks that could tell the runs apart, and [a vote for it was tried](#tried-and-failed), by its wall clock and by its timing of the election. It mends the first run of each row only by breaking the other,
whenever the leader's clocks have the same error as the survivor's: it then hears the same in both again. That would be a fix if only one machine of any role could be faulty. As it is, it moves the fault to cases that are right today.
Polling the other coordinators too was also tried. At best it takes like faults on three machines to mislead, and then it too breaks cases that are right today. No vote helps where the coordinators share the survivors' machines.

Always taking the earlier time does not make the error harmless. It is what the second case does. A time that is behind lets signatures work after they have expired. It must also catch up when the majority returns: at once, which ends early
every timeout that was set meanwhile, or at 5 ms a second, which takes over three hours for a minute. In the first case it would let one slow wall clock move the time, and that is far commoner than an uptime that jumps.

After an outage of over a day the time is in doubt, and a shared access signature must be valid at the old time too. So one that starts later gets 503 until an operator runs `strake clock accept`.
`TestAFreshSignatureWorksAfterAnOutageOfTwoDays` shows it, and is expected to fail. The cluster cannot tell such an outage from clocks that are all wrong at boot, and in that run the signature must not work yet.

Clocks that are all wrong by under a day just when every machine boots, or by any amount when a cluster is founded, are believed: nothing else knows the time then.
An outage of a minute with clocks an hour fast gives the same stored time and the same votes as one of 61 minutes with right ones.
`TestClocksThatAreAllWrongWhenEveryMachineBootsDoNotMoveTheTime` shows it for a boot, and is expected to fail. No test shows it for a founding.
Asking an operator after every power cut would leave the time behind in the common case, and then age what was written meanwhile.

## Closed

Timers now run on a time that no wall clock moves. The four tests that were expected to fail assert these:

| case | now |
| --- | --- |
| The only uptime has jumped. | No time is published until a majority is up. |
| One of two survivors was paused with all its clocks. | Both times are late by the pause, and run time does not step when the third returns. `TestAMachineWhoseClocksAllStoodStillEndsNoTimerEarly` |
| All clocks are wrong when every machine boots. | The outage counts as nothing, unless the clocks are synchronised. |
| A fresh signature after an outage of two days. | It works at once with synchronised clocks. Otherwise it gets 503 until they are synchronised or accepted. |

`TestAStepOfTheCalendarEndsNoTimerHereOrAfterARestore` fails on 38e9842, where `strake clock accept` expires both of its messages.

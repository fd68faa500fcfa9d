# unsteady-tests: tests that failed now and then, and two that had been made easier

## How it showed

On a busy machine `TestRepairLeavesSpaceWhenManyNodesVanishAndThenKnowsItsTime` failed in three runs of seven: "what took 11.2s was estimated at 1m30s", or "r1n1 is full".
`TestAnAccountOverItsQuotaStillReadsAndDeletes` once found the account 4 MB too small. Where outgoing connections may take any port, nodes failed with "address already in use".

## Cause

- Repair gave an estimate once a hundredth was copied, while copies were still starting.
- An extent with one copy left went to either of two nodes, even if one was nearly full and the other empty. The test also assumed an even placement, and a busy machine makes placement shun some nodes.
- `TestANewManagerSpreadsADeadServersRanges...` failed 6 runs of 800. A new manager waited one heartbeat's interval for its servers, and one that lost a heartbeat to the change of leader needs longer.
- An account's size is an estimate that lags, and the test read it once.
- The tests' ports were fixed, whatever the kernel's range for outgoing ones.

## Fix

- In its first minute a repair gives an estimate only once half has been copied and the end is within 15 s, and goes by the last seconds if those were faster.
- A copy goes to a node without headroom only if no other will do. The test now kills the two fullest nodes, and gives no survivor a smaller disk than an even share would have. With an even placement it is the test that it was, and no limit changed.
- A new manager waits for two intervals. That test then passed 1,000 runs of 1,000.
- The test of quotas waits for the estimate.
- The harness reads the kernel's range, and keeps outside it. If there is no room outside, it says which setting makes some.
- `TestALimpingOwnerIsRelievedAndNamed` has its delay of 60 ms again (2f1984b had made it 100), and `TestOneLateAppendIsEnoughToFindASlowDisk` its limit of 3 s (45ad121 had made it 4).
  The first passed as it was. The second took 3.18 s, so a disk is now called slow after 9 bad intervals of 12, and not 10.

## Tests

`TestTheSlowStartOfARepairGivesNoEstimate`, `TestALastCopyFillsANodeOnlyIfNoOtherWillDo`, `TestTestPortsAvoidThoseOfOutgoingConnections`, and those above. The test of repair then passed 12 runs of 12, at a load average of 30 to 56 on 32 cores.

## Cost

A long repair says how long it will take only after a minute. A busy disk is a little likelier to be called slow. When the leader and an owner die together, a failover may begin 250 ms later.

## Tried and failed

Killing the fullest nodes first failed 2 runs of 8, because the test's client used the front-end of one of them. It now uses a survivor's.

## Attempts to break it

With an estimate after a ninth, the test of repair still failed 4 runs of 5 at a load average of 44 to 73. Copies ran at 2 MiB/s for some 22 s, and then at 40, so what took 9 s was estimated at 113.
Asking for half failed 1 run of 6, when the slow start lasted for 35 s. The rule above replaced both. The slow start itself is as it was. `TestNoEstimateGoesByASlowStart` plays such a run.

## A kill that came too late

`TestAnInterruptedBackupOrRestoreGoesOn` failed once, at a load average of over 100, with "a container is visible before the restore is over". It kills a restore when its queue appears.
But queues are loaded after blobs, so only milliseconds were left before the restore rightly published its containers. The test was wrong.
It now reads from the restore's state whether the kill came before the end of the load. If not, it sets the scene again in a new cluster. What it asserts is as it was, and is never tried twice.
A second reader planted a late kill and a slow end of the restore, which failed the old test in those words while the new one set the scene again and passed, and containers published before or during the load, which the old test caught in 10 runs of 12 and the new one in 11 of 12, never setting the scene again (why a publication timed for 100 ms into the load was missed three times is not known).

## A load that fell behind

`TestBackupsTakenDuringFaultsAgreeWithTheHistory` failed `answer-time` once, at 274cc21 and a load average of 60 to 90. The check says that 86 requests took over 10 s, and prints five. All five went to a front-end that was cut off for 5 s.
Each was written to its socket about 4 s after it was begun, and was answered within 7.7 s of that. So those five lost the time before they were sent, probably in the test's own process, which runs six loads under the race detector. Why is not known, nor where the other 81 lost it.
In one more run of the whole package, at a lower load, a probe inside that process was never more than 0.3 s late. The test and its limits are unchanged.

`TestHavoc`, `TestStormOfSplitsMergesAndMoves` and `TestStalledOwner` failed `answer-time` in one minute at 18a7b26, and the second `gap` too, when other work had raised the load average to 80 to 120.
Their requests reached their sockets 1.6 to 6.7 s after they were begun. No other check failed. These tests need the machine to themselves.

A slow client does not explain every such failure. On a starved machine the front-ends themselves answer late, which is a bug: [late-answer](late-answer.md).

## A swap that came too early

`TestAReplicaWhoseDiskIsSwappedDuringItsCreationIsMissed` never ended in about one run of forty under the race detector. It swapped the disk as soon as the node listed the replica, which may be before the node has synced it.
The allocation was then rightly refused, in a goroutine that the test went on waiting for. The test was wrong. It now lets the node answer first, and ends if the allocation fails. What it asserts is as it was.
A second reader agrees that it was wrong, and finds it as strict: the wait takes no virtual time, so the swap still falls within the creation, and under the race detector it failed 50 runs of 50 without [the fix](swapped-disk.md) and passed 200 of 200 with it.

## A handover that was waited for without end

`TestAMemberThatCannotRunTheManagersGivesUpTheLead` once hung for ten minutes on a very busy machine. It asked etcd to move the lead, and that call returns only when it sees the new leader, who may never come or may have given way already.
The call now has 5 s, here and in `TestARunningMemberWithABadDiskIsReplaced`, and is then made again within the test's patience. What they assert is unchanged.
A second reader finds them as strict. A coordinator makes that call in one place, and gives it a second. It stops etcd without a handover of etcd's own.

## A wait that left out the node that it was for

`TestAnOldFrontEndKeepsAnUpgradeFromBeingFinalized` failed once in CI. It restarts a front-end, waits with `strake status --wait`, and then expects `strake upgrade status` to show every node's build.
It made that wait with a stale `cluster.json`, which does not list the front-end, so the wait returned before the front-end was listening. The command rightly showed a node that did not answer, and the test was wrong.
It now waits with the whole description, and puts the stale one back before it asserts. What it asserts is unchanged.

## Since 4ec3250f

- `TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored` twice could not write fast enough to set its case up. Its package had gained tests in virtual time, so `make test` gave all of it one thread. Those tests are now in `test/backup/virtual`.
- `TestRecordsStayAsTheyAreWhileNodesFailAndClocksJump` failed `answer-time` once, with 11.9 s, while the stages of `make test` put the load at about 55 on 32 cores. The client took 5.7 s of that to send the request, and the row's timestamp agrees. No front-end had recorded a request of over 7 s, and the nodes logged no stall.
  Why the client was slow is not established. The fault tests now follow the other packages, and their limits, workloads and seeds are unchanged.

## Two more, under the queue of tests

Each failed once, in a whole run beside other work at a load of over 100.

- `TestAccess`, on nodes with the race detector, read a download of 48 MiB before it finished an upload that it had begun earlier. The upload got 503. With a pause of 13 s it does so every time, on 0.8.0 too.
  That was a bug, [stalled-small-body](stalled-small-body.md). The test now finishes the upload first, and asserts the same.
  A second reader finds it as strict. Both transfers still begin before the revocation and end at least 3 s after it, and the download's next bytes are asked for only a moment later than they were.
- `TestDemo` had printed that all its checks passed when its limit of 90 s ended it. It was not changed.

`TestAccess` was then run 50 times, and failed once in another way, which [has been mended since](starved-by-deletes.md). A write got 503 with "names are being deleted faster than they can be looked up".
Each delete of a container raises a minimum version that all of the account's containers in that range share. By reading, `Place.Execute` then looks the version up and tries again, 16 times, and a stream of deletes can win every round.
One client that created and deleted a container in a loop made 1 of 1,358 uploads to another container fail on 0.8.0, and none of 1,321 on this build, whose loop is the same. Changes of properties, policies or accounts made none fail. The answer is retryable, and nothing is lost.
An earlier try at the 50 runs failed 40 times. Its disk of 8 GB was too small for twenty cores' worth of clusters, and its logs have this refusal once too.

## A tail that the seal did not always keep

`TestAReplayStopsReadingATailOnceItHasBeenGivenUp` panicked in 33 runs of 200 under the race detector, and in 23 of 200 at 82e5cbd1, when the old log was gone before it had been seen to shrink.
A fence does not wait for a node that is called unreachable. The old owner's report and the sound replica's were a fraction of a millisecond apart, and when the sound one came first the log was rightly sealed without the tail. The range then served within 7 ms, and the test had missed its case.

We first took a missing extent for a truncation, which passed 200 runs of 200. A second reader refused that, since a run that missed the case would have passed.
The sound replica is now 10 ms from the leader, as in [the bug's own script](lone-tail-stalls-failover.md), and a missed case fails. It passed 260 runs of 260 with the detector, and without the fix it fails 10 of 10.

A second reader finds the test as strict as it was: its assertions and limits are unchanged, and a run that misses the case fails.

## A drain whose fence crossed an append

`TestARebootCopiesNothing` failed once in CI, and only the end of its log was kept. Its last step, which should wait 15 s for repair, had taken none, so something had been copied already. The test was right, and is unchanged.

Writers are not told of a drain. After 2 s the stream manager fences each open extent on the node, and an append that is on its way can reach two replicas before the fence and one after it.
The seal passes over the shortest replica, in case its machine was rolled back. So it kept that append, called the third replica broken, and had the whole extent copied. Nothing was at risk, but a blob extent can have 512 MiB.

| attempt to show it | runs that copied |
| --- | --- |
| the test as it is, at a load average of 40 to 70 | 0 of 30 |
| 20 drains of one cluster under five times the load | 0 of 20 |
| three short reboots in each of 48 clusters, eight at once on six cores, with seals and copies logged | 2 of 144, each with lengths that differed by one append |
| the same with 4 ms added to the links to one node, which probably only made the writers avoid it | 0 of 36 |

Sealing at the shortest replica would give up the defence against a machine that was rolled back. Fencing the replicas in turn only moves the race, and telling the writers would need a new message.
But a writer whose append was refused seals the extent itself, at once, and at a length that all three replicas have. So when the manager fences a sound extent and cannot tell that all three have its tail, it now leaves the seal to the writer for 2 s, and then goes by the rule.
Takeovers, and extents with a node that has failed, do not wait. The price is that many drains take 4 s and not 2, since a third replica that answers 5 ms late leaves the tail in doubt too.

`TestADrainThatCrossesAnAppendCopiesNothing` sets the race up, and fails without the fix.

## Some that repeats found

- `TestRestoredEntriesGoBeforeNewerOnes` failed 20 runs of 1,500. The pump had read its batch before the restored entry was written, and handed it over just after the test had let the recipient come up. That is allowed, so the test was wrong.
  It now lets that attempt fail first, which takes no virtual time, and asserts the same. It then passed 1,500 of 1,500.
- `TestDemo` ran into the 90 s that the harness gives any command, in 2 runs of 2 on cores that others shared. Timed by itself, it prepares its data in 6 s, and then takes 42 s that are mostly fixed waits, for repair and for hidden messages. On the shared cores the preparation took 54 s.
  That timeout only guards against a hang, and the demonstration checks the promised waits itself. The preparation and the acts now have 90 s each, which is looser in total. The arguments and the assertions are unchanged.
- `TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored` again could not set its case up, which takes 70 writes of 60 KB a second. It had four in flight, so answers that took over 57 ms were enough.
  We first blamed the SDK under the race detector, but plain HTTP saved under 2 ms a write. With syncs made 70 ms longer the test failed in the same way, and with 32 writes in flight it passed, once each. Its rate and its assertions are unchanged.
- `TestAFailureAtEachStepOfEachChange` hung every time, once a move had its new owner ask the old one to yield. The test's servers did not ask, so it waited for that step while virtual time ran on.
  They now ask as real ones do, and a step that never comes fails the test. Its faults and its limit are unchanged.

The last was found by giving each of 1,438 cheap tests in virtual time 2.5 s of repeats under the race detector, about 178,000 runs in all. That also showed the disk's scheduler giving a repair less than a compaction, which had [just been mended](../repair-rate.md). No other test failed.
The 68 tests that were new in those packages and the others without clusters then had 8 s each, and twelve new tests of real clusters ran three times each. None failed, but a simulation of the balancer outlasted the sweep's five minutes on its second run.

A later search [recorded how near each check came to its limit](../finding-flakes.md), and found that `TestASlowRequestIsBlamedOnItsCause` failed one run in 120.

# Second readings of the tests that changed for format 9

A fault test may give way only to one as strict, and someone who did not write the change must check that. These are the verdicts on the tests that changed between 0.8.0 and format 9.

## Restored

- **`TestNothingMovesAsLoadEnds`** had come to allow two merges. Its own seed makes none, so it allows none again. With eight seeds, three made one merge, and a control whose load went on made one in three seeds too. So a change of policy may fail it by chance, as it could before. The longer wait before the load ends stays, since the control still makes 8 to 12 merges in the second minute.
- **`TestAChangeOfLeaderStopsNoRangeForLong`** no longer demanded that the leader's death hit the stop of a move. We swept that death in steps of 5 ms from the submission of the move's commit, which takes 40 ms. Only the deaths at 35 and 40 ms hit, and they stopped the range for 97 and 88 ms. The test now aims five more moments there, and demands a hit for every kind of change again. Its moves passed 30 runs, and the whole test two under the race detector, where one takes a minute.

## As strict

- **`TestASurgeThroughAHundredRoutersCausesNoFailover`** has the body of the deleted `TestASurgeCausesNoFailoverBeforeThereAreGrants`, line for line, without the format 6 that no node serves any more. No other test of 0.8.0 has left `test/faults`, `test/simulation` or `test/model`.
- **`TestLoopsThatOfferTheirCoresLoseLittleToAGreedyNeighbour`** is new, and has always allowed 1.5 times the least time. The design's own bound is 1.25, to which the joining of loops adds. In 300 runs it took 1.30 to 1.38, so the limit is as tight as a steady test can have.
- **`TestDemo`** has 90 s for each of two stages, where it had 90 s in all. That only guards against a hang. The demonstration judges the promised waits itself, and the test still demands its verdict.
- `TestAFailureAtEachStepOfEachChange`, `TestASlowServerLosesItsRangesAndGetsNoneBack` and the fleet's `TestVerdicts` demand more than they did.
- `TestANodeStartsWhicheverOfItsDisksHangs` has become two tests, which no longer excuse either case. Two seeds of the credit's test of jitter are no longer excused either.
- `TestRestoredEntriesGoBeforeNewerOnes`, `TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored` and `TestAccess` set their cases up differently, and assert the same. The other changes follow renamed functions and moved files.

The fleet's judge now excuses a generator's figures only for stolen time, which is stricter. `TestSegmentsAreFoundByName` went with the function that it tested.

## Weaker, because the product's policy changed

- **`TestRepairsThatShareABusyLinkAddLittleToItsDelay`** allows delays 1.75 times as long, where it allowed 1.5, and demands 2.7 times the rate. No setting meets the old limit and also lets a repair with an unlucky base keep the 6 MiB/s that `TestARepairWhosePingsAreMostlyLateKeepsAShare` demands. The manual says "about 1.6 times", and the target is at most twice.

  | pivot, MiB/s | lean | worst of 20 seeds | an unlucky repair's MB/s |
  | --- | --- | --- | --- |
  | **48** | **0.25** | 1.68 times | enough |
  | 32 | 0.25 | 1.61 | 6.1 |
  | 16 | 0.25 | 1.51 | 3.0 |
  | 48 | 0.15 | 1.57 | 3.1 |
  | 48 | 0.1 | 1.51 | 1.0 |
  | 48 | 0, as in 0.8.0 | 1.43 | 1.0 |

- **`TestLoadSpreadsAndThenRests`** allows its largest cluster 41 moves in two minutes that gather load on fewer servers, beside the 12 other actions that it always allowed. It makes 40 and none. So such a cluster no longer rests after 30 s, but moves a range every 3 s until its load is gathered, which another test allows 40 minutes. Its five other clusters are held to the old limit.
- **Three tests of a range that makes every owner slow** now also exhaust each owner's processors, since 3744bf63: `TestARangeThatMakesEachOwnerSlowIsNotPassedAround`, `TestARangeThatMakesEveryOwnerSlowMovesEverMoreSeldom` and `TestARangeThatCripplesEveryOwnerDoesNotGoRound`. A range that slows its owners in some way that shows on neither their processors nor their links now moves four times, and not once, and another test bounds that. It is the price of ending [excused-owner](bugs/excused-owner.md), whose test now excuses nothing. Neither does that of busy-owner-limps.
- **The balancer's simulations** now expect load on an eighth of the servers, and not a quarter. Above 80 servers that allows each one twice the load, unless the traffic needs more servers anyway.

## A little weaker

- Two tests of encryption end their load once every range has been rewritten, so the command's last wait is not under load. The recorder's [plan `upgrade`](checks-at-format-9.md) runs the whole command under load and a fault.
- The test of `strake apply` at a second site retries its failover after any error, and not only while the secondary is being filled.

## The fix for spared names

1a749342 holds a write that goes beyond its partition key to the shared minimum version. We found no hole in it. Every way to change a row goes through `mayWrite` or `Discard`, which both note such a write, and the check is made under the commit's lock.
A read that goes beyond its key is still spared by the name of that key. That is sound only while no guarded read spans two names, which nothing enforces.

## Changes that were read

These were read in search of a loss or a wrong answer, and none was found: the Unix sockets and postponed answers, the single check of minimum versions, the flat maps, the filters of young runs, and seeks in several runs at once.
So were the recycled pages of queries, the stored lengths of blocks, the phases of a restore, the typed registers, and the links that outlast a rebuild. Only the recorder's runs, and no test of our own, tried to break them.

## Changes after af75d70c

These tests were read as they changed, each by someone who had not written the change.

| test | what changed | verdict |
| --- | --- | --- |
| `TestACoordinatorWhoseLabelHangsIsNotListedAsDown` | It waits until the coordinator has stored the founding before it makes the label hang. | As strict. The fault and the assertion are the same. Without the wait it sometimes hung the disk's probe too, which is another case with another right answer. |
| `test/kubernetes/run.py` | It searches every volume for every master key, in both encodings. | Stricter. It had searched some volumes for one key. |
| The three new tests in `arrival_test.go` | After they had landed, their last waits were cut from one or two minutes to 5 or 20 s. | They watch for less time, which hides nothing today: with the long waits they passed three runs of three. |
| `TestAFlushKeepsItsShare` | It logs the shares. | The same conditions. |
| `TestAFlushWaitsOnlySoLongForColdFilters`, which is new | It has 1,400 rows and reads of 2 ms, where it first had 8,000 and 5 ms. | The same assertions, on a smaller case. |
| The tests in `test/upgrade` | They run on the cores that are reserved for timed tests. An earlier release's `strake up` starts only once the killed nodes' ports are free. | As strict. No limit, load or seed has changed. |
| `TestSamplesOfEveryFormatCanBeRead` | The sample of format 9, which has not been released, was written again with a blob of many blocks. | It asserts more. But the new sample happens to have no sealed replica in a file of its own, where the old one had one. Only the samples of earlier formats now cover that file, whose layout is the same. |
| `make mutations` | It first tries the test that last noticed each mutation. | As strict. If that test passes, all the other checks run as before. |
| `TestARangeStopsForItsSplitOnlyIfTheFlushWillEndInTime` | It passes a new argument. | The same cases and answers. |
| `test/fleet` | It chooses its spare generators by two steps and not one, and a roll call names its run. | As strict. The choice is made before the timed load, and the rules of the verdict have not changed. |
| `TestASlowRequestIsBlamedOnItsCause` | Its case `retry` delays the messages to the coordinators by 40 ms before it kills the owner. It had failed 5 runs of 600, when the failover took no longer than the write after it. | As strict. The old case asserted that the failover took most of the time without making it slow, as the other cases do for their causes. The kill and the assertions are the same. |
| The mutation "a duplicate counts for a fragment that is missing" | It passes a new argument, without which it no longer compiled. | It breaks the same rule. |

## The old bugs' scripts, adapted to format 9

The scripts that first reproduced the bugs of 4ec3250f are not in this repository. Some had to change before they could run against format 9, and so did the independent recorder.

- **One is weaker.** That of [overlap-blocks-repair](bugs/overlap-blocks-repair.md) loses its rack when 40% of the bytes have both forms, and not 90%, since replicas now go early from a full disk. It shows that the old steps no longer lead to the old state, and not that repair would cope with that state.
- Four run without encryption, because they find data on a disk by its bytes. They assert what they did, but not of the default configuration.
- Those of [delegation-keeps-group](bugs/delegation-keeps-group.md), [key-trails-sync](bugs/key-trails-sync.md) and [key-comes-back](bugs/key-comes-back.md) follow the new rules for keys, and are as strict as those rules allow. The first now passes by the refusal of a long key.
- That of [many-accounts-stop-range](bugs/many-accounts-stop-range.md) first waits until its 5,000 configured accounts have been stored, and then keeps its limit of 10 s.
- The scripts that mix releases use 0.8.0, which is the only one that can run beside this build.
- The recorder also counts a 401 as a wrong answer. It steals no processor time while it waits for a healthy verdict, so that wait is not checked under theft.

A pile may now have more moves under way, and one expectation of its test went from 6 moves to 8 (7e00e559). A second reader saw that change before it was merged. That bound is looser by design, and the simulation of a pile is unchanged.

## Changes for the work on speed at the limits

These tests changed after d3d1c812, and were read by someone who had written none of the changes.

| test | what changed | verdict |
| --- | --- | --- |
| The marked tests of `refused-rename-stops-copy`, `long-rename-enters-new-directory`, `cpp-sdk-hangs` and `old-seal-passes-failover` | Each became a table of cases, with no mark. | Stricter. Each has the old case, and now demands one outcome. |
| `TestAReaderThatHasFallenBehindTheFeedGoesOn` | It demanded that the file in a reader's token stay. It now follows Python's reader, and demands that it find every file that is still to be kept. | Stricter in what a reader gets. The token's own file may go, if the rest of its hour goes too, and another test holds that. |
| `TestARuleWhoseContainerHasGoneIsNotStalled` | It expects two stalled rules and not three, since the feed has one fewer. | As strict. It still demands every rule, and then none. |
| Six tests of the partition manager that slow a split by its flush | They run at format 9, since a split at format 10 has no flush. | As strict there, but they no longer covered format 10. Run at that format, one lost its promise that a range soon leaves a second bad owner, and one that each part gets a server. The first promise has a test at format 10 again, and so has the split whose owner limps. By its author's account the second case cannot arise there. |
| `TestAFailureAtEachStepOfEachChange` | It has both kinds of split. | Stricter. |
| `TestOverloadShedsOnlyTheHeaviestAndServesTheRestPromptly` | The flood begins 1.9 s earlier, and must be refused. Its own requests may wait for 2 s, and not for about 20 ms. | The same for the light tenant and for the rate served. **Weaker for the heavy one,** which is the new policy. |
| `TestABacklogThatCanBeServedInTimeIsNotShed`, `TestClientsThatCatchUpWaitNoLongerThanThatTakes`, `TestACrowdThatComesStraightBackGetsFewRefusals` | They allow fewer refusals or none, demand 95% of the rate and not 85%, and have larger crowds. | Stricter. The last no longer demands refusals of a crowd that can be served in time. |
| `TestALightFlowIsNotShedForAPauseThatWasNotItsDoing` | Its pause is 1.75 s and not 40 ms, so that the heavy flow is still refused. | The same assertions. A first form had too short a pause to fail. With one of 1.75 s, its author saw it fail again. |
| `TestAnOverloadIsBorneByWhoeverCausesIt` | It waited until the hog was refused, and then demanded that the victim was not. It now also demands that the victim's mean wait be under half the hog's. | As strict. With no refusals the old form could not begin, and service in order of arrival fails the new one. |
| The model of credit | It sends receipts, and excuses no seed. | Stricter. The receipts and their replies are charged to the links. |
| `TestAnOverloadIsBorneByWhoeverCausesIt`, again | It compares the means over all its rounds, and no longer waits for 900 commands to queue at once. | As strict, by another reader. Service in order of arrival failed both its cases in three runs of three. |
| `TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored` | It writes by plain HTTP. | As strict, by another reader. The entities, the rate and the checks are the same. |
| The simulation's resignation of a leader | It waits for 4 s, as the product does. | It holds, by another reader. |

# The gaps of the seventh large run

**Ranges leave a machine half a second after several of its nodes have queues. A part whose backlog hardly drains is split again. Placement counts a machine's whole load.**

[That run](full-size.md#its-gaps-and-its-changes) had gaps of 2.1, 2, 3.8 and 5.4 s, and downloads that waited for 6 s. We joined the front-ends' slow traces, by range and half second, to the leader's log.
Each cause below has a test that failed before its fix. The gains are by arithmetic from that log, unless a later section measures them.

| what the records show | the change | its test |
| --- | --- | --- |
| **The 3.8 s** was one range of rows, and not the hot parts that were split just then. All three nodes of its machine had queues. Two were seen to serve under half after 1 s. The third, which had that range, took 1.7 s, and meanwhile began a move with a flush. The backlog then took 1.4 s to drain. | When two nodes of a machine have had queues for 0.5 s, and none is asked for more than usual, all that have queues count as slow. That gains about 1.2 s here, and 0.5 s of the first gap. | `TestRangesSoonLeaveAMachineAtWhichSeveralNodesHaveQueues` |
| **The 2.1 s.** The machine was called strained only at a loss of 46%, since the cap was full and a place changes hands only above 35%. | A starved machine at which requests queue takes a place at once. | `TestAStarvedMachineWithAQueueTakesAnEmptiedMachinesPlace` |
| **The 6 s.** A part of the surge's documents was offered about what it served, so its inherited backlog of 2 to 3 s stayed. It was split again only if offered 1.15 times as much. After 6 s it was moved whole, and after 10 s split. | A part is also split again if its queue is over 0.5 s long, and would take over 2 s more to drain. | `TestAPartIsSplitAgainIfItsBacklogHardlyDrains` |
| One machine had a hot part on each of its three nodes, from three splits, and all three had to be split again at 42 s. Two of the new parts then shared another machine. | Parts avoid the machines of other recent parts, and not only of their own split's. While servers can be spared, a server also counts what its neighbours carry beyond the mean machine's load. | `TestThePartsOfSuccessiveSplitsShareNoMachine`, `TestARangeAvoidsALightServerOnABusyMachine` |
| In the surge's first 10 s about 25 ranges left gathered servers that had 1.3 to 1.8 shares, for nearly empty ones. By reading, a server's speed was its capacity over the mean, which is mostly that of idle servers. | While servers can be spared, the mean is that of those in use. | `TestGatheredServersAreNotRelievedForSeemingSlowerThanIdleOnes` |

We had thought that the surge was noticed late. Its three splits began 0.3 to 0.5 s into it. The slowest then took 0.73 s to flush while it served, and 0.68 s for its last flush.

## The eighth run

That run had none of the changes above. Its gap was 3.6 s, and its records show two more causes.

| what the records show | the change | its test |
| --- | --- | --- |
| Five of the longest waits at a slow owner ended with a move whose open took 0.3 to 0.9 s. The next owner began to replay the log only as the old one stopped. | A range with a long log has another server stand by once its queue has stood for 0.25 s with no rise in its load, and goes there if it leaves. A queue that passes costs one needless replay. | `TestALongLogIsReplayedElsewhereBeforeItsOwnerIsFoundSlow` |
| Three parts of the hot rows drew 3,000 to 3,900 requests/s, on machines that saturate at about 6,000, and queued on and off until the end. A part that keeps up was split again only at twice the mean part, and only if a quarter of the servers had no work at all. In a large cluster every server has some. | That is now 1.5 times the mean, and a server with a twentieth of the part's work counts as free. | `TestAPartThatKeepsUpIsSplitAgainIfItIsNearWhatSaturatesAServer` |
| The deeper cause of those parts: by batching, the saturated owner served 20,400 requests/s, and not the 5,000 of the seventh run. So 36,000 were cut only 13 ways, and no part came near the 30% or 45% of 20,400 from which it is split again. | A part is also to have at most 0.7 of a share, which makes about 25 parts. | `TestASurgesPartsHaveLessThanAShareEachHoweverMuchItsOwnerServes` |

**The time of a split.** The surge's three splits began within 0.4 s, and ended 0.5, 0.7 and 1.9 s into it. The slowest, of queues, took 0.96 s to prepare and 0.48 s for its last flush.
We guessed that its owner should have stopped at once and flushed only once, but an owner with a standing queue already does that. The log does not say what the 0.96 s went on, and we did not reproduce it.
By reading, a split also waited for the slowest of its parts' new logs before it stopped its range. One that relieves a queue no longer does, so those are made during its last flush. That gain is unmeasured.

**What still stands in the way of 2 s.** The lost rack's owners were found silent after 1.0 to 1.6 s, since a peer that has lately answered slowly gets up to a second. The longest wait of a hot part ended 2 s after its failover, as its heir worked off the backlog.
We did not shorten the silence. These hosts pause sound machines for over 0.3 s, and no range failed over without a fault in the timed part of either run.

## The ninth run

It had all of the above, and the changes to [gathering](gathering.md#loading-scattered-it-again). It also had other changes and other machines, so no gain can be given to one change. **It failed, with a longer gap than either run before it,** and was void too.

| | seventh | eighth | ninth |
| --- | --- | --- | --- |
| ranges that splits added in the loading and the warm-up | about 1,060 | about 1,030 | 217 |
| splits and moves | 514 | 630 | 348 |
| the surge's last first split ended after | 1.5 s | 1.9 | 0.9 |
| p99 in the surge | 1,475 ms | 557 | 246 |
| the gap | 5.4 s | 3.6 | **7.9** |

**The 7.9 s followed a move by the new rule for a held-up machine.** At 105 s, during the repair, two nodes of one machine had queues, and their ranges left within a second. The two busiest both went to one server, which had five others. Their opens took 1.0 and 1.8 s, and that server then served about 230 requests/s for 4 s, with its machine 76% busy.
They could not leave it, since they were resting and it was not called `limping`. We did not find why it served so little, nor whether the first machine would have recovered by itself.
By reading, both were placed as light ranges, since a range's weight follows what it is served, and that had fallen. Weighing a range that has a queue by its recent peak is the next thing to try. So is letting a range leave, during its rest, an owner that serves a tenth of what it is offered.
[Both were then done](bugs/resting-range-stays.md). The rest was only half of the cause, and the rule for a held-up machine was none of it: a move erased the range's usual throughput, so its new owner seemed to have a surge, and never to be slow.
We had also thought that nodes do not report their machines' idle time. They do, and a server's share already follows its mean over 100 s. But by arithmetic that machine's share was only about a quarter smaller than others'.

**Credit's patience with passing delays (0910090b) was not the cause, as far as its model can show.** There two ranges of 1,100 requests/s each arrive with a backlog of 2 s, through 200 routers, at an owner whose log takes 60 ms.
These are the requests that it served in its first two seconds: the least of twelve seeds, and the median.

| the owner's link and machine | with that change: first second | second | without it: first second | second |
| --- | --- | --- | --- | --- |
| 40 MB/s, calm | 5,669 and 6,189 | 2,146 and 2,517 | 5,272 and 5,914 | 2,242 and 2,687 |
| 40 MB/s, with jitter and three tenths stolen | 3,930 and 4,556 | 3,600 and 3,979 | 453 and 4,249 | 3,637 and 4,363 |
| 10 MB/s, likewise | 590 and 1,002 | 2,069 and 3,049 | 338 and 678 | 1,660 and 2,967 |
| 5 MB/s, and round trips that wander from 10 to 300 ms | 188 and 578 | 492 and 1,052 | 104 and 378 | 306 and 702 |

So jitter on a narrow link can hold a new owner near 230 requests/s for a second, and does so more without the change. No seed stayed there for 4 s, so why the real server did is still unknown.

**The count of changes still misses 300.** Of the 348, 186 left strained machines, 53 were for shares and 40 gathered. In all, 106 machines took 363 turns at the cap of 40. With over half of the machines on probation, keeping ranges off them cannot be enough.
The moves for shares did not fall, though we had blamed the idle servers' capacity for them. Half came in the surge's first 10 s, so that guess was wrong or incomplete.

Four tests of links found 74 to 210 MB/s.

## The tenth run

It had [the fix of the ninth run's gap](bugs/resting-range-stays.md), and worse hosts: up to 59 machines lost over a quarter of their time, and so did half of the generators. That gap did not recur. The lost rack's phase had a gap of 2.9 s and a p99 of 221 ms, against 7.9 s and 385.
**It failed on the surge's p99,** with 1,114 ms against a limit of 720, and its gap was 4.98 s. This time all nodes' logs were kept, and they show two causes.

| what the records show | the change | its test |
| --- | --- | --- |
| **The hot rows were split after 2.7 s.** The split began within 0.4 s, and then flushed for 1.8 s while the range served about 2,600 requests/s of its surge. Its owner's commands waited 50 to 160 ms for a processor. The range then stopped, and the flush, of 10.5 MB in all, ended in 0.5 s. An overloaded owner stops at once only for a log of 3 MiB, and for a longer one only when its flush has shown a good pace. By reading, a flush that competes for processors may never show that. | While commands wait for over 30 ms for a processor, a range stops at once for a log of up to 24 MiB, if its link has lately carried that much in a second. By arithmetic that would have gained 1.3 to 1.8 s. | `TestARangeWhoseRequestsTakeAllTheProcessorsStopsAtOnceForAModestFlush`, which tests only the decision |
| **Two strained servers' ranges all went to one server,** twelve of them with 4,100 requests/s, by choices that were 0.25 s apart. A move counted against its next server only once its old owner had answered the order to get ready, which took a starved one 0.3 s. The same happened at 75 s, where a move for a share took 1.3 s to prepare. Those two servers had the slowest requests from 75 to 83 s, and the gap of 3.7 s. | Every change counts against its parts' servers from the moment that it begins. | `TestARangeCountsAgainstItsNextServerWhileItsMoveIsBeingPrepared` |

The first may also explain the eighth run's 0.96 s, but those records are gone. The price of that change is that a range whose link narrows just as its processors run out stops for 2 s before its flush is given up.

The lab was tried with and without the first change, on two shapes of ten nodes with wide links and a quarter of a processor each. **All four runs were void,** since the host was busy. The first split took 7.2 and 3.9 s to prepare without the change, and 5.8 and 1.0 s with it. So it does not always stop a range at once, and we did not find why.

Repeating the simulation's tests after these changes found [an older fault of piles](bugs/pile-moves-stall.md).

**The count of changes doubled, to 662.** Of the 659 moves and splits, 412 left strained machines, 86 were for shares, 58 left slow owners, 45 were for queues or piles, 37 gathered and 21 were splits.
So the count follows the hosts, and no budget of ours bounds it: a host takes little from an empty machine, which is then given ranges, and is robbed. One range left three strained machines in 14 s of the loading.
We changed nothing for that. To stay under 300 on such hosts, ranges would have to stay on machines that lose a quarter of their time, or move in fewer and larger pieces.

One range was moved again 0.3 s after it had arrived, apparently because its new machine already had queues. Its next open took 0.9 s. Before the fix its arrival would have counted as a rise in load, and kept it there.

## The eleventh run

It had both of those changes. It was void, and its hosts were far quieter: at most 11 machines lost over a quarter of their time. So no gain can be given to the changes. The gaps and p99 leave out one robbed generator.

| | ninth | tenth | eleventh |
| --- | --- | --- | --- |
| the gap | 7.9 s | 4.98 | 3.0 |
| p99 in the surge | 246 ms | 1,114 | 590 |
| the surge's last first split ended after | 0.9 s | 2.7 | 2.2 |
| splits and moves | 348 | 662 | 214 |
| of those, off strained machines | 186 | 412 | 134 |
| for shares | 53 | 86 | 9 |

**The surge's splits still take up to 0.9 s to prepare.** The four took 0.22, 0.66, 0.83 and 0.93 s, and two of them began only a second into the surge. The logs do not say whether those owners lacked processors or only had queues, in which case they still flush while they serve.
An owner should log how long each step of its preparation took, before any more is changed. The gap of 3.0 s was at the stalled owner, whose hot part failed over after 1.3 s and then worked off its backlog.

## After an outage

On 32 nodes that were all killed and started together, the first to report was given all 355 ranges. The others followed within 1.3 s, and the ranges took 8 s to spread.
Failovers now wait while servers keep returning after over half were down: until all are up, none has come for 1 s, or 3 s have passed. `TestTheFirstServerToReturnFromAnOutageIsNotGivenEveryRange` failed before. Servers that are started minutes apart still get a pile, which the balancer spreads.

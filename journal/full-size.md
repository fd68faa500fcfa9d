# The main job at full size, on real machines

**Thirteen runs on 600 nodes found no wrong answer, and none passed.** [The last](#the-thirteenth-run) was void, since seven generators lost their processors. The other thirteen were within the judge's limits in every phase. [A run of half the size](#300-nodes) passed.

## The questions

One machine of 32 cores holds 200 nodes at a few thousand requests a second, behind a switch of our own making. It leaves three questions that only more machines can answer.

1. Does the lab predict real machines? The last run on 200 of them [collapsed under a hot depot](two-hundred-machines.md), and the cure has been seen only in the lab.
2. What does a request cost there now? That decides how many machines the large run needs.
3. Do 600 nodes carry 150,000 requests/s through a hot depot, a stalled owner and a lost rack?

The first two need a tenth of the large cluster: ten machines of 8 cores with six nodes each, a generator and a checker, at a tenth of the rate.
The third needs about 900 cores by the arithmetic that we began with. A request cost 1,500 µs at 100/s a node and 370 at 3,750/s, which suggests 160 cores at 250/s.
Kernels and tunnels take once or twice as much again, and one machine's tunnel had carried 1,670 requests/s, so there must be about 100 machines.

## The program

[`test/fleet`](../docs/testing.md#many-machines) sends no commands between machines. Each machine runs the same step, finds its own part in the file of hosts, and keeps to one timetable.
Every storage machine asks at the same moment who owns a key of the hot depot, and the one that has that node stops it.

## The machines

They were virtual (AMD EPYC), with a round trip of 2 ms. All of a machine's traffic passes through a tunnel with one thread. Their hosts took from 1% to 50% of a machine's processor time, and their processors differ by up to twofold.

## The small cluster

This was 0405e98c, on 102 cores for about nine minutes.

**The lab predicts them.** Ten nodes had a machine each, with links held to 5 MB/s. One range of 8 KiB rows was offered 915 requests/s, three times what its owner's link carries.

| two runs each | the gap | failovers | calm p99 |
| --- | --- | --- | --- |
| the lab, with `nodes=10,link=5,cores=0,packet=0s,workload=rows,objects=100,bytes=8192,reads=0.5,load=3` | 1.67 and 1.97 s | 0 | 26 ms |
| real machines | 1.77 and 1.54 s | 0 | about 40 ms |

Both show the same fault too. Other ranges' p99 rose 7 and 8 times over the lab's 20 s, and on real machines it went from 30 ms to over 500 in the worst second.
In the second real run the hot range shared its owner with other ranges, since no node was free.

**A request costs 1,000 µs** at 250 requests/s a node, where the arithmetic gave 1,050. That was on sixty nodes in ten racks, with one front-end on each machine, at 15,000 requests/s.
A machine was about 40% busy, and its tunnel's thread 55%. So the large run needs the same 1,500 requests/s a machine: 100 machines of 8 cores. A generator used 2.2 cores for 15,000 requests/s.

| from | p50 | p99 | the worst second | the gap |
| --- | --- | --- | --- | --- |
| the start | 11.8 ms | 50 ms | 74 ms | 0.25 s |
| the hot depot | 11.5 | 44 | 62 | 0.56 |
| the stalled owner | 9.0 | 37 | 360 | 1.21 |
| the lost rack | 16.9 | 61 | 557 | 1.18 |
| the floor, on the same machines at the same rate, without TLS | 9.8 | 50 | | |

No request failed, and only stopped nodes lost their ranges. The rack's six nodes held at least 2.6 GiB each, and were repaired in 29 s, which is about 65 MB/s for each surviving machine.
**The checker failed,** by a fault of its own. It had signed its Data Lake and tag requests through the SDK, which signs wrongly when the host is a name and not an address, so those all got 403 and checked nothing. Its other checks passed.

## 600 nodes, the first time

This was f011d563, on 886 cores for twelve minutes: 100 machines of 8 cores with six nodes and one front-end each, five coordinators, ten generators and a checker. There were 20 racks, and TLS.
All 605 nodes were up 8 s after they were started. The whole 150,000 requests/s came at once, with no ramp.

A first run of 40 s had only the hot depot. It passed, with p50 19 ms, p99 168 ms and a gap of 3.3 s. The floor, on the same machines at the same rate, had p50 11 to 22 ms and p99 73 to 84 at nine generators, and 42 and 160 at the tenth.

**The run with the three failures failed.** No request failed, no answer was wrong, 99.6% of the rate was completed, and every replica verified.

| from | p50 | p99 | the generators' gap | CPU a request | moves | failovers |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 23 ms | 123 ms | **5.8 s** | 953 µs | 772 | **1** |
| the hot depot | 19 | 328 | 1.8 | 891 | 442 | 0 |
| the stalled owner | 18 | 84 | 4.0 | 951 | 168 | 6 |
| the lost rack | 43 | 8,651 | **24.1** | 1,173 | 2,106 | 215 |

The checkers' longest gap was 2.8 s, since their keys missed the worst ranges. A generator has at most 4,096 requests in flight, so one stuck range delayed its other requests too.
The lost nodes held 1.2 to 3.4 GiB, with a median of 2.3. They were stopped at once, and cut off 14 s later. Repair took 28 s, at 2.6 GB/s in all.
The checkers' Data Lake requests again checked nothing: the cure for their signatures had sent them to a host name that does not exist.

What it showed:

1. **Repair did the harm, and not the loss,** which cost 1.2 s. When copies began, p99 went from 60 ms to over 600, though each machine copied only 27 MB/s.
2. **Credit starved a range that was not called saturated.** Gets of the hot depot's documents waited 9 s at every front-end, for 21 s. In the loading before the run, 14,848 uploads of 1 MiB at once did the same, and some were refused for over a minute.
3. **A split that was slow became a failover.**
4. **Nodes were called limping 251 times,** for probes of 20 to 50 ms, which is these machines' usual p99.
5. **The balancer believed a saturation for ever.** A range remembered the rate that had once saturated its owner, and passed that on through merges and splits. Rates of 1 to 150 a second, from starved owners and from the uploads,
   made ranges weigh 4 to 600 times too much, so they were cut in eighteen and moved round: 3,184 moves in 150 s. Now no such rate is believed below half of what some server carries without a queue.
   Our first guess was that the balancer chased the machines' wandering speeds. A model of that made only 74 moves in two minutes. Leaving a server alone up to 1.4 shares, while others are spare, makes it 25, and the worst server then has 1.77 shares in place of 1.62.

## 600 nodes, the second time

The cures for those five were tested only in models, since the lab has neither this jitter nor six nodes on one link. So the question is whether the same run now passes, on the same number of machines.

This was c9b45bdb, on other machines of the same sizes, for twelve minutes. All 605 nodes were killed and started again with 1.5 TiB on their disks, under a minute before the load.
The other racks' disks were partly blocked during the loading, so that each lost node held at least 2.2 GiB. The rack was cut off 1 s after it was stopped.

**It failed again, on the gap alone.** No request failed, the whole rate was completed, every check passed, now with Data Lake's, and no range failed over without a fault.
The floor had p50 13 to 23 ms and p99 57 to 69 at nine generators, and the tenth could not keep up.

| from | p50 | p99 | the generators' gap | CPU a request | moves | failovers |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 22 ms | 125 ms | 4.5 s | 915 µs | 49 | 0 |
| the hot depot | 55 | 17,302 | **23.6** | 892 | 24 | 0 |
| the stalled owner | 35 | 12,321 | **13.9** | 959 | 46 | 3 |
| the lost rack | 30 | 164 | **8.9** | 1,001 | 87 | 129 |

The checkers' longest gap was 4.2 s. Three generators of ten fell behind during the surge, and took 40 s or more to catch up. Repair took 31 s, at 2.9 GB/s, and did little harm.

1. **The hottest parts went to nodes of one machine.** Placement avoided the saturated server's machine, but then took neighbouring nodes. Three queues of 2,100 requests/s each shared one link for 22 s. A node now counts the work of its whole machine.
2. **The load was packed on about fifteen servers of 600,** at 10,000 to 14,000 requests/s each, which is a quarter of what their processors could do and most of what their links could. The false saturations had hidden that.
   Packing saved nothing, since a request cost 915 µs either way. The load is now spread over at least a quarter of the servers. With that, the limit of 1.4 shares made the model too slow to balance a surge, so it is 1.3.
3. A few of the lost rack's ranges kept requests waiting for 7 s, though they had been reassigned within 1 s.
4. In the loading, 19 of 116 machines still had an upload refused for a minute, against about 40 before.

## 600 nodes, the third time

The slow ranges of the lost rack had replayed their logs at 2 MB/s, probably because the window for background reads took the jitter for a queue. That and the placement have been mended in models, and only these machines can say whether that is enough.

This was 0090ebf9, again on other machines, for eleven minutes. They were much worse. The hosts took 13% of the median machine's processor time and over 40% of the worst tenth's, against 7 to 9% and 18 to 19% before.
The floor's p99 was 232 to 423 ms, three or four times what it had been. Each lost node held at least 2.0 GiB.

**It failed, and says nothing about those cures,** since the cluster was at its limit before the first fault. We cannot rule out that the wider spread of the load added to that.
No answer was wrong, every check of the checkers passed, and every replica verified. 98.8% of the rate was completed, and 4,055 requests were never sent because a generator had fallen behind.

| from | p50 | p99 | the generators' gap | CPU a request | moves | failovers |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 76 ms | 1,114 ms | **16.5 s** | 1,208 µs | 175 | 0 |
| the hot depot | 135 | 14,680 | **19.9** | 1,159 | 201 | 0 |
| the stalled owner | 82 | 6,160 | **9.4** | 1,182 | 377 | 15 |
| the lost rack | 102 | 11,534 | **35.7** | 1,241 | 544 | 153 |

The checkers' longest gap was 6.0 s. Nine ranges failed over with no injected fault: one in a slow split during the warm-up, and eight from two limping nodes that did not hand them over in time.
In the loading, 69 of 116 machines had an upload refused for a minute, and 23 more ranges failed over.

## 600 nodes, the fourth time

The third run left the question open whether the cures work, since each machine's tunnel was at its limit before the first fault. The lab cannot answer it, having neither the rate nor the jitter.
It is links that were short, and not cores. So this run has about as many cores in twice as many machines: 200 of 4 cores, with three nodes and a front-end each, and twenty generators.

This was a21359eb, on 916 cores. **It failed, narrowly, and it had no checker.** No request failed, the generators saw no wrong answer, the whole rate was completed, and no range failed over without a fault.
At the median generator the floor had p50 10 ms and p99 50.

| from | p50 | p99 | the generators' gap | CPU a request | moves | failovers |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 12 ms | 72 ms | 0.4 s | 964 µs | 24 | 0 |
| the hot depot | 13 | 377 | 3.9 | 975 | 115 | 0 |
| the stalled owner | 13 | 88 | 4.0 | 979 | 42 | 6 |
| the lost rack | 17 | 401 | **6.2** | 1,154 | 55 | 117 |

Only one generator of the twenty had a gap over 4 s. A generator gives a front-end 2 s, so 6.16 s is probably a request that drew three of the lost rack's ten front-ends in a row. No trace confirms that.

We spoilt the run ourselves. The steps were given one at a time with long delays between them, so the cluster was held for half an hour, mostly idle, and took 532 core-hours. The rack was cut off before the load had begun, and its replicas were repaired elsewhere.
A second loading was cut short, so what its nodes held at the real loss is not known. The step that splits the depots' ranges then failed after 69 s, with an error that was not kept, and the checker missed its start.
The coordinators' machines were uploading too, and the lead changed during that step. In the first loading, 26 of 226 machines had an upload refused for a minute.

## 600 nodes, the fifth time

The question is whether the final build passes on that same layout, with the checker running and 2 GiB on each lost node, and whether uploads still starve. All steps keep to one timetable, so that the machines are held for about ten minutes.

This was c7811036. **The timed part never ran, so the final build has not met the three failures at this size.** Its start had been fixed a minute ahead, and the step reached the machines after that time. We had arranged to give them back straight afterwards.

Only the loading tells anything. One of 221 machines failed to finish its uploads, against 26 of 226 in the fourth run, so admitting more uploads at once has helped. The coordinators' machines did not upload this time.

## 600 nodes, the sixth time

The question was still whether a released build passes on the layout of the fourth run, with both checkers. This was 82e5cbd1, which is 0.8.0: 200 machines with three nodes each, twenty generators, TLS, and round trips of 2 ms.
The lost rack was stopped, and not cut off.

**It failed, on the gap and on three failovers that no fault had caused.** Both checkers passed, so nothing was lost and no answer was wrong.
The host of one generator took 57% of its processor time, and it fell 38 s behind. The table leaves that one out, and the run fails without it too.

| from | p50 | p99 | p99.9 | the worst second's p99 | the median generator's p99 | the gap |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 26 ms | 721 ms | 1,376 ms | 1,147 ms | 250 ms | **6.8 s** |
| the hot depot, at 15 s | 25 | 1,180 | 3,736 | 3,277 | 852 | **6.8** |
| the stalled owner, at 45 s | 18 | 295 | 918 | 967 | 184 | 4.7 |
| the lost rack, at 85 s | 17 | 377 | 1,376 | 1,376 | 176 | 4.7 |

The range map changed about 1,700 times in the 130 s, and a request cost the nodes 1,170 µs. Repair ran at 1.9 GB/s, or 3.4 MB/s for each survivor. At that pace a rack of 45 TB would take over six hours.

### Where the slow seconds came from

The p99 was over 300 ms in 61 of the seconds. We had asked for the twenty slowest traces at the end, and all twenty were from the loading. So the causes below are matched to the logs by time, class and key, and none is proved.

| seconds | gap | what we found |
| --- | --- | --- |
| 0 to 4 | 6.8 s | A few dozen row writes a second were held, and all were released at one instant. Reads went on. **No log says why.** We suspect the write controller. |
| 0 to 14 | 3.7 | The balancer had not finished splitting ranges, and taking them off machines with stolen processors. |
| 6 to 12, 22 to 25, 75 to 79, 108 to 112 | 2.9 | Three other generators lost about a quarter of their processor time, and fell behind in turn. |
| 15 to 18 | 5.5 | The hot rows were split 2.7 and 3.7 s into the surge, and writes waited around those splits. Two hot ranges of queues were first moved whole, and split only after 6.5 s. Eight generators stalled, probably with all of their 4,096 requests in flight. |
| 18 to 30 | 6.8 | Four of the hot parts landed on two machines that lost up to 45% of their time. A range is rescued only after it has queued for 4 s. |
| 39 to 44 | 4.3 | The leader changed. |
| 45 to 46 | 1.9 | The stalled owner's ranges failed over, as they should. |
| 84 to 88 | 4.7 | The lost rack's ranges had new owners within a second. But a log of 12 MB went to a machine that had limped 40 s earlier, which replayed it in 3.0 s, where a healthy one took 0.5. |
| 113 to 118 | 3.7 | The stolen share of a hot owner's machine rose from 11% to 66%. |

That leaves nine slow seconds, and three gaps of about 2.1 s, with no explanation. The generators gave up 18,245 attempts after their 2 s, evenly over the front-ends. So that timeout did not begin the gaps, though it may have lengthened them.

### The causes

1. **Strake finds a machine whose processors are stolen, and then forgives it.** At every moment between 4 and 17 machines were losing over 40% of their time, and 36 of the 37 verdicts of limping named one of them.
   But a probation begins at 5 s and covers one of the machine's three nodes, which is then empty and so attracts work. Of 501 moves and failovers, 90 went to a machine that had limped in the minute before.
2. **The leader resigned in the middle of its work.** It judged four of its links slower than a standby's, probably because of its own traffic, and stood down with 53 changes under way. Its successor led 0.2 s later,
   but learned only from heartbeats that nobody served three of the ranges. Those were the three failovers, and they were stopped for 2.3 to 3.1 s.
3. **The balancer mistakes a sick server for a hot range.** It split 38 ranges because requests queued. Of those, 34 served under 700 requests/s, and 33 of the 34 were on machines that lost 24% or more.
   The loading and the warm-up left 2,614 ranges, and 1,206 merges followed. Shares follow idle processor time, and therefore steal, which caused 249 more moves. In 102 cases a range was moved again, after a median of 3.7 s.
   A change stops its range for a median of 0.2 s, mostly after its commit. We estimate that this alone delayed up to 0.7% of the requests, and a p99 has only 1% to spend.
4. **No two requests share a message.** The load lay on 586 servers. By design a read takes 8 messages and a write 12, with three syncs. Of the average of 10.4, only 4 are a request's own. The run counted no packets.

| in the nodes' profiles | share of 1,170 µs |
| --- | --- |
| polling, and Go's scheduler | 20% |
| sockets, in the kernel | 16% |
| RPC and the loops | 12% |
| TLS | 9% |
| the journal and other files | 9% |
| probes, reports and the rest | 4% |
| the code of the front-end, router, owner, LSM and extents | 29% |

Each machine spent another 1.1 cores outside its nodes, mostly in the tunnel, which makes 2,600 µs a request in all. The leader used 1.4 cores. A node's resident memory stayed at 0.83 GiB.

### Spikes on one machine

**Remembering a limping machine gained nothing by itself.** We imitated steal on 48 nodes by pausing two groups of three, in proportion to the processor time that they used. Pauses of 35% held p99 near 150 ms for 3 s.
With pauses of 20%, it took 12 s until all six were relieved, which argues for nodes that report their steal. A patch that held a whole group to be slow once one of its nodes had limped was no better in three pairs of runs,
and one of its runs stayed slow for 31 s, perhaps because a moved range must rest. The imitation makes few changes to the range map, so it never showed the forgiving, and the case for a memory still rests on the large run's logs.

**Sending on a common beat gained nothing by itself either.** An owner sent its appends, its clock calls and its confirmations of reads together every 2 ms, which stood for one exchange a round trip.
This was 48 nodes on loopback with TLS, 4,000 requests/s and data in memory. Something disturbed the second of the three runs, so the counts leave it out.

| for each request | packets | writes to peers | context switches | µs in three runs |
| --- | --- | --- | --- | --- |
| 48 owners | 13.0 | 8.8 | 29 | 1,432, 1,495, 1,482 |
| 48 owners, with everything on the beat | 11.9 | 8.0 | 31 | 1,399, 1,599, 1,536 |
| 2 owners | 11.3 | 8.2 | 14 | 1,028, 1,026, 1,017 |
| 2 owners, with appends on the beat | 9.9 | 7.0 | 14 | 914, 1,095, 1,002 |
| and clocks | 8.6 | 5.3 | 13 | 910, 1,074, 929 |
| and reads | 7.2 | 4.0 | 12 | 806, 1,047, 870 |

Few owners and the beat together save two fifths, where we had hoped for two thirds, and they add 1.5 ms to a read and 3 ms to a write. Packing alone saved only 4% in the second large run, so ten real machines should confirm this before it is believed.

**Splitting from a sealed log had failed earlier,** since every child replayed the whole log. The gap was 20 s with a long log. With a short one it was 2.7 to 5.6 s, against 2.0 to 3.9 without the change.

## Ten and thirty machines, before the seventh run

These ran the whole timetable with the large run's load on each machine: three nodes, one front-end and 750 requests/s, with TLS. The depots began [on few owners](sharing-packets.md). In both, no request failed, both checkers passed, and no range failed over without a fault.

**Ten machines gave a void run.** That was 4955afe5 with [the balancer's budget](budget-for-changes.md), and the load allowed to stay on four owners. The hosts took about a quarter of all the machines' time, and a third of the generator's. The gap was 1.2 s, p99 was 76 to 156 ms by phase, and the reference program's was 104 at two sick generators.

**Thirty machines failed nothing, but were void too,** since one generator of three lost 44% of its time. It had lost 9% under the reference program, and the two spares had been worse. This was 3a77ff65, at 22,500 requests/s. The reference program's p99 was 50 ms. The table leaves that generator out.

| from | p50 | p99 | p99.9 | the worst second's p99 | the gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 15 ms | 52 ms | 88 ms | 88 ms | 0.2 s | 1,080 µs | 9 | 0 |
| the hot depot | 15 | 57 | 123 | 131 | 0.5 | 1,061 | 31 | 0 |
| the stalled owner | 16 | 59 | 131 | 344 | 0.6 | 1,127 | 44 | 7 |
| the lost rack | 15 | 68 | 295 | 410 | 1.0 | 1,091 | 78 | 28 |

- **The cost has hardly fallen, and the aim of 500 µs is far off.** The load began on 11 owners, but by the timed part about 40 served over 100 requests/s each. Ranges that leave a strained machine are dealt out to many servers.
  A front-end with 960 requests/s and no range took 0.36 to 0.49 of a core, which is about 430 µs a request before any owner has seen it. A node with next to no work took 0.02 to 0.09, and ninety of those are about 200 µs a request. The profiles of both are flat.
  So 500 µs needs fewer front-ends and fewer nodes for this rate, and not only fewer owners.
- **The 162 changes would be about 1,000 on 200 machines,** if they grow with the cluster. Most were for strain, or gathered what strain had scattered.
- **Sick generators are now the likeliest reason not to pass.** Of the sixteen machines with nodes that lost under 10% in the first phase, one lost over 25% in a later one. Of the other seventeen, six did in some phase. So the large run should have about as many spares as generators, and may still be void.
- The surge here is 9,000 requests/s, and at full size it is 60,000. These runs say little about that.

The balancer was then changed to send a strained server's ranges to one other, and to gather more slowly. That had met only models, so the question for ten machines was whether it keeps the load gathered, and harms nothing.

**That run, of dacd5de5, was called a pass, and should not have been.** Its p99 was 43, 38, 53 and 43 ms by phase against the reference program's 65, its gap 1.2 s, and its generator sound. But the lost rack's one machine had been strained throughout, so it had no range and 32 MiB a node, and its loss tested nothing.
The judge now calls such a run void. Nor did the load stay gathered: it began on four owners, and 23 served over 100 requests/s in the first phase and 15 in the last. There were 70 changes, and a request cost 1,230 µs, with the checkers' work counted against only 7,500 requests/s.

## The seventh run

Thirty machines cannot show a surge of 60,000 requests/s, a leader with 600 nodes, or how the changes for strain grow with the cluster. So the question for 200 machines is whether judging whole machines, the balancer's budget and gathered load end the long gaps and the needless failovers of the sixth run, on the same layout and with encryption on.

This was 35aa7346 or its parent 2a37272b, which differ only in this file: the folder of programs was rebuilt by mistake while the machines were starting. There were 44 generators, of which the fittest 20 offered load. The 250 machines took 175 core-hours.

**It failed on the gap, and was void too, since 18 of the 20 generators were sick.** Both checkers passed, no answer was wrong, and no range failed over without a fault. At any time 10 to 31 machines were losing over 40% of their time, against 4 to 17 in the sixth run, and the median one lost 9 to 18%.
The reference program, which avoids no machine, had a p99 of 352 ms, against 50 on the fourth run's machines. So a limit of twice that was lax.

| from | p50, ms | p99 | p99 of the two sound generators | their gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 29 | 483 | 143 | 2.1 s | 1,060 µs | 134 | 0 |
| the hot depot | 34 | **1,475** | 393 | 3.8 | 1,102 | 167 | 0 |
| the stalled owner | 26 | 121 | 102 | 4.7 | 1,081 | 71 | 8 |
| the lost rack | 26 | 655 | 156 | **5.4** | 1,119 | 142 | 154 |

The first two columns are of the fourteen generators that kept up. All of those had a gap of 4.6 to 5.6 s. The gap of 4.7 s in the third row is the lost rack's, for requests that were due just before it.

| the aim | the sixth run | the seventh | |
| --- | --- | --- | --- |
| p99 within twice the reference program's | 295 to 1,180 ms | 121 to 1,475 | missed in the surge |
| a gap of 2 s | 6.8 s | 5.4 | missed |
| no failover without a fault | 3 | 0 | **met** |
| 300 changes | about 1,700 | 514 | missed |
| 500 µs a request | 1,170 | 1,097 | missed |

What it showed of the test:

1. **Six generators collapsed, and ran out of file descriptors.** A stall makes a generator open a TLS connection for each waiting request, up to the 75,000 that we allowed and had never tried. They then fell 45 to 100 s behind, and gave up 151,559 requests, nearly all at one. Two were in that state from the first second. In all, 98.2% of the rate was completed.
   They could not read their stolen time either, and reported it as hugely negative. A generator now keeps to half of its limit on files, and its share stays between 0 and 1. Neither change has met real machines.
2. **The cluster's stalls make generators sick, and the judge then excuses the cluster.** Only five were called sick for stolen time. Seven others began requests 0.3 to 0.8 s late for a few seconds, nearly always just after the surge or the loss of the rack, with 7,600 to 11,900 requests in flight, and probably while they made handshakes.
   The two that stayed sound are those that met the fewest stalls, so **the judge's table flatters the run,** and the column of fourteen is the one to believe. The run was void, and so did not mislead us into a pass, but no run can pass until a generator rides out a stall. It should open its connections beforehand, or pace them.
3. **Spares did not prevent theft.** Those five had been among the best twenty of 44 three minutes before.

What it showed of Strake:

- **The load did not stay gathered.** It began on 75 owners. From 214 to 251 served over 100 requests/s, and only 42 to 50 over 1,000. So the cost barely fell.
- **The longest gaps were one range of the hot depot's rows,** after the rack was lost. Most slow traces in the first phase waited for credit, at the nodes of a few machines.
- **The gap that held only row writes did not recur.** Two ranges logged that writes had waited for a flush, each for 1 to 2 s.
- **A crowd of uploads still starves some.** In the loading, 41 of 250 machines gave up an upload, against one of 221 in the fifth run. The lost nodes held a median of 2.1 GiB all the same.
- Repair ran for 26 s at 2.3 GB/s, or 9 MB/s for a node while it copied, with [three nodes to a tunnel](repair-rate.md#on-real-machines). The sound generators' p99 went from 104 to 131 ms.

**The next run** needs generators that survive a stall before anything else. A million requests/s and 2,000 nodes have not been examined, since this size has yet to pass.

### Its gaps and its changes

These are from the leader's log and the slowest traces. The log's times are placed by the faults, to within half a second.

| from | gap | what the leader's log shows |
| --- | --- | --- |
| 12 s | 2.1 s | A machine began to lose 46% of its time. Its owners' requests waited for credit for about a second before their ranges left, and it was called strained 0.4 s after that. |
| 15 s | about 2 s | The surge. Its three ranges were split within 1.5 s, into 20, 10 and 32 parts, where the sixth run took up to 6.5 s. None was moved whole. One part, of documents, kept downloads waiting for up to 6 s, until it was split again at 25 s. |
| 42 s | 3.8 s | The three nodes of one machine had queues and served far less than they had, and their ranges were moved within a second. Three hot parts on another machine were split again just then. [The traces later showed](gaps-at-full-size.md) that the third node kept its busiest range for a second longer. |
| 85 s | 5.4 s | **The lost rack's ranges piled up.** All had new owners within a second, but 154 of them went to only 29 servers. One got nine, seven of them parts of the surge. It kept requests waiting for credit until they had been moved off again, one or two at a time, over 4.6 s. |

The last is a fault of ours that small clusters hide. A successor is named when an owner becomes overdue, and a rack's thirty servers do that one after another. Each choice knew nothing of the earlier ones, and so took the same lightest server.
A range now counts against the server that stands by for it. `TestARangeCountsAgainstTheServerThatStandsByForIt` had four ranges choose one heir, and now four. That has not met real machines.

| the moves and splits of the 130 s | |
| --- | --- |
| off a strained machine | 211 |
| off an owner that limped, or served far less than it had | 89 |
| for a queue, or a pile of ranges | 98 |
| for a share | 49 |
| to gather the load | 39 |
| away from a hot key | 8 |
| splits | 17 |

There was no merge. **Three fifths of the changes fled slow machines, and each such machine had many ranges.** The run began with 300 ranges for the depots, but about 1,300 were in use by the end. Before the timed part the balancer had made 303 splits, and those for a queue alone made 1,540 parts, on whichever servers were free.
That also scattered the load, which gathering could not undo at one move in 3 s. So the next step for both the count and the cost is that a closed loop of loading clients should not have each range cut ten ways.

The cap of a fifth was always reached, since over a fifth of the machines lost a quarter of their time. A machine became strained 261 times, but those were only 73 machines, taking turns at the cap.

Of the moves that served through their commits, 216 took over 0.1 s from there or over 0.5 s in all. Their medians were 72 ms for the commit, and 77 ms for the open, which includes the stop. The splits' medians were 0.48 s to prepare, and a stop of 0.14 s to yield, 0.09 to commit and 0.06 to open.
So a split stopped its range for no less than a change did in the sixth run, though on worse machines.

## The eighth run

One machine cannot show what a tunnel, a stolen processor or a leader with 600 nodes costs. So the question for the seventh run's layout is where the time goes, in the filling, in a request and in the repair,
once the generators [ride out a stall](honest-load.md#a-stall-must-not-sicken-a-generator). It also shows whether counting a range against its standby ends the gap of 5.4 s after a rack is lost.

This was f3a961e8, and took 189 core-hours. **It broke no limit of the judge's, but was void,** since the hosts took 26 to 36% of four generators' time in some phase. Both checkers passed, no request failed, and no range failed over without a fault.
No generator collapsed, and none was late without having been robbed. The reference program's p99 was 279 ms, so the limit was lax again, and the surge met it with nothing to spare. With the robbed generators it would have failed, on p99 in two phases and on the gap.

| from | p50, ms | p99 | the gap | p99 of all twenty | their gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 25 | 129 | 2.2 s | 258 | 2.2 s | 1,072 µs | 32 | 0 |
| the hot depot | 25 | 557 | 2.8 | 590 | 2.8 | 1,073 | 211 | 0 |
| the stalled owner | 25 | 172 | 3.3 | 160 | 3.3 | 1,065 | 164 | 5 |
| the lost rack | 31 | 336 | **3.6** | 1,606 | 7.9 | 1,139 | 223 | 142 |

The gap in the third row is again the lost rack's. The aims of 2 s, 300 changes and 500 µs were all missed, with 3.6 s, 630 and 1,093. About 220 owners served over 100 requests/s. [Where the time went](where-the-time-goes.md) has an entry of its own.

## The ninth run

The changes since the eighth have met only models and small clusters: [credit that outlasts a pause](credit.md#pauses-that-pass), [crowds of uploads that leave stolen machines](crowds-of-uploads.md#ranges-that-stayed-on-stolen-machines),
[the balancer's answers to the gaps](gaps-at-full-size.md), and a cheaper path for requests. The question for the same layout is what they do to the gap, the slowest 1%, the changes and the cost.

This was f1ad83e1, and took 178 core-hours. **It failed, on a gap of 7.9 s and on the lost rack's p99, and was void too.** Both checkers passed, no request failed, and no range failed over without a fault.
Five generators lost over a quarter of their time, and are left out. A sixth began requests late for some seconds of the last phase, and is not. The reference program's p99 was 168 ms, so these machines were quieter than the eighth run's, and some of the gains below may be theirs.

| from | p50, ms | p99 | in the eighth run | the gap | p99 of all twenty | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 23 | 96 | 129 | 1.0 s | 5,112 | 999 µs | 49 | 0 |
| the hot depot | 25 | 246 | 557 | 3.3 | 5,898 | 994 | 105 | 0 |
| the stalled owner | 24 | 152 | 172 | 2.0 | 1,245 | 969 | 104 | 3 |
| the lost rack | 27 | **385** | 336 | **7.9** | 688 | 1,027 | 90 | 82 |

The column of all twenty is mostly one generator, which lost half of its time and fell 13 s behind. There were 348 changes, against 630, and a request cost 998 µs, against 1,093. About 165 owners served over 100 requests/s.
Before the loss of the rack, p99 passed 300 ms in 6 seconds of 85, and in the eighth run in 23. In the filling, 6 machines gave up an upload, against 25.

**The long gap came 20 s after the loss, as the repair began.** Every generator met it, for 5.5 s or more. This is from the leader's log and the machines' counters.

| at | |
| --- | --- |
| 53 s | A server's requests queued, and its nine ranges were moved away. Its host took under a tenth of its time. But its machine was three quarters busy at 9,000 packets a second, where others are at 17,000, so it seems simply to have had a slower processor. |
| 62 s | It was called healthy again, and was now empty. |
| 86 s | It got seven of the lost rack's ranges, and two more from a limping machine. It coped. Its machine had been three fifths busy even without them. |
| 105 s | The repair added 35 to 80 MB/s to another machine, whose owners served 3,100 requests/s. Round trips there rose to 0.4 s, and its ranges were moved. **Two hot ones went to that same server.** |
| 106 s | It replayed them in 0.9 and 1.7 s, and then served as few as 229 requests/s of over 2,000. |
| 108 to 112 s | Three light ranges were moved off it first. The two hot ones left only 5 and 6 s after they had been sent. |

So there are three faults, none of them mended. Placement goes by a server's own load and its machine's stolen time, and does not see that a machine is nearly out of processor time. A range that has just been moved is slow to move again, probably because it must rest. And three repairs on one machine can overload an owner there before their paces notice.

## Generators that are not robbed

The last two runs were void for their generators, and no host steals from our own machine. So the question for about thirty machines is what a generator's stolen share depends on: its load, its number of cores, or its host, and for how long a measurement of it holds.

Fourteen machines ran the reference program for seven generators of four cores and seven of eight, at four rates in turn, for 20 s each. That took 8 core-hours.

| requests/s at each generator | 3,000 | 1,000 | 5,000 | 3,000 again |
| --- | --- | --- | --- | --- |
| % stolen from five generators of four cores | 0 to 3 | 0 to 3 | 0 to 8 | 0 to 5 |
| from the other two | 6, 16 | 13, 9 | 2, 14 | 3, 12 |
| from five of eight cores | 0 to 1 | 0 to 1 | 1 to 3 | 0 to 2 |
| from the other two | 17, 46 | 8, 25 | 22, 21 | 20, 29 |

**It depends on the host.** We had meant to use more generators with less load each, or larger ones. But the two most robbed had eight cores and were under a fifth busy, and a fifth of the load spared them little. More generators would only be more chances for one to be robbed.
A machine kept its kind for the two minutes, so the cure is a better choice among more spares. The choice had rested on the step `reference` alone, three minutes before the load. It now adds a machine's worst 15 s in the filling, which ends just before the load, and in which the hosts are busiest. The judge is unchanged.

## The tenth run

The question for the ninth run's layout is whether placement that sees a busy machine ends its gap of 7.9 s, and whether the best 20 of 50 generators stay sound. One machine has neither slow hosts nor a repair that fills a tunnel.

This was 2e6825fb, and took 191 core-hours. **It failed, on the surge's p99, and was void too, since ten generators of the twenty were robbed.** Both checkers passed, no answer was wrong, and no range failed over without a fault. No request of the other ten generators failed.
The reference program's p99 was 360 ms, the worst yet. So the limit was lax, and the surge missed it all the same.

| from | p50, ms | p99 | the gap | p99 of all twenty | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 22 | 121 | 0.9 s | 2,884 | 964 µs | 55 | 0 |
| the hot depot | 29 | **1,114** | 5.0 | 7,078 | 1,025 | 221 | 0 |
| the stalled owner | 28 | 217 | 3.7 | 18,874 | 985 | 228 | 3 |
| the lost rack | 32 | 221 | 2.9 | 25,690 | 1,016 | 155 | 83 |

- **The ninth run's gap did not recur,** and the repair raised p99 from 115 to 213 ms.
- **The hot rows were split only 2.7 s into the surge,** against 0.9 s in the ninth run. The split was decided after 0.35 s, but its owner took 1.8 s to prepare and 0.5 s to yield. That range had 7,379 of the phase's 9,600 slowest traces, and its host took only a tenth of its time.
- There were 662 changes, and over 400 of them left strained machines.
- **The better choice of spares did not help.** One generator had lost 4% under the reference program and 1% in the filling, and then lost 54 to 66%. Half of the fifty had eight cores. Four of the ten of those that were chosen were robbed, and six of the ten with four cores.
  So the small cluster had misled us: within a large one, a host's state does not last for minutes.

## Generators whose processors never halt

The tenth run's generators lost up to five cores' time while they used two, and its idle spares lost little. So time seems to be stolen whenever a halted processor must be woken. The question for 29 machines is whether a machine that never halts loses less, and begins its requests sooner.

The reference program ran at 56,000 requests/s for 100 s. Every machine had a thread on each processor that only spins, in the class `SCHED_IDLE`, which yields to any other thread. Those threads ran in every other ten seconds. That took 6 core-hours.

| of fourteen generators | halting | spinning |
| --- | --- | --- |
| % stolen | 3 to 61 | 8 to 11, and 18 at the one that had lost 61 |
| how many lost over a quarter in their worst ten seconds | 10 | none, though that one lost 25% |
| p99 of their lateness, ms | 0.5 to 15 | 3.6 to 12 |
| the p99 that they measured, ms | 131 to 168 | 135 to 164 |

**Most of the theft is the wait to be woken.** A machine that spins loses much the same share on every host, probably because its host holds it to its allotted cores and counts its own work for it against those. That costs a generator on a quiet host about 8 ms of lateness at p99, and leaves the reference program's p99, and so the limit, as it was.
The fourteen storage machines went from between 1 and 34% to between 12 and 15%. **In a real run only the generators and the checker spin.** Strake is meant to ride through uneven machines, so evening those out would ease the test.

## The eleventh run

Two changes have met no real machines: an owner that stops at once for a split's flush, and a change that counts against its target from its start. The question is whether the final build then passes, with generators that never halt.
Only this many machines can also show the highest rate that they hold, so the survivors are then offered more.

This was b41838e9, the final build, and took 189 core-hours. There were 30 generators of six cores, of which 20 offered load. **It was void, and would have failed on the surge's p99.** Both checkers passed, no request failed, no answer was wrong, and no range failed over without a fault.
The storage machines' hosts took 6% of their time, against 14 to 18% in the three runs before, so some of the gains below are theirs.

| from | p50, ms | p99 | the median generator's p99 | the gap | p99 of all twenty | their gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 34 | 129 | 125 | 1.7 s | 156 | 2.1 s | 1,023 µs | 25 | 0 |
| the hot depot | 35 | **590** | 516 | 2.8 | 1,180 | 7.1 | 1,024 | 85 | 0 |
| the stalled owner | 33 | 229 | 104 | 3.0 | 287 | 3.3 | 1,002 | 55 | 5 |
| the lost rack | 37 | 172 | 125 | 2.6 | 184 | 2.6 | 1,024 | 49 | 60 |

It was void for two reasons.

1. **One generator was robbed all the same.** It lost 36% of its time in the surge, after 9% under the reference program. The other nineteen lost 11 to 18% in every phase, and began requests 10 to 18 ms late at p99. So spinning took the robbed generators from ten to one.
   It probably also added about 10 ms to the median, which the front-ends timed at 18 ms as before. The 29 machines had suggested 2.
2. **The judge had no figure for the reference program, by a fault of the test.** That program's nodes stop 2 s after their load. Some writes were still waiting then, probably behind one slow machine, so up to 57 of each generator's 150,000 requests failed, at 29 generators of the 30. The judge believes no generator with a failed request.
   Their p99 was 111 to 152 ms, with a median of 127. The limit would have been 254 ms, which three phases met and the surge did not. The nodes should stay until a roll call says that every generator has finished. That is not mended.

| the aim | the sixth run | the eleventh | |
| --- | --- | --- | --- |
| p99 within twice the reference program's | 295 to 1,180 ms | 129 to 590 | missed in the surge |
| a gap of 2 s | 6.8 s | 3.0 | missed |
| no failover without a fault | 3 | 0 | **met** |
| 300 changes | about 1,700 | 214 | **met,** on quiet hosts |
| 500 µs a request | 1,170 | 1,017 | missed |

**The surge's p99 is its first three seconds.** Its four first splits ended 0.8, 1.4, 2.0 and 2.2 s into it, and three of them took 0.7 to 0.9 s to prepare, against 1.8 in the tenth run. In those seconds about 75,000 requests took over 300 ms, and a phase of 30 s may have 45,000 over its limit.
Two fifths of the load wait while the hot ranges are split, so to pass, those ranges must be served again within about a second. Only the ninth run did that.

The longest gaps, in the stall, were at one generator whose attempts timed out at many front-ends while it lost only 12% of its time. We suspect its link, which the judge does not examine. Fourteen of the nineteen had no gap over 2.2 s.

## The highest rate

The 190 machines that were left were then offered more, with new data and no fault, by 28 generators. Each rate had a ramp of 10 s, a warm-up of 10 s and 20 s of timing. That took 63 core-hours. **Neither rate was held.**

| offered | completed | p50 | p99 | the gap | splits and moves | packets/s from the median machine | how busy it was |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000, in the calm above | 150,000 | 34 ms | 129 ms | 1.7 s | 25 | 10,100 | 55% |
| 225,000 | 203,000 | 2.4 s | 9.7 s | 24 s | 739 | 15,000 | 69% |
| 300,000 | 218,000 | 8.4 s | 17 s | 31 s | 667 | | |

No answer was wrong, and both checkers passed each time. At 300,000 the generators fell so far behind that they never sent 5% of the requests.

**So these machines saturate at 200,000 to 220,000 requests/s,** and the highest rate that they hold lies between 150,000 and that. Half of them were then between 69 and 74% busy, which is where a tunnel's one thread stops. A tenth had next to no work, probably since they were strained.
The figures are a lower bound. Every generator was at its limit of 10,000 requests in flight, and short of connections, so slow ranges held up others' requests. The ramp was also too quick for the balancer, which was still splitting.

**The leader's link filled too.** At 225,000 it sent 17,000 packets a second, and the lead changed twice, the first time because the leader found its own links slow. Three failovers followed with no fault, one of them because a split's commit was dropped. So under overload a change of leader can still stop a range.

## A million requests/s, and 2,000 nodes

Neither has been run. These are the eleventh run's costs, multiplied. A completed request cost the same at 203,000 a second as at 150,000, so we assume no saving from batches.

| | measured at 150,000/s | a million would take | on each of 600 machines |
| --- | --- | --- | --- |
| the nodes' processors | 1,017 µs a request | 1,020 cores | 1.7 cores |
| packets sent | 12 a request | 12 million a second | 20,000 a second |
| bytes sent | 22 KB a request | 22 GB/s | 37 MB/s |

- **Machines like these** carry 750 requests/s each and saturate at about 1,100, so it would take 1,330 of them. Their tunnels, with the interrupts, take half as much again as the nodes. With real network cards, 600 machines of four cores should have room.
- **One queue cannot be split.** The hot depot's busiest draws 2,600 requests/s now, and would draw 17,500. The busiest owners here served about 3,000, though one served 11,000 for a moment in the surge. That depot would need about seven times as many queues, or owners on quicker machines.
- **The surge would be harder,** since its ranges would need about 160 parts in place of 25, within the same second. That is the part that fails now.
- **The leader** used 1.1 cores, and sent 12,900 packets and 12.6 MB a second, for 600 nodes. In proportion, 2,000 need 3.8 cores and 43,000 packets. If the changes grow with the cluster, and each goes to every node, the packets could reach 140,000. A tunnel carries about 17,000, so the coordinators need real network cards, and eight cores.
  With 5,000 simulated nodes and 379,000 extents, the leader of 49a4516c used 1.86 cores at rest, and a standby took over in 0.77 to 0.99 s.
- **Open files** were 2,100 at the median node and 3,700 at most. In proportion that is 12,000, within the 65,536 that we advise.

## The twelfth run

The reference program's nodes now stay until every generator has finished. The question for the eleventh run's layout was whether a run is then valid, and where each tenth of a second of the surge goes before anything has been changed for it. One machine has neither 200 front-ends nor owners whose tunnels fill.

A rehearsal on loopback failed on the checkers' gaps, of up to 9.9 s, with eight nodes on two saturated cores. One on ten machines failed on the lost rack's p99, as a cluster does that loses a fifth of its ranges at once.
It also showed that a generator that spins on five processors of six loses 0 to 1% of its time, and one that spins on all loses 6%. So the large run's generators spun on five, and ran there.

This was 8ad316c6, and took 185 core-hours. **It failed and was void, since two generators fell seconds behind, and seven more began their requests late.** Both checkers passed, no request failed, no answer was wrong, and no range failed over without a fault.
The reference program was measured, with a p99 of 84 ms, and no generator lost over a quarter of its time.

| from | p50, ms | p99 | the gap | p99 with the two | their gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 18 | 72 | 1.0 s | 4,456 | 5.2 s | 897 µs | 15 | 0 |
| the hot depot | 20 | **221** | 2.5 | 3,867 | 4.6 | 893 | 50 | 0 |
| the stalled owner | 21 | 102 | 1.6 | 3,080 | 6.6 | 911 | 62 | 6 |
| the lost rack | 22 | 135 | 3.9 | 3,408 | 6.4 | 950 | 69 | 42 |

The first columns leave those two out, which the judge does not. Even so the surge would have failed. The median generator's p99 in its first five seconds was 901, 500, 246, 344 and 180 ms.

## Spinning threads held the generators up

The late generators used half of a core each, and lost under a tenth of their time. So the question for forty machines was whether the spinning threads were in their way. Each of those had been started in a session of its own. Linux then gives it a group with a full share of its processor, whatever its class.

Four generators offered 7,500 requests/s each, for 15 s at a time, and each tried every way of idling once. That took 16 core-hours.

| idle processors | p50, ms | p99 | the mean second's lateness at p99, ms | % stolen |
| --- | --- | --- | --- | --- |
| halt | 10.8 to 12.0 | 28 to 32 | 0.4 to 1.0 | 1 to 8 |
| poll in the kernel | 10.5 to 12.3 | 28 to 32 | 0.5 to 1.1 | 2 to 6 |
| run a thread in `SCHED_IDLE` | 11.0 to 12.5 | 29 to 32 | 3.6 to 16.8 | 2 to 3 |
| run such a thread in its own group, as in the twelfth run | **16 to 20** | **44 to 319** | 6.6 to 15.8 | 1 |

So the fault was ours, and it may also explain the 10 ms that spinning seemed to add in the eleventh run. Even within the group, a spinning thread makes a generator late, probably because its loops offer their cores to whatever is queued there.
We then had generators poll in the kernel on five processors of six, which needs no thread. These hosts were too quiet to show whether that keeps the theft down as well, and [it did not](#the-thirteenth-run).

## A cluster that never started

A split now [flushes nothing](shared-logs.md), an owner reports a surge at once, and fewer reads need their owner's confirmation. Only models had seen those with 200 front-ends. The questions were whether the run then passes, and whether 300,000 requests/s still fail ranges over with no fault.

**We wasted 265 core-hours.** The programs could not be copied to one machine of 232, so the cluster was never founded. We had queued the wait for the run and the return of the machines behind its launch, without reading how that went. Two further requests for as many machines were refused, and cost 57 core-hours each.

## 300 nodes

Half as many machines, at half the rate, could still show whether a shared log relieves a real surge, and what twice the load does. This was 8db87333 on 100 machines in twenty racks, with 6,000 depots, 75,000 requests/s and the best ten generators of thirteen. It took 80 core-hours.

**It passed.** The reference program's p99 was 27.6 ms, so the limit was 55, and no generator was sick. The hosts were quiet, and took 3 to 4% of the storage machines' time.

| from | p50, ms | p99 | the worst second's | the gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 11.0 | 36 | 40 | 0.1 s | 861 µs | 8 | 0 |
| the hot depot | 10.0 | 34 | 78 | 0.5 | 857 | 34 | 0 |
| the stalled owner | 9.7 | 35 | 55 | 1.0 | 844 | 30 | 2 |
| the lost rack | 10.2 | 47 | 639 | 0.9 | 887 | 33 | 27 |

A surge of 30,000 requests/s is much easier than one of 60,000, and no earlier build ran at this size. So this does not measure a gain.
The 95 survivors then served all of 150,000 requests/s for 20 s, with a p99 of 160 ms, a gap of 1.6 s, no failover and no wrong answer. One of their generators was late.

## The thirteenth run

This was the same build on the twelfth run's layout, and took 192 core-hours with the overload below. **It was void, since seven generators of twenty lost 25 to 43% of their time. The judge found no failure.** Both checkers passed, no request failed, no answer was wrong, and no range failed over without a fault.
The reference program's p99 was 86 ms, so the limit was 172. The hosts took 9 to 11% of the storage machines' time, against 5 to 6% in the twelfth run.

| from | p50, ms | p99 | the gap | p99 of all twenty | their gap | CPU a request | splits and moves | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the start | 16 | 59 | 0.3 s | 90 | 0.6 s | 925 µs | 10 | 0 |
| the hot depot | 18 | 96 | 2.7 | **377** | 4.6 | 947 | 72 | 0 |
| the stalled owner | 17 | 121 | **3.2** | 172 | 3.3 | 910 | 45 | 8 |
| the lost rack | 20 | 117 | **2.7** | 160 | 2.7 | 960 | 59 | 59 |

- **The surge is now one slow second.** The median generator's p99 in its first three was 442, 94 and 40 ms, against 901, 500 and 246. The four first splits served after 0.47, 0.71, 0.89 and 1.28 s. None took over 5 ms to prepare, and their yields took 34 to 150 ms. What is left is mostly the time until a split is decided.
- **Polling did not keep the theft down.** No generator of the twelfth run was robbed, and there threads spun. We guess that a host treats the kernel's polling as an offer to run something else. The hosts were also busier. The next run should try threads in `SCHED_IDLE` within the generator's own group, which cost up to 17 ms of lateness where 43 are allowed.
- **The test stopped two owners, one after the other.** The hot range failed over 0.9 s into the stall, and its next owner was found dead 1.3 s later. That machine had probably asked who owned the key too late, and heard its own node's name. This made the gap of 3.2 s, and that of 2.7 s just before it. The twelfth run stopped two as well. It errs against the cluster, and is not mended.
- **The lost rack's gap** was a request that tried two of its front-ends in a row. At the sound generators, only two requests took over 2.2 s there.
- Owners confirmed 38 to 51 reads in 1,000 requests, against 104 to 128, and a request took 11.9 packets, against 12.6.

**The 190 survivors were then offered 300,000 requests/s** for 20 s, by 26 generators, after a ramp and a warm-up of 10 s each. **No range failed over, the leader stayed, no request failed, and no answer was wrong.**
They completed 295,000 a second, where the eleventh run's machines completed 218,000, at 663 µs and 9.5 packets a request. But p99 was 2.4 s, **the gap was 13.9 s,** and there were 454 splits and moves. The slowest waited for credit at a few owners, which we did not trace further.

## What is left

- No run on 600 nodes has passed. A valid one needs twenty generators that keep their processors, and with all twenty counted the surge still missed its limit.
- The gap of 2 s is missed. The test should stop only one owner, and a client needs over a second to give up on each silent front-end. [The entry on the test](honest-load.md) says what else it lacks.
- At twice the load, requests wait for over 10 s.
- No rate between 150,000 and 300,000 was tried with this build, and no run had a machine for each node.
- The sixth run's gap of 6.8 s, which held only row writes, has no explanation, and has not recurred. By reading, a range that is paced earns no tokens while its flush waits for those of its server's other ranges, and a range with forty sorted runs takes no write until a compaction ends. Either would release all its writes at one instant.
  An owner now logs which of these holds a range's writes, once that has lasted 0.5 s.
- Under a crowd of large uploads, [half of the attempts are refused](crowds-of-uploads.md#why-half-of-the-attempts-are-refused). That was not counted again once uploads were admitted as wholes, and the filling took twice its limit both before and after. No machine gave an upload up in the last two runs.
- The first five large clusters and the small one took about 1,220 core-hours, those from the tenth run to the eleventh about 470, and the later ones 855.

# One measure of a node's health

**A node is judged by probes that its callers time beside their probes of its peers.** Four nodes probe each one all the time, and any caller
whose real request is late joins in. Each process avoids a late peer at once and alone. Ranges move only on the leader's verdict, which needs two racks.
[The architecture](../docs/design/failure-detection.md) has the rules.

## The problem

Heartbeats went from the node to the leader, on a quiet connection, so they showed little. An owner behind a firewall kept its ranges for good. One
that was cut off from the storage nodes was given ranges 36 times, since any open that succeeded ended its probation. A node that ran half of the time was never noticed.
Around the heartbeats had grown a probation, a notion of strain, a check for an isolated leader, a probe for refused connections, a check by which an owner
tried its own log, and two lists of penalties in the stream client. All of those are gone.

## What is timed

| option | why not, or why |
| --- | --- |
| real requests | They include the owner's queue and its wait for three replicas, so a hot or unlucky owner looks sick. An idle node has none. Not built. |
| every caller probes every peer | 600 nodes at the rate that finds 5% loss in 3 s would each send 24,000 probes a second. Not built. |
| a ring, and real requests as the trigger | **Chosen.** An idle node sends 16 probes a second, at any size of cluster. |

Probes go one at a time on the control lane. We reasoned, and did not measure, that on a busy connection the next packet repairs a loss at once and hides it.

## On real machines

Nine storage nodes of two cores in five racks, whose network is tunnelled and whose processors differ; `depots` at 4,000 requests/s through four front-ends, with the
fault on one of the five other nodes for 13 s. Each figure is the p99 from 3 s to 12 s after the fault, over the p99 of the 5 s before it. That was 19 to 30 ms.

| fault | 711b7a7, one run | b0b0a96, three runs | its gap in ms | gap at 711b7a7 |
| --- | --- | --- | --- | --- |
| runs 60 ms in every 120 | 2.8 | 1.02, 1.00, 1.46 | 270 to 401 | 90 |
| 60 ms added to what it sends | 6.5 | 0.87, 1.42, **2.18** | 385 to 475 | 193 |
| loses 5% of its packets | 7.1 | 0.89, 0.73, 1.05 | 201 to 233 | 377 |
| its link falls to 10 Mbit/s | 126 | 0.79, 1.38, 1.39 | 737 to 1,409 | 6,029 |
| paused | 0.8 | 1.21, 1.04, 0.88 | 508 to 573 | 1,868 |

No request was retried or failed at b0b0a96. The target of 1.5 was missed once in twelve. In that run the p99 had begun to rise a second before the fault, and stayed
up for 20 s after it ended; we did not find why. Relief has a price: taking a limping owner's ranges makes a gap, where the old build only stayed slow.

One more run, at 45ad121, gave 1.16, 0.92, 1.29 and 1.20 for the first four faults. A node that lost all it sent left a gap of 467 ms, a killed one 233, and one whose disk
fell to 60 operations a second 40. Each of those seven was named, and no other node.

## At 100,000 requests/s

Five nodes on one machine of 32 cores, at 0f83588, three runs each. The machine barely held this rate: in three of the six runs its processors also waited about 5 to 7% of the time for their host.

| fault | gap in ms (before the fault) | p99 from 3 s on, over that before |
| --- | --- | --- |
| the busiest owner stalls | 852 (35), 901 (26), 2,818 (37) | |
| it runs half of the time | 2,490 (26), 3,539 (35), 8,651 (9,175) | 1.08, 4.57; the third run was overloaded before the fault |

**The target of 750 ms is missed here**, and so is that for a limp. Detection takes about 350 ms, and replaying logs of 10 to 28 MB another 200 to 500. Every longer gap came
with refusals for overload: the heirs shed part of the backlog that they inherit, and refusals are paced, for up to 2 s. In the overloaded run a sound node was also ejected.
At 30,000 requests/s on a shared machine, with logs of up to 8 MB, nothing was refused.

## Wrong guesses

**The control lane was too well protected after all.** With each connection narrowed separately, as a switch with fair queueing does, probes stayed quick while
requests waited 64 s, and nothing was noticed. So a node whose callers are late is now given a test of 128 KiB each way on the bulk lane, beside a sound peer. That found it in 1.7 s. A node that
carries over half as much as the busiest one is not tested, since its link may simply be full.

**Subtracting each peer's backlog from its latency made outliers.** On four saturated cores it took the sound peers' times to zero, so that anything was four times that: in 25 s
there was one failover and three slow disks. Latencies are now compared as they are, and a backlog only excuses the accused. Silence is allowed 50 times the backlog, where 8 was too little. Four such runs since had no verdict at all.

**A paused process takes its pauses for a backlog.** It is therefore believed only while it uses all its processors, or its machine is never idle. Even so, one busy interval
after a failover excused a node that ran half of the time for the next 10 s, and it was cleared. Slowness is now excused only by the last interval or two, and only silence by the peak.

**10 ms is not a limp.** The first threshold was a mean of 10 ms and four times the peers'. A busy front-end takes 12 ms where an idle node takes 2, and in 150 s on real machines one was ejected five times.
A mean of 20 ms, or of 10 ms with pauses of 40, left one false ejection in eight minutes, while the data was being loaded at full speed.

**Ejecting one node made the next one limp.** With five nodes at 100,000 requests/s, the heirs of one ejected node were ejected 1.5 and 7.5 s later, and the p99 went to 3.7 s. No other rack is now charged for 10 s.

**Sound disks have slow syncs.** Ten minutes at saturation, with five nodes on one disk, had no failover but called a disk slow eleven times. That now takes 10 intervals of 12, and not 5.
Writers lose nothing by the wait, since they avoid a late replica by themselves. For the same reason their appends could not be the evidence: they stop at the first late one.

**A backlog does not explain every slow spell.** A second run of ten minutes at saturation called no disk slow, but ejected one sound node with its five ranges. Now nobody is
charged with slowness while most nodes have no processor to spare. A third run, at c50bf9b, had no verdict at all. The first had moved no range either, so one run shows little.
The faults above were measured before this rule.

**A saturated machine is not 90% busy.** Ten minutes at saturation later caused 23 failovers, where there had been none. The rule above had stopped applying: once idle threads were [fewer](capacity.md#any-number-of-processors-8a5c4bd),
a saturated machine was 78 to 86% busy, with twice as many threads ready to run as it had cores. Each false verdict was of a mean of 11 to 15 ms against the peers' 2, which is also what a node that runs half of the time shows.

| option | | |
| --- | --- | --- |
| call a machine full from 80% | Five nodes within the targets reach 78%, and 83 just after a failover. A full machine also lengthens the silence that is allowed, so the gaps would pay. | not built |
| go by the kernel's pressure, or its count of threads that are ready | Saturation had 45 to 55% and 60 to 80; 100,000 requests/s up to 35% and 50. Neither knows that a process is confined to some of the cores. | not built |
| ask that a pause be four times the longest that a typical peer has lately had | That was 13 to 48 ms at saturation, and 2 beside a real limp, so it tells them apart. But one hiccup of the whole cluster would hide a limp for 8 s. | dropped unrun |
| **believe only a lasting limp where three nodes have been suspected, and have recovered, within 10 s** | At saturation nearly every node takes its turn. It is the rule that silence already had, and costs a real limp 1.25 s more, only in such a cluster. | de9effd |

**A dial is not a delay.** At 240 nodes with TLS, routers that doubted a new owner all dialled it, and took their own handshakes for its silence. See 40c3cab.

**The busiest node was the last to be found out.** With its link cut to 10 Mbit/s by a relay, one run in two had missed the 3 s. A node that carries half as much as the busiest is not tested, and that went by
an average over a second, which the victim had to live down first. Its callers' doubts, and the judge's order to test, each also waited for a routine report. In virtual time the verdict took 3.4 to 3.7 s
(`TestTheBusiestNodeIsSoonFoundOutWhenItsLinkNarrows`). The last interval's traffic must now be high too, and a caller with doubts reports every interval: 1.9 to 2.2 s.
On five real processes at 40,000 requests/s the p99 from 3 s on was then 0.95, 0.82 and 1.10 times what it had been, with gaps of 1.7 to 1.9 s. But two runs before the change met the target too, at 1.25 and 1.13 with gaps of 2.1 and 1.6 s.
Their victims were not the nodes with most traffic.

## Not solved

- A link that fails between one front-end and one owner, or one rack and one owner, moves nothing. That front-end answers 503 for those ranges.
- Large clusters needed [rules of their own](probe-storms.md).
- A node that adds less than 20 ms, or pauses for less than 40, is left alone. So is one that limps while it is really overloaded.
- The rules for a range that is stuck on a live server, and the stream manager's second of doubt after a failed command, are still separate.

## A limp just after another fault

In [one check](checks-at-format-9.md), an owner whose processors were stolen was called limping only after 7 s, while a rack was down. For 10 s after any node is ejected or dies, a node in another rack must be slow in 10 intervals of 12, and not in 5.
An owner that is slow only part of the time may not reach that until the 10 s are over. The manager's virtual time shows it, with ten servers whose probes take 60 ms in some of the intervals. These are the seconds until the range left, in three runs each.

| slow in | with no other fault | a second after another server was killed | likewise, and it serves a sixth of its load |
| --- | --- | --- | --- |
| every interval | 1.3 to 1.6 | 2.6 to 2.8 | 1.1 to 1.4 |
| three quarters of them | 1.3 to 1.5 | 2.8 to 3.3 | 1.1 |
| half | 2.3 to 2.6 | **9.3** | 1.1 to 1.3 |

We left it. That patience is what keeps a dead node's heirs from being ejected in turn. The last column shows that an owner at which requests queue loses its ranges without any verdict, and a [starved machine](strained-machines.md) does too.
Neither of those rules applies while all nodes are on one machine, as they were in that check.

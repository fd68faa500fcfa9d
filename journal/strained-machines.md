# Judging whole machines, and remembering

**A machine whose host takes its processors, or one of whose nodes limps, gets no range or replica, loses its busy ranges and turns clients away, until it has been calm for a minute.**

## The problem

In [the sixth run on 600 nodes](full-size.md#600-nodes-the-sixth-time), 4 to 17 of the 200 machines were losing over 40% of their time at any moment. Probes found them: 36 of 37 verdicts of limping named one.
But the verdict covered one node of three, and its probation began at 5 s. A host takes little from an emptied machine, so the node then looked sound and empty, and 90 of 501 moves and failovers went to a machine that had limped within the minute.
The balancer also took their queues for load. Of its 38 splits for a queue, 34 cut a range that served under 700 requests/s.

## What is measured

| option | why, or why not |
| --- | --- |
| The kernel's count of stolen time | Used. It needs no comparison with peers, and no load of ours can fake it. |
| Stolen time as a share of the time that was wanted | It would stay high on an emptied machine, but an idle one's wake-ups count as stolen, and we have figures only for the share of all time. Not built. |
| The lateness of the monitor's timer | Used too, since some hosts do not report steal, and the lab's pauses do not show there. It counts only while the process has a tenth of a processor to spare, so neither a full machine nor a CPU quota counts. |
| A timer of its own for that | A timer every 250 ms sees only the end of the pauses that it falls into, which by arithmetic is a third of the lost time. So the monitor's timer fires every 25 ms, but only for a second after it has been late. |
| Each of the loops' lateness | The loops are also late for their own work, and a host stops all threads alike. Not built. |

The mean is over eight intervals of 250 ms, each counting for at most all of itself. So one stall of 30 s is an eighth, and strains nothing, whereas a loss of two thirds passes the quarter after a second.
A machine must also lose 15 points more than the median one. Otherwise containers that share a host, or a cloud that steals from all alike, would have a fifth of their nodes emptied for nothing.

A machine is the host in its nodes' addresses. The kernel's boot ID would join containers on one host, but it would also make one machine of the whole lab. Such containers report the same steal anyway.

## What follows from it

Strain is not a fifth state of a node. The states' numbers are ordered and are on the wire, and 0.8.0 must understand them. A strained machine's nodes are published as having a slow disk, for which every release already moves logs and reads away.
Calling them fail-slow, as the first spike did, would move their idle ranges too, and keep a large cluster degraded for ever.

The node's own probation stays, for restarts, silences and slow disks, and for clusters of under five machines. We had meant to replace it. But a minute for each restarted node would slow a rolling upgrade, and a cluster on one machine would have no memory at all.

- **A limp strains a machine only while none of its nodes is saturated.** A surge makes its owner limp too, and should cost the machine nothing once it has been split.
- **Only a measured loss overrides a range's rest.** If a limp did, a range that makes every owner limp would empty a fifth of the cluster, one machine after another.
- **Readiness has a cap of its own.** Two front-ends among ten machines could both be in the worst fifth, and a load balancer would then have nobody to send to.
- **The nodes keep the memory.** Each is told what is left of its machine's probation, and tells a new leader. Nothing is stored.
- **The list of standings is sent only when it has changed.** With 40 strained machines it has 120 entries, and went to each of 600 nodes at least once a second.

**A queue splits a range only if that is offered half of what some other server carries,** in bytes or in estimated processor time. Otherwise the range moves after 1.25 s, where it used to wait for 4. If it queues at the next server too, it is split after all, since its requests may simply be dear.

## Figures

In the manager's virtual time, with six machines of three nodes, a machine that loses half of its time has no busy range within 2 s. It gets none from six drains after a change of leader.

In the lab, one run each of `-scenarios calm -shape nodes=18,per-machine=3,workload=rows,bytes=1024 -faults steal:owner@0s`:

| | the hot range left after | the gap | the last p99 |
| --- | --- | --- | --- |
| before | 1.21 s | 0.66 s | 295 ms |
| after | 1.19 s | 0.70 s | 238 ms |

The machine was strained 1.1 s into the theft, just before its nodes were found limping. So for a theft this heavy the measurement gains no time. The p99 did not recover in either run, since the lab's generator does not heed `/readyz`, as that of `test/fleet` does, and sent a sixth of its requests through that machine.

Five later runs of that shape, on a host with three times as many runnable threads as cores, had gaps of 5.64, 1.34, 0.69, 0.56 and 0.80 s. **The first is unexplained.** From 3 s after the theft began, the range's new owner took no write for about 5 s, and a split that its queue had caused failed on a slow flush.
Other ranges' median rose to 0.5 s meanwhile, and a commit of the coordinators, which were not stolen from, took 0.42 s. So we suspect the one disk that all the nodes shared. A probe of that disk in the other four runs saw no sync of over 0.25 s.

## On ten real machines

One run of the whole timetable, at 7,500 requests/s, met hosts that took a quarter of the time of half the machines, so it was void. It had no needless failover, a gap of 1.2 s and 69 changes, of which 14 were the faults' failovers.

It showed a flaw at the cap. A machine that had lost 41% gave up its place to one that lost 64%. Being empty, it then got six of that one's ranges and all nine of a stalled owner's, and 47 s later the two changed places again.
A machine that is on probation but beyond the cap now counts as busier by twice its worst recent loss, so it is the last choice.

Two more changes are from reasoning. A silence on such a machine must last half a second longer to be believed, since a host's pauses can pass 300 ms and its idle ranges would fail over.
And a starved owner that does not answer the order to get ready within a second has its range stopped, as any slow owner does, where it would have been asked again for ever.

## At the cap, on 200 machines

In [the seventh large run](full-size.md#the-seventh-run), 248 of the 261 times that a machine became strained it had been so before. Half of the 211 moves for strain left such a machine, so it had been given ranges while it was beyond the cap.
So had 92 of the 162 failovers' heirs been strained, and all 36 servers that piles were spread to. The penalty of twice its loss halved in 30 s and never passed the 1.1 shares that bringing in an empty server costs, and neither gathering nor a pile heeded it.

A machine now counts as losing a quarter for all of its probation, and five times that while servers can be spared, in every choice of an owner. Machines still take turns at the cap, but should have no busy range to lose.
We did not raise the cap. The machines were half busy, and emptying 80 of 200 would have left the rest at over 80%.

## Changed tests

`TestASlowServerLosesItsRangesAndGetsNoneBack` wanted a recovered server to have a range again within a minute. It now wants none for 59 s, and one within 10 s more.

# Where a failover's time went, and the backlog after it

**Successors replay the log of an owner that is overdue, before it is given up. Routers send a new owner the requests that waited for it in parts, the oldest first. A busy process keeps
touched memory ready for the requests that pile up.** There is still no standby that follows a log all the time.

## The problem

At 100,000 requests/s on five nodes, a stalled owner left a gap of 0.6 to 2.8 s against a target of 750 ms, and we blamed the shedding that came with the long ones.
[A cure for that](admission.md#a-backlog-after-a-failover-tried-and-not-kept) had shown no gain.

So we looked closer. A patched generator counted answers in steps of 20 ms, beside the nodes' logs and `perf` on the whole machine. Each run harmed three or four nodes in turn, and gave
them their ranges back in between. All figures are of single faults in such runs, on a 32-core virtual machine with 3,000 depots. *Late* counts the requests that missed their latency target. A minute at this rate
may have 60,000, if they are spread evenly over the kinds of request.

| a stalled owner | last range served, ms | gap, ms | late |
| --- | --- | --- | --- |
| 5081443 | 435 | 770 | 190,000 |
| with fewer commits (71c9540), at 90,000/s | 480 | 3,211 | 156,000 |
| and memory kept ready (44ce415, 72c8a38) | 553, 605 | 688, 2,228 | 36,000, 78,000 |
| and successors that stand by (32aedea) | 394, 427 | 2,032, 655 | 39,000, 88,000 |
| the same, later, when the machine was quicker | | 606 | 24,000 |
| and the backlog sent in parts (19f59de), in turn with that | | 475, 426 | 15,000, 8,000 |

Only the last two lines are of one run. The machine's closed loop did 173,000 requests/s in that one, and 107,000 to 128,000 in the three before. All were without [the later rule for shedding](admission.md#refusals-as-work-and-what-else-was-tried-on-a-quiet-machine).

## The generator froze first

The ranges were served long before the gap ended, and *all* answers stopped for 200 to 400 ms, starting 40 ms after the fault. The machine was two thirds idle meanwhile. Each request that waits takes the generator
a goroutine, a connection and buffers. It needed that memory faster than the virtual machine could supply it, and Go waits for a page with its locks held. On waking it sent 12,000 requests at once, on
new connections, and those were what the nodes shed.

A heap that has grown by 192 MiB now has touched memory kept beyond it: up to 256 MiB in a node, and 1 GiB in the generator. **Most of that gain is the generator's, so it is a better measurement and not a better
store.** Nodes had been faulting in the same way, on nearly two cores, while they drained the backlog. We did not time the two apart.

## Standing by

Finding that an owner has stopped takes 350 ms, and only then did the replay begin: 4 ms for each MB, and up to 200 ms beside the backlog.

| option | |
| --- | --- |
| a successor that follows each log all the time | Not built. It doubles the memtables, and the work of filling them, for ever. |
| shorter logs | [Tried before](quick-takeover.md#reading-the-log): 60% more checkpoints. |
| a replay on several processors | Not built. Applying is half of the work and has one writer, so it needs a memtable for each part. |
| give an owner up sooner | Not tried. The 300 ms are what a lost packet and a busy host can explain. |
| **replay during the wait** | Chosen. |

Callers in two racks report a node as *overdue* after a third of that wait. The partition manager then picks its ranges' successors, which read the checkpoint and the acknowledged part of the log. They fence nothing, and nothing is
recorded, so the protocol is as it was. The takeover builds on that work only if the root is the same and it would itself have read as far, and otherwise starts again. A false alarm costs one replay and 4 s of its memory.
A log of 35 MB was then served 36 ms after the verdict.

It helps a killed owner little, since that is mostly found in 20 to 30 ms. Once it took 103, and the replay was then what remained.

## The backlog

With the ranges served sooner, the gap hardly fell. Some 9,000 requests had waited, and all were sent at once to owners with cold caches. For 100 to 150 ms the cluster answered 20,000 to 45,000 requests a second, and 95% of *every* range's requests
were late, each making its client dial another connection. We think that admission let them all in, since a command that waits for a block holds nothing, and that they then met in Go's run queue.

A router now keeps only a part of a range's backlog under way. New requests go past it.

| under way, for each router and range | gap, ms | late | the rest of the traffic |
| --- | --- | --- | --- |
| all | 606 | 24,000 | late for 250 ms |
| a sixteenth, and at least 32 | 475, 426 | 15,000, 8,000 | up to half late, for 60 to 140 ms |
| a sixty-fourth, and at least 8 | 434 | 10,000 | hardly touched, but the backlog lasted 300 ms |

We took the middle of the last two, a thirty-second. With at least 16, a backlog of 56 took four round trips and failed a simulated failover's limit, so it is at least 32, which was not timed again. A fixed window would make the drain as many round trips as the backlog is long, which is too slow on a distant network. Since the oldest go first, the gap is little more than the outage.

## Smaller waits

- **Commits.** A takeover waited for etcd both before and after its fences, and its new log was allocated only after the lease and the seals. Fences now go out while the epoch is committed, and the log is allocated while the lease runs out.
  The model has that step.
- **A move** committed its seals, sometimes in two parts, and then fenced an empty blob extent that had been left open. The owner now hands its last commit to the partition manager, which makes it together with the assignment.
- **A limping owner lengthened its own lease**, since its calls were slow: its successors waited 270 ms for one that ran half of the time, and 450 for one that lost packets. A first cure went by the mean in place of the outliers (108aafc), which mended
  only the first. A lease now grows for slowness that has lasted 2 to 4 s, by when a limp has been found.
- **One append in doubt put all later ones in doubt.** An extent that the log had left never heard that its last append was acknowledged. One takeover appended 10,946 records again for that.
- **A drain** made four moves at once, and their urgent flushes slowed each other's handovers: gaps of 160 and 72 ms. One at a time (12dfcc3) gave 50 and 57, in another run at 95,000/s, and the drain took 1 s in place of 0.4.
- **A move that a limping owner was preparing** kept its range there for 20 s.

## Repair

On a disk where any step doubles a sync, [the scheduler](disk-scheduler.md) left repair 5% of the disk. That bought no better p99, since far fewer steps already meet the slowest hundredth of the syncs. In virtual time:

| repair rests for at most | a disk of 100 MB/s: share, p99 of syncs | one of 500 MB/s that ten nodes share |
| --- | --- | --- |
| no limit | 5%, 2.8 ms | 32%, 1.2 ms |
| three times its work | 18%, 1.7 | 72%, 2.7 |
| seven times | 9%, 1.7 | 53%, 1.6 |
| what keeps it to 20 MiB/s, or three times its work if that is longer | 18%, 2.7 | 35%, 2.7 |
| **the same, varied at random by half** | 18%, 3.0 | 38%, 1.4 |

With equal rests, the nodes that shared a disk all came back together.

## Not solved

- A link that is narrowed for each connection apart is found only after 2.5 s, by tests of bandwidth. By then every client of the generator is waiting for that node.
- A successor's block cache is cold. That cost about three cores for half a second.
- A move still waits for two commits and an allocation, one after the other. We built an allocation that went out together with the takeover, and dropped it unmeasured: it could not know which nodes were silent, and waited 300 ms for one.

# A surge in the lab: where its parts go, and what else it disturbs

**A surge's parts and their logs go to nodes that do nothing else, and routers have connected there beforehand. A split makes no handshake, probe or read that it can do without.**

## The problem

With [credit](credit.md) and [three states](three-states.md) a surge no longer stopped its range. But on 40 nodes other ranges' p99 rose 6 to 67 times, where the target is 2, and two shapes of nine had gaps of up to 20 s and failovers with no fault.
Goodput at ten times the capacity was 74%. Nothing had been run on 200 nodes, and there the three failures together failed three times of three: five seconds into the surge, no coordinator could be reached.

A temporary build logged every call, dial and routed command, with its peer and its time. Beside the lab's logs of links and processors, that showed which requests were slow and where.
**Other ranges hardly suffered while the owner was saturated. They suffered in the second after the split.**

## What was found

Each figure is from one run. Most changes were measured together, so the table gives what each one removes.

| seen | cause | change |
| --- | --- | --- |
| Seven parts at 200 requests/s kept their nodes at 22 to 25% of a core, of a quota of 25. | Parts went to neighbours in the ring, so each node had three parts' appends. On 200 nodes those were the front-ends too. | Placement counts a log's replicas, other owners and front-ends. |
| 511 dials in 4 s, of which 330 were tests of the bulk lane and 113 were requests for the map. | Each router whose request waited for 0.5 s dialled twice. | Only lanes in use are tested, and the map is asked for on the data lane. |
| 359 dials at the split of small blobs. | Those use the bulk lane. | Routers connect ahead on it while clients use it. |
| The parts read 5.7 MB for 0.3 MB of rows. | They read their siblings' blocks on speculation, and hedged reads that waited for a handshake. | Neither is done. They read about 2.3 MB. |
| 7,000 probes a second on 200 nodes. | Many probes were late at once, so nearly every node looked closely. | Probes are spaced by the number of nodes that are late. The peak is under 4,000. |
| A part stalled for 5 s, on a link that was a third used. | Its flush sent 4 KB at a time, and its writes got a quarter of that pace. Being called limping, it also sent its own replica elsewhere. | A flush that requests wait for may add 15 ms and not 5. A writer keeps its own replica. |
| p99 stayed at 37 ms, from 13. | An owner at its CPU quota kept up by batching, and reported idle processors. So twelve parts went to four such nodes. | The quota counts. By itself that brought p99 to 14 ms. |
| Some parts drew three times the mean. | Half of the samples were from before the surge. | Those are left out, and a lopsided part is split again. |
| A saturated cluster of 12 nodes made 61 merges, 39 splits and 17 moves in 15 s. | Shares differed by chance. | A full cluster is left alone. Goodput on 40 nodes went from 65 to 99% once the quota showed it to be full. |

A split for a surge is also no longer interrupted because its owner is called limping.

**The failure on 200 nodes was mostly the lab's.** With the kernel's automatic grouping, the switch and all the generators together weighed as much with the scheduler as one node. A storm of probes and handshakes then starved the switch.
The storage nodes now give way to it, and a busy host still voids the run.

## On real machines

A run of 600 nodes on 100 machines showed three more faults. These fixes were tested in models and unit tests.

- A part that had just moved kept its requests waiting for 21 s. All its clients were waiting, so it was offered no more than it served, which was the condition for a second split. Any backlog that lasts is now relieved.
- Round trips there jitter from 2 to 50 ms. With such jitter, credit's model kept requests for over a second on 8 of 40 shapes, at 0.6 of the link's capacity. Now that the budget tolerates the jitter that it measures, 2 do.
- A split's release timed out. The logs do not show why. A range now stops only once its flush's own pace says that it will end in time, and not by what its link once carried.

## Wrong guesses, and what failed

- **That other ranges waited for replicas on the saturated owner.** Hedges already hid that. Only an import's batches delay the ranges that share a node with its log.
- **A real-time priority for the switch.** Its one run stood still twice, for up to a second.
- **Splitting every lopsided part again.** It kept changing ranges that were under a third of their owners' capacity. It now takes 0.45 of that, and a quarter of the servers to spare.
- **That goodput fell because flushes paced the writes.** On ten nodes a quarter of the processor time went to TLS handshakes, as 4,096 clients kept reconnecting. Clusters that small were not run again.

## Results

These are single runs of 20 s, at three times an owner's load. Figures in bold miss a must, and a dash means that p99 was not back at the end. Seeds 1 to 12 ran three at a time on 32 cores, and the rest alone on 16.

    make lab FLAGS='-scenarios surge -shapes 20 -shape nodes=40,load=3'

| seed | link, MB/s | data | gap, s | p99 back, s | other ranges' p99, times |
| --- | --- | --- | --- | --- | --- |
| 1 | 6.0 | blobs of 6.9 KB | 0.67 | **-** | 1.54 |
| 2 | 6.2 | messages of 1.3 KB | 0.43 | 9 | 1.40 |
| 3 | 5.3 | rows of 5.9 KB | 0.95 | 2 | 1.47 |
| 4 | 6.8 | rows of 0.6 KB | 0.20 | 1 | 0.98 |
| 5 | 5.6 | messages of 4.3 KB | 1.38 | 4 | 1.61 |
| 6 | 5.2 | blobs of 1.1 KB | 0.56 | 2 | 1.43 |
| 7 | 9.4 | rows of 1.6 KB | 0.29 | **-** | 1.28 |
| 8 | 5.4 | rows of 2.5 KB | 0.72 | 1 | 0.89 |
| 9 | 4.9 | rows of 12 KB | 2.62 | 5 | 1.95 |
| 10 | 3.3 | messages of 2.2 KB | 1.84 | 3 | **2.12** |
| 11 | 4.0 | rows of 1.0 KB | 0.61 | 2 | 1.27 |
| 12 | 3.3 | messages of 3.0 KB | 1.64 | 6 | **2.55** |
| 13 | 4.3 | blobs of 10 KB | 0.79 | **14** | **2.07** |
| 14 | 3.1 | messages of 11 KB | **5.64** | **15** | **4.10** |
| 15 | 6.4 | messages of 1.4 KB | 0.80 | 3 | 1.10 |
| 16 | 3.8 | blobs of 1.4 KB | 0.74 | 2 | 0.72 |
| 17 | 4.2 | rows of 11 KB | 2.29 | 5 | **2.82** |
| 18 | 3.7 | messages of 1.5 KB | 1.02 | 2 | 0.75 |
| 19 | 10.7 | rows of 1.5 KB | 0.25 | 2 | 0.74 |
| 20 | 3.6 | messages of 13 KB | 2.95 | 7 | **3.24** |

None had a failover. Seeds 1 to 6, 11 to 15 and 17 had been run while the changes were made. Seed 14's other runs, on builds near this one, had gaps of 3.8, 4.0 and 6.8 s.
Seed 7's p99 was back after 3 s, and rose again in the last three.

**Imports** on three new shapes of 40 nodes all missed a must. The logs were not kept, so the cause of the failover is unknown.

| seed | gap, s | p99 back, s | other ranges' p99, times | failovers |
| --- | --- | --- | --- | --- |
| 21 | 1.97 | **11** | **16** | 0 |
| 22 | **5.64** | **13** | **12** | **1** |
| 23 | 1.21 | 9 | **9.1** | 0 |

**Goodput** at ten times the capacity was 99% of 19,700 requests/s, on 40 nodes with seed 11. No other shape was run.

**On 200 nodes,** on earlier builds, seed 17's surge had a gap of 2.2 s, its p99 was back in 3 s, and that of other ranges rose 1.4 times. Seed 13's import had 1.3 s, 6 s and 6.1 times.
On 40 nodes that import had 0.9 s, 7 s and 5.7 times. Both runs of `wander` were void; one ended with 31 ranges, and the other had two failovers.

**The three failures together on 200 nodes** had gaps of 5.2, 4.7, 4.1, 5.8 and 4.1 s with seeds 11 to 15, on three successive builds. Clients wait 4 s for a front-end that is gone. Only the stalled owner's range failed over.
The last two had the checker, which found nothing wrong in about 8,000 attempts each. The first of those did not pass, since a check had nothing to examine. That was probably the one of write-once blobs, which is now left out.

## What is left

- **Large items on narrow links.** Such an owner has served only some dozens of a surge's requests when its range is cut twenty ways. The generator also begins by writing its keys in order. So the last parts are lopsided, and each further split disturbs other ranges again.
  The keys of the requests that wait during the last flush would be a better sample.
- **The parts' first reads** fill the links of the two nodes that hold the last tables, for about a second.
- **An import raises other ranges' p99 6 to 16 times.** A batch of 260 KB crosses four links, each in one burst, and small packets wait behind it for 60 to 200 ms.
  A trial paced every socket, the clients' too, at a fixed 1.5 MB/s. Seed 21 then had 1.31 s, 8 s and 4.9 times, and its import took 8.6 s and not 10.3. A real design must first find the link's rate.
- **An owner whose link narrows during its split** keeps its range until it is found dead. On 12 nodes with seed 26 and twice an owner's load, that took 4.2 s, and the gap was 11.3 s.

## Needless second splits

A part that kept up was split again in 3% of the runs of `TestAHotPrefixThatKeepsMovingLeavesABoundedNumberOfRanges`, because the idle parts of earlier surges counted in its split's mean.
Without those it was 1%, each time a part of 1.8 times the mean. Such a part now needs twice the mean.

## Two more attempts at the import

Each was run once, on a smaller cluster than the target's and with no control on that shape. Neither is in the program. Commit 06a754cb has the pacing, and 5e6e47ce removes it.

| attempt | shape | gap, s | other ranges' p99, times |
| --- | --- | --- | --- |
| None | seed 22, 40 nodes | 2.62 | 20 |
| Every receive window clamped to 18 KB | seed 22, 24 nodes | 1.67 | 22 |
| Writes of 64 KB or more paced at a share of the link's rate, as measured from `TCP_INFO`, and the split cut again from later samples | seed 23, 32 nodes | 0.87 | 11 |

The guess was that the links' queues were the whole cause. The clamp did cut their longest sampled waits from 250 ms to 90, yet other ranges were as slow. The traces of the first two runs show three more causes:

- Small calls wait behind a batch's append on the same connection, which takes 200 to 700 ms.
- Other ranges' logs move away from replicas that seem slow, to nodes that are as busy with the import.
- Once the free servers are used up, second splits put parts on the owners of other ranges.

So large appends probably need a connection of their own, and an import needs a bound on the nodes that it may use. Seed 22's failover did not recur, and its cause is still unknown.

Front-ends that start together also look for unfinished changes together, every 15 s. On 40 nodes that is 240 requests at one range within a second. Its effect on the figures was not measured.

## New shapes at c7811036

These are single runs on 40 nodes at three times an owner's load, unless a row says otherwise. None was void, and none had a failover or a failed request.

    make lab FLAGS='-scenarios surge -seed 101 -shapes 20 -shape nodes=40,load=3'

| seed | gap, s | p99 back, s | other ranges' p99, times |
| --- | --- | --- | --- |
| 101 | 1.31 | **-** | **2.33** |
| 102 | 0.44 | **-** | **3.66** |
| 103 | 1.34 | **14** | 1.58 |
| 104 | 1.34 | 2 | 1.19 |
| 105 | 0.67 | **15** | 1.57 |
| 106 | 1.05 | **-** | **2.72** |
| 107 | 1.64 | **16** | **4.38** |
| 108 | 0.29 | **15** | 1.17 |
| 109 | 1.28 | **14** | 1.40 |
| 110 | 0.90 | 7 | 1.78 |
| 111 | 1.05 | 2 | 1.47 |
| 112 | 0.69 | 10 | 1.29 |
| 113 | 0.80 | **-** | **3.78** |
| 114 | 0.45 | **-** | **3.39** |
| 115 | 1.54 | **16** | **2.19** |
| 116 | 0.24 | **15** | **2.14** |
| 117 | 0.29 | **16** | **3.28** |
| 118 | 0.69 | **16** | 1.84 |
| 119 | 0.77 | **-** | **2.35** |
| 120 | 0.40 | **-** | **2.97** |
| 134, 200 nodes | 1.21 | **-** | **2.40** |
| 22, import | 2.10 | **12** | **21.9** |
| 121, import | 2.29 | **11** | **9.67** |
| 122, import | 0.47 | 3 | 0.57 |
| 123, import | 2.10 | 10 | **12.5** |

Every gap meets its must. But p99 was back in time in only 4 of the 20 surges, and other ranges stayed within twice theirs in 9. The earlier twenty had 16 and 14.
The cause is not established. Four or five labs overlapped on 32 cores, which were up to 67% busy, and even the calm p99 ranged from 17 to 72 ms. The surge on 200 nodes ran alone, but its processors waited 138 s in all for their host. So a regression is neither shown nor excluded.

These ran alone, once each:

- **The three failures together** passed on 200 nodes with seed 131. The gap was 4.06 s, and the checker found nothing wrong in 7,879 attempts. Other ranges' p99 rose 18 times, mostly after the rack was lost.
- **Goodput** at ten times the capacity was 94% of 6,246 requests/s, with seed 132 and no failover.
- **A surge that moved ten times** in 30 s left 89 ranges on 40 nodes, with seed 133 and no failover.

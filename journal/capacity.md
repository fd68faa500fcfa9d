# Using only as many servers as the load needs

**Decision.** The balancer divides the load among as many servers as it takes to fill each to a quarter of what it can carry, but at least
ten, and never into shares of under 500 requests/s. Shares are in proportion to measured capacity. A node on a
crowded machine runs on no more processors than it needs. There are no relays. **This does not reach the goal**: at 60,000 requests/s a request on 60 nodes costs
twice what it does on three, where 1.5 times was wanted, and that cluster misses the latency targets.

## Where the cost of many nodes goes

`depots` on one virtual machine of 8 cores, at 8,000 requests/s, with the balancer as it was. One run each.

| nodes | CPU µs a request | packets | switches of thread | ranges |
| --- | --- | --- | --- | --- |
| 3 | 498 | 5.2 | 14 | 38 |
| 30 | 734 | 8.9 | 23 | 349 |
| 60, which could not keep up | 685 | 10.6 | 11 | 560 |

At 300 requests/s a node, about the main job's rate on 600 nodes, a request took 1,100 to 1,400 µs and 50 switches of thread. In a profile of that, over a quarter
was Go waking threads that found nothing to do, a sixth was sending, a seventh was the journals, and 7% was Go's monitor thread. The commands
themselves were 5%. So what grows is the number of times that something has to wake up, and the cure is to have requests meet.

## The balancer

Shares used to be the load divided by all the servers. The floor under a share is now the lesser of a tenth of the load and a quarter of
a server's capacity, and a server that is not in use is brought in only when the others are full. The servers are taken in the order in which
logs choose their replicas, so neighbours among the owners share those.

**Capacity** is the load that a server has, plus half a unit for each processor that it could have used and did not. The guess of a half matters
only for an idle server: a saturated one is rated at what it is seen to do, whether its processors are slow, stolen or shared. We did not build a
timed piece of reference work, which would not see a neighbour that takes the machine.

We had missed one case until a test showed it. When all the nodes share one saturated machine none has idle processors, so the one with the most load
looks the quickest, and keeps it. Servers with one host name are therefore given the mean of their ratings.

| by turns, against 711b7a7, three runs each | before | after |
| --- | --- | --- |
| 30 nodes on 8 cores at 7,000/s: CPU µs a request | 787, 816, 746 | 635, 696, 651 |
| p99, ms | 8.7, 6.8, 3.9 | 5.2, 7.2, 6.0 |
| ranges, and servers in use | 126 to 145, on 30 | 76 to 79, on 11 to 13 |
| 3 nodes on the same at 25,000/s: CPU µs | 123, 126, 124 | 140, 142, 134 |
| 8 machines of 2 cores, one with three busy loops beside it, closed loop: requests/s | 14,200, 18,000, 15,200 | 18,500, 17,900, 16,800 |
| the ranges on that one | 13, 15, 15 | 3, 5, 6 |

"After" has every other change up to c92243c too, such as deadlines and admission control, which is why three nodes became dearer. In one run of the last
rows the slow server was also judged to limp, and lost its ranges for a while.

**What it costs.** One failure now stops a tenth of the traffic on any cluster whose load ten servers can carry, where on 60 it stopped a sixtieth.
The caches of the other fifty go unused, unless the data is large enough to be split for its size. And the owners are now much busier than their peers, which
[health](health.md) took for sickness: see [dialling](dialling.md). Nothing gathers ranges again when the load falls, except merges.

## Cheaper wake-ups

| option | gain | cost | kept |
| --- | --- | --- | --- |
| One processor whenever a node uses under a third of one (2f40423) | 2 to 20% of the CPU, typically 8, in nine pairs at 100 to 400 requests/s a node | p99 rose in seven of them, for instance from 3.8 to 6.1 and 9.2 ms | no |
| The same, only while the machine is over 60% busy | see below | the same, where there is least to lose | **yes** |
| The sender writes a small frame itself, and wakes no writer (e00c38a) | 2% on average over eight pairs, and nothing in two | a second way to write | no |
| No second look by a timer in a quiet poller | none beyond the noise | | no |
| No yield before a write | none | | no |
| Batching from 1,000 events a second, every 800 µs | 329 µs on 60 nodes, in one run | every request waits longer | no |

The last three were switches in a throwaway build. We had expected direct writes to save a tenth. A request wakes seven goroutines, and a thread
that has been woken for one spins long enough to be there for the next, so removing two of them changes little. Only having no thread to wake does.

## On 32 cores

`depots` with documents of 4 KiB, timed for 7 s, one run each, in one sitting. The host took 7 to 8% of the time in the runs of 60 nodes at the full rate, and under 1% in that of three.
Here every quiet node kept to one processor, crowded or not.

| nodes | offered | served | CPU µs | packets | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3 | 60,000 | 60,000 | 174 | 3.1 | 6.4 |
| 60 | 60,000 | 59,600 | 345 | 5.7 | 156 |
| 60, always on two processors | 60,000 | 46,700 | 453 | 6.6 | 3,342 |
| 60 | 30,000 | 30,000 | 596 | 5.8 | 10.2 |
| 10, the first run on a cold machine | 150,000 | 111,500 | 183 | 4.0 | 4,129 |

Fifty minutes of others' changes earlier, the ten nodes had served 140,400 at 146 µs. We did not find out whether the code or the machine made the difference.
In that sitting 60 nodes that all owned ranges sent 9.4 packets a request, and thirteen owners 5.5 to 7.9; most of those runs collapsed, so their CPU says little.

**A hot depot** that took 80% of 42,000 requests/s, on eight partition servers of one processor, had a p99 of 15 ms in its first second and at most 10 from the second on, against
5 to 8 before; likewise when it jumped. That is one run on one machine. On eight machines of 2 cores we could not tell: at 13,000/s the surge was lost in the noise, and at
18,000/s both builds were near collapse before it. The new one was no better there, and had 15 to 39 needless failovers a run, before health learnt to leave a busy node alone.

## Any number of processors (8a5c4bd)

Keeping to one processor was a special case. Ten nodes that use two processors each were given six, and their idle threads took time from each other. Settings were switched every 3 s within one
run of `depots` with documents of 4 KiB, at 100,000/s on ten nodes, twice each:

| | CPU µs | kept |
| --- | --- | --- |
| six processors, polling every 200 µs | 208 in one run and 204 in the other | |
| four; three; two | 201; 196; 175 | yes: a fifth more than is used, and half a processor |
| polling every 400 µs; every 800 | 194; 188, with a median 1.3 ms longer | 400, while the machine is crowded |
| three processors, pinned to three cores | 183 | no: it means nothing where a node has its own machine |
| no admission control; no hedged appends | 205; 206 | they cost nothing that shows |
| no yield before a connection's write | 2% less, with as few packets | only where frames have been coming singly |
| a log's rounds at most 0.5 ms apart, not 2 | 2% more; writes 0.5 ms quicker on average, with the same tail | no |

By turns with the commit before, three runs each of `depots` at 100,000/s: 187, 183 and 194 µs against 207, 200 and 211. p99 was 26, 176 and 18 ms against 885, 31 and 37. The host took 8 to 11% of the
time in the first two pairs. Sixty nodes gained nothing, since their front-ends already had one processor each.

**A regression that was mostly the order of the runs.** The newer builds had seemed to have twice the p99 of 711b7a7. The first run on a fresh virtual machine is the worst whichever build it is,
because the host has yet to supply its memory: touching 4 MiB took 18 ms in a first run and under 1 ms later. After that, at 80,000/s, p99 was 12.3 and 11.0 ms against 11.0 and 9.2, for 5% more CPU.

## The floor pays the same

The floor has our hops and syncs and nothing else. At 60,000 requests/s on one 32-core machine, one run each:

| CPU µs a request | 3 nodes | 60 nodes |
| --- | --- | --- |
| the floor | 169 | 352 on two processors each, and 294 on one; neither kept up |
| Strake, on that kind of machine | 174 to 202 | 344 to 375; p99 11 to 15 ms at best, and seconds behind at worst, since it fills the machine |

In a profile of the sixty, the 47 nodes that own nothing took 176 µs for each request that they were given, which is what all of a request costs on three nodes. Checking a signature took
twice as long as on three busy nodes, though it is the same code: a process that wakes once a millisecond finds nothing in the caches. No routing inside the cluster can change how often a client
wakes a front-end.

## Relays, which we did not build

What is left on 60 nodes is mostly sending, a quarter of the busy time: each front-end has 1,000 requests a second for thirteen owners, so none shares a
packet, nor does any reply. A relay would let them share its own link to the owner. But the front-end must still send each to the relay and be woken for each answer,
unless it holds requests for several milliseconds. So by this arithmetic a relay adds a hop and saves nothing that the front-end pays, while its failure would stop a rack's traffic. The cure
that does work is for clients to use fewer front-ends, which the roles allow.

# Credit from owners to routers

## The problem

Admission acted after a body had crossed the owner's link. Under a crowd that link filled with requests that would be refused, and probes, appends and the split's flush waited behind them.
On 40 processes with links of 5 MB/s, a fresh range that was offered twice what its owner carried fell to no requests at all, through six failovers and 35,000 dropped packets.
See also [crowded-owner](bugs/crowded-owner.md) and [many-nodes](bugs/many-nodes.md).

A spike had one budget for each server, which shrank when requests took over 25 ms, and equal windows that lapsed after 500 ms. Alone it gave a gap of 9.7 s, with 2,660 drops. With short logs and no failover for slowness it gave 3.0 to 7.1 s, with none.
It did not count answers, a stalled range took the whole budget, and the owner could not see the routers' backlog.

## What was tried

`internal/partition/credit` has a model of one owner's link, whose shapes are drawn: 1 to 600 routers, 3 to 20 MB/s, round trips of 0.1 to 10 ms, syncs of 0.1 to 30 ms, reads or writes of 0.5 to 64 KB. Each row was run on 40 shapes.

| question | option | result |
| --- | --- | --- |
| Where are the answers? A read leaves its owner at once. | Assume that each stays in the network for the latest round trip. | Unstable. Packets waited for up to 7 s, or half of the link stood idle. |
| | **A grant has the count of all answers' bytes, and a router echoes it.** One echo acknowledges every earlier answer, since they share a link. | Packets waited for under 150 ms on every shape. |
| What is the round trip? | The router's, less the time that the owner held the request. | It was as stale as that request was old. One shape kept its least budget for seconds, and used 18% of its link. |
| | **From a grant to its echo,** timed by the owner. | That shape used over 90%. |
| How fast does a limit move? | Up to double at each review, and cut in full proportion. | It oscillated, and one shape used 72%. |
| | **Growth stops at 0.8 of the target, and a cut goes half of the way.** | 39 shapes use over 90%, and one 85%. |
| Who goes first? | Partition keys in turn. | Among 10,000 equal keys, a request whose key came up twice waited for two whole turns: 3.3 s where the oldest first takes 2. |
| | The oldest first, at the owner too. | Young requests lay at the owner for seconds, so their routers heard nothing. On 23 shapes many timed out that should have been refused at once. |
| | At the owner, age counts for an eighth. | Through 600 routers, some of a crowd that takes 4 s in turn waited for 13 to 17 s. |
| | **The oldest first, but a hot key takes turns. At the owner, age counts for more the longer its own queue is.** | That crowd waits for 5.2 s at most. |
| What does a stalled range hold? | **Each class of each range has a limit of its own, and one that holds little needs no budget.** | Other ranges, and its own reads, wait for under 300 ms on every shape. |

The budget goes by the least round trip of each review, and not the mean. What delays every router is the owner's own link, whereas one slow router says nothing of it.
The time to answer would have been the wrong signal for the budget: one range that waits for its flush would have shrunk it for all.

## In the lab

These are single runs of `surge` on 20 nodes and eight cores, with links of 5 MB/s, rows of 8 KiB and three times an owner's load. Short logs and splits for saturation were in place.

| build | gap | other ranges' p99 | packets dropped | bytes read by the parts after the split |
| --- | --- | --- | --- | --- |
| at first, two runs | 4.5 and 5.2 s | 158 and 48 times | 2,250 and 1,281 | 42 MB in the second, for about 1 MB of rows |
| one speculative read of a group of blocks at a time, and none of large blocks | 2.4 s | 8.7 times | 0 | 7.5 MB |
| no hedge while a replica's queue moves; a tolerance of 6 ms and not 20; more parts | 2.0 s | 25 times | 0 | 2.8 MB |

So most of the gap was not the overload but the cold caches after the split. The parts filled the links of the parent's three replicas, served 10 to 50 requests a second, and were split again for that.
The last row's other ranges probably waited for a budget that had shrunk to 16 KiB. Its least size is now 32 KiB, or four requests.

A tolerance of 6 ms cost a sixth of the throughput in one of two runs on saturated processors: 24,600 and 30,800 requests/s, against 29,100 twice. So it grows to 25 ms while work waits for a processor.
In an `import`, rows of 8 KiB waited for 6.9 s behind batches of 400 KB in the same class, so those have a class of their own.

A shape that nothing was tuned to had links of 3.1 MB/s and messages or rows of 10 KB. Its surge had a gap of 6.2 s. Its import had one of 4.9 s, and a failover when a split's last flush was given up as too slow.

### Forty nodes

These are single runs of 14 s at three times an owner's load, three labs at a time on 32 cores. Each pair of figures is from before and after the table's last row and the changes that followed it. A star marks a void run, in which the switch was late.

| seed | scenario | link, MB/s | data | gap, s | p99 back, s | other ranges' p99, times | failovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | surge | 4.0 | rows of 1 KB | 3.1\*, 1.4 | never, never | 81, 16 | 0, 0 |
| 12 | surge | 3.3 | messages of 3 KB | 11.5\*, 3.2 | never, never | 319, 9 | 0, 0 |
| 14 | surge | 3.1 | messages of 11 KB | 10.8, **14.7** | never, never | 8, 6 | 0, **1** |
| 15 | surge | 6.4 | messages of 1.4 KB | 5.5, **5.1** | never, never | 7, 39 | 0, 0 |
| 17 | surge | 4.2 | rows of 11 KB | 4.9, 2.5 | 9, 8 | 21, 23 | 0, 0 |
| 18 | surge | 3.7 | messages of 1.5 KB | 2.5, 2.6 | never, 7 | 12, 25 | 0, 0 |
| 13 | import | 4.3 | rows of 10 KB | 7.7\*, 2.4\* | 10, 10 | 17, 29 | 0, 0 |
| 16 | import | 3.8 | rows of 1.4 KB | 1.8, 1.7 | 8, 4 | 23, 24 | 0, 0 |
| 19 | import | 10.7 | rows of 1.5 KB | 1.2\*, 0.7\* | never, 11 | 34, 13 | 0, 0 |

One run of `overload`, on 12 nodes and for 10 s, had a goodput of 74%. It was void, since the host was 75% busy.

## Pauses that pass

[On 600 nodes](where-the-time-goes.md) two thirds of the slowest requests' time was a wait for credit. Some owners held all their ranges' requests for 0.3 to 0.7 s while their round trips took 13 ms, just as their hosts began to take a quarter of their time.
A review lasts 20 ms, and with 200 routers it may have only one or two echoes. So one pause of the owner, or one slow router, cut the budget by up to three quarters, and it grew back slowly. Jitter is learnt only while little is in flight, which is after such a collapse.
[Ten machines](sharing-packets.md#two-more-questions-for-real-machines) had shown nothing, since there nearly every request carries an echo, and the comparison left out the stalls.

The model reproduces it with 200 routers, a fifth of them slow, a link of 40 MB/s that is a tenth used, and an owner that stops for 2 to 60 ms at a time. These are the milliseconds at 2,000 requests/s, over six seeds.

| the budget is cut | p99 of the wait for credit | the longest | p99 of the request | the tests of narrow links |
| --- | --- | --- | --- | --- |
| at the first late review, as before | 271 | 758 | 309 | |
| once the delay has lasted for 100, 200 or 400 ms | 0 | 0 | 141 | Several fail. At 400 ms packets queue for 1.5 s. |
| **once it has lasted for 150 ms, unless the server has had a standing queue within a second** | 0 | 0 | 141 | All pass, and two more shapes with jitter. |

With ten routers the old rule held no request for over 85 ms. The test of this fails on 20 shapes of 40 without the change, and on none with it. The price is that a surge on a narrow link gets its first cut 150 ms later.

## What is left

The first four were taken up in [a later entry](surge-placement.md), which has newer figures.

- **Seed 14's surge had a gap of over 10 s, and a failover with no fault.** Six more runs had 3.9, 5.0, 5.2, 6.4, 9.2 and 13.6 s, and no failover. In the two longest, a part stayed saturated and had to be split again.
- **Seed 15's owner is short of processor time, and is called limping.** In four runs of six that interrupted its split, and the gap was 4.6 to 5.8 s. Once the split was left alone, and it was 1.0 s.
  In the sixth, two releases timed out, with two failovers and a gap of 19.9 s. That run, which also had seed 14's longest, lost 18 s of processor time to the machine's host, but was not void.
- **On 40 nodes other ranges' p99 rose 6 to 39 times, and the target is 2.** Every node is a front-end and a replica for all ranges. Credit bounds what an owner admits, but a batch of 400 KB still crosses each link in one burst of 100 ms or more.
- **The hot range's p99 came back to 1.5 times what it had been within 10 s on four shapes of nine.** On three others it settled at 1.7 to 2.3 times, under twelve times the earlier load.
- A router does not know how long an answer will be. Among one account's reads of one range, a short one waits its turn behind long ones, unless its command is of another class.
- With hundreds of routers the first windows of 8 KiB add up to more than a narrow link drains in a second, and everything waits behind that burst once.
- The tests draw 12 shapes. Of 40, four miss one bound each. In three, with over 300 routers, a tenant gets 21 to 26% of the link and not 35%. In one, 30% of the refusals come late.

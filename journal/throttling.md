# Throttling: bound backlogs, not rates

At twice what a cluster can carry it must still complete 80% of its best, lose no range, and recover in 5 s. A key beyond
what its server can carry is to be refused alone. Clients that merely use a cluster fully are not to be refused at all.

Two sections of `make bench` try this. `overload` confines four nodes to four cores, finds their best with 1,000 clients on
`depots`, and offers twice that for 12 to 20 s from 8,000 clients. `hot-key` gives each of ten nodes one processor (now two), offers one
partition key twice its best from 4,000 clients, and times a trickle of requests to other keys. The generator retries after 20 ms.
**The figures in the next two sections are from a busy machine** (load average 40 to 240), often with the designs running side by side.
Those in the last two are from quiet ones.

## What to refuse

The first gate (until 7dab020) cut the heaviest key's rate by a fifth for each 100 ms in which jobs waited for a processor.
It passed a test in which refusals were free. On a cluster a refusal costs nearly as much as an answer, so the server stayed
congested and the allowance kept falling. It also refused 512 clients that had the server to themselves.

The gate now looks only at backlogs. A key that keeps more than 1,280 requests in hand for half a second is held to that many.
What is refused could only have waited, so the server is never left idle. The router holds each refusal for up to 500 ms, which
bounds what eager clients can cost. Neighbours are protected by the order of service instead: a job's turn comes after as many
jobs as its own key, range and tenant have waiting.

| `hot-key`, side by side | rates | backlogs |
| --- | --- | --- |
| refusals of 512 clients on one key | 628 | 0 |
| the key's best | 26,000/s | 26,300/s |
| completed at twice that | 7,400/s | 16,300/s |
| refusals in 15 s | 371,000 | 52,000 |
| the neighbours' median | 88 ms | 32 ms |

In that run the whole cluster could get only two and a half cores. In the two quietest runs the key completed 92% and 106% of its
best, and no neighbour was refused. **They did not keep their latency:** the median went from 0.7 ms to 3 or 4, and the p99 from 3 to 6 ms
to about 23 after the first seconds. We suspect the tenth of them that enter by the swamped node's front-end, and the logs that have a replica there.
Letting 24 jobs rather than 128 into Go's run queue did not help them, and cost the key a fifth of its rate.

Uploads that find no room are [offered again](scale.md#uploads-filled-an-owners-link-with-requests-that-it-refused-4d106fc-3edc7d3) by the router, and leave a quarter of the room to small requests.

## Taking load for a fault

Overload did more harm through the defences against slow nodes. With fixed limits, most reads were hedged and logs kept changing extents.

The first cure (7dab020) doubled each limit for every suspect node beyond two. It failed: 58% of reads were still hedged, and on
a starved machine there were 44 failovers. Since f6ac4f9 a replica is judged against the worst that sound replicas have lately done,
which halves every 2 s, and a log must find it late three times running, so that the writer's own pause is not blamed on it. A server that has
lately been late and come back, or any server when a quarter of them have, may be silent for 4 s rather than 1.5. A dead one is still found at once.

| `overload` | at first (2 runs) | now (6 runs) |
| --- | --- | --- |
| completed, of the best | 82%, 48% | 84%, 75%, 73%, 107%, 96%, 89% |
| reads hedged | 72%, 80% | 0.2% to 5% |
| log switches | 492, 664 | 68 to 124 |
| failovers | 0, 1 | 0 |

The shares swing with what else the machine was doing. Under the flood, CPU a request rose from 104 to 207 µs at first; now from 96 to 131 in one run, and from 98 to 106 in another.

## A swamped node is also a front-end and a replica

The suspicion about the neighbours was right. Each step of a request that enters by the swamped node, and of an append to it, waited in Go's
run queue behind 128 of the hot key's jobs. Letting in 8 rather than 128 shortened that, but halved the key's rate (35,600/s to 16,800,
on one processor): every few jobs now paid for a write to each front-end and for a round of the log.

So the two are separated (cc88271). While there is a line, six jobs for each processor run at a time. Those that have waited 4 ms leave their
answers and log records in a *convoy*, which goes out every 4 ms. A server with no line works as before.

| two processors a node, one machine | before | after |
| --- | --- | --- |
| the key's best | 52,100/s | 48,900/s |
| completed at twice that | 36,800/s | 44,800/s |
| the neighbours' p99, in each second but the first | 18 to 39 ms | 11 to 28 ms |

Once nodes gave up the processor before waiting for the disk (ee680a9), that became 7 to 13 ms. The first second stayed near 100 ms, and we blamed the
front-ends' accepting of 4,000 connections. Growing the kernel's table of descriptors in advance did not cure it. It was the generator, which
opened those connections in the process that timed the neighbours. With the flood in a process of its own the first second is 14 ms, and the
whole is 8.4, against 3.1 without the flood. That is within the targets, though not unchanged.

We then timed the neighbours by the front-end that they entered. The swamped one was no worse than the rest: reads had a p99 of 4.8 ms there, and 3.9 to 5.6 elsewhere. So the
cause is what all of them share: the flood, and its answers' coming back in bursts. One run each, with the data in memory:

| jobs for each processor, and ms between convoys | the key completed | its neighbours' p99, in each second but the first |
| --- | --- | --- |
| 6, 4 | 50,700/s | 7 to 8 ms |
| 2, 4 | 56,100/s | 6 to 8 |
| 2, 1 | 51,100/s | 4 to 5 |
| 1, 2 | 56,200/s | 4 to 6 |

Convoys now go every 2 ms. With two jobs as well (0bc4297), an owner of one processor sometimes served only half as much of a blob surge, and waits reached 450 ms. We suspect that each two
jobs waited for a flush's turn of 1 ms, and went back to six, after which one run in three still had a second of 246 ms. On disk the neighbours' p99 still doubles, from 3.3 to 3.8 ms to 7.0 to 7.8.

## What an overload leaves behind

We guessed that the needless log switches caused the slow recovery. They are nearly gone, and the tail was not cured by that.

A client now judges a replica against its own server's queueing too, leaves one lagging node in 10 s, doubles its patience for each other node that
it already shuns, and waits 3 s rather than 1 for replicas that are answering other calls. On one machine switches went from 66 to 3, and hedged reads
from 829 to 24. Four later runs had 0 to 6 switches, and completed 91 to 102% of their best.

Profiles and the collector's trace showed what else remained:

- **Idle connections.** A flood left 2,800 on each node, with 173 MB of buffers. Collections came every 5 s and took 130 ms, against 25 before. Our own HTTP
  loop (4b4bb4d) keeps far less for each. We did not close them, since a client may be about to use one.
- **Their timers.** Go looks through all its timers whenever a short one has been reset, which took 4% of a node's time. A distant deadline now has none.
- **Moves.** Averages fall at different speeds, and five ranges moved in the three seconds after a flood. Moves now wait 4 s after load has ebbed.

That left a p99 of 16 to 26 ms for six seconds, and two suspects: long collections, and memtables to flush. Laying the slow requests beside both separated them. In one run 91% of them met
a single collection of 103 ms, during which requests did over half of the marking, and the seconds that had only flushes were at 6 to 10 ms. A third of the marking was stacks, and the 3,000 idle connections
on each node had about as many objects as the cache.

So a connection that has been idle for 2 s now gives up its goroutine and its buffer, and the poller starts another when it speaks (2d67bd9). Collections after those 2 s took 34 to 68 ms, against 90 to 103.

Recovery in 5 s is **still missed** as often as not: of six runs since, three were within the targets from 5 s on. Such a collection still stalls a node that has one core. In the runs that missed, the median was also
a millisecond longer than before the flood, and we have not found why.

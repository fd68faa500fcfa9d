# Throttling: bound backlogs, not rates

At twice what a cluster can carry it must still complete 80% of its best, lose no range, and recover in 5 s. A key beyond
what its server can carry is to be refused alone. Clients that merely use a cluster fully are not to be refused at all.

Two sections of `make bench` try this. `overload` confines four nodes to four cores, finds their best with 1,000 clients on
`depots`, and offers twice that for 12 to 20 s from 8,000 clients. `hot-key` gives each of ten nodes one processor, offers one
partition key twice its best from 4,000 clients, and times a trickle of requests to other keys. The generator retries after 20 ms.
**Every figure here is from a busy machine** (load average 40 to 240), often with the designs running side by side.

## What to refuse

The first gate (until 7dab020) cut the heaviest key's rate by a fifth for each 100 ms in which jobs waited for a processor.
It passed a test in which refusals were free. On a cluster a refusal costs nearly as much as an answer, so the server stayed
congested and the allowance kept falling. It also refused 512 clients that had the server to themselves.

The gate now looks only at backlogs. A key that keeps more than 1,280 requests in hand for half a second is held to that many.
What is refused could only have waited, so the server is never left idle. The router holds each refusal for 500 ms, which
bounds what eager clients can cost. Neighbours are protected by the order of service instead: a job's turn comes after as many
jobs as its own key and tenant have waiting.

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

Uploads that find no room are sent again by the router, and leave a quarter of the room to small requests.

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
The log switches that remain are needless too.

Recovery is **not shown**. In the four runs with 1 GiB a node, the p99 at half load was 41 to 117 ms in the first second, and did not settle within
the targets afterwards; the machine was too busy to say why. With 512 MiB a node, connections took the heap past its budget, and one run needed 9 s.
Front-ends have since been given a limit on connections that follows from the budget.

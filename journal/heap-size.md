# How much garbage a node keeps

**Once 384 MiB are live, a node now lets garbage grow to as much again, in place of four times as much.** That halves a busy node's memory, and cost no processor time.

## The problem

At 120,000 requests/s of `depots`, three nodes kept up for 13 to 20 s and then fell behind. Short runs gave 125,000 to 140,000 when saturated, and runs of 45 s only 101,000 to 110,000.

A request allocates about 5.5 KB, with its share of memtables and caches. [We had let garbage grow to four times what is live](blocked-processors.md#the-collector), to make collections rare. So the heap grew for the whole first minute, to over 4 GB a node.
In a profile at 60,000/s on twelve processors, touching that fresh memory took 6.9% of the servers' time, or about 2 ms a megabyte. A collection took about 30 ms of processor time with 575 MB live.
The host of a virtual machine has to supply such pages too, and we suspect that some of what shows as stolen time is that.

## What was measured

Each row is one run of 36 s at 120,000/s with the hot depot, on 32 processors, with `GOGC` set for the last two. The host took more of the first run than of the others, and we cannot say how much of that the heap caused.

| garbage, as a share of what is live | resident, GB a node | µs a request | p99 of all requests, ms | p99 of a typical second | retries |
| --- | --- | --- | --- | --- | --- |
| 400% | 4.4 to 4.9 | 151 | 639 | 14, until it fell behind at second 22 | 13,269 |
| 150% | 3.1 to 3.4 | 154 | 43 | 14 | 1,861 |
| 80% | 2.3 to 2.6 | 146 | 42 | 13 | 0 |

One run each does not prove that the smaller heap keeps up better. It does show that the further collections cost nothing that we can see, in time or in a typical second's p99. They had become cheap since [the cache went into slabs](memory-stalls.md#garbage-collections).

Small heaps keep their higher percentages, so that garbage may always reach 96 MiB, and about 384 to 768 on the way up.

## What had been tried for slow collections

At 82e5cbd1 [the slowest seconds](idle-cores.md) had seemed to be garbage collections. Prototypes on eight cores of a busy virtual machine could not reproduce that: at 22,000 requests/s, a second with a forced collection was no slower than any other.
The slow seconds followed the host instead. In one run, writes had a p99 of 17 ms in the seconds when it took under 0.4 cores, and of 39 ms when it took over 0.8.

With about the same live heap, marking lasted 8 to 18 ms under 256 clients, and 21 to 36 ms under 4,000. So we infer that a backlog makes a collection slow, and not the other way round.

| idea | result |
| --- | --- |
| Move memtables and caches off Go's heap. | It was not built. They hold no pointers already, and a whole marking took about 20 ms of processor time. |
| Turn off marking on idle processors, and assists. | Requests were no quicker, and marking lasted twice as long. |

# Where the time goes on one machine

**A saturated request costs over six times the least that the hardware needs, and no part has much over a seventh of that. Most of it is the processors waiting for memory.
At a rate that holds, a request mostly waits for passes of the loops and for a sync, and the slowest 1% wait for the same things, two to four times as long.**

This is `depots` on three nodes, with the generator beside them, on 32 virtual processors of an AMD EPYC host that are [worth about 20 cores](what-a-core-is-worth.md). It has 1,500 depots, 24 ranges, encryption and default settings.
Each column is one run. [The run on 600 nodes](where-the-time-goes.md) has a table of its own.

## Processor time

These are the servers' microseconds a request. `perf` sampled all three nodes for 8 s, from 14 or 21 s into the run. Each of about 36,000 samples counts once: for its system call if it was in the kernel, and otherwise for the innermost frame that belongs to a part.
*Saturated* is 2,048 clients in a closed loop. The fixed rate has the hot depot.

| part | the least | 78625918, saturated | at 100,000/s | 3bf61420, saturated, **spoiled** | b41838e9, saturated | at 100,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| kernel: clients' sockets | 8 | 18.2 | 17.7 | 26.6 | 17.3 | 16.2 |
| HTTP and authentication | 2.5 | 15.8 | 16.9 | 21.0 | 15.4 | 15.9 |
| the Azure logic, at both ends, and the LSM tree's reads and memtables | 3 | 21.2 | 22.0 | 26.0 | 18.0 | 17.3 |
| the router, the transport and the owner | 0 | 19.1 | 22.2 | 23.8 | 17.8 | 21.2 |
| kernel: sockets between nodes | 1.5 | 7.9 | 10.9 | 8.9 | 5.3 | 8.8 |
| the log's and the extent nodes' code, and flushes | 0 | 5.7 | 8.4 | 7.5 | 4.4 | 6.3 |
| packing, encryption, checksums and MD5 | 1.1 | 4.8 | 5.4 | 6.7 | 5.6 | 5.0 |
| kernel: journals and files | 2.9 | 3.4 | 5.4 | 18.3 | 3.5 | 5.1 |
| admission and credit | 0 | 3.2 | 2.9 | 4.1 | 2.7 | 2.3 |
| allocation, pools and page faults | 0 | 8.8 | 9.7 | 15.9 | 8.2 | 9.0 |
| the loops, Go's scheduler and clocks | 0 | 13.3 | 15.3 | 16.7 | 12.6 | 14.7 |
| kernel: sleeping, waking, polling and interrupts | 0 | 12.8 | 15.5 | 18.8 | 10.3 | 13.2 |
| **all** | **19** | **134** | **152** | **195** | **121** | **135** |
| the generator | | 32 | 32 | 39 | 31 | 27 |
| requests a second | | 136,000 | 100,000 | 60,000 | 155,000 | 100,000 |
| processors that were idle | | 33% | 40% | not recorded | 35% | 46% |

**The last two columns are the final build, on a quiet host.** Each is a run of 20 s with 26,000 to 29,000 samples, whose shares are applied to the whole run's time. Their frames were sorted by a new script, so neighbouring parts may be divided a little differently.
A second saturated run took 122 µs at 146,000/s, and no part's share differed by over 0.7 points. Both served over 160,000/s for nine seconds or more, and then as few as 113,000, with about four processors waiting for the disk.
At 100,000/s, reads had a p99 of 4.9 ms. Writes **missed** their target with 17.4, because of two slow seconds at the end. The hosts differ, so the fall from 134 µs to 121 is not a measured gain.

**The spoiled column has most of the changes that followed this table, but cannot show what they gained.** The host stole 26% of the processors' time during it, and next to none during the first. A run at 100,000/s, with 30% stolen, served only 71,000. No answer was wrong.
Nor can the generator serve as a yardstick, since it changed too. The changes' own figures are in [fewer misses](fewer-misses.md), [Unix sockets](one-machine.md), [sending together](sending-together.md) and [openings](openings.md).

A second try had 8% stolen, and took 163 µs at 116,000/s. Files, journals and page faults in the kernel took 19 µs of that, against 3.5 in the first column. It was the first run on a new virtual machine, so we guess that the host was still supplying its memory.

Whole runs of 7e7d8cf9 by turns with 0.8.0 are in [the earlier figures](earlier-figures.md). **A saturated request costs 0.77 of 0.8.0's by the medians, where 5490dd96 cost 0.79, so the changes that followed this table hardly show there,** though their own figures add up to about 9%. A write's median fell from 2.9 to 2.7 ms.
The first try of that comparison was void, as the host took 160 to 510 s from each round. Saturated, 0.8.0 then served 51, 41 and 84 thousand requests/s, and 7e7d8cf9 served 72, 60 and 112. Their writes' medians at 30,000/s were 12, 9 and 12 ms, and 3, 26 and 10.

**The least** adds up operations that small programs timed, on a like machine with Intel processors. A send and a receive on loopback take 6.6 µs, and sending a document 28, for 3.5% of requests. An HMAC takes 0.55, and parsing is an estimate, as are lookups and copies.
A put's MD5 takes 211 µs for 0.5% of requests, and its three writes and the gets' reads come to 2.4 a request. Hops and syncs are taken to be shared by about twenty requests, which gives 2.
It allows nothing for safety, fairness, encryption or flushes, and assumes that memory is in the cache. A prototype with Strake's handlers and none of those [costs 42](pipeline.md#the-problem).

The same samples can be divided by kind of request, where a frame names one. That covers its handlers and its command, with all that they call, but not its HTTP exchange or its share of the log.

| µs for each request of its kind, saturated | share of requests | 78625918 |
| --- | --- | --- |
| a row's get | 25% | 24 |
| a row's write, or a batch | 25% | 36 |
| a queue's send, receive or delete | 35% | 21 |
| a scan of twenty rows | 5% | 101 |
| a listing | 3% | 106 |
| a document's get or properties, with the sending of its bytes | 6.5% | 140 |
| a document's put, with its three files | 0.5% | 994 |
| what every request pays besides | | 89 |

So two thirds of the time belongs to no kind. Queues are a third of the requests, and their own code is a twentieth of the time.

## What a request waits for

These are milliseconds at the front-end, from `strake trace`, patched to pick one request in 64 at random. *Typical* is the mean of the middle tenth, and *slowest* the mean of the slowest 1%. Writes include queue calls.
A client sees about 1 ms more, in the generator and in the sockets before a head is read.

| | request | admission | retries and credit | to the owner and back | the owner | the replicas | the sync | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 78625918 at 100,000/s | typical read | 0.0 | 0.0 | 0.6 | 0.1 | 0.4 | | 1.1 |
| | slowest reads | 0.0 | 0.1 | 1.9 | 0.3 | 2.0 | | 4.4 |
| | typical write | 0.0 | 0.0 | 0.7 | 0.0 | 2.0 | 1.9 | 4.6 |
| | slowest writes | 0.0 | 0.0 | 1.7 | 0.0 | 4.5 | 4.2 | 10.5 |
| offered 150,000/s | typical read | 0.0 | 0.0 | 1.1 | 0.3 | 0.9 | | 2.3 |
| | slowest reads | 66.5 | 19.8 | 1.5 | 13.0 | 0.9 | | 102 |
| | typical write | 0.1 | 0.0 | 1.8 | 0.0 | 4.5 | 3.6 | 10.0 |
| | slowest writes | 128 | 12.7 | 1.7 | 37.4 | 4.7 | 8.9 | 194 |

The least is three round trips for a read, or 0.12 ms, and a sync more for a write, or 0.22.

Of the typical write's 4.6 ms, **computing is 0.12, sending is 0.03, the sync is 1.9, and the other 2.5 is waiting.** The first two are the processor time above. The sync includes its wait for the one before.
The waiting is for the next pass of some node's loops, which a write meets about seven times. A pass lasts about half a millisecond, and loops [join late](what-a-core-is-worth.md#what-was-chosen) on purpose.

## Why the slowest were slowest

- **At 100,000/s they met no fault and no episode.** The worst three of 36 seconds had a fifth of the slowest reads and a third of the slowest writes. For 52% of those writes the longest stage was the replicas, and for 40% the sync. For the reads it was the stamps or the hop, about equally.
  Each needs the slowest of three nodes, and at saturation about one loop in seven is off its core at any moment. We infer that from the kernel's run-queue times, and did not trace single requests to it. Clients saw a p99 of 6.1 ms for reads and 11.8 for writes, which is within the targets.
- **At 150,000/s they were the excess.** The cluster served 138,000/s, so the fair queue held back the heaviest keys, and admission was the longest stage for 84 to 90% of them. The generator reached its limit of requests in flight, and its clients saw 3 s.

## What stands in the way

Three limits lie between the rate that holds and 150,000 requests/s. Removing the first would only uncover the next.

1. **The disk, at about 115,000/s on some hosts.** One saturated run of 45 s served 137,000 to 158,000/s in 26 of its first 28 seconds, and then at most 123,000 to its end, while the host stole next to nothing.
   At 2,958 bytes a request, it fell from about 435 MB/s to 335. Puts of 64 KiB on the same machine fell from 6,000 a second to about 1,600, which is 350 MB/s, with most processors idle. So we infer that the disk allows a burst, and then that rate.
   A minute at 150,000/s needs 445 MB/s, and would need 350 if a request wrote the least, 2,340 bytes. Hosts differ, and one served 141,000/s for a minute. [The disk's slow spells](swamped-disks.md) have an entry.
2. **The processors, at 145,000 to 170,000/s.** The nodes and the generator get about 25 of them, and a request takes 150 to 170 µs of both. A rate holds the targets only well below that, since a cluster that has fallen behind [serves less](preemption.md#a-wrong-guess-about-the-hot-depot).
   [What stands in the way](fewer-misses.md#what-stands-in-the-way) of a cheaper request has an entry of its own.
3. **The host.** In 7 of the 24 longer runs of `depots` on three nodes that [one entry](preemption.md) rests on, it stole a tenth or more of some second.

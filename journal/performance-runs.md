# Runs against the baseline

Three alternating runs on one AMD machine, with one generator for both. [The baseline](baseline.md) is the first commit that ran `depots`.

| | baseline, 59e7248 | 616b562 |
| --- | --- | --- |
| requests/s, 512 clients, 15 s | 68,500; 71,500; 56,400 | 86,800; 93,200; 90,800 |
| CPU µs a request there | 282; 269; 300 | 221; 215; 217 |
| p99 ms there | 32; 29; 26 | 15; 14; 15 |
| p99 ms at 70,000/s with the hot depot, 30 s | 819; 270; 672 | 70; 43; 39 |

By the medians that is 1.32 times the requests, for 23% less CPU each, at half the p99. Neither held the targets at 70,000/s there.

The sections below are runs of builds before 38e9842. Times are from one 32-vCPU machine, unless they say otherwise.

## The main job: `depots`, with the hot depot

For 60 s each. These are all such runs since commit 2f3e802; those of ten nodes are at cad244e. Times are in ms.

| nodes | offered | completed | p99: reads, writes | p99.9 | worst second | gap | within the targets | CPU µs | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 150,000 | 142,300 | 3,473, 3,539 | 3,604 | 3,604 | 3,670 | no: the disk slowed at 22 s | 115 | 600 |
| 3 | 150,000 | 150,000 | 3.9, 13.3 | 26 | 40 | 65 | **yes** | 115 | 652 |
| 3 | 150,000 | 126,300 | 13,107, 13,107 | 13,631 | 13,631 | 13,631 | no: the disk slowed at 28 s | 119 | 532 |
| 3, with the data in memory | 150,000 | 150,000 | 4.4, 8.7 | 33 | 54 | 135 | yes, though nothing is durable | 120 | 0 |
| 10 | 125,000 | 125,000 | 41, 82 | 121 | 135 | 213 | no: short of processors, and the disk slowed for 6 s | 156 | 540 |
| 10 | 100,000 | 100,000 | 3.5, 9.7 | 16 | 43 | 117 | **yes** | 184 | 454 |

In the second run, p99 of all requests was 12.0 ms for the hot depot and 11.5 for the rest, and four of its twelve windows of 5 s were over a target. In the third, the disk
for a while took 100 ms a write, and the generator fell so far behind that it never sent 518,576 requests; other tests began in its last 30 s.

![Rate and latency for 60 s at 150,000 requests/s](../docs/performance/depots-150000.svg)

**What limits it** is first the disk. A request writes about 4.3 KB, nearly all of it three copies each of a log record, a row and a share of a document. This disk
takes about 18 GB of new data quickly, and then, more often than not, only 415 MB/s. A write then takes 3 to 9 ms in place of 0.2, as it did below.
Next come the processors, of which the kernel keeps about 25 busy at most. Ten nodes and the generator reach that at about 130,000/s. The journal has the details of
[the bytes](bytes-written.md), [the processors](blocked-processors.md) and [the stalls that came from memory](memory-stalls.md).

![The same load when the disk slows](../docs/performance/depots-slow-disk.svg)

On AMD machines, three nodes held the targets for 60 s in three runs of three at 55,000/s (cad244e), and on another such machine in one of three at 50,000/s (8b47866). The disk was
slower in both misses. Commit 7276d65, which has none of the work on memory, took turns with them, and held in one and in three: no difference shows at those rates.

### The present build

Each line is `depots` with the hot depot. The first machine's reference program did 357,000/s, and the others' about 145,000. All their disks slow down, at a moment that we cannot foresee, to about 450 MB/s.

| nodes, offered | commit | p99 of all requests, ms | CPU µs | |
| --- | --- | --- | --- | --- |
| 3, 150,000/s for 50 and 40 s | near fa5fe95 | 147, 401 | 110, 124 | **missed**. In the first, writes took 3 ms at the median for 20 s and up to 25 for the rest; in the second the disk slowed at 33 s. |
| 3, 150,000/s for 60 s, three runs | ebfd538 | 3,736, 2,884, 8,389 | 121, 127, 141 | **missed**. Each fell behind within 12 s. In the first two a write to the disk then took 3 ms in place of 0.2, and in the third the host took cores. Writes were stalled for flushes in all three. |
| 3, 130,000/s for 18 s | 78cb778 | 10.2 | 134 | within the targets. 711b7a7, just before it, met a slow disk and had 885. |
| 3, 115,000/s for 30 s, on a slower and noisy machine | 78cb778 | 606, 1,704, 1,212 | 150, 146, 148 | **missed**, and worse than 711b7a7 in two pairs of three: by turns it had 3,736, 344 and 117, at 158, 141 and 142 µs. |
| 10, 100,000/s for 12 s with no hot depot, likewise | 8a5c4bd | 26, 176, 18 | 187, 183, 194 | **missed** |

A request wrote 4,225 bytes, where three copies of what it sends take 2,657: journals 1,274 and their padding and new segments 67, flushes 813, compactions 596, documents 1,402, and the rest 74.
So 150,000/s is 634 MB/s, or 545 with no compaction at all. [The journal](upkeep-priority.md#a-slow-disk-and-a-split) has what was tried.

The long runs were made once each. They are of 080ea87, on a machine whose reference program did 181,000/s, unless they name another commit.

| | measured | |
| --- | --- | --- |
| `depots-churn` on three nodes at 80,000/s for 30 minutes (7b42e25, on the first machine). It wrote 378 MB/s; the rate was chosen as nine tenths of the 415 to 450 that the disk had sustained. | p99 4.7 to 9.5 ms in 21 minutes, and 21 to 1,016 in the other nine. In each of those the disk's own probe took 55 to 251 ms, and in the good ones at most 27. From the fourth minute on: 5.1 to 8.3 runs a range, 0.4 to 1.9 GB of debt, 40 to 44 GB of disk and 14 GiB of memory. No write was stalled. | level, but **missed** in nine minutes of thirty. 25 seconds were over 100 ms, at least three of them while the probe was quick. A compiler had one or two cores during the first two bad minutes. |
| `depots-churn` on three nodes at 65,000/s for 12 minutes | p99 7.6 to 9.7 ms in each minute, and 82 in the worst second, when the disk's own probe took 51. From the third minute on: 5.0 to 6.3 runs a range, 0.7 to 1.2 GB of debt, 28 to 29 GB of disk and 14 GiB of memory. | within the targets, and level. But it was to be 30 minutes, and at 316 MB/s it is not the most that the disk sustains. |
| `beyond-memory` at 84,000/s, four fifths of the disk's random reads | 73,400/s, and 5 s behind after 30 s, at 1.8 times the CPU of cached rows. The nodes took 1,693 MiB of a budget of 768 as clients piled up. | **missed**. On another machine, half as many rows had a p99 of 3.6 ms for 5 s at 61,000/s, which was four fifths of its disk. |
| the same mix on 4 million rows (4a283f5, on the first machine), for 8 s | At 65,000/s p99 was 13 ms, where the build before fell a second behind. Offered 90,000 it did 62,500 and 78,200, the second with about all the reads that the disk gives at their size. | **missed**; [the journal](cold-reads.md#an-overload-that-still-fed-itself) has why |
| `large-overwrites`, 45 s | 3.15 bytes written for each | met |
| `saturation` on ten nodes for ten minutes (7b42e25) | 144,700/s with no error, no failover and no verdict on any node. At 080ea87 it caused 23 failovers. | met |

## Beside other systems

All in closed loops, three runs each, by turns. The others keep three copies too, though RabbitMQ waits for only two.

| work | Strake, 86e7c4e | the other | target | |
| --- | --- | --- | --- | --- |
| `rows`, 512 clients, three nodes | 214,000, 241,000 and 259,000/s; p99 5.6 to 6.7 ms | HBase 2.6.4 on HDFS, tuned: 101,000, 99,000 and 111,000/s; p99 13 to 16 ms | twice its rate | met: 2.1 times in the worst pair |
| their CPU a request | 79, 65 and 62 µs | the reference program 68, 62 and 64 µs; HBase 183 to 203 | 1.75 times the reference program | met: at most 1.2 |
| `queues` | 40,300, 44,200 and 44,400 messages/s | RabbitMQ 3.10 quorum queues: 32,400, 35,500 and 33,800 | its rate | met: 1.2 times |
| gets of 256 KiB | 28,700, 27,000 and 36,800/s, 128 clients | Ceph 16.2: 7,800, 8,000 and 9,000/s, 64 clients | twice its rate | met: 3.4 times |
| puts of 256 KiB, 6 s (AMD, 969bcf8) | 451, 454 and 448 MB/s | three synced writers: 579, 464 and 523 MB/s each | 70% of the disk | met: 78% at worst |
| puts of 16 MiB, likewise | 478, 445 and 433 MB/s | the same | 70% of the disk | met: 83% at worst |

Ten nodes do `rows` more slowly than three, at 182,000/s.

**Bytes written for each byte of a large blob** should be at most 3.3. Uploading 200 new blobs of 16 MiB wrote 3.15 (9378be3). It **misses** when 64 such blobs are overwritten
again and again, since the collector then moves data: 3.3 to 3.5 over 6 s at 969bcf8, and 4.2 over 12 s at 9378be3. An earlier upload of the 200, while the disk was slow,
wrote 6.5; its client gave up on each attempt after 4 s, and probably sent many twice.

## Hard cases

| work | target | measured | |
| --- | --- | --- | --- |
| 414548f, 6 s: one partition key | 60,000 requests/s | 197,000/s closed loop. At 60,000/s p99 is 4.4 ms. | met |
| the same: one queue | 20,000 messages/s | 49,000/s closed loop. At 20,000/s p99 is 3.7 ms. | met |
| the same: one queue, a million messages deep | no cliff | 32,900 messages/s | met |
| the same: inserts in time order | no cliff | 114,000/s | met |
| the same: half scans, with 47% deletes and with none | no cliff | 152,000 and 120,000/s | met |
| AMD, 969bcf8, 10 s: 4 GB of rows, ten times the cache | one extent read a get; p99 10 ms at 50,000/s | 0.92 reads; p99 2.5 ms. At 2f3e802, with the extents in memory, 0.91 reads. | met |
| the same, for absent rows | almost no reads | 0.01; p99 2.2 ms | met |
| the same machine: 50,000 row reads/s beside bulk work | p99 10 ms | 2.0 ms alone; 4.2 beside 390 MB/s of uploads; 3.1 beside 46,600 scans/s | met |

**Churn** (2f3e802): 5 GB of rows, and 20,000 upserts, deletes and reads a second for twenty minutes. No write was stalled, and the rate never fell. In the second minute p99 was 7.2 ms and
memory 14.3 GiB, and in the last 6.1 ms and 14.1 GiB, which meets the target. But 41 seconds had a p99 of 30 to 270 ms, three quarters of them while the disk was slow, and
they put row writes at 16 ms over the whole run. Other tests shared the machine for parts of the first eleven minutes. At 30,000/s (969bcf8) p99 had gone from 5.8 ms to 10.8, which **missed**.

![p99 during the churn](../docs/performance/churn.svg)

**Saturation** (AMD, 969bcf8): 4,000 clients drove `rows` for ten minutes, at 211,000/s, 93 µs each and a p99 of 76 ms. There was no failover and no error.
Logs changed their replicas eight times.

## When something fails

Five nodes on one 32-vCPU AMD machine at commit 470b9a1, with 3,000 depots, three runs each. **The rate is 40,000 requests/s, and not the 100,000 for which the targets were set.** They allow two thirds of what a slower
machine holds. This one just missed the latency targets at 75,000/s, so we took it to hold 60,000, without trying that. Clients use the other nodes' front-ends, except when a rack dies.

The *gap* is the longest that any request but a document's upload or download waited, retries included. In the 5 s before the faults it was 9 to 38 ms. No request failed, and only the rack's clients had to retry.

| fault | target | gap, ms | 60 s with the fault in it, one run | |
| --- | --- | --- | --- | --- |
| the busiest owner is killed | 300 ms | 184, 127, 139 | within the latency targets | met |
| it stalls | 750 ms | 418, 418, 426 | within them | met |
| it is cut off | 750 ms | 451, 442, 418 | not run | met |
| it is stopped with SIGTERM | 50 ms | 37, 29, 37 | not run | met |
| a log replica stalls | 50 ms | 14, 17, 17 | not run | met |
| its syncs take 100 ms | 50 ms | 19, 17, 33 | within them | met |
| a rack dies, with the leader | 1.5 s | 852, 705, 934 | within them | met |

Repair of that rack copied 0.7 to 1.1 GiB. Meanwhile p99 was 1.1, 1.0 and 1.3 times what it had been before the fault, against a target of 1.5. That is little data, and from 2 to 9 s of repair.

When the busiest owner is fail-slow, p99 should be at most 1.5 times what it was from 3 s on:

| the owner | p99 from 3 s on, over that before | gap, ms | 60 s, one run | |
| --- | --- | --- | --- | --- |
| runs 60 ms in every 120 | 1.06, 1.02, 1.08 | 201, 139, 139 | within the latency targets | met |
| has 60 ms added to each round trip | 1.04, 1.18, 1.02 | 238, 221, 250 | not run | met |
| loses 5% of its packets | 1.04, 0.64, 1.15 | 868, 836, 868 | within them | met |
| has its link cut to 10 Mbit/s, two runs | **25**, 0.85 | 2,949, 1,999 | not run | **missed** |

The network's faults are made by a relay in each connection. It narrows each connection apart, so probes stay quick and the node is found only after 2 to 3 s. On [real machines](health.md#on-real-machines),
an earlier build met that target three times of three. The node with most traffic was [found last](health.md#wrong-guesses), which e5acf3c mended. Three runs since, with 1,000 depots, gave 0.95, 0.82 and 1.10, and gaps of 1.7 to 1.9 s.

At edca74c, ten real machines of 2 cores served 9,000 requests/s with a p99 of about 50 ms, and met the three faults in turn, once each. No request failed or was retried.

| | p99 in the seconds that followed | |
| --- | --- | --- |
| 60 ms added | 139, 176, and then at most 58 | met |
| 5% lost | 46, 70, 56, **135** as its ranges moved, and then at most 62 | one second over, in the fourth |
| 10 Mbit/s | 524, 197, and then at most 58 | met; the gap was 688 ms |

**Again at 7b42e25,** at 40,000/s on another such machine:

| the owner | three runs | 60 s, one run | |
| --- | --- | --- | --- |
| is killed | gaps of 131, 143 and 139 ms | | met |
| stalls | 401, 426 and 418 | | met |
| dies with its rack, and the leader | 770, 623 and 819; p99 in repair 1.05, 1.34 and 0.72 times | | met |
| is cut off; is stopped; has a replica that stalls; has 60 ms added | | all within the targets, with gaps of 410, 28, 30 and 213 ms | met |
| runs half of the time | p99 **1.52**, 1.21 and 0.88 times | | **missed** once, barely |
| loses 5% of its packets | **1.89, 2.08 and 1.84** times | | **missed**. Writes are slower for a second or two after its ranges have gone, and we do not know why. By turns with 7a8f567 it had 0.89, 1.18 and 2.04 against 1.23, 1.17 and 2.26. |
| has its link cut to 10 Mbit/s | 0.77, 1.19 and 1.15 times, with gaps of 1.7 to 2.0 s | p99 51 ms | met from 3 s on, but **the 60 s run missed**: all clients were waiting for that node until it was found |

**At higher rates** there are only single runs, on another 32-core machine, whose speed varied by a factor of two. At 80,000/s (470b9a1) a killed owner cost 221 ms, a stalled one 500 and a stopped one 40.
At 90,000/s (4a283f5) two kills cost 238 and 205 ms. At 100,000/s, where that machine was already outside the latency targets, one cost **770**, a stop 41, and a rack 1,278.
At 100,000/s, with the backlog already paced, a stalled owner cost 426 to 475 ms while that machine was quick. Close to all that a machine can do the targets are **missed**: at 95,000/s, where its closed loop
did 112,000, a kill cost 426 ms and two stops 50 and 57 (12dfcc3). [The journal](after-a-failover.md) has where the time goes.

## When the load moves

The surges are from one 32-vCPU AMD machine at commit fa5fe95, with the data in memory unless it says otherwise. That machine's speed varied by half from one run to the next.

**Surges.** On one machine an ordinary node can carry any surge alone, so these use a *narrow* cluster: eight partition servers of one
processor each, and four nodes for front-ends and extents. A trickle of row requests to a range pinned on each server shows what that server's depots see.
Each line has three runs of 18 s, with 1,000 depots.

| | target | measured | |
| --- | --- | --- | --- |
| a depot draws 80% of 70,000/s, and then the surge jumps | its earlier p99 within 3 s | 3 ms before, 4 to 7 in the first second, and 3 in the next, all six times | met |
| a blob prefix draws 40% of 49,000/s | within the targets in 10 s | its first second had a p99 of 8, 14 and 10 ms, and the others 4 to 7 | met |
| depots on every server meanwhile | never over | no 5 s window over, in any of the six runs | met |

**The blob surge was not run again on the disk, where it missed.** It adds 980 uploads a second, and with their three copies the cluster writes 400 MB/s, which is about all that such a disk will take for long.
At 75f14e0 other servers were then over in about a third of their windows. [The journal](split-policy.md#what-the-neighbours-of-a-surge-were-waiting-for) has the causes that were removed.
Servers with [narrow links or a quarter of a processor](swamped-owners.md#before-and-after) take seconds to tens of seconds to spread a load.

**Balancing**, on the default ten nodes at 49,000 requests/s, on disk, at 75f14e0:

| | target | measured | |
| --- | --- | --- | --- |
| from one range and no data, the whole rate at once, two runs | within 1.5 times the mean in 30 s, then still | from 4 s on; last change at 9 and 12 s; 1.09 and 1.07 times at 30 s. The first requests waited up to 6.2 s. | met |
| planned split, merge and move, four of each, on a busy host | 250 ms | at most 80, 113 and 90 ms, for ranges of up to 35 MiB | met |
| five quiet minutes, on five nodes (dab0fa0) | large ranges split, cold ones merge | one of 2,369 MiB split, and there were 27 merges; gap 90 ms at 200 requests/s | met |

**Too much load,** at commit 1d55334, with the data in memory unless it says otherwise. Three nodes of one processor meet a crowd of 12,000 clients for 30 s, each of which retries a 503 after 100 ms.
Three such clusters ran at once, beside one of 711b7a7. **The machine was then twice as quick as it had been an hour before,** and a crowd weighs less on a quick one.

| | target | three runs | 711b7a7, one run | |
| --- | --- | --- | --- | --- |
| their best, with 512 clients, before twice that | no slower | 56,500, 54,500, 56,500/s | 49,500 | see below |
| completed at twice the best | 90% | 85, 93, 90% | 75% | **two of three, barely** |
| what was served: p50 and p99 | p99 100 ms | 17 and 68, 16 and 63, 16 and 60 ms | 217 and 868 | met |
| p99 at half the best, from 2 s after, over what it was before | 1.25 | 4.8, 10.5, 4.3 | 2.0 | **missed** |
| their best, before five times that | no slower | 46,600, 46,000, 50,000/s | 52,800 | see below |
| completed at five times the best | 90% | 96, 84, 92% | 68% | **two of three** |
| what was served: p50 and p99 | p99 100 ms | 18 and 90, 19 and 90, 18 and 66 ms | 135 and 967 | met |
| p99 afterwards, as above | 1.25 | 4.0, 1.2, 12.3 | 7.8 | **missed** |
| later, when their best was 35,300, 33,500 and 37,400/s: completed at twice that | 90% | 74, 83, 72% | 68% | **missed** |
| what was served: p99 | 100 ms | 78, 92, 102 ms | 1,212 | **two of three** |

The first second, in which the crowd connects, had a p99 of 320 to 440 ms, and most others 32 to 55. A refusal took 1.2 to 1.9 s at the median. Nothing failed over in the first six runs; the others did not count that.
In those six the generator had run out of descriptors by the flood's end, so the suite could not read some counters, and reported a failure after printing its figures.

A cluster's best depends on which cores it has. With two clusters of each build moved round the cores every second, this one did 35,900/s and 711b7a7 did 35,300. On fixed cores it ranged from 13% quicker to 17% slower, and was slower in four turns of five.
With two processors a node it was 22 and 2% slower. So **"no slower" is not shown.**

| | target | three runs | |
| --- | --- | --- | --- |
| one key is offered twice its best of 67,000, 52,000 and 61,000/s for 6 s, on ten nodes of two processors | it alone is refused | 84, 130 and 110% of that best completed, and no neighbour was refused | met |
| its neighbours' p99 | 1.25 times | from 1.2, 1.5 and 1.2 ms to 3.5, 3.3 and 3.1, which is within the latency targets. With the key offered only half its best: 2.4, 2.4 and 1.9. | **missed** |
| `depots` with documents of 4 KiB at 200,000/s for 10 s, on three nodes and on disk | nobody starves | All was served, at 95 to 97 µs a request: p99 46, 46 and 38 ms, gap 94, 92 and 98. When the machine was slower, a build just before this one completed 158,000/s at 131 µs. | met while the machine was quick |
| meanwhile | no idle processor while requests queue | Five to nine cores were idle, and the generator used 6.5 of its 8. | **missed** |
| a blob prefix draws 40% of 49,000/s, on the narrow cluster above | small requests keep their targets | no 5 s window over, on any server; the prefix's worst second had a p99 of 10, 12 and 6 ms | met |
| row reads at 50,000/s for 5 s beside four clients' uploads of 16 MiB, which write 1.9 GB/s, on disk | the same, and uploads are served in turn | p99 1.9, 1.7 and 1.7 ms, against 1.3 alone, and 2.3 to 2.6 beside 53,000 scans/s. The longest upload took 168, 209 and 176 ms. | met |

[The journal](admission.md#where-the-time-really-went) has what was tried against these misses, and why some remain.

    make bench ONLY=surge-depot FLAGS="-narrow 8 -depots 1000 -peak 100000 -surge-share 0.8 -warmup 6s -duration 18s -dir /dev/shm/strake"
    make bench ONLY=surge-blobs FLAGS="-narrow 8 -depots 1000 -peak 70000 -warmup 6s -duration 18s -dir /dev/shm/strake"
    make bench ONLY=throttling FLAGS="-crowd 12000 -warmup 3s -calm-duration 7s -duration 30s -dir /dev/shm/strake"
    make bench ONLY=small-documents FLAGS="-peak 200000 -depots 3000 -warmup 4s -small-documents-duration 10s -up '--racks=3 --nodes-per-rack=1'"
    make bench ONLY=neighbours FLAGS="-warmup 2s -duration 5s"
    make bench ONLY=balancing FLAGS="-peak 70000"

# Reading rows that are not cached

**A full cache takes a block only at its second miss. Blocks that it does not take pass through reused buffers, and a scan's first read covers a page of rows.
Reads that the disks have no room for wait at their owner, before they choose a replica.**

## The problem

With rows of ten times the nodes' memory, nearly every read misses. Each miss was unpacked, copied into a fresh slab of the cache, and evicted
unread, taking with it a block that somebody did want. A short scan read one block, then 16 KiB, then 32, in every run. And a compaction
made new memory for everything that it read or unpacked.

## What changed

- A miss leaves in the block's empty place a count of the bytes missed so far. A second miss within one cache's worth admits it. That is
  2Q's ghost list, and it takes no memory. While the cache has room it takes everything, neighbours included, as before.
- A get that is not admitted copies out only its value. A cursor reuses two buffers, so its row is valid only until it moves.
  Commands had always been promised no more, and their tests' store now spoils a row to hold them to it.
- A scan's first read is 24 KiB, or as far as its interval goes.

| counted in the engine's tests | before | after |
| --- | --- | --- |
| reads for 1,000 cached rows, after reading through ten caches' worth once | 125 | at most 10 |
| reads for a page of twenty rows that lies in four runs | 6.4 | at most 4.2 |

`beyond-memory` on three nodes of 192 MiB on one 8-core machine, with 5.9 million rows of 1 KiB, at 12,000 requests/s. One run each, before
[the disk's scheduler](disk-scheduler.md) and its direct reads:

| | reads a request | CPU µs: cached, cold | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 1f6dad6 | 0.91 | 252, 341 | 8.1 | 20.5 |
| with this and [cleaning](cleaning-runs.md) | 0.81 | 242, 329 | 5.9 | 10.2 |

**We expected a large saving of CPU, and there was next to none.** The profile says why: of a node's time, 17% went on asking the kernel for the
bytes, 4% on unpacking, and under 2% on the cache and the heap. So smaller blocks and page-aligned blocks were not built either: they shorten
only the unpacking. At so low a rate waking threads weighs on both columns, and flatters their ratio.

## At the full rate, the limit is the disk

With three nodes of 256 MiB on a 32-core machine, 7.9 million rows and 100,000 requests/s offered, cold rows reached 63,600/s on one machine and 45,700 on another, and fell over 10 s behind
at 2.3 and 2.8 times the CPU of cached ones. We took that for a cost in our own code. Then we measured the disk: it gives 77,000 random reads of a page a second, and 66,000 of 24 KiB.
The benchmark now asks for four fifths of that, and runs the cached rows at the same rate, since a request is dearer at a lower one.

The overloaded run did show a fault. One read in six was *hedged*, because it had waited 20 ms, and each hedge went to another replica's queue on the same full disk and ejected the
first. Past 256 reads in hand a disk also falls back on threads and the page cache, at three times the CPU. So an overload fed itself. Hedges now have a budget of one read in twenty, as
retries do in gRPC, with a thousand saved up for a replica that stalls.

That did not reach the target. At 080ea87, offered four fifths of a disk that gave 105,000 reads a second, 7.9 million rows did 73,400 of 84,000/s, at 1.8 times the CPU of cached ones. A request made 0.85 reads,
but they are of two pages or more, and the disk took 65 MB/s of writes meanwhile. With half as many rows and no compaction left to do, four fifths of another disk had held a p99 of 3.6 ms for the 5 s before we began to trace it.

## An overload that still fed itself

We then kept one set of 4 million rows, on three nodes of 256 MiB, and restarted each build on it, with the whole rate offered at once. That disk gave 127,000 reads of 4 KiB a second, 99,000 of 8 and 73,000 of 12. Ours average 9.
One run of 8 s for each figure, on a 32-core machine:

| | 65,000/s offered: p99, CPU µs | far more offered: completed | hedged reads a second |
| --- | --- | --- | --- |
| 7a8f567 | 918 ms, 311 | 61,700/s | 3,060 |
| reads that the disk has no room for wait in order, and not for a thread (38635dc) | 1,180 ms, 298 | 53,800 | 3,100 |
| and none goes through the page cache | 1,147 ms, 322 | 61,400 | 2,740 |
| and no read is hedged | 13.8 ms, 253 | 70,600 | 0 |
| hedges again, but a replica is ejected only if the hedge overtakes it | 385 ms, 316 | 65,100 | 2,440 |
| **and an owner has only 192 reads in flight (4a283f5)** | 13.1 ms, 263 | 62,500, and 78,200 in a second run | 70 to 210 |

**We had blamed the threads, and it was the ejections.** The budget bounded the hedges, but each one still sent all of a node's reads elsewhere for a second. That cost a hop, made the next disk's queue the long one, and so justified the next ejection.
A replica cannot be judged by a wait that its caller's own backlog makes. With that backlog kept at the owner, a disk that is merely busy answers in 10 ms, and one that has stalled is still left after 20.

The 78,200 made 86,700 reads a second, which is about all that the disk gives at that size. A request makes 1.08 of them and not 0.85, because compaction yields the disk and a range then has ten runs, each of which a scan must read.
Blocks that are aligned to pages would save a fifth of the disk's time, and waste a tenth of the bytes written, which limit the main job. We did not build them.

The heap showed another fault. Each pooled response kept the largest buffer that it had ever needed, so after a few scans every waiting request held 26 KiB. It now keeps 16 at most.
The nodes still take 1,300 to 1,500 MiB of their 768 while 4,096 clients wait on them, where it was 1,700.

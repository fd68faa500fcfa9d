# Leaving values in the log

At 38e9842 a request of `depots` wrote 4,384 bytes: documents 1,416, journal records 1,283, padding 142, flushes 860, compactions 597, and the rest 86.
A disk that sustains 415 MB/s then caps the mix at 95,000 requests/s. A spike that kept entities in memory, as if they had stayed in the log, wrote 3,125.
The target was 3,300, and the aim 2,600. [An earlier entry](bytes-written.md) had argued against trying.

Bytes below are for one request, with all three copies, on three nodes unless it says otherwise.

## Two designs

Commit 5df62164 has both, chosen at link time, and 85fa380c removes the second. They share the pointers, the reads and the collection.

- **Log.** A flush writes pointers into the log, and the extent nodes keep the journal's segments.
- **File.** A flush writes the values to a file of their own, in key order, and compactions copy only pointers.

A table range's log could not simply be a file. A round brings each range one or two kilobytes, and each sync would write a page or two of them.
So the values stay in the shared journal, among dead messages and padding, and fill only about 60% of a segment.

| 80,000/s for 40 s, 32 vCPUs of AMD EPYC, three runs each | tables, as before | file | log |
| --- | --- | --- | --- |
| bytes that Strake writes | 3,980, 4,251, 4,060 | 3,962, 3,882, 3,952 | **3,118, 3,040, 2,983** |
| bytes that the device gets | 4,133, 4,411, 4,203 | 4,118, 4,041, 4,104 | 3,427, 3,320, 3,292 |
| CPU, µs | 214, 199, 195 | 207, 207, 201 | 203, 200, 206 |
| p99, ms | 2,359, 17.4, 6.7 | 9.0, 11.0, 7.4 | 9.2, 14.1, 7.9 |
| disk in use at the end, GB | 13.6 to 14.0 | 13.7 to 13.9 | 15.2 to 15.5 |

| 256 MiB a node, no page cache, 8 shared cores, one run each | tables | file | log | log, with today's limits |
| --- | --- | --- | --- | --- |
| reads for a request, on 800,000 rows: 70% updates, 25% gets, 5% scans | 0.32 | 0.59 | 0.43 | 0.31 |
| median get and scan there, ms | 1.7, 2.2 | 2.0, 3.0 | 1.9, 2.8 | 2.6, 3.4, on a far busier host and during compactions |
| reads for a request, with a backlog of 400,000 messages | 0.104 | 0.096 | 0.099 | 0.103 |

The file saves only compactions, which a busy server puts off anyway, and it costs cold reads most. We kept the log. Messages have an expiry, so neither design touches them.

## Bytes that a process is not charged for

A journal that is never recycled syncs into space that was never written, so the file system writes its own records too. `/proc/PID/io`, and so `strake bench`, does not show those.

| a direct, synced write of 20 KiB: extra bytes, median µs | overwriting | after `fallocate` | extending the file |
| --- | --- | --- | --- |
| ext4 with no journal | 0, 175 | 4,096, 273 | 4,096, 282 |
| ext4 with its journal, on a loop device | 0, 376 | 12,288, 1,452 | 24,584, 1,434 |

So the design pays only where syncs are large. That is why it waits until a server logs 4 MiB/s, and why a segment is zeroed first if batches are under 12 KiB.
A whole cluster on that loop device sent it 3,829 bytes, against 4,624 with tables. **But it served 23,500 requests/s in a closed loop, against 28,100** (one run each, on a shared host).
We suspect the slower syncs, which a loop device exaggerates. We had no real disk with a journaling file system to settle that.

## What went wrong: values in the cache

A scan of values that lie in time order takes a read for each. If scans are to stay as quick as they were, a value that lives long must be written again in key order, or *gathered*.
We first left the values in the block cache, limited them to its size, and expected to gather them from there. But the oldest are the first that the cache evicts, and the first that are gathered.
Now the server holds them outside the cache until they have been gathered.

| saturated for 128 s, 900 MiB a node, 8 shared cores, one run each | tables | values in the cache | values held |
| --- | --- | --- | --- |
| requests/s | 33,572 | 28,741 | 34,334 |
| CPU, µs | 164 | 205 | 168 |
| reads for a request, from 80 to 120 s | 0.24 | 0.58 | 0.21 |
| bytes, first minute and whole run | 4,050, 4,320 | 3,130, 3,790 | 3,200, 3,670 |
| disk in use at the end, GB | 11.3 | 13.4 | 15.8 |

**So the full gain lasts only until the values reach their share of memory,** unless they die first. We estimate that to be a minute at 150,000/s with 5 GiB a node, and five with 27 GiB.
After that, data that only grows is still written once more, and saves the flush and the first merge. The longest run was 150 s.

## The final design, on and off

On 32 vCPUs, one run each. The first two loads were more than the cluster could serve either way, so their latencies say nothing.

| | off | on |
| --- | --- | --- |
| 150,000/s offered, with the hot depot, 60 s: bytes for a request served, and CPU in µs | 4,150, 236 | 3,020, 226 |
| churn with 30 s of retention, 90,000/s offered, 150 s: the same | 3,470, 221 | 2,870, 236 |
| its disk after each 30 s, GB | 9.6, 9.0, 9.0, 9.4, 9.6 | 10.5, 12.6, 13.5, 14.1, 14.6 |
| one of four nodes killed at 80,000/s, which overloads the rest: p99 in the next second, and at the end of the run, ms | 868, 1,212 | 885, 1,507 |
| reads a second after that kill | 2,800 | 19,400, falling to 11,500 in 8 s |

Later, at rates that the cluster could serve, on a quiet machine, one run each:

| | off | on |
| --- | --- | --- |
| four nodes at 50,000/s: bytes, CPU in µs, and p99 in ms | 3,830, 176 to 197, 13 | 3,100 to 3,320, 166, 12 |
| one of them is killed: the gap, and p99 of writes in that second, ms | 295, 225 | 279, 188 |
| 1.2 million rows on nodes of 256 MiB, 30% of requests writing: requests/s, and reads for each (off is 38e9842) | 84,528, 0.71 | 86,690, 0.76 |
| 70% updates and 20% scans in memory: requests/s, and bytes (likewise) | 84,884, 4,422 | 95,058, 2,508 |

Churn at 60,000/s with 20 s of retention kept within the latency targets for 160 s. In each 20 s it wrote 2,980 to 3,235 bytes with a p99 of 12 to 15 ms. Memory was level from the 80th second.
The disks held 6.9, 7.7, 9.0, 9.9, 10.0, 11.0, 11.6 and 11.3 GB. A run of 30 minutes is [below](#thirty-minutes-of-churn).

## When the data only grows

Nodes of 900 MiB reach their limit within a minute. These runs were saturated for about 135 s, on 8 shared cores, one each. Their documents were small, so 1,340 bytes have been added for the usual ones.

| | bytes from the 60th second | in the worst 12 or 15 s | disk at the end, GB |
| --- | --- | --- | --- |
| off | 4,940 | 6,340 | 5.4 |
| as first built (1,200 MiB, usual documents, from the 90th second) | 4,730 | 5,220 | |
| cold ranges leave values in the log too, and gathering starts at three quarters of the limit | 3,900 | 4,380 | 9.5, and still rising evenly |
| that, and the oldest values go first | 4,290 | 5,170 | 8.1 |
| **that, and gathering has a flush's priority** | 4,110 | 4,330 | 8.3, and slowing |

At first the range that held most gathered first. But all logs share the segments, so the small holders kept nearly all of them. Taking the oldest first was worse by itself, and far worse in a second run on a swamped disk:
gathering gave way to everything, fell behind, and flushes then wrote values that were compacted again. The last row served 36,900 requests/s, against 37,200 when off.

**So 3,300 bytes is met only while values die young or fit in memory.** Documents and the journal take 2,850, and writing each live row once more, in key order, about 700.
Only leaving rows in the log for good would do better, and then a cold scan of twenty would be twenty reads.

At 50f6df01, one such run of 120 s wrote 3,400 bytes in its first minute and 3,920 in its second, of which 1,000 were gathering and compaction. Nothing was changed to lower that, so the difference from 4,110 is probably noise.

## Thirty minutes of churn

This ran once, at 1cabda31: `strake bench depots --depots 6000 --rate 20000 --retention 60s --duration 1800s`, on three nodes of 3 GiB that shared 8 cores with the generator.
In stages of 7 s with 12,000 depots, those cores held the latency targets at 20,000/s, and carried 30,000/s without holding them. So four fifths of the highest rate is an estimate.
The depots and the retention are smaller than those of `depots-churn`, to fit the disk. Builds and tests used the same disk and the machine's other cores.

| | minutes 1 to 3 | 4 to 14 | 15 | 17 to 30 |
| --- | --- | --- | --- | --- |
| p99 of each minute, ms | 13, 201, 38 | 10 to 36, median 13 | 2,949 | 11 to 74, median 15 |
| memory of the three nodes, GB | 8.1 to 8.5 | 8.4 to 8.6 | 8.5 | 8.4 to 8.6 |
| disk, GB | 10.0 to 11.9 | 12.6 to 13.8 | 14.1 | 9.7 to 10.1 |
| bytes for a request | 3,870 to 4,710 | 3,740 to 4,620 | 4,260 | 4,580 to 5,070 |

No request failed and no answer was wrong. **Nothing drifted, but the run missed the latency targets:** its p99 was 80 ms, and its longest gap 4.7 s.

That gap began in the 870th second, and caused 503s, which the generator retried. For two seconds the kernel took 17 and 23 of the machine's 32 cores, where it usually took four.
A node of another cluster lost half of its program's pages at about that time. So we suspect that the kernel was reclaiming memory, but did not establish it. Several lesser slow seconds had 500 to 1,500 MB of writes to the shared disk, of which the cluster's were about 90.

**The stall left a lasting step in the bytes and the disk.** Each server logged between 2 and 4 MiB/s, which is enough to go on leaving values in the log but not to begin.
The stall took the rate below that. Servers then gathered all their values while they were catching up, and flushed values from then on.
Half as much log was still retained, which was too little for its segments to be kept, so it was spilled, at 430 bytes a request.

Since 50f6df01 a server stays busy through a lull of 15 s (`TestAStallDoesNotStopValuesBeingLeftInTheLog`). The long run was not repeated. A cluster in which only some servers are busy still pays for those spills.

## What it costs

- A new owner has none of the values, and fetches each that is asked for.
- Repair, `strake verify` and backups read a retained log through the gaps between its appends, and a restore fetches its values one by one. We did not measure those.
- Retained segments take about 1.7 times the space of the values, and more while some of their ranges have gathered and others have not.

## Light loads

At 2,000/s a request wrote 12,900 to 15,800 bytes in the first 40 s, and 7,400 to 12,600 afterwards. The difference is the zeros of a journal's first ring, which are written once.
Of the rest, padding is about 5,000: three requests in five write, and each takes a page on three disks. The least that this allows at a very light load is about 9,700.

- Padding to 512 bytes was not built. Our disk's physical sector is 4,096, so it would write the same, and a power cut could tear an acknowledged batch.
- Skipping the zeros there would only move the bytes to where they are not counted, and slow each sync.
- On ten nodes at 8,000/s, zeros never stopped, since segments were removed between one round of flushes and the next. A journal now keeps up to 128 MiB ready while it has any load.
  Zeros from the 40th to the 100th second fell from 815 bytes to 31, in one run each.

## Slimmer records: not built

On 19,672 batches that were recorded from `depots`, by the size from which a batch is packed:

| | none | 2 KiB, as now | 1 KiB | 512 B | 512 B, with one Huffman code for all that is not stored |
| --- | --- | --- | --- | --- | --- |
| bytes | 1,709 | 1,370 | 1,292 | 1,256 | 1,257 |
| µs | 0 | 1.9 | 3.2 | 4.4 | 3.7 |

Each step costs about as large a share of the CPU as it saves of the bytes. The text alone takes 954. Packing a whole round as one piece would need one log for all of a server's ranges, and was not tried.
The aim of 2,600 is out of reach without that: documents and records alone are 2,680.

# What limits the disk in a slow spell

**In a spell our virtual disk takes 2 ns for each byte that it has not lately seen, and about 0.13 ms for each sync, one request at a time. The main job's bytes alone would fill seven eighths of it at 150,000 requests/s.**
Sharing syncs, and writing blocks ahead, leave those bytes as they are. So we built neither, and **the [spells](swamped-disks.md) are still what limits the rate that holds the targets.**

The commit "Add the probes and switches that were tried against slow disks and slow hops" has the probe and the switches below. All runs had 32 cores, and ext4 without a journal.

## The probe

`diskprobe.py` writes flat out for 18 s. It then runs ten patterns by turns, for 0.3 s each and in random order, with direct writes. In three runs the disk was either quick or slow, and little in between. A spell lasted for up to 28 s, and ended by itself under full load.
These are typical turns of all three runs. Each pattern has four writers and syncs every write, unless it says otherwise.

| pattern | quick, MB/s | in a spell | µs a write: quick; in a spell | added, ns a byte |
| --- | --- | --- | --- | --- |
| 1 MiB, fresh blocks | 3,000 | 500 | 350; 2,100 | 1.7 |
| 256 KiB | 1,400 | 410 | 190; 640 | 1.7 |
| 88 KiB | 560 | **280** | 160; 320 | 1.8 |
| 16 KiB | 115 | 90 | 140; 180 | 2.4 |
| 88 KiB, not synced | 1,300 | 410 | 70; 220 | 1.7 |
| 88 KiB, one writer | 270 | 180 | 330; 500 | 1.9 |
| 512 KiB, one writer | 1,200 | 390 | 440; 1,340 | 1.7 |
| 88 KiB, over blocks that were discarded | 550 | 280 | 160; 320 | 1.8 |
| 88 KiB, over blocks that were written once, 15 s or more before | 1,000 | **350** | 90; 260 | 1.9 |
| 88 KiB, over the same 36 MB again and again | 950 | **900** | 95; 100 | 0.1 |

So a spell adds the same cost to every byte, whatever the size of the write and however many writers there are. The rest is about 0.3 ns a byte, and 45 µs a request.
A trace shows three requests for a sync into fresh space: the data, the inode and a flush. An overwrite spares the inode. A file of over four extents adds a fourth, which about a third of the documents' syncs did.

**We had thought that the cost fell on blocks that had never been written, and that was wrong.** Blocks that were written a while ago pay it too. Only those that were written within the last seconds escape, as they would with a cache in the host.

## What follows for the main job

A request writes 2.9 KB in a spell, when background work has nearly stopped, and cannot write less than 2.3. This is the share of the disk's time that the figures above predict.

| | 70,000/s | 90,000/s | 105,000/s | 150,000/s |
| --- | --- | --- | --- | --- |
| the bytes | 41% | 52% | 61% | 87% |
| a sync for each replica of each document | 14% | 18% | 21% | 30% |
| three journals, each syncing every 2 ms | 20% | 20% | 20% | 20% |
| all | **75%** | **90%** | **102%** | **137%** |

That fits what we see: 70,000/s holds the targets, 90,000 has seconds of 25 to 100 ms, and a spell serves 100,000 to 115,000. The table has no bursts in it, and a real spell is sometimes worse than the probe's.

## What was tried in Strake

`fill.py` writes until the disk slows, so that a spell is likely to follow. Each of these then ran once at 105,000/s for 33 s. Figures are of windows of 3 s.

| | in a spell: MB/s | writes a second there | row writes there: median; p99, ms | otherwise | µs a request |
| --- | --- | --- | --- | --- | --- |
| as it is, with `docs-unsynced` on for half of the time | 302 to 327 | 7,000 | 12 to 16; 29 to 121 | 5 to 6; 10 to 15 | 136 |
| `blobs-in-journal`: one sequential writer a disk | 282 to 373 | 2,000 to 7,000 | 9 to 27; 22 to 56 | 6 to 7; 10 to 15 | 145 |
| `values-in-tables`: the journal stays a ring | no spell came | | | 5 to 9; 10 to 37, at 376 to 442 MB/s | 154 |

The host took 0.4, 4 and 35 s of processor time from those runs. The last run's final window is left out for that. An earlier pair, whose record of the disk was lost, had a p99 of all requests of 36 ms as it is, and of 45 ms with blobs in the journal.

Two more runs of `values-in-tables` were void, since the host took two thirds of the processors. So we do not know whether a ring, whose blocks are written again within seconds, puts spells off.

**Blobs in the journal did not bring a spell within the targets,** though the table had promised a fifth of the disk. The journal is written past the page cache, so new documents were then read from the disk, at 75 MB/s, and that took back much of it.
A short run also hides this design's price. Each document would be written a second time when its segment was emptied, after an hour or 32 GiB.

`docs-unsynced` fakes durability, to bound what any sharing of syncs could give while documents stay in their files. It took 8% ±4 off a write's median and 10% ±10 off the p99, mostly while the disk was quick.

`zero-ahead` always writes zeros before the journal's batches, to spare the inode. At 30,000/s it left a write's median at 3.14 and 3.20 ms, and took its p99 from 6.4 and 6.7 ms to 6.0 and 6.3. Those runs of 9 s were too short, since a young journal writes such zeros anyway.

## What was not built

- **A reserve of written space, and reusing the files of deleted extents.** Both give the probe's ninth row, which is a quarter more than fresh blocks for a writer that syncs every 88 KiB. The first would write every byte twice, and a run of 60 s would hide that. The second helps only a cluster that deletes as much as it writes.
- **Allocating documents' files ahead.** It would spare the fourth request, which is about 2% of the disk.
- **A journal for small blobs, with its own index and collector.** It is the only way to share syncs and write each byte once. By the table it could raise the rate that holds by up to a fifth, if new documents were also kept in memory. It would not reach 150,000/s.

[A later entry](blob-turns.md) changes the order of the requests instead.

Three replicas on three disks, as any real cluster has them, would each see a third of this load.

## Why a long saturated run serves less than a short one

Runs of 40 s had served 101,000 to 116,000 requests/s, and runs of 15 s about 140,000. We recorded two of 45 s in windows of 5 s.
In one, the rate fell from 126,000 to 42,000 when the host began to take half of the processors. The other served 118,000 to 135,000 throughout, and least in its one spell.

| µs a request, in that second run | at 2 s | at 39 s |
| --- | --- | --- |
| reading tables, since rows leave the memtables | 3.0 | 5.9 |
| writing documents to the page cache | 5.1 | 9.6 |
| the heap's page faults | 0.2 | 1.5 |
| everything | 144 | 146 |

The rise in the second row is all in the copy, so we infer that the host supplies each page when it is first touched. The rest fell by about as much as these rose, and the host took more early in that run than late.
On twelve cores, a run of 84 s with small documents went from 107 to 116 µs, and reading tables was 5 of the 9. So a long run is up to a tenth dearer in Strake itself. The larger gaps that we recorded were the host and the spells.

## Ten minutes with deletes

The target is no second with a p99 over 100 ms. **One second of 600 missed it.** This is one run of `strake bench depots --depots 1500 --rate 60000 --retention 60s --duration 600s --explain`, with no hot depot, on a build that had [openings](openings.md).
The rate is two thirds of 90,000/s, and so more than two thirds of what has held. The host took 7 s of processor time.

Its p99 was 8.2 ms, and from 7 to 12 in each minute. The gap was 201 ms, nothing was retried, and no request failed or was wrong. The disks held 17 GB at the end. Ten seconds had a p99 over 15 ms, and these were the four over 25.

| second | p99, ms | the longest sync was under, ms | steps of removal | Go's collections |
| --- | --- | --- | --- | --- |
| 322 | **172** | 256 | 142 | 0 |
| 8 | 96 | 4 | 0 | 0 |
| 325 | 39 | 32 | 229 | 0 |
| 324 | 35 | 32 | 7 | 0 |
| the median one | 7.2 | 8 | 77 | 0 |

Three of them are one spell of the disk, which began with a sync of over 128 ms. The run discarded 71 GB in 89,000 requests. Those of about 1 MiB took 0.4 ms at the median and 1.7 at p99, and all together at most 6% of the time.
The longest took 78 ms. We did not record when, so we cannot say whether it caused that sync or waited with it. With all three replicas on one disk, no hedge can get round such a stall.

**Second 8 is unexplained.** It had quick syncs, no stolen time, no collection and no removal. Neither cause was removed. The stall of 4.7 s and the waits of 11 s, which came on shared cores, did not come here.

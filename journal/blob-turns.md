# Small blobs take turns at the disk

**While several files at once delay a disk's journal, its small blobs are written one file at a time.** That shortens the rows' tail when the disk is nearly full of work. It adds little capacity, so a spell that takes less than is offered still fails the targets.
The journal also writes fewer zeros, and the scrub makes fewer requests. All runs had three nodes on one virtual disk, 32 cores, and ext4 without a journal.

## Every byte and every request

These are from the nodes' counters, the device's, and two seconds of a trace of its requests. Each column is one run of `depots`. The last two had the hot depot, and the last also had the turns.

| bytes for a request | 0.8.0, 30,000/s, 10 s | before, the same | before, 30,000/s, 40 s | before, 100,000/s, 14 s | 110,000/s, 45 s |
| --- | --- | --- | --- | --- | --- |
| documents, and the pages that they share | 1,429 | 1,421 | 1,449 | 1,440 | 1,488 |
| the journal's records | 1,390 | 1,501 | 1,514 | 1,325 | 1,300 |
| its padding | 285 | 472 | 470 | 69 | 61 |
| **zeros ahead of it** | **350** | **1,887** | 1,207 | 0 | 0 |
| flushes, mostly of the rows that were loaded first | 1,200 | 911 | 308 | 89 | 102 |
| compactions and spills | 16 | 8 | 133 | 69 | 150 |
| the rest, which is inodes, maps of extents and coordinators | 440 | 244 | 293 | 186 | 141 |
| all that the device got | 5,110 | 6,444 | 5,374 | 3,178 | 3,242 |
| the journals' syncs a second | 4,065 | 6,731 | 6,697 | 3,373 | 3,242 |
| the files' syncs | 480 | 475 | 473 | 1,261 | 1,385 |

| the device's requests a second | before, 30,000/s, at 5 s | the same at 35 s | 110,000/s, at 40 s |
| --- | --- | --- | --- |
| data, with zeros | 7,285 | 5,504 | 4,982 |
| inodes and maps of extents | 1,625 | 6,079 | 5,857 |
| flushes | 6,667 | 5,267 | 4,162 |
| reads | 0 | 1,477 | 3,208 |

A request costs this disk about 45 µs, so it is two thirds busy at 30,000/s as at 110,000. That does no harm, since a journal syncs as often as it can and no oftener.
The documents go to about 38 files on each node, so few of them share a sync.

## The zeros

[Shorter rounds](short-rounds.md) took the mean batch at 30,000/s from over 12 KiB to 8.8. That is under the size at which a segment is first written with zeros, so every byte of the journal was written twice until segments began to be retained, after 28 s.
The 12 KiB are what a first write costs on ext4 with its journal. Without one it costs a page and a request, so there the limit is now 6 KiB. Other file systems, and light loads, get their zeros as before.

| 30,000/s for 7 s, one run each | MB/s that Strake writes | bytes that the device gets, less flushes | journals' syncs a second | row writes: median; p99, ms |
| --- | --- | --- | --- | --- |
| before | 202 | 5,187 | 6,586 | 2.69; 6.78 |
| **without those zeros, and with turns** | 147 | 4,428 | 5,887 | 2.69; 5.12 |
| that, and a busy journal rests for half of each sync's time | 143 | 3,841 | 3,255 | 3.07; 5.63 |

Half of the bytes that Strake no longer writes come back as inodes, which its own counters do not show. The rest between syncs (be1116a1) would bring the device's bytes to those of 0.8.0, but gives back a quarter of what the shorter rounds gained, so it was left out.

## The scrub

From its 30th second, the scrub read retained logs one append at a time, and paced itself by their bytes. That was 3,200 reads a second, or a seventh of the disk's time. A read now counts as 32 KiB at least.
So less of a retained log is scrubbed before it is deleted, or becomes a file after an hour. `strake verify` reads all of it, as before.

## Where the rows' tail comes from

We meant to have files share their flushes and their inodes' writes. A probe gave little: eight files that were written back first, and then synced together, took 2.3 requests each and 193 µs, against 3.5 and 234 µs in turn.
So we first modelled the disk of [a slow spell](slow-spells.md): one queue, 45 µs a request, 2 ns a byte, three journals, and documents that come at random. It agrees with the p99 that was measured at 75,000 and 90,000/s.

| p99 of a row's wait for its journals; of a document's write, ms | 75,000/s | 90,000 | 105,000 | 120,000 |
| --- | --- | --- | --- | --- |
| as it was | 12; 12 | 18; 18 | 25; 27 | 40; 44 |
| files synced together, every 10 ms | 11; 18 | 15; 22 | 21; 27 | 28; 41 |
| files allocated ahead, so that no map of extents is written | 9; 8 | 15; 11 | 21; 18 | 33; 30 |
| two files at a time | 7; 12 | 8; 16 | 9; 25 | 12; 46 |
| one file at a time | 5; 17 | 6; 23 | 7; 41 | 9; 74 |
| **one, and twice as many for each 12 ms that the oldest has waited** | 5; 14 | 7; 21 | 9; 28 | 17; 42 |
| that, but for each 4 ms | 6; 12 | 9; 17 | 14; 24 | 28; 40 |
| documents in the journal's own batches | 5; 6 | 6; 7 | 7; 8 | 10; 10 |

**The tail is the order of the requests, more than their number.** A sync is three requests, one after another, and each waits for every document that is in flight. Documents come in bursts by chance, and the longer a sync takes, the more the next must carry.

[Two earlier tries](swamped-disks.md#holding-files-back-lost) held documents back too, and lost, because they left the disk idle or kept puts for seconds. Turns never pause, and a write waits for a few times 12 ms at most before it goes anyway. They apply only under three conditions:

- Syncs beside several writes have been a fifth slower than those beside one. A disk that works in parallel never shows that.
- The journal has synced in the last quarter of a second.
- It takes at least an eighth as many bytes as the blobs do. Forced on a load of nothing but puts of 64 KiB, turns cut their rate from 7,454 a second to 4,744.

We got two of those wrong at first. Judging a sync by the writes in flight when it began counted the longest ones as undisturbed, which a test showed in half of its runs. And we counted appends in place of bytes, by which a load of puts lies close to the limit.

## What it gains

These are runs of 60 s at 100,000/s with the hot depot, by turns, of one build without and with all three changes. No request failed or was wrong.

| | without | with |
| --- | --- | --- |
| p99 of row writes, ms | 111, 59, 96 | **30, 36, 28** |
| their median | 9.0, 7.6, 6.3 | 5.6, 4.9, 4.6 |
| p99 of row reads | 55, 9.7, 11 | 7.0, 5.6, 5.4 |
| p99 of puts | 188, 109, 168 | 78, 86, 72 |
| seconds whose p99 of all requests was over 15 ms | 43, 35, 32 | 14, 7, 7 |
| bytes that the device got for a request | 3,155, 3,153, 3,185 | 3,276, 3,291, 3,311 |
| the device's reads a second | 1,028, 343, 945 | 244, 221, 222 |
| CPU a request, µs | 170, 152, 146 | 156, 150, 146 |
| stolen time, % | 1.6, 0.4, 0.1 | 1.6, 0.1, 0.0 |

**All six missed the targets.** The device was slow for 30 to 35 s of each run without the changes, and for 8 to 12 s with them. We cannot tell how much of that is the host's chance, and how much a spell that no longer shows.
Quicker journals sync more often, with shorter batches that pack less well, and that is the 4% more bytes. Nothing is put off, so a longer run differs only by [what it did before](value-separation.md#when-the-data-only-grows). We made none.

Turns alone, in one pair of 14 s on a quick disk, took the p99 of row writes from 16 ms to 11, and that of puts from 28 to 23. The first of those had 1.4% stolen. The scrub's change was not timed alone.

Three more tries gave nothing. Writing up to 80 GB beforehand brought on no spell on one host. A run at 100,000/s there lost 14% to its host. And an emulated disk came out far slower than the model, so that all of its runs were overloaded, with turns or without.

**What stands in the way is the bytes.** In the seconds that still fail, the device takes about 300 MB/s, and 100,000 requests bring at least 290 without any background work. The floor of 2,340 bytes would be 280 MB/s at 120,000/s.

## Large blobs, and the p99 of small puts

Both had seemed worse than in 0.8.0, in runs of 3 s. We could not reproduce that, and changed nothing for them. In one pair, blobs of 16 MiB ran at 59 a second against 45, and puts of 64 KiB had a p99 of 30 ms against 38.
Six runs of 4 s gave those puts 27, 30, 30, 31, 50 and 90 ms, and the 50 may have been the count of appends above. The two slow ones wrote 14 and 18 KB for each put as long transfers, which are the collector's copies, and the others 2 KB at most.
We suspected that puts wait behind those copies for the scheduler. Letting the copies skip it changed the p99 by −2.6% ±8.3, though in a spell. A split, which also sets the collector off, may be the cause of both.

## What was not built

- **Documents in the journal.** It is the model's best row, and the only one that leaves room at 120,000/s. But each document would be written again when its segment was emptied, which is 1,370 bytes a request that a run of a minute would hide.
  Leaving them there for good needs an index that grows with the data, where a node now knows one name for each extent.
- **Allocating files ahead.** It spares a request only while a file has four extents or fewer, which holds for the 16 MiB of a young range and not for the 512 MiB of an old one. So it would help only short runs.
- **One flush for documents and the journal.** A write into fresh blocks is not durable until its inode is, and no call writes an inode without a flush of its own.

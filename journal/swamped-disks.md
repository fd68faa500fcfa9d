# When the disk takes less than the main job writes

**At 100,000 requests/s, nearly all of the writes' tail is a few seconds a minute in which the disk falls behind.** Holding documents back then did more harm than good.
The logs now write 8% fewer bytes in such seconds, which is under 4% of all bytes. That gave no rate or latency that we could measure, and **the episodes are not cured.**

## How we knew

At 83ce9d0d row writes had a p99 of 30 to 41 ms at 90,000 requests/s. We expected the usual suspects: flushes, compactions, discards, collections and splits.
`strake bench --explain` now shows those beside each second. A throwaway recorder also noted every sync, file write, long task and collection, and the stages of one request in 64.

These are three runs of 45 s at 100,000/s with the hot depot, on 32 cores, with three nodes of eight processors on one virtual disk.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| row writes' p99, ms | 459 | 270 | 46 |
| the same at the front-end, in ordinary seconds | 8 to 16 | 7 to 11 | 8 to 16 |
| the longest sync in an ordinary second, ms | 3 to 9 | 3 to 9 | 4 to 9 |
| seconds in which syncs were slow | 29 to 38 | 24 to 29 | 16 to 18 |
| the longest sync then, ms | 109 | 50 | 47 |
| the share of the slowest 2% of writes that met a sync of over 4 ms; the share of the time | 90%; 20% | 93%; 7% | 88%; 5% |
| the same for a collection of Go's | 18%; 7% | 12%; 6% | 15%; 6% |
| the same for a flush | 89%; 69% | 93%; 57% | 73%; 56% |

**So the suspects were innocent.** Each run had about 170 flushes, 50 compactions, 1,000 steps of removal and 30 collections, spread over all its seconds, and most of those seconds met the targets.
The start of the surge cost one second, of 22 to 24 ms. All the rest of the tail was one episode a run.

A later run showed what an episode is. It began when about 15 GB had been written. In two more, at 105,000/s, it began in the same second of each, at about 19 GB, and the device took up to 333 MB/s.

| | before | for 5 s | then |
| --- | --- | --- | --- |
| MB/s that the device took | what was offered | **264 to 304** | 533 |
| of them journals; documents; tables | | 115 to 136; 118 to 144; 5 to 24 | 114; 119; 277 |
| a write at the device, ms | about 0.1 | 1.4 to 2.4 | 0.7 |
| a sync, weighted by its length, ms | about 1 | 8 to 14 | |
| the median write, ms | 5 to 7 | 16 to 35 | |

The load offered about 300 MB/s, and the scheduler had already stopped nearly all background work. The disk seems to have a cache in front of something slower, as [another had](bytes-written.md).
**We first took this for a flat limit of 290 MB/s, and that was wrong.** Three writers of 1 MiB at a time, offering 500 MiB/s, kept that rate for 40 s over the same blocks, in two runs of two. On fresh blocks one run kept it, and the other fell to about 430 after 12 GB.
So the limit is on fresh blocks, it comes and goes, and it is lower for our writes, which are a tenth of that size. Nearly all that Strake writes in its first minute is fresh, since segments with values in them are retained.

A sync is three to five trips through the device's queue: the data, the file's extents and inode, and a flush that may first wait for another's. A write waits for up to two syncs.

**The floor is 2.3 KB a request:** 1,370 bytes of documents and about 940 of packed rows and messages, on three replicas. At 150,000/s that is 345 MB/s. That is more than this disk took from us in any episode, with all three replicas on it.

In three saturated runs of 56 s the device had two states. In one it took 320 to 416 MB/s, nearly always at 0.2 ms a write, and the processors set the rate. In the other it took 243 to 355 MB/s at 0.6 to 2.8 ms, for 8 to 28 s at a time.
That is one reason why those runs served 103,000 to 116,000 requests/s, where runs of 15 s serve 125,000 to 140,000. Even in the quick state they served less than that, and we did not look into the rest.

One more run without Strake offered 600 MB/s in four patterns by turns, half a second each, for 64 s. All took about that, except in two spells and in the last turn.

| MB/s in each turn | the first spell | the second |
| --- | --- | --- |
| 1 MiB at a time, to fresh blocks | 264, 352, 308, 232, 94, 88 | 538, 457, 421 |
| 90 KB appended through the page cache, and synced, as documents are | 223, 175, 195, 200, 157, 47, 265 | 303, 308, 287, 318 |
| 88 KiB direct, into allocated space, as retained journals are | 215, 190, 229, 175, 36, 42, 343 | 301, 306, 266, 543 |
| 88 KiB direct, over the same blocks again and again | 441, 545, 596, 317, 142, 72 | **600 throughout** |

So the spells are the disk's own, and the second gave the 300 MB/s that Strake gets. They fall mostly on fresh blocks, though the end of the first slowed every pattern.
**We had suspected the documents' syncs, and they are not the cause:** direct writes of that size did no better.

## What makes an episode worse

- **The generator has 4,096 clients.** A stall of 70 ms fills them with writes, and reads then wait too, though they need no disk.
- **A backlog drains only at the spare capacity,** which was a fifth. In run 1 it never did, though syncs were quick again after 10 s.
- **The retries at saturation,** 15,000 to 42,000 a run, were all 503s from the front-ends' shedder. It refuses once over 1,024 requests have waited at one node for 2 s, and a third of 4,096 is more than that. The refused had waited 130 to 230 ms.

**We reproduced a wait of 11 s,** in ten minutes at 8,000/s with deletes, on six cores that builds kept taking. It was one request that was refused eleven times, each time after up to 2 s in a fair queue.
Of that run's spells of over half a second, two began with a sync of 0.35 and 0.7 s, on a disk that builds shared, and the rest with loops that had lost their cores.
That does not prove what caused the stall of 4.7 s in [an earlier long run](value-separation.md), which was also on shared cores. We have no ten minutes from a quiet machine.

## Holding files back: lost

If somebody must wait, it might as well be the one put in two hundred requests that brings half of the bytes. We tried that in two ways.
The *emulation* below delays all writes of three nodes as if they shared a disk that takes 95 or 100 MB/s, for 4 s in every 10, at 35,000 requests/s. Each figure is one run.

| | where | row writes: median and p99 in an episode, ms | puts' p99, ms | p99 of all |
| --- | --- | --- | --- | --- |
| nothing | emulation, with pauses of 8 ms | 36 to 63; 52 to 85 | 1,409 | 78 |
| a *ceiling* on bytes in flight, halved when syncs are slow (58d61527) | the same | **2 to 3; 12 to 22** | 2,753, and 263 refusals | **23** |
| nothing | 32 cores, 100,000/s, 4% stolen | 16 to 35; 31 to 198 | | 2,949 |
| the ceiling | the same, 3% stolen | 10 to 18; 35 to 68 | 6,423 | 868 |
| nothing | emulation, smooth | 32 to 43; 44 to 68 | 836 | **64** |
| a *ration* of bytes a second, cut when the median sync is slow (73ad0614) | the same | 6 to 8; 12 to 22 | 4,456, and 1,986 refusals | 107 |
| nothing | 32 cores, 105,000/s | 16 to 30; 42 to 171 | 160 | **111** |
| the ration | the same | 7 to 32; 18 to 74 | 3,932 | 129 |

The ceiling went by syncs weighted by their length. When processors are short a few syncs are slow whatever the disk does, so it held documents back for nothing: their median was 135 ms in that run.
The ration goes by the median, which processors hardly move. But like any rule that cuts and then probes, it leaves about a fifth of the disk unused. A deficit of 5% became one of 25%, all of it the puts'.
They filled the generator's clients, and the burst when they were let go made the worst second of the emulation. One more run of each design on 32 cores was void, since the host took 22% and 6.5% of the time.

## Fewer bytes

A request logs about 550 bytes, of which 420 are its rows and messages. Packing can take that to 0.70 of its size. But a round left every 300 µs however slow the disks were, so batches stayed short, and one under 2 KiB is not packed at all.

- **Patient rounds.** While appends wait 4 ms or more for their disks, a round holds up the next for a quarter of that time, or until it has been answered. The replicas' journals would have gathered those appends anyway.
- **A kept code.** A log [keeps its Huffman code](cheaper-lookups.md) from batch to batch, and packs them from 500 bytes.

Commit 40cc9a46 has both as switches. The 32-core figures are from three saturated runs, each switched for 40 s, and the others from one run of 30 s each. Intervals are of 95%.

| | neither | patient rounds | a kept code | both |
| --- | --- | --- | --- | --- |
| stored over logged bytes: 32 cores, slow disk | 0.76 | **0.70 to 0.71** | 0.73 | 0.70 |
| the mean batch then, bytes | 3,300 | 6,900 to 8,800 | 3,300 | 7,100 to 8,500 |
| stored over logged: 32 cores, quick disk | 0.76 | 0.75 | 0.73 | 0.72 |
| the same: twelve cores, 45,000/s | 0.84 | 0.85 | **0.77** | 0.77 |
| processor time: 32 cores | | −0.8, −0.5, 0.0%, ±1.1 to 2.4 | +0.3, 0.0, −0.3% | |
| requests/s: 32 cores | | +0.3, −0.4, −0.1%, ±1.2 to 2.9 | −1.9, −0.3, −0.1% | |
| p99: 32 cores | | −4, −7, 0%, ±10 to 17 | +5, **+17, +42%**, ±11 to 41 | |
| processor time; the median write: twelve cores, 45,000/s | | −0.1% ±1.1; −0.8% ±3.3 | +0.8% ±0.9; **+3.9% ±3.4** | |
| processor time; requests/s: twelve cores, saturated | | −1.6% ±1.6; +2.0% ±1.6 | +0.7% ±1.8; −1.8% ±2.0 | |

**Patient rounds stay,** since they are a few lines and cost nothing. The kept code adds nothing to them when the disk is slow, and when it is quick it spends time on bytes that nobody waits for.

**As first landed, and as measured above, they went by an append's whole time, which was a mistake.** On links of 10 ms with quick disks, a write then waited up to 3 ms more for nothing, and `TestAReadTakesOneRoundTripAndAWriteThree` failed in half of its runs.
They now go by the time that the replicas report for their disks. In a slow spell that is nearly all of an append's time. Where only processors are short they no longer apply, so the last row's gain has probably gone. We did not measure again.

We had expected 4% fewer bytes to show as 4% more requests while the disk was slow. They did not, perhaps because the slots of 250 ms were too short, or because the disk's limit is not only one of bytes.

The journal also keeps a buffer of over 1 MiB now for as long as its batches need it. It used to grow one anew for each, under the lock that appends take. That was not measured alone.

## What was not built

- **Small blobs that share syncs across ranges.** In the journal they would stand in front of the logs, which is the harm above, and be written twice once their segments were copied out.
  A journal of their own needs an index and a collector, which are stored formats. What is to be had without one is small. For 64 KiB on this disk, one writer, 600 times each:

  | | µs | of them processor | sleeps |
  | --- | --- | --- | --- |
  | through the page cache, and a sync, as now | 403 | 141 | 3 |
  | the same, into allocated space | 378 | 125 | 3 |
  | direct and synchronous, into allocated space, as a retained journal is written | 298 | 97 | 3 |
  | the same, over what was written before | 235 | 75 | 2.5 |
  | a flush alone | 77 | 17 | 1 |

  A put makes about 1.1 such writes, so the best of these saves a tenth of it, and makes its first read cold. Puts of 64 KiB from 128 clients ran at 5,959 a second on twelve cores, at 1,308 µs and with a p99 of 38 ms, in one run of 5 s.
  That is 1.3 GB/s, so we infer that the p99 of 80 to 94 ms in longer runs is the disk's. The target of 750 µs stays missed.
- **A write without the round trip for clocks.** It took 0.9 ms of a write's 6.3 at 100,000/s, and 3 ms at its p99. [Its model fails](clocks-beside-appends.md) once machines may restart.
  It would not shorten an episode. Having the router send its witnesses' clocks to the owner would save one hop of the two, and keep the order of writes, but a paused owner would again [take an overdue write](bugs/overdue-write.md).
- **Two of a journal's writes in flight.** It would save half of a sync, but replay tells a torn batch from a lost one by there being only one.

## What came next

[A later probe](slow-spells.md) found what the limit is, and that it falls on old blocks as much as on fresh ones. That entry also tries larger writes, and explains the long runs.

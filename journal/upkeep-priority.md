# How hard flushes and compactions press

**They work in short slices and wait for admission in a class, at a quarter of a processor until they fall behind and are raised. A server starts
its compactions at a rate that follows its debt.** This replaces five paces, the rules that chose among them, and a mode for slow appends.

## Looking for the bad seconds

The long benchmarks now set their slowest twentieth of seconds beside the rest: a sync probe's worst, bytes flushed, compacted and spilt, heap
collections, and new ranges. We found no single cause.

- With compaction at full speed, slow seconds had three to four times the compaction of the others, in two runs of four. Ranges flush in the
  same period, so they all come to need compacting together. With rests and spread starts they had less in some runs, and up to 1.7 times as much in others.
- The probe, which shares only the disk, was mostly two to four times slower in them.
- At 150,000 requests/s on 32 cores the machine had little CPU to spare. There the worst seconds of one run had a quick probe, little
  compaction and no heap collection, so they were a queue for processors.

## What was tried

`small-documents` at 16,000 requests/s on two 8-core machines, one run of 100 s on each; and at 150,000 on 32 cores, one run of 80 s. Figures are p99 in ms.

| | 8 cores | 32 cores | time that the 32 waited for their host |
| --- | --- | --- | --- |
| the five paces (92d1fbb) | 12.0, 8.5 | 6,685, falling behind | 105 s |
| admission alone | 11.3, 8.7 | | |
| and spread starts | 8.7, 8.7 | 434 | 22 s |
| and rests, without spreading | 6.4, 11.8 | | |
| **and both** | 18.4, 13.1 | 54 | 3 s |

**These decide little.** The small machines' medians moved as much as their tails, and the large one's host grew quieter with each run. In an earlier
sitting, at 18,000, admission alone had 9.5 against the paces' 5.3. We kept the rests because admission sees only its own process: it hands
background work every idle processor, while the nodes of one machine, and their kernel, want the same cores. We kept the spreading for the first finding above.

## Falling behind

In the runs on 32 cores debt rose from 0.4 to 2.7 GB, for the disk's scheduler was resting compaction, and it was raised only at twenty runs. Tiering goes
first past twelve, so a range could have stayed there and never been cleaned. All of a server's compactions were then raised once those that are pressing (twelve
runs, or 30% garbage) come to more than one flush. The size matters, since a range of queues is nearly all garbage after every flush.

The collector had the same fault. An evacuation reads in the lowest classes, and no extent is dropped until it ends. It is raised once uploads have overtaken it.

Beside four writers that saturate the disk, three runs each of `TestDiskUseLevelsOffUnderChurn` peaked at 1,139, 1,024 and 996 MiB before that, and at
1,041, 1,042 and 924 after. Its bound is 1,106. On a machine that was overloaded several times over it had reached 1,699, and was not tried there again.

## A slow disk and a split

On three nodes at 115,000 requests/s with the hot depot, by turns with 711b7a7, p99 was 1,081, 451 and 999 ms against 688, 9.5 and 17. Each bad run had a slow disk, and ours lost about a second just as the hot depot split. Two things were ours:

- **Compaction was nearly always raised.** The counters showed 1 to 8 MB/s in its own class and hundreds in that of flushes. One flush's worth of pressing debt is what any busy server has. So it never rested, and never yielded the disk.
  It is now raised in two steps (78cb778): it stops yielding the disk when that debt is half of the server's tables, and stops resting only when reads suffer.
  The first bound was the memtables' budget. With that, and 333 MiB in journals, `TestDiskUseLevelsOffUnderChurn` reached 1,118 MiB against its 1,106.
- **Writes were throttled from the start of the flush before a split.** That is for [an owner whose link is full](swamped-owners.md), and now begins after 2 s.

Afterwards compaction did run in its own class. But **the second was still lost**: 606, 1,704 and 1,212 ms against 3,736, 344 and 117, on a noisier host. In all six of our runs the disk slowed after 17 or 18 GB, which is when the depot splits, and in the old build's later or not at all.
On another machine it was the other way round, and ours held the targets. We suspected our journal, which then kept about 1.05 GB where it kept 0.5 to 0.9, so that the host's cache absorbs less of it. That is not tested. It now keeps spare segments for 10 s of load and not 30. But a likelier cause is [the mirror](rebuild.md). It is a quiet log that is never dropped, so on its nodes every segment stays for the 20 s after which
sparse ones are copied aside, and at this rate that is the journal's whole GiB. That copy now begins at one segment and not four, which helps only quiet nodes. Taking the longest nearly empty prefix, whatever its age, is the next thing to try.

That was then reckoned to gain a third at most, since busy logs live for 10 s anyway, and was not built. Three later runs at 150,000/s (ebfd538) showed two other leads. Zeroing new segments cost 210 to 344 bytes a request, where it
had cost under 67 when spare ones were kept for 30 s. And each run stalled tens or hundreds of thousands of writes for flushes.

## Where it ends

One run each, on three nodes of one machine.

| | p99 ms | worst second | runs a range | debt | disk in use | memory |
| --- | --- | --- | --- | --- | --- | --- |
| `depots-churn`, 30 minutes at 12,000/s on 8 cores | 6.1 to 14.6 in each two minutes | 104 | 4.8 to 7.0 | 44 to 226 MB | 8.9 to 9.4 GB, once filled | 5,800 to 5,940 MiB |
| `small-documents`, 2 minutes at 100,000/s on 32 cores (25f7111) | 5.6 to 7.4 in each 30 s | 94 | 3.9 to 7.7 | 0 to 651 MB | 6.8 to 7.8 GB | up to 13,900 MiB |

The first missed the 15 ms of row writes and queue calls in three periods of fifteen, by at most 1.4 ms. It wrote 6,276 bytes a request, where three
copies take 2,343: journals 1,407 and their padding 1,142, flushes 864, compactions 1,493, blobs 1,243 and the rest 129. No blob was rewritten.
In the second, slow seconds had four times the heap collections of the others, and 1.7 times the compaction. **Neither is at the rate that was wanted**:
150,000/s missed the targets. [A later run](performance-runs.md#the-present-build) of 30 minutes at 80,000/s was level, and missed them in the nine minutes in which the disk stalled.

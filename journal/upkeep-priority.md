# How hard flushes and compactions press

**They work in short slices and wait for admission in a class, at a quarter of a processor until they fall behind and are raised. A server starts
its compactions at a rate that follows its debt.** This replaces five paces, the rules that chose among them, and a mode for slow appends.

## Looking for the bad seconds

The long benchmarks now set their slowest twentieth of seconds beside the rest: a sync probe's worst, bytes flushed, compacted and spilt, heap
collections, and new ranges. We found no single cause.

- With compaction at full speed, slow seconds had three to four times the compaction of the others, in two runs of four. Ranges flush in the
  same period, so they all come to need compacting together. With rests and spread starts they had none more.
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
first past twelve, so a range could have stayed there and never been cleaned. All of a server's compactions are now raised once those that are pressing (twelve
runs, or 30% garbage) come to more than one flush. The size matters, since a range of queues is nearly all garbage after every flush.

The collector had the same fault. An evacuation reads in the lowest classes, and no extent is dropped until it ends. It is raised once uploads have overtaken it.

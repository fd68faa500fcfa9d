# Cleaning one run at a time

**A compaction may take any adjacent runs, and drops the rows that newer runs hide without rewriting those.** Garbage is reclaimed from the
runs that have most of it, as a log-structured file system cleans segments. This replaces the garbage rule of [compaction](compaction.md).

## The problem

`depots` with old rows deleted as new ones come wrote 4,786 bytes a request, where three copies of what was sent take 1,173. The benchmark's
account of bytes put 2,485 of them down to compaction: more than journals and flushes together. A dead row could only go by merging its run
with *all* newer ones. So each time a fifth of the rows had died, the whole range was rewritten, and young rows were mixed with old.

But runs are in order of age, and rows of one age tend to die together. Left alone, the oldest run becomes all garbage and costs nothing to drop.

## What was tried

In the miniature of `BenchmarkPolicies`, 80,000 writes on 10,000 live rows. Each cell is bytes stored for each byte flushed, and then the mean
number of runs. These are counts. Peak space was 1.24 to 1.29 times the live data unless it says otherwise.

| flushes of 400 rows | kept for a time | random inserts and deletes | uniform overwrites | skewed overwrites |
| --- | --- | --- | --- | --- |
| merge down from the newest (1f6dad6) | 4.41, 3.7 | 4.07, 4.0 | 4.14, 4.0 | 3.40, 4.3 |
| best yield, freeing at least a tenth of the garbage | 2.19, 7.2 | 3.44, 7.9 | 3.34, 8.1 | 2.78, 8.7 |
| **at least a quarter** | **2.19, 7.2** | **3.20, 8.6** | **3.17, 8.7** | **2.75, 8.3** |
| at least two fifths | 2.29, 7.1 | 3.33, 7.5 | 3.39, 7.1 | 3.00, 6.6 |
| a quarter, and each run removed is worth 2% of the data | 2.19, 7.2 | 4.05, 4.0 | 3.67, 4.5 | 3.13, 6.4 |
| a quarter, with 23% garbage allowed (space 1.32) | 2.16, 7.4 | 2.94, 9.2 | 2.90, 8.8 | 2.55, 8.7 |

With flushes of 80 rows the first and the chosen rows are 5.37 and 3.04, 4.91 and 4.51, 4.96 and 4.40, 3.74 and 3.21. Data that only grows
is unchanged. A queue with a backlog writes 2% more, and has twice the runs.

On three nodes of one 8-core machine, at 30,000 requests/s for eight minutes with documents of 4 KiB and two minutes' retention, one run each:

| bytes a request | journals | flushes | compactions | all | disk in use, from the third minute | runs a range |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,381 | 871 | 2,485 | 4,786 | 5.2 to 7.3 GB | 3.0 to 3.8 |
| after | 1,364 | 879 | 1,521 | 3,803 | 5.2 to 5.6 GB | 6.0 to 6.9 |

**The price is runs.** A range that churns now has as many as one that grows, up to twelve, where cleaning used to keep it at four. Filters
hide that from gets. A cold scan pays a read for each run that has its partition key.

In a closed loop, two runs each, `deleted-scans` cost 83 and 92 µs a request against 71 and 75, and `deep-queue` 63 and 59 against 68 and 85. The
first has a few megabytes of live rows, which are cheap to merge whole. So cleaning now counts anything under a quarter of a table as costing the
same. On a slower day that gave 152, 159 and 155 µs against 154, 168 and 164 without it, which is too little to be sure of.

## Wrong guesses

- We expected to need a rule that stops tiering from merging large runs while data is level, to keep ages apart. It was built, and
  wrote less in some columns and more in others (5.30 against 4.42 for uniform overwrites in small flushes), with three more runs. It is gone.
- Space first peaked at 1.5 times the live data wherever rows were deleted. Tombstones now outlive their rows, and they had halved the
  mean row size by which a deletion is weighed. The mean leaves them out. A tombstone becomes garbage itself when its row is dropped.

## Considered, and not built

- **Relinking logged bytes, in place of flushing them.** A log lives in its replicas' journals, which are rings. To outlast them it must be
  copied to a file, which is the write that we meant to save, and with every deleted message still in it.
- **Values apart from keys.** It would remove most of what compaction still writes, and make a cold scan of twenty rows up to twenty reads.
- **Keeping short-lived messages out of tables.** One that lives and dies between two flushes never reaches a table already. Those in flight at
  a flush do, and flushing two seconds behind the log would spare them. With nothing but messages that live a second, all flushes together
  wrote 27 MB beside 772 MB of journals. In `depots` we reckon the gain at 2%, and every takeover would replay a fifth more.

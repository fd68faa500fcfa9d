# When and what to compact

Every byte that compaction writes is written to three disks, so bytes matter as much as CPU. Space must still level
off below about 1.35 times the live data, however long rows are overwritten or deleted.

`BenchmarkPolicies` runs the real tree in miniature: 250 flushes of 400 rows of 600 B, tables of 256 KiB, and 10,000
live rows where the workload levels off. *Write* is bytes stored for each byte flushed, the flush included. *Space* is
the peak of stored over live bytes and *runs* is the mean, both over the second half, after each flush's compactions
have finished. These are counts, which a busy machine does not affect.

## Tiering, for growing data

The newest runs merge once the result would be *growth* times the largest of them, or when there are too many.

| growth, most runs | random inserts: write, runs | ordered inserts: write | ordered, and one hot row: write |
| --- | --- | --- | --- |
| 3.5, 4 | 6.1, 3.5 | 1.0 | 2.5 |
| 1.9, 9 | 5.4, 4.0 | 1.0 | 2.5 |
| 3.5, 6 | 4.9, 4.6 | 1.0 | 2.3 |
| 2.7, 9 | 4.4, 4.9 | 1.0 | 2.3 |
| **3.5, 9** | **4.1, 5.4** | **1.0** | **2.3** |
| 5.5, 13 | 3.5, 7.2 | 1.0 | 2.2 |

Another run costs a get about 0.4 µs, but may cost a cold scan a read. Going from 5.4 runs to 7.2 saves only a seventh
of the writes, so we stopped at 3.5. (Runs no larger than a flush [later got 7, and 12 runs](bytes-written.md).) Levelled compaction was not built; holding the tree to four runs is the nearest row.

A merge keeps a table as it is when no other input has a row inside it. That is judged on the rows and not on the runs'
bounds, because one hot row makes every run overlap every other. We expected the hot row to cost one rewrite, 2.0 in
all, and measured 2.3. Tables under a quarter of the target size are always rewritten, to keep the manifest short, so
ordered inserts reach 1.0 only when flushes are larger than that.

## Garbage, for churn

Tiering alone lets space reach 3.5 times the live data. So each flush probes the older runs' filters with its tombstones
and a sample of its puts, and charges the run that it hits with the likely size of the row. Once garbage passes a
share of the stored bytes, the newest runs merge down to the depth that frees the most for each byte read.

| share | uniform overwrites: write, space | skewed overwrites | random inserts and deletes | queue with a backlog |
| --- | --- | --- | --- | --- |
| never | 2.8, 3.33 | 2.3, 2.29 | 2.9, 3.44 | 2.1, 3.51 |
| 0.3 | 3.6, 1.42 | 2.9, 1.44 | 3.6, 1.46 | 2.1, 1.41 |
| **0.2** | **4.7, 1.23** | **3.8, 1.26** | **4.7, 1.24** | **2.0, 1.24** |
| 0.1 | 8.5, 1.08 | 6.8, 1.12 | 8.4, 1.08 | 1.9, 1.08 |

A fifth is the cheapest of these that meets the bound, and it leaves slack for what arrives while a compaction runs. An
idle range goes down to a twentieth. The first estimate of a dead row's size was the mean of its section, which would
have missed a large row among small ones. A large row has a block to itself, so its size now comes from the index.

## Steps

A compaction installs its output every eight tables and clips its inputs to what is left, using the windows that splits
need anyway. A move or a store error then wastes one step, and the next checkpoint frees the inputs consumed so far.
Between steps it merges the runs that have been flushed meanwhile, which would otherwise pile up behind a large merge.
Output blocks start out cached if their rows were, so that finishing a compaction does not cause a burst of misses.

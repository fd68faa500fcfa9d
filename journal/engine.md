# The storage engine of a range

A range needs a sorted map whose files live in streams, which splits and merges without copying, fails with an
error when it is fenced, and costs almost nothing when idle. A request has about 100 µs of CPU over all roles.
Every timing here comes from a shared, busy 32-core machine, and varies by about 30% between runs.

## A whole Pebble database, or a tree of our own

A spike built both over a fake store, with a million rows of 1 KiB. Its tree used Pebble's `sstable` package.

| | Pebble | own tree |
| --- | --- | --- |
| get / scan of 20, CPU | 12 / 43 µs | 12 / 39 µs |
| put, with compaction | 8–10 µs | 11 µs |
| split of an idle range | 25 ms | 1.2 ms |
| heap of a range, written and flushed | 32 MiB | 1 KiB |
| idle CPU, 200 ranges | 0.1 core | none |
| a write is fenced | spins, hangs or exits | an error |

Speed was a draw, so the other rows decided for our own tree.

## Pebble's table format, or our own

The plan was to keep Pebble's format. But it checksums what the stream layer has already checked, carries sequence
numbers that we do not use, and hashes the key again for each run, and its cache can be reached only through an
internal type. So we wrote a small format, and ran both on the same rows, store, block size (4 KiB) and filter size
(12 bits a key): 192,000 rows of 300 B to 1 KiB in four runs, uniformly random keys, no cgo. The comparison is
`BenchmarkFormats` in commit 22e3e21. Pebble's format was measured there, below the tree, and never wired into it.

| | own | Pebble |
| --- | --- | --- |
| get, cached | 2.2 µs, no allocation | 3.8 µs, 4 allocations |
| get of an absent key, cached | 1.7 µs | 2.5 µs |
| scan of 20, cached | 8.0 µs | 11.7 µs |
| rewriting a table, for each row, cached / cold | 0.27 / 0.53 µs | 1.29 / 1.42 µs |
| get, with a tenth cached | 5.0 µs, 0.92 reads | 8.0 µs, 0.93 reads |
| absent key, with a tenth cached | 0.006 reads | 0.019 reads |
| scan of 20, with a tenth cached | 41 µs, 6.4 reads, 59 kB | 37 µs, 6.4 reads, 26 kB |
| bytes stored | 131 MB | 136 MB |
| heap with everything cached / with a 13 MiB cache | 141 / 13 MiB | 168 / 24 MiB |

We had guessed that reads would be several times cheaper. They are only 1.4 to 1.7 times cheaper; the large gain is
in compaction. And we lose on short cold scans over interleaved runs, where reading 16 KiB ahead after a second miss
fetches bytes that nobody wants. We left that, expecting it to save round trips when the rows lie in one run. Our own
format stays: it wins elsewhere, and has no goroutines and nothing to close.

Indexes and filters are cached in sections of 128 blocks, so they need not all fit. They take 2.2 bytes for each
row of 100 B, and 4.7 for each row of 600 B. Each filter also holds its rows' partition keys, so a scan of one
partition reads nothing from runs that lack it.

Fuzzing found that a damaged table with keys out of order made compaction panic. Cursors now check the order.

## The whole tree

`BenchmarkReads` and `BenchmarkWrites`, with four cached runs and a memtable that all overlap, on an in-memory store:

| | |
| --- | --- |
| get, present / absent | 2.7 / 2.1 µs, no allocation |
| scan of 20 | 17 µs |
| random put, with flushes and compactions | 8 µs |
| put, delete and scan for the first row, as a queue does | 6 µs |
| heap of a range with one row | 2.4 kB |

## Scans over deleted rows

A queue's head lies behind every message deleted lately. Stepping over 20,000 tombstones took 2.5 ms. Flushing sooner
would cost writes, and a hint kept by each queue would not help tables that are used as queues. So the tree remembers
the stretches of tombstones that scans have crossed, and a put divides any stretch that it lands in. The same scan
then takes 1.5 µs. The first version stamped a stretch with the scanning snapshot's number, which would have kept a
busy queue's stretch always too new for durable readers; now only durable tombstones count.

## Discards

Keeping a list of discarded intervals until compaction had passed over them would need a bound, and an interval
dropped from the list would bring its rows back. Instead a flush cuts the interval out of the runs, just as a split
does. Whole tables go at once, and tables that prove to have no such key are left alone. Cuts lengthen the manifest, so
above 1,024 clipped windows the most fragmented run has its clipped tables rewritten.

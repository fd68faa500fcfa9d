# 200 million rows

**With ten times the rows and the same memory, the p99 of `depots` rose from 31 to 45 ms, and a failover still took about 0.2 s. No answer was wrong.
Three things broke: a bulk load stopped ranges' writes for over 16 s, a full restart gave every range to one server, and an overloaded owner held row writes for 17 s. Two causes of the last were mended later, in the simulation.**

## The question

Does `depots` keep its latency, and a failover its few seconds, when the depots have 200 million rows and the nodes' memory is a tenth of their size? And how many bytes are written for each one stored?
Those rows take 140 GB, and three times that on disk. No one machine that we have holds a fifth of it, so the answer needs many. The fewest that hold it, with room for compaction, are 32 with disks of 32 GiB.

A rehearsal on four nodes loaded 78,000 rows a second for 42 µs each. From the code we expected trouble in two places. The balancer gathers load on few servers and knows nothing of their memory, and a new owner must read its tables' filters and indexes.

## The runs

There were 32 storage nodes in 8 racks, each on a virtual machine of 4 cores, with TLS and encryption. Each had a budget of 416 MiB, which makes 14 GB in all. The page cache was emptied every second.
During the timed stages a node had 380 MiB resident at the median, and 8 to 57 MiB in the page cache. Four more machines made the load:

    strake bench depots --history 200000000 --presplit 128 --seed 7 --shards 4 --shard N
    strake bench depots --history 200000000 --repeat 1 --rate 20000,20000 --duration 50s --warmup 10s --seed 7 --shards 4 --shard N

The history is written a hundred rows at a time, to each of 60,000 partition keys in turn. Half of the gets and all scans then read it at random.

**These machines cannot show the latency targets.** A round trip takes 2 ms through tunnels that use the nodes' own cores, and about five machines at a time lost over a quarter of their time to their hosts.
A disk's read took 0.15 to 0.18 ms, so the hosts may have cached it. Each figure is from one run, of 3a14f0db. Only the two columns should be compared.

| | 20 million rows | 200 million |
| --- | --- | --- |
| As sent, and as stored | 14 GB, 12 GiB | 140 GB, 104 GiB |
| Time to load, and rows a second | 34 s, 580,000 | 508 s, 394,000 |
| The nodes' CPU for a row | 69 µs | 89 µs |
| Tables written for each byte flushed | 1.6, with compactions still owed | 2.6 |
| Written to all disks in the load | 106 GB | 1,393 GB |
| At 20,000 requests/s: p50, p99 and p99.9 | 9.0, 30.7, 62 ms | 12.5, 45.1, 88 ms |
| p99 of row reads, row writes and scans | 26, 31, 35 ms | 38, 44, 66 ms |
| CPU and reads of extents for a request | 998 µs, 0.35 | 1,214 µs, 0.54 |
| Tables written in those 50 s | 0.7 GB | 2.7 GB |
| Written to all disks for a request | 14 kB | 18 kB |
| From a kill until the node's last range served, three times | 0.13, 0.11, 0.08 s | 0.10, 0.13, 0.21 s |
| With those kills: p99, and the gap | 48 ms, 0.38 s | 48 ms, 0.33 s |

The timed stages began two or three minutes after the load, so compaction and the evening out of disks were still going on. They are most of the bytes written then.
Queue calls, which read nothing cold, slowed as much as rows did. So most of the rise is the machines' being busier, and only the scans' extra is the wait for disks.

## Where the load's time goes

Every byte that is sent is written three times to journals, and 2.6 times three to tables, which makes 10 bytes on disk. With no compaction it would be 6, and the first minute, which had little, ran at 630,000 rows a second.
That rate would load the rows in 320 s, which we take as the limit of these machines. The load took 1.6 times that, and the four generators ended within 10 s of each other.

The processors were idle for 44% of the time, in the kernel for 31%, and in the program for 19%. The clients go round all keys, so they all wait at whichever range is slowest.
That is one whose server lacks memory for its memtables, or whose compaction is behind. A compaction reads, merges and stores one table after another, at about 20 MB/s, and computes for a fifth of that time. Overlapping those steps is what we would try next.

## Forty runs

A range stops all writes at 40 runs. We had thought of that as a brake, but it was a wall. A range that is far behind merges all its runs at once, since that writes least, and such a merge removes no run until it ends.
With 900 MB to merge, that takes most of a minute. Every client soon waited for that one range, and the cluster took 23 commands a second.

| build | ranges that stopped for a second or more, and for how long at least | flushed in the first 350 s |
| --- | --- | --- |
| 3a14f0db | two, each for 16 s | 86 GB |
| From 24 runs, large writes need tokens that compactions earn (2adc8868) | three, for 16, 8 and 8 s | 75 GB |
| **From 32 runs, each merge is a quick one of at most six** (824d64da) | five, for 4, 4, 2, 1 and 1 s | 81 GB |

A stop is logged each time its length has doubled, so it may have lasted up to twice as long. The last load was ended after 380 s. The later builds also had other changes, and opened ranges up to twice as often, so the last column does not show the cost of either design alone.

Pacing is what RocksDB does, and we were sure of it. It failed because it only slows the approach. A split or a move flushes two or three times whatever the pace, and the part of one split was opened with 40 runs. It then met the same wide merge.
Its whole load took 648 s. The quick merges remove the wall itself: those small runs cost next to nothing to merge, and any six take a few seconds. A wide merge that is under way does the same between its steps.
`TestPolicy` and `TestFlushesDoNotPileUpBehindAWideMerge` check that. The two designs were not tried together.

## Cold scans

A scan of twenty rows reads a block in every run that has its partition key, and it waited for each in turn. Now, once one run has missed the cache, the others are read side by side.
With eight runs it waits for two reads and not for eight: `TestAColdScanWaitsForTwoReadsHoweverManyRunsItHas`.

| median, in two stages each | scans | queue calls | ratio |
| --- | --- | --- | --- |
| in turn | 17.4, 15.6 ms | 13.6, 12.8 ms | 1.28, 1.22 |
| side by side | 18.4, 16.1 ms | 16.4, 15.1 ms | 1.13, 1.07 |

The second build was started on the same data. Everything was slower in it, and the p99 of all requests was 47 ms. Its caches were cold, it made 0.68 reads a request, and it had other changes, so we do not know why. Only the ratio speaks for this change.

## A restart of every node

All 32 nodes were killed under load, and started together 12 s later. The first to report, by under a second, was given all 355 ranges. It opened them in 3 s, ran out of memory for memtables, and was then called limping.
The ranges were spread again 10 s after the start. With a few thousand ranges that server might not have opened them at all.
Since 91fc0fbb the manager waits for servers that are returning from an outage. The restart was not repeated at this size.

## What stands in the way

**Indexes and filters take about 1.2% of the rows' size,** or 46 to 51 MB in the heaps of two nodes with their share. The cache is 30% of a node's budget, gives them at most three quarters, and shrinks to a quarter of itself when requests need memory.
Its median was 65 to 76 MiB under `depots`, and 35 MiB in the load. So memory of a tenth of the rows is about the least that keeps them cached, and only while the rows are spread evenly, which the balancer does not see to.

At 50,000 requests/s these machines were overloaded, and p99 was 0.8 s. One owner had 17 ranges, and lost 15% of its time to its host. **Row writes to several of its ranges then waited for up to 17 s,** while no read waited for over 4 s.
It made one read of an extent for each command, where the others made 0.6. We supposed that inserts which missed their filters queued for their partition key's latch. **That was wrong,** since they latch only their rows.
A small copy in virtual time showed two other causes, [a flush that waits for filters](bugs/cold-flush.md) and [credit that shrinks](bugs/cold-writes.md). Both are mended, but this run was not repeated. We would still have a write fetch its runs' filters side by side, and have the balancer count a range's index against its server's cache.

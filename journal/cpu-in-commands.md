# The CPU between the HTTP server and the log

`depots` is bound by CPU. About 50 µs of each request went to our own code: half to commands and the tree at the owner,
and half to parsing, authenticating and rendering at the front-end. The profile was flat. Its time lay not in arithmetic
but in the first touch of memory: a skiplist node, a map bucket, a fresh buffer.

Every figure here comes from a shared 32-core machine with a load average of 50 to 200. Shares of a profile held steady
between runs; absolute times did not. Profiles are the ten storage nodes' merged, under `depots --depots 3000 --rate 30000`.
`BenchmarkPartitions` spreads 1.6 million rows with long keys over eight trees, so that it too misses the processor's caches.

| µs of a `depots` request, one run each | before | after |
| --- | --- | --- |
| commands and memtable inserts, without extent reads | 25 | 11 |
| reading blocks of tables from extents, at the owner | 2.6 | 0.1 |
| front-end, without HTTP, routing and MD5 | 24 | 20 |

The second column also has the huge pages and recycled buffers that arrived meanwhile, so not all of the gain is from
what follows. Neither run's profile caught much flushing; in longer runs flushes took 0.2 to 2% of the CPU.

## The memtable

Inserts took 2.7% of the CPU, three quarters of it in descending one skiplist of all the range's rows, with the
range's lock held. Each step touched a node, and then its key in another arena, to compare some fifty equal bytes.

Now each partition key has a skiplist of its own, found by hash, and a node holds its key. A random put fell from 7.2 to
3.9 µs. We expected the same in the cluster, but inserts only fell to 1.8%: the busiest partition keys get the most rows,
so their lists are still long.

So an insert first tries the front of the list, and the places after the last two rows added, which suits keys that come
newest first, oldest first, or in a queue's two series. The benchmark hardly decided: ordered puts took 1.4 to 2.4 µs
against 1.7 to 1.9, and random ones 4.4 to 4.5 against 4.0 to 4.4. In the cluster, inserts fell from 1.8% to 1.2%, so it stays.

## The cache

A get looked up a directory and a section for each run, and then a block, each in a sharded map under a lock, and parsed
the first two again every time. Now a parsed directory holds a slot for each of its sections, and a section one for each
block. The cache only decides which slots to empty.

| µs | map | slots |
| --- | --- | --- |
| get | 4.5 | 3.2 |
| get of an absent key, as every insert does | 4.4 | 1.8 |
| scan of 20 | 29 | 17 |

Slots cost 16 bytes for each block of a cached section, whether or not the block is cached, and hits are no longer counted.
(Blocks [later moved into slabs](memory-stalls.md#garbage-collections), and cost 8.)
Three smaller changes came with them, and have tests but no timings of their own:

- Concurrent misses of one piece share a read. The first version waited for it without limit, and deadlocked the model
  test, which reads the tree from inside a read. One stalled read would likewise have held up everyone, so the wait ends after 10 ms.
- A compaction frees the blocks that it has replaced, which used to stay until the hand reached them.
- A snapshot recycles its iterators. A scan had made twelve allocations.

## Ranges that have just moved

The rows fitted in the cache, yet gets and scans read from extents, since a range arrives at its new owner with nothing
cached. Loading its tables on arrival was not built: it would add traffic to every failover, and fill an idle node's memory.
Instead a miss loads up to sixteen neighbouring blocks, but only while the cache is under three quarters full. Reads of
blocks fell from 1.3% of the CPU to 0.05%. Data larger than the cache fills it, and is then read a block at a time.

## Rewriting after a split

`rows` at 15,000 requests/s stored 22 MB/s of rows over three copies, and wrote 140 to 160. Each half of a split counted
the other's rows as garbage, and rewrote its tables five seconds later, under the very load that had split it. A range that
takes writes now bears with that for two minutes. Over the first 14 s, compactions fell from 191 to 47, and writes
from 162 to 103 MB/s. This puts the rewrite off, and saves it only when another split or merge of runs comes first. The price
is that a table stays on disk a little longer when only one half has stopped using it.

## The front-end

Scans, listings and entity bodies now reuse their buffers, a get replies with the stored value uncopied, and the usual form
of date is parsed by hand (0.7% of the CPU before, about 0.3% after). Before that, making a scan's reply took 2.9% of the CPU
of a run with many scans.

We meant to halve the front-end's share, and did not. Copying and clearing memory aside, no function in it takes more than
0.35% of the CPU. Much of its time falls on the first instructions to touch a request after it wakes from its owner's answer:
a function that compares the method with two constants showed 0.3%. Tuning such a function only moves the miss to the next.

What is left, and was not tried: the buffer that carries a write to its owner (0.5%), which cannot be reused while the
network layer may still hold it; a filter's cache line for each run that a get consults (0.2 to 0.5%); and profile-guided compilation.

## Cliffs

Each ran for 12 s at 15,000 requests/s, after the memtable's lists and the cache's slots but before the later changes.
That shows the cost of a request, and not the highest rate. Nothing failed or was wrong.

| workload | µs of server CPU a request | share in commands and the tree |
| --- | --- | --- |
| `rows` | 249 | 9% |
| one partition key | 185 | 4% |
| time-ordered inserts | 216 | 10% |
| 40% deletes and 30% scans of 20 | 349 | 12% |
| one queue | 204 | 5% |
| one queue, a million messages deep | 209 | 6% |

With 600 MB of rows in one range and a cache of 60 MB, uniform gets at 10,000/s made 0.93 extent reads each, with a p99 of 5.9 ms.

## What robustness has cost since

Write deadlines, admission control, hedged appends and the disk scheduler made a `depots` request 6 to 10% dearer than at
711b7a7. Three avoidable costs were removed. They account for half a percent of the profile, and near saturation the gain
cannot be measured, so **most of the increase remains**.

The figures are from a quiet virtual machine of 8 cores: three nodes of two processors with their data in memory, 1,000 depots,
one generator for all builds, and the builds run in turn. No answer failed or was wrong. The runs at 15,000 were being profiled.

| three runs each | 711b7a7 | before (f75e900) | after (a7a4cc9) |
| --- | --- | --- | --- |
| µs of CPU a request at 15,000/s, for 25 s | 232, 230, 211 | 249, 245, 225 | 234, 241, 227 |
| µs of CPU a request at 28,000/s, for 20 s | 133, 140, 141 | 147, 151, 152 | 150, 151, 153 |
| p99 in ms at 15,000/s | 9.2, 7.3, 3.8 | 10.0, 9.0, 5.1 | 6.7, 7.9, 6.0 |
| p99 in ms at 28,000/s | 6.0, 7.0, 8.7 | 10.5, 14.9, 11.8 | 15.9, 13.8, 12.3 |
| kB allocated for a request at 15,000/s | 3.3, 3.5, 3.3 | 4.9, 4.5, 4.6 | 3.8, 3.7, 4.1 |

A fourth pair at 28,000/s, profiled and 18 s long, gave 151 µs for 711b7a7 and 150 after, with p99s of 12.0 and 20.5 ms. The old
build had split into 29 ranges that time, against the usual 20. So single runs differ by as much as the builds do in CPU, but near
saturation the new build's p99 was the higher in all four pairs. We do not know why.
In that last run there were 16 waits for admission to every 1,000 commands.

What was removed, with its share of the profiles at 15,000/s:

- The extent nodes' log cache took fresh memory for every chunk, and was the largest source of garbage. A chunk that nobody
  has read is now reused. Adding to the cache fell from 0.38% to 0.25%.
- The owner named each command's tenant with `unique.Make`, whose weak pointers are slow to follow. With a small direct-mapped
  cache, describing a command fell from 0.39% to 0.23%.
- Each connection had its own copy of its account's name, which was cold at every request. Sharing it took the comparison from 0.18% to 0.03%.

What remains is spread thinly. Against 711b7a7, the router's deadlines and clock readings add about 0.8% of the CPU, admission 0.8%,
the extent node with its scheduler and disk checks 1.2%, and tables and their compression 1%. Clock reads come to 0.8% in all.
The access log while it is off, routing by host name, attempt records, health observations and the check for a stalled range
are each about 0.2% or less. As before, most of these samples are the first touch of a cache line.

A wrong guess: the first profile, from a busy machine, put nearly a third of the increase in touching new heap, and we blamed the log
cache's garbage. On the quiet machine the new builds spent less there than the old one (1.6 and 2.2% against 3.3%). It is a cost of
a young process, and varies with when the collector runs.

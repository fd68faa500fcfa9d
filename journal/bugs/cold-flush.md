# cold-flush: a flush that waited for filters stopped a server's writes

## How it showed

With [200 million rows](../many-rows.md#what-stands-in-the-way), an overloaded owner held row writes for 17 s, while no read waited for over 4 s. The 17 s were a generator's, with its retries. That run's logs are gone.
A small copy of it in virtual time gave the same signs from two causes, this one and [cold-writes](cold-writes.md). **We do not know which of them the large run met, and it has not been repeated.**

The copy was the simulation's cluster with one range, whose filters were larger than its cache. Each read of a table was delayed by a random time, and the owner's hops by up to 10 ms. Gets, inserts, updates and batches came at a fixed rate for 60 s, in the proportions of `depots`.
A client tried again each second, and gave up after 20 s, so 28 s is the most that could show. These are the longest waits of a read and of a write, from one run each.

| rows; cache; mean read; requests a second | before | this fix | the fix of cold-writes | both |
| --- | --- | --- | --- | --- |
| 2 million; 3 MB; 30 ms; 1,500, with 8 MiB for memtables | 4.6 s; **28 s** | 1.2; 28 | 2.3; 28 | 1.6; **2.7** |
| 500,000; 1 MB; 100 ms; 600 | 1.8 s; **28 s** | 2.2; 28 | 0.9; 1.6 | 1.0; **1.5** |
| 500,000; 1 MB; 30 ms; 1,500, with at most 20 reads at once | 28 s; 28 s | 21; 28 | 19; 28 | 28; 28 |

The first row needs both fixes. With this one alone, no write was turned away for a flush, but they still waited for credit. The last row asks more of its disk than that can do, and shows only that neither fix makes such an overload worse: the four served 56, 61, 69 and 60 thousand requests in the minute.
With reads of 10 ms, or with all filters cached, the old code held no write for long.

**Our guess had been wrong.** We supposed that inserts queued for their partition key's latch. They latch only their own rows, and their commands took 50 ms on average while writes waited for 14 s.

## Cause

A flush asks the older runs' filters about every tombstone and a seventh of the puts. That tells it which tombstones to drop, and how much of each run has died. A filter that was not cached cost one or two reads, and the flush made them one after another.
A few megabytes of rows, spread over 2,000 partition keys, thus meant hundreds of waits. The memtables filled, and the server turned away every write to every range until a flush ended. Reads went on.

## Fix

A flush may wait for filters for 100 ms, and for as long again with each 4 MiB of its rows. Cached filters are always asked. Once the time is spent, a key that would have to wait keeps its tombstone, and is taken to kill what the last key that did wait killed.
The time is earned as the flush advances, so the keys that wait are spread over all of it.

| other option | why not |
| --- | --- |
| Ask only cached filters | Overwrites and deletes of cold rows would never be counted as garbage, so no compaction would free their space. |
| Read all of a table's filters at once | It divides the wait by about ten and does not bound it, and it evicts more of what requests need. |
| One allowance at the start | The estimate would rest on the first keys alone. |

These were argued, and not built.

## Tests

`TestColdFiltersHoldUpNoFlush` deletes 2,000 rows with no cache and a round trip of 10 ms. Its flush takes 0.19 s, and took 40 s. `TestAFlushWaitsOnlySoLongForColdFilters` also checks the rows and the estimate, which is 0, 0.99 and 0.48 where the truth is 0, 1 and 0.5.

## Cost

While filters are cold and slow, the estimate of garbage rests on fewer keys, so a compaction may come early or late. A tombstone that hides nothing may be written, and stays until a compaction.
A key that has begun to wait asks every run, so a flush may exceed its time by what one insert takes. Compactions still wait for filters without a bound.

# cold-writes: writes that waited for tables shrank their range's credit, and the rest waited for it

## How it showed

In virtual time, in the search for an owner that had held writes for 17 s. [cold-flush](cold-flush.md) describes the runs, and has what each fix gained alone.
Once a compaction had left the filters cold, writes' commands took 0.2 to 0.3 s. The range then served 65 of the 300 writes that came each second, and refused the rest as too many. Nothing was busy, and no read waited for over 2 s.

## Cause

A range admits as many writes as keep their mean delay within 100 ms of the least that it has seen. That is right for a queue, which fewer writes shorten. But an insert that waits for a filter waits as long however few others there are.
So the limit fell towards its floor of about seven writes, and each spell of quick writes set the standard low again. Reads had been spared this, since their limit goes by the quickest of them.

## Fix

The time from a command's first wait for a table to its end does not count as delay, up to 500 ms. That is half the life of an attempt. Beyond it the wait counts as before, so a disk that is really swamped still gets fewer writes.
Waits for the log, for a flush and for a blob's own bytes count as they did.

## Tests

`TestWritesThatWaitForTablesDoNotShrinkTheirRangesCredit` sends 200 writes a second, which in every other half second each wait about 0.3 s for tables. The longest takes 0.49 to 0.55 s in 40 runs. Without the fix it took 1.5 to 5.1 s in four.

## Cost

When the processors are what is short, waits for tables grow too, and the range now admits more writes before it reacts. We ran `depots` saturated, with 2,048 clients, 2 million older rows and 256 MiB a node, for 15 s on 32 cores. The later build has this fix and that of cold-flush.

| three runs each, by turns | requests a second, thousands | µs a request | row writes' p99, ms | retries, thousands |
| --- | --- | --- | --- | --- |
| 3332629f | 80, 66, 73 | 278, 328, 299 | 92, 184, 184 | 0.7, 14, 12 |
| 8083cf3f | 76, 66, 75 | 287, 325, 297 | 131, 360, 115 | 7, 33, 7 |

The rate and the cost are the same. The p99 was worse in two pairs and better in one, so a cost to it is neither shown nor ruled out. On three busy cores, with 600,000 older rows, it was 3.3, 3.5 and 5.9 s before, and 3.1, 6.7 and 6.9 s after.

## Left

Commands that each wait for well over 500 ms still shrink the limit: with 0.7 s, a load like that test's had writes expire after 5 s. An insert still reads its runs' filters one after another, and the balancer knows nothing of a server's cache.

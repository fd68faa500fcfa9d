# Loads that nobody had tuned to

Strake had been tuned on `depots`, whose keys are scattered and whose rows are narrow. We timed other shapes, and mended the worst: wide entities, inserts in time order, and messages beyond ASCII.

## Wide entities and long pages

`strake bench` gives each row one property, so nothing had measured entities with many. **Three steps took time in the square of that number, and long pages made several times their size in garbage.** Those are mended.

### How we knew

A throwaway client sent some thirty kinds of request that the benchmarks lack, for 2 s each, to three nodes of one processor, and profiled each. It used a shared access signature, and entities of 1, 20 and 240 properties of six types.
The cores were shared, so the figures show only cliffs. A plain get cost 100 µs there, and a plain insert 260.

| request | µs | what the profile showed |
| --- | --- | --- |
| Insert Or Merge of all 240 properties, which is the SDKs' default upsert | 1,740, against 530 for an insert | Each old property was looked for from the start of the new ones. |
| an insert of 240 | 530 to 700 | A sixth went on comparing each name with all before it. |
| a filter over 2,000 rows of 20; of 240 | 7,000; 25,000 | A third to a half went on decoding the properties that it passed over. |
| a page of 1,000 entities of 20; of 240 | 8,000 to 14,000; 37,000 to 116,000 | A quarter to a half was touching fresh memory. Typed JSON is twice the guess, so the page grew in steps, at the owner and at the front-end. |
| a listing of 5,000 blobs | 30,000 | It was flat, but grew in steps too. |

A new connection for each get cost 168 µs, a miss 110, a peek at 32 messages 268, and the first rows after thousands of deletes 268. None of those is a cliff.
Appends of 500 bytes to one blob ran at 465 a second, and puts of 20 KiB at 1,050, against 4,570 for puts of 2 KiB. Both wait for the syncs of [small blobs](small-blobs.md), and were left.

### What changed

| `go test -bench`, two runs each, µs | before | after |
| --- | --- | --- |
| merging 20 properties; 240 | 5.7, 6.5; 797, 780 | 0.7, 0.7; 15, 12 |
| finding the last of 20; of 240 | 0.60, 0.54; 7.2, 6.2 | 0.18, 0.16; 2.1, 1.5 |
| decoding the JSON of 240 | 133, 117 | 48, 53 |

- A look-up passes over a property without making a value of it, and a merge or a selection copies the stored bytes.
- A merge takes each name out of its list once it has matched. Clients mostly keep one order, so the next is found first.
- The decoder compares hashes of names before the names.
- `$select` looks for absent properties only if some are absent.
- A page moves once, when its first quarter shows how long it will be. It, a scan's rows and a listing grow in recycled memory.

Through HTTP, in one run each, the upsert of 240 went from 510 to 2,241 a second, and the filter over 20 properties from 101 to 344. Pages of 20 went from 79 to 132, and listings from 33 to 54.
The machine was quicker in the second run, by up to 1.7 times on requests that did not change, so only the first two are plain gains. Pages of 240 did not change: they reach 8 MiB, which is more than is recycled.

## Inserts in time order

`strake bench rows --objects 1000 --inserts .9 --reads .1` sends all its writes to the end of one range. Their median was 7 ms and **their p99 120 to 140,** in 0.8.0 too. Traces put 101 ms of the slow ones at the owner, and `--explain` showed thousands of stalled writes each second.

A flush of 42 MB needs about 190 ms of processor time, and took 500 to 620. It rested three times as long as it worked until the next memtable was full, which left it a quarter of a second before writes were paced.
Even when hurried, it queued for a turn after each slice of 250 µs, and a turn takes longer than that.

These are runs of 5 or 6 s on twelve cores, with 512 clients.

| | thousands a second | p99, ms | a flush, ms |
| --- | --- | --- | --- |
| before | 82, 88, 85 | 72, 92, 90 | 510 to 620 |
| A flush is hurried once the next memtable is a quarter full. | 105, 92, 95 | 23, 44, 30 | 430 to 490 |
| A hurried flush skips the queue while processors are spare, as commands do. | 88, 91 | 78, 78 | 490 to 530 |
| both, which were kept | 68, 109 | **168,** 8.4 | 290 to 340 |

The run with 168 ms had the quickest flushes of all, so we suspect the shared disk, but did not record it. Two more pairs by turns, on a slower host, gave 66 and 57 thousand a second before and 86 and 78 after. Their p99 was **74 and 139 ms before, and 11 and 14 after.**
Two thirds of such a flush's work is packing blocks.

## Other shapes of rows and queues

These are single closed loops of 6 s on twelve cores, after that change.

| | thousands a second | µs a request | p99, ms |
| --- | --- | --- | --- |
| four partition keys, with 30% deletes and 20% scans | 72 | 102 | 18 |
| one queue with a backlog of 100,000 | 99 | 60 | 10 |
| one row | 75 | 87 | 8 |
| rows of 30 KB | 33 | 225 | 10 |
| rows of 20 bytes in time order | 129 | 50 | 8 |
| blobs of 8 KB, mostly puts | 28 | 266 | 19 |
| one queue of messages of 40 KB | 12 | 373 | **92** |

The last still stalls, since one range then logs 160 MB/s and its one flush has to pack what is live. That is left. Under the single row, the range flushed up to 28 times a second, which did not show in its profile.

A tenth of that queue's time went on checking and escaping text byte by byte, which now takes eight at a time: parsing 512 bytes fell from 0.46 to 0.21 µs.
Reading that code showed that a message with any character beyond ASCII went to Go's general XML parser. It now takes 1.2 µs, and took 20.

HTTPS adds about 5% for its ciphers, by a profile of `depots`, and showed nothing to mend. Blobs of 16 MiB spend 14% on MD5 and 60% in the kernel, and wait for the disk.

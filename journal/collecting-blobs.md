# Counting and rewriting blob data

**The collector counts the union of a range's spans, and copies that union once. While a range is being overwritten, it leaves extents of few blobs to empty by themselves.**

## Counting

The census added up the length of every span of every row. A snapshot repeats its blob's spans, and each piece of a page blob named the
whole append that it was cut from. So 16 MiB with 15 snapshots looked like 256 MiB and pinned 769 MiB of replicas for good, and a page
blob of 4 MiB was charged more than 1 GiB after 256 small writes. The same two runs now end with 48 MiB of replicas, and 5.0 MiB charged.

| option | why, or why not |
| --- | --- |
| Count each distinct span once | Mends both cases. But one live page would still pin its 4 MiB append, 8,000 times its size, and nothing could ever free it. |
| Reference counts | They would have to be logged, split and merged with the rows. The scan keeps nothing. |
| **Narrow each piece to the blocks that it needs, and take the union** | Blocks are checked one by one, so consecutive blocks of an append are a span already. No format changed. |

Spans that only touch are not joined, since no span can cover two appends. A piece pins up to two blocks more than it shows.

Rewriting used to keep only the rows of one partition key sharing, so each copy of a blob got bytes of its own. Now each stretch of the
union is copied once, when the first row needs it. The plan is kept until the next collection, for a snapshot taken meanwhile.

**Ranges still count apart.** We first meant to pool bitmaps at the stream manager. But ranges rewrite alone, so if ten of them share one
blob, rewriting makes ten. The sum of their claims is what the extent would cost afterwards, and so is the right figure to decide by.

## When to rewrite

Holding waste to a quarter of the live data is dear when blobs are overwritten at random: an extent is rewritten while more than half of it
is alive, and most of what is copied dies within a turnover. Sixteen blobs of 2 MiB, overwritten 48 times in virtual time, had 0.92 bytes
rewritten for each byte sent; 24 blobs and 120 overwrites had 1.21.

| policy | 2 MiB blobs: bytes rewritten for each sent | `TestDiskUseLevelsOffUnderChurn`, 256 KiB blobs, bound 1,106 MiB |
| --- | --- | --- |
| waste up to a quarter | 0.92 | passes |
| up to all that is alive, while the range is being written (14c78de) | under 0.17 | **fails**: 1,154 MiB |
| up to half | 0.50 | failed once: 1,178 MiB, though with journals of twice the usual size |
| **a quarter, and extents with room for at most sixteen spans are excused** | under 0.17 | about 900 MiB |

We first took the price in space to be fair for all blobs, and the test of disk use said otherwise. The difference is real: an extent of a few
blobs empties by itself within a few turnovers, and one of hundreds takes many more. What is excused is bounded by what the range has
written in about the last minute, and by what is alive. So **large blobs may take up to 2.25 times their size while they are being overwritten**,
and for a few minutes after. A full cluster, and `strake range collect`, excuse nothing.

Excusing any extent with eight spans *left* also took in the last few of many small blobs, which are cheap to copy; the test once reached 1,201 MiB with that.
It still leapt by 200 MiB whenever a shared disk was slow, with the collector on time: deleting waited in the lowest class. That is now raised after a second.

Bytes written to disk for each byte sent, for 64 blobs of 16 MiB overwritten at random. Three nodes on one 8-core machine, in turn, three runs each:

| | 1f6dad6 | after |
| --- | --- | --- |
| five a second (`large-overwrites`) | 3.58, 3.76, 3.68 | 3.32, 3.32, 3.29 |
| sixteen clients, flat out (`large-puts`) | 4.45, 4.13, 4.26 | 3.69, 3.48, 3.43 |

Concurrent uploads interleave their chunks, so their extents take longer to empty. Extents also grow with their range, so **a range of many
gigabytes gains little**. Not built: an extent for each upload, which helps only while extents are as small as blobs; and punching holes in
replicas, which would mend every case, but which scrubbing and repair would have to know of.

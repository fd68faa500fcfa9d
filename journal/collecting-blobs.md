# Counting and rewriting blob data

**The collector counts the union of a range's spans, and copies that union once. It puts off rewriting while the range is being overwritten.**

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

Waste may now also reach what the range has written in about the last minute, up to as much as is alive. Both cases then rewrite under a
sixth. The price is up to twice the live data on disk while the overwriting lasts, and for a few minutes after. A full cluster, and
`strake range collect`, put nothing off.

Not built: an extent for each upload, which would let blobs die whole but only while extents are as small as blobs; and punching holes in
replicas, which would need scrubbing and repair to know of them. Overwriting that takes much longer than a minute to turn a range over is
still held to a quarter, and pays the old price at its lower rate.

# Keeping bulk writes out of the log's way

At 70,000 requests/s of `depots`, row reads had a p99 of 6 ms and writes of 21 to 31 ms. Timers inside the nodes showed a journal
write at 0.6 to 0.8 ms, with a p99 of about 3, yet an append's round trip had a p99 of 20 to 35 ms. So a few journal writes, too few
to show in their own percentile, took tens of milliseconds, and everything that arrived meanwhile waited behind them.

To find what caused those, ten writers each synced 16 KiB every millisecond, timed from when each write was due, while
something else wrote 190 MB/s as files of 16 MiB. One run of 2.5 s each, on a quiet 32-vCPU virtual machine:

| beside the journals | p99 ms | worst |
| --- | --- | --- |
| nothing | 1.4 and 1.9 | 3.1 |
| 2 MiB pieces, each synced, as fast as possible | 8.0 | 12.7 |
| 1 MiB pieces, 10 ms apart | 5.5 | 10.2 |
| 256 KiB pieces, 3 ms apart | 2.2 | 7.8 |
| 256 KiB pieces, one after another | 2.1 | 3.7 |
| 256 KiB pieces, 3 ms apart, past the page cache | 1.6 | 4.9 |
| deleting such files | 4.2 | 13.0 |
| truncating them 1 MiB at a time | 2.0 | 2.9 |

The size of a piece matters, and pauses do not. So (commit d5726cd) tables go out 256 KiB at a time, new journal segments are
prepared in the same steps, and sealed files are truncated in steps before they are removed. Tables still go through the page cache,
which serves their reads.

**A first attempt collapsed the cluster.** It paced *every* table, with pauses. A split waits for a checkpoint, the one
overloaded range wrote faster than the paced flush, and so it never split: 27,000 to 35,000 requests/s of 80,000, with timeouts. A flush now
hurries, with sixteen pieces in flight, whenever anybody waits for it or soon will: an opening, a handover, a memtable that is refilling faster than it empties.

**Logs were being written twice.** A log lives only in its replicas' journals unless it outlasts them. Ranges flushed when memory
ran short, which by arithmetic was about every 80 s, and a journal held about 30 s, and the disk showed 3,000 reads a second with nothing else to read.
A range with a sizeable log now flushes after 15 to 30 s, and a journal may grow to 640 MiB. The price is smaller tables, and so more compaction.

We could not measure the effect of these changes on the whole system cleanly: the next machine's host was oversubscribed,
and its disk slowed to 10 ms a write at about 450 MB/s. That is the other limit of the main job on one machine. A request
of `depots` writes about 5 KB: three copies each of its log record (0.5 KB), its row (0.4 KB) and its share of documents (0.45 KB),
and the rest is padding, new journal segments and compaction. Leaving values in the log, so that a flush writes only keys, would
save about a quarter. It needs log extents to outlive the journal, and [we later went another way](bytes-written.md).

# How queues are laid out

A third of the main job is sending, receiving and deleting messages in 96,000 queues, and one queue is to carry 20,000
messages a second. A receive must be durable, must cost the same whatever the queue has been through, and must write
nothing when it finds nothing. Queues are a known bad case for an LSM tree: the front is a pile of tombstones, and a
scan visits every run where a Get is stopped by bloom filters.

## The two that were built

**By time** (commit 7d6af4b, build tag `queue_by_time`; only send, receive and delete). One row for each message, keyed
by when it is visible. A receive scans for the first and writes it again under a later time. It leans on the engine,
whose scans leap over tombstones that an earlier scan has crossed.

**A line and holds.** The text is written once, under a sequence number. The header has the head and the tail of those
never received, so the next one is a Get. A receive adds a small *hold* keyed by when it lapses, and the pop receipt
names that row, so a delete never reads the text. The header also counts the holds in up to eight windows of time. A
window whose holds have all been deleted disappears, so normally nothing is ever scanned.

`BenchmarkMessage` runs either on the real engine, on one thread, flushes and compactions included. Figures are for one
message of 512 B sent, received and deleted: 200,000 of them, one run each, on a very busy machine.

| queues | waiting | hidden | CPU µs: by time | line | log bytes: by time | line | table bytes: by time | line |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 96,000 | 10,000 | 100 | 44 | 42 | 1,445 | 987 | 1,304 | 1,212 |
| 1 | 100 | 100 | 20 | 9 | 1,450 | 1,013 | 28 | 20 |
| 1 | 1,000,000 | 100 | 48 | 23 | 1,452 | 1,025 | 1,698 | 1,617 |
| 1 | 100 | 1,000,000 | 97 | 36 | 1,452 | 1,208 | 1,735 | 1,996 |

On a cluster of three storage nodes, with one queue at 15,000 requests/s for 6 s, alternating, the servers spent 244, 269
and 278 µs of CPU a request by time, and 203, 250 and 241 with the line. They wrote 60 to 62 MB/s, and 54 to 55. The
load average was over 40 on 32 cores, and the latencies were noise.

## The choice

The line. It halves the work on a single hot queue, which is done under that queue's lock and so sets its limit, and
it logs 30% less, since it writes the text once. We expected it to win on the main job's shape too; in CPU
it is a tie. It costs much more code, and slightly more table bytes when a million are hidden.

A receive reads the same two rows however deep the queue is, and a test holds it to that. The time still rises with
depth, as the table shows: the rows have left the memtable, and compaction has to carry them.

## What was dropped on paper

- **One lower bound on the holds, in place of windows.** Take one message hidden for an hour, and a million received and
  deleted. When the million's time passes, a poll must either walk their tombstones every time or write a new bound.
  Counting holds by window lets the deletes, which write anyway, retire that time.
- **A row of state beside the text,** to find a message's hold from its ID. The receipt already says where the hold is.
  Without that row, the text and the hold each carry the expiry and are collected apart.
- **Strict order by time of visibility.** A message that comes back would wait behind the whole backlog. Always taking
  lapsed ones first lets one poison message starve the rest. They take turns.

## Known limits

A window that holds one live message among many deleted ones is scanned by each empty poll from when it opens until that
message lapses. A window is a second wide unless more than eight were needed. Expired messages that the collector has not
reached are cleared by the next receive, 1,024 to a command, so that receive is slow.

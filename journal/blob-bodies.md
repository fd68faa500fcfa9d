# Where blob bodies go

A document in the main job is 32 to 256 KiB, and a blob may be 5 GiB. Its bytes should reach extents once, never pass
through compaction, and never make a process grow by more than 256 MiB. All figures are from ten storage nodes on one
shared, busy 32-core machine (load average 30 to 75). Timings of identical runs differed by about 15%, and tails by
far more, so read the medians and the CPU, not the p99.

## Writes: through the owner, or straight to extents

1. The front-end sends the body with the command. The owner appends it to its range's blob stream, then commits a row
   that points at it.
2. The front-end appends to extents of its own, and sends the owner only the pointer.

We first chose the owner on paper, reasoning that it holds one replica itself, so that both designs send the bytes three
times. **That was wrong**: a front-end usually shares a node with a replica too, and then sends them twice.

Commit `3defe3e` has the second design (`STRAKE_BLOB_BODIES=direct`). Each front-end has a set, and writes extents of
256 MiB, which a range links the first time that it is sent a pointer into one. The owner then seldom has a replica to
read from, so `STRAKE_BLOB_READS=direct` also has the front-end read every body itself. The clusters ran **at the same
time** for 10 s, with every answer checked, at load averages of 105 to 255. Compare along a row only. The figures are
server CPU a request in µs / median put in ms.

| | through the owner | direct writes | direct writes and reads |
| --- | --- | --- | --- |
| 64 KiB, half gets, 500/s | 2,024 / 6.8 | 2,179 / 7.0 | 2,207 / 6.9 |
| 64 KiB, half gets, 500/s | 2,023 / 10.2 | 2,181 / 10.2 | 2,200 / 10.5 |
| 64 KiB, half gets, 500/s | 2,058 / 10.0 | 2,169 / 9.7 | 2,220 / 10.2 |
| the same: median get, ms | 1.41 to 1.57 | 1.63 to 1.73 | 1.66 to 1.76 |
| the same: sent between nodes, kB a request | 124 to 127 | 118 to 121 | 89 to 90 |
| the same: Raft traffic, kB/s | 4 to 5 | 16 to 17 | 14 to 16 |
| puts of 4 MiB to one blob, 12/s | 57,250 / 35 | 51,000 / 34 | |
| puts of 4 MiB to one blob, 12/s | 55,833 / 42 | 50,500 / 41 | |
| puts of 4 MiB to one blob, 12/s | 64,917 / 48 | 59,000 / 47 | |
| the same: sent between nodes, MB a put | 12.2 | 8.4 | |
| the same: the busiest node's share of the CPU | 30 to 35% | 12 to 13% | |

On `depots`, where one request in 200 is a put, nine runs put direct writes between 2% below and 11% above the owner's
CPU, with a median of 2% above. Six of them overloaded the machine. In the other three, puts took the same time, gets
took 8 to 40% longer, and direct writes and reads together sent 15 to 34% fewer bytes. Much of that is because three of
the ten front-ends hold a replica of any blob, which a large cluster would lose.

So the direct design wins where puts dominate: 9 to 17% less CPU (the most in two overloaded runs of 64 KiB puts), a
third fewer bytes, and no hot server. It does not make a put quicker, since the two synced rounds remain. It loses where
blobs are read too, by 5 to 9% of the CPU and a slower get. And it costs elsewhere:

- **The manager is on the path of a put.** Every range links every front-end's extent: about 460 transactions just to
  load 1,000 blobs into 40 ranges through ten front-ends, and more after each new extent or split. That grows as ranges
  times front-ends. With thousands of ranges, most puts of 64 KiB would wait for etcd, and fail while it elects a
  leader.
- **Garbage lingers.** An extent holds pieces of every range, so its writer cannot tell when it is worth ending. In one
  run we overwrote 1,000 blobs, 197 MB with their replicas, for 17 s. The owners were down from 1,719 MB to 357 MB half
  a minute later. The direct design went from 1,677 to 1,663 MB. Smaller extents would help, at the price of more links.
- **Front-ends gain state.** One that never returns leaves a set that somebody must retire. The variant does not.

The owner stays, since the main job reads seven documents for each that it writes, and no request should wait for a manager.
The price is that one blob's upload is limited by one server. One blob went in at 330 MB/s with eight blocks in flight. If
single blobs must go much faster, the direct path is the way, for long bodies only: there a link is cheap beside the bytes.

## Reads: the owner returns the bytes, or says where they are

Both are built, and `maxServedBytes` chooses. `strake bench blobs --reads 1 --presplit 20`, 8 s each, with that limit
at 1 MiB and at 0:

| blob, rate | through the owner: p50, server CPU a request | straight from extents |
| --- | --- | --- |
| 64 KiB, 8,000/s (two runs) | 0.82 and 0.72 ms, 770 and 678 µs | 0.98 and 0.90 ms, 795 and 775 µs |
| 256 KiB, 3,000/s | 1.41 ms, 1,159 µs | 1.25 ms, 1,188 µs |
| 1 MiB, 600/s | 2.62 ms, 3,493 µs | 2.43 ms, 3,202 µs |

We expected the owner to win up to 1 MiB, since it saves a round trip. It wins at the main job's median size, but from
256 KiB on the two are within the noise, and a direct read is perhaps a little quicker. The limit stays at 1 MiB because
a read that the owner serves is checked before its status is sent: it fails with a 503, where a streamed one can only be
cut off. Longer reads must go direct in any case. They get all their pieces from one snapshot and hold the extents, so
an overwrite, a delete or the owner's death cannot disturb them.

A profile of the 64 KiB case was a third system calls and a sixth waking threads. Clearing large new buffers was 6%,
and one of those was the reply, into which the owner copied what it had just read. The reply now puts the data first
and the properties after it, so that they fit in the room left by the blocks' headers. That gain was not measured apart.

## Tiny blobs stay in their row

Half puts and half gets of 2 KiB, at 6,000/s, one run each:

| | put p50 | get p50 | server CPU a request | written |
| --- | --- | --- | --- | --- |
| in the row (up to 4 KiB) | 1.9 ms | 0.69 ms | 905 µs | 66 MB/s |
| in an extent | 9.2 ms | 1.06 ms | 1,034 µs | 91 MB/s |

A body in an extent needs two synced rounds, one after the other. The second run may also have met a busier disk. The
limit is low because rows are rewritten by compaction and read by listings; other limits were not tried.

## Long bodies, and memory

A long body goes ahead in chunks of 4 MiB, under a random ID. The request's last command checks that all are there and
makes them the blob, so a failed upload changes nothing. Chunks can be sent twice, which carries an upload through a
failover; they expire after 15 idle minutes.

A node lets its heap reach three times what is live, plus 80 MiB, so only about 55 MiB may be live. The table gives the
most that any process grew, in MiB, going in / after coming out too.

| | first version | now |
| --- | --- | --- |
| 5 GiB, one Put Blob and one Get Blob | 218 / 218 | 165 / 165 |
| 1 GiB in blocks of 8 MiB, 8 at once | 327 / 327 | 183 / 183 |
| 1 GiB in blocks of 32 MiB, 16 at once | 792 / 792 | 195 / 203 |
| 5 GiB in blocks of 8 MiB, 8 at once | not run | 136 / 136 |

- The first version kept an upload's pieces in one row, which we thought too small to matter. Rewriting it for each
  chunk puts about 25 MB into the owner's memtable over 5 GiB. Each chunk now has a row of its own.
- It bounded each request, but an SDK sends many blocks of one blob at once, and they all queued at one owner. A
  front-end now holds three large chunks of a blob at a time, and leaves the rest in their sockets. This cost no speed:
  1 GiB took 2.6 to 3.1 s, against 3.1 to 3.5 s before. The wait is at most a second, or a few slow clients would block the
  others, so a cluster that is stalled, or a client that spreads one blob over many front-ends, can use more.
- Sixteen downloads at once reached 284 MiB with 4 MiB of read-ahead each. It is now 2 MiB.

## What a blob is made of

Content is a sorted list of pieces over spans that never change. Up to 64 are in the blob's head, so the main job
touches one row. Longer lists spill into segments of up to 256, so an append or a page write rewrites a few KiB however
long the blob is.

A snapshot or a copy duplicates the list. Sharing lists by reference count would make those cost the same for any size,
but could not work across ranges, and would need a second kind of garbage collection. It was not built. The price is
that one command must be able to write a blob's whole list, which limits a block blob to a few hundred GiB.

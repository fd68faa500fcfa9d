# Where blob bodies go

A document in the main job is 32 to 256 KiB, and a blob may be 5 GiB. Its bytes should reach extents once, never pass
through compaction, and never make a process grow by more than 256 MiB. All figures are from ten storage nodes on one
shared, busy 32-core machine (load average 30 to 75). Timings of identical runs differed by about 15%, and tails by
far more, so read the medians and the CPU, not the p99.

## Writes: through the owner, or straight to extents

**This was reasoned, not measured. Only the first design was built.**

1. The front-end sends the body with the command. The owner appends it to its range's blob stream, then commits a row
   that points at it.
2. The front-end appends to extents of its own, and sends the owner only the pointer.

The second looks as if it saves a hop, but an owner usually holds one replica of its own open extents. Both designs
then send the bytes over the network three times. What decided for the owner:

- Extents stay with one range, so its collector can tell what is garbage from its own rows. A front-end's extent would
  hold pieces of every range, and could be rewritten only with the help of all their owners.
- An owner may refer only to extents that its set lists. Each front-end's extent would have to be linked to each range
  that it wrote to, which puts the stream manager and etcd on the path of a request.
- Front-ends stay stateless. One that dies leaves no open extent to fence and seal.

The price is that one blob's upload is limited by one server, and that the bytes cost the owner CPU. One blob went in
at 330 MB/s with eight blocks in flight. The second design is worth building if single blobs must go much faster.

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

# A front-end reads a small blob from its own replica, on the loop

## The problem

An owner returns a small blob's bytes with its reply, up to 24 MiB/s for each of its processors. Beyond that it only says where they lie. The front-end then left the event loops, put a hold on the extents, and read.
If its own node had the bytes in the page cache, that read never waited. So the request paid for a change of threads and for a hold that it did not need. A get of 64 KiB cost about 230 µs, of which copies were 8%.

## What we built

[`readSmall`](../internal/frontend/blob/read_small.go) first asks for the bytes by `ReadIfCached`, as an owner does, while it is still on the loop. It takes the old way if any piece is missing, if memory is not free at once, or if there is more than 256 KiB.

- The owner has confirmed the read and the credentials before, as it always did.
- Every block's checksum is checked, and covers its extent and offset. A damaged block is a miss, and the ordinary read then reports it and turns to another replica.
- No hold is needed, because nothing waits between the owner's reply and the read. A replica that has been deleted is a miss.
- A front-end learns where an extent is on the ordinary way, so its first read of one is a miss too.

The prototype added a sixth way to send a body. We merged three of the five instead: what the owner served, a short read, and a small read of many pieces all go through `sendWhole`.

## What it gained alone

| gets of 64 KiB, three nodes on eight cores | CPU a request | requests/s | median |
| --- | --- | --- | --- |
| `--switch` for 30 s, with the machine's load at 120 | **-6.0% ±2.2** of 255 µs | -1.0% ±5.8 | +0.1% ±5.7 |
| the same, with its load at 60 | **-9.5% ±2.0** of 189 µs | +0.1% ±4.8 | -1.6% ±4.6 |
| the prototype on quieter cores, switched each second | 236 µs to 204 | | |

Commit ab00be97 has both sides. The intervals are of 95%, and no request failed. Other work shared the cores, and the saving did not show as more requests. Owners still served a part of these gets, which the switch does not touch.
With three nodes every front-end has a replica. With ten, three in ten have one, and the others pay for a failed lookup and a buffer from the pool. We did not measure that.

## What is left

- **An owner need not serve a front-end that has a replica.** A prototype whose owners never served cost 177 µs. That is right for three nodes, but adds a round trip for most front-ends of a larger cluster, so the owner would have to know who asks.
- **`sendfile`** was not built. It could save a tenth at most, and would skip the checksums.
- **Puts through the journal** shared its syncs in a prototype, and cost 915 to 959 µs against 1,146 to 1,323. That result does not last, because retained segments are copied out within an hour. Blobs would need segments that are kept for good, with an index and a collector.
- **Writing large blobs past the page cache** gained no more than the noise.

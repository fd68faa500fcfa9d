# crowded-owner: a crowd that wrote through many front-ends kept one range out of service

## How it showed

First [on 200 small machines](../two-hundred-machines.md), with a hot depot and with a bulk import. It was [mended on 30 nodes](../swamped-owners.md), and not tried at size again.
In virtual time, with narrow links and a fresh range, it is still there. The gap is the longest time in which one of twenty keys took no small write. Each row is one run, and no client ever gave up.

| nodes | front-ends | clients | a write | links, MiB/s | gap | the range |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 200 | 1,280 | 60 KB | 25 | all 40 s | never split |
| 200 | 200 | 10,000 | 1 KB | 6 | all 40 s | never split |
| 20 | 200 | 1,280 | 60 KB | 25 | all 30 s | never split |
| 20 | 20 | 1,280 | 60 KB | 25 | 22 s | split after 20 to 25 s |
| 20 | 1 | 64 | 60 KB | 6 | 9 s | split after 10 to 15 s |
| 10 | 100 | 3,000 | 1 KB | 6 | 9 s | split after 5 to 10 s |

So it takes a crowd, and not many nodes. With links of 120 MiB/s the first row's range split within 5 s, but that run was not finished. The simulation has no TLS and no limit on processors, and its links drop nothing.

## Cause

We read the log of the third run. The first two owners did not answer probes, and lost the range within 2 s. The third kept it, and began to flush for a split.
It refused some 400 writes a second, whose bodies had already crossed its link and were about all that it carries. A probe took 0.3 to 0.4 s. The flush had not ended after 20 s, and the split was given up.

Probably the flush waited behind those bodies at every round trip. A body of up to 64 KiB is sent unasked, and nothing bounds what all the front-ends together have in flight.

## Fix

[Credit](../credit.md): an owner grants routers only what it drains, and the rest waits at the front-ends. The test passed with that alone.

## Tests

`TestACrowdOfFrontEndsNeverStopsARangeForLong` is the third row.

## Cost

A body of over 4 KiB may take a round trip more, while its owner has a queue.

## Tried and failed

Each was one run of the third row.

- **A router asks first, for any body of over 2 KiB, while its route is being shed.** Nothing changed. The owner reserves nothing for so small a body, and says yes.
- **Bodies need a reservation from 16 KiB on.** The range split after 20 to 25 s, and the gap was 11 s. That still breaks the promise, costs such writes a round trip, and does nothing for writes of 1 KB.

## Left

There is no credit until an upgrade from format 6 has been finalized.

The hot depot has since been [run on 600 nodes](../full-size.md). On 200 machines its gap was 3.9 s. On 100, whose links were nearly full, requests waited for up to 24 s, which is listed with [busy-links](busy-links.md).

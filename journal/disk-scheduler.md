# One scheduler for each disk

**Decision.** The journal never waits for a turn. All other work on a disk goes in steps through one fair queue, with a budget of bytes in flight.
Once a second there is no budget for 120 ms, which shows how quick the journal's syncs can be, and in between the budget is steered towards syncs a fifth
slower than that. Work that clients cause has a guarantee that the budget cannot take away.

## The problem

Six things paced themselves, each by its own rule: tables went one piece at a time, copies rested by their own write times and were also held to
32 MiB/s by the manager, deletion rested eight times as long as it worked, spills went one at a time, and the scrub kept to a rate. None knew of the others, or of what the
disk could do. Repair was slow on an idle cluster, and on a busy one it could double p99.

## What the disk does

One writer synced 16 KiB every 0.5 ms, beside other work, on an 8-core virtual machine. One run of 2 s each:

| beside it | MB/s | its p99, ms |
| --- | --- | --- |
| nothing | | 3.2 and 3.8 |
| 256 KiB at a time, each synced: 1, 4 and 16 writers | 111, 273, 527 | 7.1, 9.9, 20.6 |
| 256 KiB at a time, each handed to the disk, with a sync every 4 MiB | 273 | 4.5 |
| 4 MiB at a time | 394 | 11.1 |
| truncating 1 MiB at a time; removing 16 MiB at once | 530; 477 | 4.6; 9.3 |

So the harm follows the bytes in flight, and a sync for each small piece buys nothing. A step is now a write that waits for the disk to take it, and only the last is synced.

## Finding the budget

A cost model measured at start, as in Seastar, was not built: our disks are often shared or virtual, and [one of them](bytes-written.md#what-the-disk-does) changed its speed threefold
after 18 GB. So the budget comes from feedback. The test is `strake node remove` of one node under `depots`, which copies as the repair of a lost rack does, without the failover.
Figures are the median of the seconds' p99, before and during the copying.

**First, as LEDBAT does (42f5750):** take the least delay of the last 20 s as the base, and allow half as much again and a fixed amount more. With four nodes on the 8-core
machine at 3,000 requests/s, one run each:

| | p99, ms | copying, MB/s |
| --- | --- | --- |
| the old pacing | 2.8, then 5.8 | not recorded |
| 1 ms more allowed | 2.9, then 8.1 | 460 |
| nothing more allowed | 3.5, then 4.5 | 110 |

With five nodes on a 32-core machine at 50,000 requests/s, three runs each in turn:

| | p99 during, over p99 before | copying, MB/s |
| --- | --- | --- |
| the old pacing | 1.7, 1.4, 1.5 | 290 to 330 |
| 0.2 ms more allowed | 1.0, 1.4, 1.2 | 57 to 91 |

That met the target for the wrong reason. The budget sat at its minimum from start to end, even when copying did no harm: under load a sync is *always* slower than
the best of the last 20 s. There was no feedback left, only a fixed rate. And with the slack that freed it, p99 nearly tripled.

**Then, as BBR does (5709c32):** stop, and measure the base under the present load. Nodes that share a disk would each take the others' delay for the base, and add their own on top,
so pauses follow the wall clock and all take them together. On the 8-core machine again:

| | p99, ms | copying, MB/s |
| --- | --- | --- |
| the old pacing | 6.1 and falling to 2.8, then 7.5 | 230 |
| syncs may be 15% slower | 2.6, then 3.1 | 160 |
| 35% slower | 2.6, then 4.1 | 280 |

We chose 20%. These are the only three of nine runs in which the host was quiet. In the others p99 was between 7 and 50 ms before any copying; there the four runs with the scheduler
rose by at most 1.4 times, and the two with the old pacing by 1.0 and 3.4.

Last, the final rule, with one of the four racks killed and then removed. Three runs each, in turn, on the 8-core machine:

| | p99 between the failover and the repair, ms | during the repair | copying, MB/s |
| --- | --- | --- | --- |
| the old pacing | 3.1, 3.6, 4.1 | 8.7, 6.8, 9.7 | 230 to 250 |
| the scheduler | 5.6, 9.0, 5.6 | 5.0, 5.1, 8.4 | 120 to 220 |

p99 during the repair is lower in each pair, and at most 1.5 times what it was just before. But that flatters it: **just before, p99 was higher with the scheduler in all three runs**, and we do not know why.
Against the 3 ms that two of those runs settled at afterwards, repair cost 1.7 times.

A fourth run, of the scheduler alone, was worse: 3.3 ms before, 5 to 8 for the first seconds of the repair, and **15 to 18 for the last seven**, at 120 MB/s. The third run also rose late. The host may have slowed. Or the disk's
cache had filled, and that is a weakness of this design: harm that outlasts a pause becomes part of the base. So the target of 1.5 times is not shown to hold. The final rule has not been run on the large machine.

## Large uploads

Eight clients put blobs of 16 MiB to three nodes on the 8-core machine, alone and then beside 1,000 row requests a second. Three runs each, in turn:

| in flight whatever the budget | puts a second, alone | beside the rows | the rows' p99, ms |
| --- | --- | --- | --- |
| no scheduler | 28 to 37 | 17 to 24 | 42 to 156 |
| 4 MiB | 31 to 35 | 15 to 22 | 34 to 135 |
| **1 MiB** | 28 to 31 | 16 to 19 | 15 to 22 |

## What it costs

- Large uploads are about a fifth slower when they have the cluster to themselves, since their own commits are syncs to protect.
- Repair yields. On a disk where any step doubles a sync it gets a sixteenth of the time, unless an extent is down to one copy. It was [later given a least rate](after-a-failover.md#repair).
- Background work stops for an eighth of the time while the journal is in use.
- A table's writer can no longer tell a slow replica from a queue. It waits for any node that is judged healthy.
- A fence would have waited behind a compaction's queued appends. It now fails those that are waiting for their turn.

Two paces remain. The scrub keeps to a rate, which says how often data is read. And a copy still rests when fetching is slow, since no disk can see a full network.

## Bytes and the page cache

Copies are written past the page cache. In the probe above that moved 480 MB/s for a quarter of the extra processor time that 273 MB/s took through it. We did the same for tables on other nodes than their
owner's (d4cb7a7), and took it back: we saw no gain beyond the noise, and a range that has just moved would have read its newest tables from the disk.

The counters now name every byte. In the 32-core runs, of what the journals wrote, 6 to 10% was padding, and no log was spilled. Padding stays: these disks have sectors of 4 KiB, and a smaller unit would rewrite
acknowledged bytes. New segments took another 47% in zeros, mostly while the journals first grew. Segments used to be removed once sixteen were waiting, only to be made again, so now
as many are kept as 10 s of the load would fill. What that saves in a long run has not been measured.

# How quickly a repair copies

**On a node that is taking appends, the repairs of each disk share a rate. It starts at 2 MiB/s, and grows until the median round trip is a tenth and 1 ms longer than in a pause that all nodes take together.**

## The problem

The target is 100 MB/s for each survivor where links allow, with p99 at most 1.5 times what it was. A copy fetched a piece, wrote it and synced it before it asked for the next, and [the window](background-window.md) sized the pieces.

Then 600 nodes on 100 machines lost a rack at 150,000 requests/s. Repair ran at only 4.5 MB/s a node, yet p99 went from 60 ms to over 600, and one request waited 24 s.
Round trips there vary from 2 to 50 ms without any repair, and packets are scarcer than bytes. The rate is just what three pieces of the window's least size, 16 KiB, give in a round trip of 10 ms.
With a ping beside each piece, we estimate that repair doubled the packets. No packet counts were kept.

## What was tried

The lab's `rack` has five nodes with links of 500 MB/s, round trips of 2 ms, disks in memory, and 1,000 requests/s on rows. Each row is one run. The first two timed the repair by polling, to within a second or so.

| design | cores | MB/s a survivor | p99, times |
| --- | --- | --- | --- |
| whole chunks written while the next is fetched, and a sync every 8 MiB | 8 | 65 | 3.3 |
| and a fixed pace of 144 MiB/s, in pieces of 256 KiB | 32 | 80 | 1.4 |
| and four reads ahead (721223dd) | 8 | about 35; it did not finish | 1.4 to 1.6 |
| a rate by pings on the pieces' connection (856d31bd) | 32 | about 32; it did not finish | 1.2 |
| **a rate by pings on another connection** | 8 | 42 | 1.4 |
| and the disk's scheduler resting a third as long | 8 | 48 | 1.3 |

The fixed pace left the window in charge below it, so it would not have helped on the real machines.
We guessed that pings had been waiting for TCP to pace the pieces out, and that copies piled up on one target. Both were changed, and neither change was shown to gain anything.
The shorter rest was not kept: it nearly doubles the p99 of syncs on a disk that ten nodes share.

Where syncs take tens of microseconds, the disk's scheduler seems to take a repair's use of the processors for harm. Allowing 200 µs of delay in place of 50 gave 58 MB/s, at 1.45 times the p99, in one run.
That allowance now holds while a repair is running, and not otherwise. The lab has not been run with it in that form, and the target of 100 MB/s is missed.

In virtual time, with no disk in the way, a repair gets over 110 MB/s of a link of 500, and 3 of a link of 5. In a model of six nodes behind one queue that is three fifths full, they fetch 20 MB/s between them, and delays are about 1.35 times as long.

On the same real machines, c9b45bdb then repaired a rack at 2.9 GB/s, or 5 MB/s a node, with a p99 of 164 ms and no needless failover. That build had other changes too.

## Fragments

These are the lab's `uncoded` and `coded`, once each on 8 cores, with 40 nodes of a quarter of a core and links of 6 MB/s. Neither was void.

| | lost | repair | rows' p99 meanwhile | gets' p99 before the fault, and after |
| --- | --- | --- | --- | --- |
| replicas | 17.1 MB | 3.0 s | 1.2 times | 54 ms, 344 ms |
| fragments | 8.6 MB | 4.5 s | 3.3 times | 225 ms, 983 ms |

That is about one fragment for each survivor, so it times a repair's start and not its rate. We suspect first connections for the slow coded gets, but did not check.
By arithmetic, 20 TB of fragments need 240 TB of reads, or 420 GB for each of 570 survivors. That takes 2.8 hours at the 42 MB/s above, and 48 minutes at the most that one disk's rate allows.

## Why this

A median ignores the jitter that closed the window. A base that is measured in a common pause does not creep up as other nodes' repairs add to the queue. And a rate sets the number of packets: at most 100 pieces a second until they reach 256 KiB, and 40 pings.

TLS also wrote each record of 16 KiB by itself, so a piece was sixteen packets however large the network's were. The records of one write now leave together, which took 20 KiB from six packets to at most two.

## What is not known

Flushes and compactions still use the window, and so probably go in its smallest pieces on such a network. So does the repair of a last copy, and any repair on a node that takes no appends.

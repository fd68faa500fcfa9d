# Runs at scale

Every figure is from one run. [The manual](../docs/performance.md#on-many-machines) has the summary, and [scale](scale.md) has what broke on the way.

## 600 nodes on one machine

These are of 7212533, but for the quick machine's. `strake up --racks 20 --nodes-per-rack 30 --memory 160MiB` ran on 32 cores, with the generator beside it and no TLS. Clients used all the front-ends.

| `depots` with documents of 4 KiB | CPU µs a request | packets | p99, ms |
| --- | --- | --- | --- |
| 3 nodes at 8,000/s | 501 | 5.4 | 5.3 |
| 600 nodes at 8,000/s | 2,695 | 16.6 | 16.9 |
| 600 nodes at 15,000/s, on a machine about twice as quick (5f015b2) | 1,322 | | 3.8 |

Over two fifths of that CPU is spent with no requests at all, so the ratio would be lower at the main job's rate. A node had 128 connections, its clients' included.

**The three failures**, as below, at the 6,000 requests/s that the slower machine can carry. No request failed, all the checker's checks passed, and its longest gap was 1.0 s.
p99 was about 11 ms before the hot depot, and at most 56 in any second of it. The stalled owner cost one second of 426 ms, and the rack one of 467. Its 414 MiB were repaired within the run, which is too little to time.
Only owners that had been stopped lost their ranges. Clients that had sent requests to the lost rack waited their 4 s.

**With far too few processors**, offered 100,000/s on 26 cores, the checker's longest gaps in three runs were **19.9**, 6.1 and 5.3 s. [The journal](probe-storms.md) has why such a cluster used to collapse, and what is known of the first.
At 5740a06 five more runs had 8.5 to 14.3 s, and three of them passed 10 s. At 04685cd three had 6.7 to 12.5 s, and a fourth 32.9 s while a quarter of the machine was taken away. [The refusals behind most of those gaps have been mended since](bugs/many-nodes.md).

## The three failures

One depot draws 40% from 10 to 35 s. The owner of the busiest depot's first queue is stopped from 42 to 72 s. At about 80 s a rack is cut off without a word, and its disks are deleted.
Repair begins 15 s later, by design. Times are in ms unless marked, and a p99 is that of the worst 3 s.

| | 40 nodes on 40 machines | 600 nodes on 39 machines | 600 again |
| --- | --- | --- | --- |
| commit | 414548f | 8704b86 | 007e643, less a few |
| requests/s, none of which failed | 150,000 | 55,000 | 65,000 |
| p50 / p99 before | 24 / 96 | 14 / 82 | 17 / 90 |
| the hot depot's p99: before | 84 | 72 | 78 |
| at worst | 1,933 | 295 | 705 |
| then | 84, from 8 s on | 82, from 7 s on | 110 to 120, from 11 s on |
| the stall: ranges reassigned after | 1.3 s | 1.2 s | not collected |
| pending answers that it dropped on waking | 46 | 175 | not collected |
| the rack: held by a node, least and median | 7.9 and 8.4 GiB | 0.8 and 1.4 GiB | 1.2 and 1.6 GiB |
| the longest that a request waited | 4.7 s | 5.8 s | 8.0 s |
| repair: copied | 14 GB in 10 s | 39 GB in 10 s | 48 GB in 14 s |
| for each survivor, and each machine | 36 MB/s | 6.8 and 113 MB/s | 6.0 and 104 MB/s |
| p99 before, and during | 96 to 188, and 127 | 44, and 184 | 55, and 197 |
| the checker's longest gap | 1.6 s | 0.8 s | **not collected** |
| its checks | all but one passed | all passed | **not collected** |
| `strake verify` | passed | passed | **not collected** |

The long waits after a rack's loss are mostly the generator's. It sends a twentieth of its requests to front-ends that are gone, and gives each 4 s; so p99 is 4 s for five seconds. The checker tries elsewhere after half a second.
The one check that failed, that a front-end answers within 10 s, failed for four requests sent to the stopped node itself. The checker is not told of such faults.
In the two runs that were checked, a heartbeat from the dead rack arrived when its cut was healed, and put off the last tenth of the repair by 17 s. The third was torn down while its checker was still reading back.

At 600 nodes the machines had half of their cores to spare, but their tunnels did not. An attempt at 150,000 requests/s filled those of its four generators, and was given up.

![Rate and latency of 40 machines through the three failures](scale-runs/40-machines.svg)

![Rate and latency of 600 nodes through the three failures](scale-runs/600-nodes.svg)

## Repair, with a machine for each node

Copies have rested less since the run on 40 machines. At e553844, twenty machines served 70,000 requests/s, and a rack of two was lost at 15 s, each holding over 5 GiB.
Of 11.2 GB, 94% was copied in 10 s, which is **58 MB/s for each survivor**; the last few extents took up to 10 s more. p99 over 2 s went from 54 ms to 86 at worst. `strake verify` passed.

![Rate and latency of 20 machines through a rack's loss and its repair](scale-runs/repair.svg)

## 1,000 nodes

Twenty racks of 50 on 24 machines, at about 440be08, under 12,000 requests/s. At 20 s a rack was frozen, and then killed and its disks deleted. No request failed, and the longest waited 5.9 s, as above.
The checker's longest gap was 0.5 s, all its checks passed, and so did `strake verify`. There were 1,024 ranges, and only 218 MB to repair.

![Rate and latency of 1,000 nodes](scale-runs/1000-nodes.svg)

## 600 nodes with far too few processors

Each node has a fifteenth of a core, and has yet to dial the others. `depots` offers 60,000 requests/s, about eight times what they can carry.

| commit | machines | completed | the checker's longest gap |
| --- | --- | --- | --- |
| 447547b | ten of 8 cores, at a third of that rate | the bench gave up | 62 s |
| 56aac98 | forty of 2 cores, tunnels included | 10,800/s | 15.4 s |
| 40264b6 | one core of each of forty | 8,000/s | 12.9 s, in the 50 s that it saw; the only one over 10 s |
| d6800b6 | the same | 4,900/s | 17.9 s; sixteen were over 10 s |
| e553844 | two cores of each of twenty, and eight generators for seven | 7,400/s | 29.0 s; fifteen were over 10 s, and four answers took 10 to 11 s |

Nothing was lost, and no answer was wrong. But **the promise of 10 s does not hold here**. A range's new owner must shake hands with 600 front-ends, which alone should take such a node about 10 s.
The later commits are not known to be worse: run by turns on 300 nodes, 8704b86 gave gaps of 15 and 10 s, and e553844 of 14 and 8. [The journal](overload-at-scale.md) has the rest.

**Later builds kept the promise with 360 nodes,** on 24 cores of one machine, with TLS, offered 100,000 requests/s. The longest gap was 2.6 s just before fa5fe95, and 4.0 s at it, and every other check passed.
Those runs had 25 and 51 needless failovers. A run before them had a gap of 13.6 s, because new owners dropped most handshakes ([the journal](admission.md#refusals-as-work-and-what-else-was-tried-on-a-quiet-machine)). [600 nodes](#600-nodes-on-one-machine) kept it in two runs of three, and [later in four of nine](bugs/many-nodes.md).

## From 5 servers to 40

`depots` with 1,000 depots in a closed loop, with 192 requests in flight for each server, timed for 15 s after 30 s of warm-up. Each server has a machine to itself. No request failed.

| servers | 2 cores, shared with the tunnel (about 3cd282c) | against 10 | one core, beside the tunnel's (40264b6) | against 10 |
| --- | --- | --- | --- | --- |
| 5 | 15,400/s | 104% | 18,600/s | 88% |
| 10 | 29,500/s | 100% | 42,300/s | 100% |
| 20 | 52,100/s | 88% | 60,900/s | 72% |
| 40 | 92,700/s | **79%** | 112,600/s | **67%** |

**At edca74c**, in the first kind of run and on other machines, 10 servers did 24,700/s and 40 did 69,300 and 72,300. That is **70 and 73%** for each, where the target is now 90. Between those two runs 711b7a7 was
quicker on the same 40 by about an eighth: two of its three generators reported 28,600 and 26,100/s, against 24,100 and 24,800. A saturated small server [pays more for admission](admission.md#what-a-saturated-small-node-pays) than it did.

At 36,000/s on those 40, a hot depot raised p99 from 80 ms to 541. It was under 170 after 4 s, with one more second of 258, and back at 80 after 9 s; the target is 3. No request failed, and the longest waited 0.9 s.
Over both runs three verdicts of limping cost 35 failovers, though no fault had been injected. These machines' hosts do stall them.

Two earlier runs of the first kind gave 77% and 80%. In the first kind most of the loss is in the kernel and the tunnels. In the second, a request cost Strake 180 µs at 10 servers and 250 at 40, and the slowest machine set the pace:
its host took 3.6 of its cores, and the balancer kept giving it more. It no longer does (414548f), which has not been measured.

**The fewest cores.** At 150,000 requests/s on 40 machines, Strake's processes used 56 cores, and the kernels and tunnels as many again. Twenty servers held to 2 cores each fell behind and never caught up.
Twelve with 8 cores each reached 123,000 in a closed loop, with Strake using 25 cores. [One machine](../docs/performance.md) without tunnels needs far fewer.

## Power cuts

Five servers of 4 cores, each with a coordinator beside it, at 7d7fc0a. Under `depots` at 5,000 requests/s and `strake chaos --faults none` at 2,000, one rack lost power for 12 s, and later all five did at once for 3 s.
Writes that had not been synced were really dropped. **Nothing acknowledged was lost.** All sixteen checks passed, over 147,000 attempts and 54,111 reads back, and the
bench saw no wrong answer. The checker's longest gap was 1.4 s for the rack, and 5.1 s for the whole cluster, the 3 s without power included. The bench's was 8.0 s.

![Rate and latency through both power cuts](scale-runs/power-cut.svg)

## Against the floor, and the cost of TLS

The floor is a program with the same hops and syncs and nothing else: HTTP, one hop to an owner, a group commit on three machines. It ran by turns with `strake bench rows`, on the same
three servers, at 20,000 requests/s. Commit 8704b86.

| two rounds | p50, ms | p99, ms |
| --- | --- | --- |
| the floor, no TLS | 14, 9 | 80, 35 |
| Strake, no TLS | 8, 7 | 39, 35 |
| Strake, TLS | 7, 7 | 26, 22 |

That is within the target of 1.5 times, but the machines vary by more than the ratio. On five servers at 7d7fc0a it was 1.0 to 1.25 without TLS and 1.4 to 1.8 with it, and **TLS cost 8 to 11% more CPU**.

## What grows, on one machine

`make scale` runs these three (`test/scale`). The machine has 32 cores, and was busy with other work, so the times are upper bounds.

**Idle nodes** (acc6a73). Each of 300 real processes took 0.42% of a core and 30 MiB. On the rented machines, with TLS, each of 600 took 0.8 to 1.0% and 32 MiB.

**The managers** (447547b; [the journal](metadata.md) has later figures, at five times the size). Five real coordinators with etcd, against 1,000 simulated nodes in 20 racks that speak the real protocols over TCP.
They have 10,000 ranges, 30,000 open extents and a million sealed ones. Cores are the leader's whole process: both managers, and etcd.

| | time | cores | |
| --- | --- | --- | --- |
| at rest with 30,000 extents | | 0.84 | 3.7 MB/s to and from the nodes; 328 MiB |
| at rest with 1,030,000 | | 1.06 | 3.3 MB/s; 1,505 MiB |
| the leader is killed, until a standby allocates an extent | 4.6 s; 4.97 in another run | | inventories took 5.3 s more, while it served |
| a rack is lost, until every range is served | 1.4 s | 3.0 | 153,000 extents were short |
| a second is lost during that repair | 1.8 s | 3.5 | |
| the rest of the repair, with copies that take no real time | 21 s | 2.7 | |

**Rows** (acc6a73; a million at a40e353). Four nodes of 512 MiB, rows of about 55 stored bytes, and 2,000 uniformly random reads a second. Then the owner of the largest range is killed.

| rows | ranges | the largest | resident, a node | read p50 / p99 | CPU a read | gap at the failover |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | 16 | 4 MiB | 258 MiB | 0.86 / 5.0 ms | 283 µs | 0.61 s |
| 10 million | 16 | 47 MiB | 461 MiB | 0.90 / 5.0 ms | 289 µs | 0.52 s |
| 100 million | 16 | 438 MiB | 467 MiB | 0.91 / 4.7 ms | 427 µs | 0.62 s |

At this low rate most of the CPU is waking up. The last step is the read of a block that no longer fits the cache; it probably came from the system's page cache, and a
disk would add its own time. Memory stops at the budget, since indexes and filters are cached like rows. A failover does not grow, because the next owner reads only the root and the log.
These ranges had gone idle and so had no log to replay; a busy one has up to 32 MiB.

## Sizing for 600 servers

This section is arithmetic on the figures above, and none of it has been run.

- **Use few large nodes, until disks or racks call for more.** Requests share system calls, syncs and wake-ups only when they meet. On the rented machines one of `depots` cost Strake 205 µs at 10,000 a second for each server,
  370 µs at 3,750, and 1,500 µs at about 100. So at 600 servers, 150,000 requests/s take about a third of a core each. Such a cluster is sized by its disks.
- **Leave each server room for the hottest partition key,** which cannot be split. When one depot draws 40% of 150,000 requests/s, each of its eight queues draws 2,600. Give a server 4 cores or more.
- **Coordinators:** 4 cores and 8 GiB each, on machines of their own beyond a hundred nodes or so. One that shares a machine raises its priority, if it is root or the systemd unit allows it. Each holds under 1 KiB for each extent, and the leader used up to 5 cores while extents were being made or repaired in bulk.
- **Rows.** A range splits at 2 GiB of rows, at 64 GiB of blobs, or when its root is half full. Two billion rows of 600 B are 1.2 TB, in about 1,000 ranges and 75,000 tables. Their indexes and filters take 4.7 B a row
  ([engine](engine.md)), which is 16 MB on each of 600 servers. With those cached, a cold read is about one read of an extent.
- **Blobs.** 1.2 billion blobs in 300 TB make about 7,000 ranges, and 600,000 extents if all reach their limit of 512 MiB. A young range writes smaller ones, so expect one to two million. The managers were tested with five million.
- **Connections.** Allow a node four for each node that owns ranges, besides its clients'. At 600 nodes, 2,000 of them with TLS took about 25 MiB. After a cold start, raise the load gradually: each needs a handshake, and a node makes ten a second ahead of need.
- **Repair** of a rack's 45 TB, at the 58 MB/s measured for each of 18 survivors, would take 570 survivors 23 minutes. That needs a link and a disk for each node. A node runs three copies at once.
  They were each held to 32 MiB/s when this was measured, and now go as fast as [the disk's scheduler](../docs/design/streams.md#disks) allows. Nodes that share a link each take it for their own.

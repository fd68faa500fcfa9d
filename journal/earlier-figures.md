# Figures of earlier builds

[The manual](../docs/performance.md) gives only the figures of the release. These are of builds since 38e9842, on the same kind of machine and by the same method. [Still earlier ones](performance-runs.md) have their own entry.

## The main job at 7e7d8cf9 and before

Each build ran three times, by turns, under the same generator. The nodes had 8 GiB each and otherwise default settings, which now include encryption. The data had 1,500 depots in 24 ranges (`--presplit 24`).

| | `strake bench depots` | 0.8.0 | 7e7d8cf9 | target |
| --- | --- | --- | --- | --- |
| Thousands of requests/s, saturated | `--clients 2048 --duration 15s` | 116, 119, 121 | 148, 133, 140 | |
| CPU a saturated request, µs | the same | 175, 175, 170 | 134, 146, 129 | half of 0.8.0's: **missed** |
| Median row write, ms | `--rate 30000 --duration 10s` | 4.22, 4.03, 4.03 | 2.69, 2.69, 2.69 | 2.5: **missed** |
| p99 of row writes, ms | the same | 7.9, 7.2, 8.1 | 5.3, 5.3, 5.1 | 15: met |
| CPU a request, µs | the same | 262, 254, 258 | 208, 204, 209 | |

No request failed. The host took up to 18 s of processor time from a round of 51 s. About 4% of the saving comes from [Unix sockets between the nodes](one-machine.md), which nodes on separate machines cannot use.
Saturated runs of 40 s or more are slower than these, because they meet the disk's slow spells.

For 60 s at `--rate 90000 --ramp 3s --surge depot`, row writes had a p99 of 25, 28 and 26 ms, which **misses** the target of 15, against 22, 57 and 27 for 0.8.0. Row reads had about 6 ms. That was 5490dd96, an earlier build of this release, which met the target at 70,000/s in three runs of three.

These figures are of builds from shortly before 0.8.0, in one to three runs each.

| | target | 38e9842 | then | |
| --- | --- | --- | --- | --- |
| Bytes written a request | 3,300 | 3,805 to 4,192 | 2,990 | met for a minute, but **missed** in long runs |
| Median row read at 2,000/s | half of 38e9842's | 0.99 ms | 0.46 ms | met |
| Median row write at 2,000/s | half of 38e9842's | 1.86 ms | 1.18 ms | **missed** |
| Served when 150,000/s are offered | | 130,000/s | 118,000/s | **slower** |

## Other workloads

Each should be at least as quick as in 38e9842. These are closed loops of 3 s, in one run each, of builds from shortly before 0.8.0.

| requests/s | `strake bench` | 38e9842 | then |
| --- | --- | --- | --- |
| The main mix | `depots --depots 200` | 91,000 | 103,000 |
| The default ten nodes | the same | 72,000 | 89,000 |
| HTTPS (`up --tls`) | the same | 87,000 | **85,000** |
| Nodes of two processors (`up --cpus 2`) | the same | 30,000 | 45,000 |
| One partition key | `rows --objects 20000 --partition-keys 1` | 97,000 | 103,000 |
| One queue | `queues --objects 1` | 71,000 | 76,000 |
| Eight queues | `queues --objects 8 --backlog 50000` | 87,000 | 100,000 |

## When a node fails

The *gap* is the longest that a small request waited, retries included. The target is 500 ms when the busiest owner of five nodes is killed under heavy load.
An earlier build had 156 ms at 75,000 requests/s in one run. In three others, which were over the latency targets before the kill, the gap was **3.1 to 3.6 s**: the ranges served again within 330 ms, but the cluster did not catch up.

    make bench ONLY=owner-killed FLAGS="-depots 500 -warmup 4s -fault-duration 8s -peak 96000 -up '--racks=5 --nodes-per-rack=1'"

That command offers two thirds of `-peak`.

## A surge on narrow links

These are single runs of a build before 0.8.0 in the lab, on 32 cores that ran four or five labs at once. No range failed over without a fault.

    make lab FLAGS='-scenarios surge -seed 101 -shapes 20 -shape nodes=40,load=3'

| | the gap; target 5 s | p99 is back within 10 s | other ranges' p99 at most doubles |
| --- | --- | --- | --- |
| Twenty surges on 40 nodes | 0.24 to 1.64 s | in **4** | in **9**; the worst rose 4.4 times |
| Four imports on 40 nodes | 0.47 to 2.29 s | in **2** | in **1**; the worst rose 22 times |
| One surge on 200 nodes | 1.21 s | **no** | **no**, it rose 2.4 times |

A surge, a stalled owner and a lost rack together passed on 200 nodes, with a gap of 4.06 s. Forty nodes that were offered ten times their capacity served 94% of it.

## Peers of earlier builds

These are of fac7f05d, an earlier build, on 16 cores of a shared machine. The loads are `strake bench rows`, and `strake bench blobs --bytes 65536 --clients 128` with `--reads 1` or `0`.

| Strake's rate over the other's | target | measured | |
| --- | --- | --- | --- |
| Rows, against tuned HBase | 3 | 1.6 | **missed** |
| Gets of 64 KiB, against SeaweedFS | 2.5 | **1.9** and 2.6 | met in one run of two |
| Puts of 64 KiB, against SeaweedFS | 1.0 | 1.35 and **0.71** | met in one run of two |

On 8 cores such a put costs about 1,200 µs, which **misses** the target of 700, because only puts to one range share their syncs (bef6afd3).
Puts of 16 MiB have a better rate than in 38e9842, but a **worse** p99: 3.1 to 4.5 s against 2.9 to 3.3 (50f6df01). [The journal](small-blobs.md) has the runs.

## Long runs

`strake bench depots --depots 1500 --rate 60000 --retention 60s --duration 10m` had a p99 of 8.2 ms and a gap of 0.2 s, in one run of daa9ac4c. One second had a p99 of 172 ms, behind a slow sync, which **misses** the target of 100.

An earlier build, 1cabda31, wrote about 4,200 bytes a request in [thirty minutes of churn](value-separation.md), with its memory steady at 8.4 to 8.6 GB.
When the data keeps growing it writes 3,920 (50f6df01), since live rows are rewritten in key order. Both **miss** the target of 3,300.

## Erasure coding

These are of e7365722, an earlier build, on twenty racks of one node with the disks in memory.
With `strake bench blobs --bytes 65536 --objects 2048 --reads 1 --presplit 10 --rate 1000`, p99 in three runs was 2.4 to 2.6 ms for replicated blobs, 2.8 to 3.4 for coded ones, and 3.0 to 3.9 with a rack stopped. That **misses** the target of 1.1 times. Coded data takes 1.35 times its size.
On 8 cores, coding at 8 MB/s raised the p99 of `depots` from 4.0 to 8.4 ms, which **misses** the target of 1.25 times. [The journal](erasure-coding.md) has the rest.

## Importing

`strake import` copied 200,000 rows of 1 KiB, each with its own partition key, at 50,200 to 71,900 rows/s in three runs. That was c22c4bd5, an earlier build, on 16 shared cores with the disks in memory.

## Later runs of 7e7d8cf9

These are runs of 60 s with the hot depot. The first three rows took turns.

| | 0.8.0 | 7e7d8cf9 |
| --- | --- | --- |
| p99 of row writes at 90,000/s, ms | 5,112 (a noisy host), 11.5, 10.0 | 11.3, 9.2, 8.5 |
| p99 of row reads there, ms | 4,981, 5.8, 4.6 | 6.1, 4.7, 4.2 |
| CPU a request there, µs | 235, 205, 189 | 160, 147, 141 |
| p99 of row reads at 110,000/s, ms | | 9.98, **10.2,** 7.7 |
| p99 of row writes there, ms | | 14.1, 14.6, 12.3 |

Offered 150,000/s, it served 141,000 with a p99 of 3.8 s, in one run. In one run each, it served 149,082 rows a second against HBase's 71,927, 62,213 gets of 64 KiB against SeaweedFS's 21,766, and 4,148 puts against 4,567.

The same code took turns with 0.8.0 on other shapes, to find any that had become slower while there was time to mend it. The host stole 15 to 46% of the processors in seven runs of ten, so only the first pair is given whole.

| closed loops of 3 s, requests/s | 0.8.0 | af75d70c |
| --- | --- | --- |
| ten nodes; HTTPS; nodes of two processors | 73,470; 92,810; 43,262 | 102,899; 109,775; 49,811 |
| rows; one key | 127,011; 115,219 | 154,530; 147,116 |
| one queue; eight | 78,220; 103,650 | 103,217; 130,401 |
| gets of 64 KiB; puts | 51,982; 5,678 | 57,498; 6,310 |
| blobs of 16 MiB | 38, and 21 in the second pair | **19,** and 37 |

In three pairs that were all robbed alike, cold rows cost 221, 192 and 189 µs against 177, 141 and 161. A light tenant beside a saturating one had a p99 of 96, 74 and 90 ms against 53, 59 and 54.

## Void runs of the release

At b41838e9 the host took 2,215 s of processor time from a comparison of 314 s. Strake's rows ran before that began, at 160,881 a second, and HBase during it, at 19,113, so their ratio means nothing. Strake then served 2,945 puts and 12,345 gets a second, and SeaweedFS 1,460 and 6,238.

We expected 100,000 and 110,000 requests/s to hold for a minute, since 7e7d8cf9 had held 110,000 twice, and at first measured no lower rate. Three later runs at 90,000 missed on writes too, one of them with up to 11% stolen. Neither held in any run, with no stolen time, and 0.8.0 did not hold 100,000 either. A profiled run at 100,000 had a p99 of 7 to 11 ms in each of 17 seconds, and then 32.
We take the cause to be the disk's spells, though these runs did not record their syncs. The rate that holds is then more a property of the host than of the build.

## The runs of b41838e9 and e45fc0d2

These are two early builds of 0.10.0, which differ by one change to the balancer. They ran by turns with 0.8.0 under their own generator. [Later runs](figures-at-the-limits.md) replaced these figures in the manual.

These are short runs without the hot depot.

| | `strake bench depots` | 0.8.0 | then | target |
| --- | --- | --- | --- | --- |
| Thousands of requests/s, saturated | `--clients 2048 --duration 15s` | 119, 127, 122 | 154, 152, 154 | |
| CPU a saturated request, µs | the same | 169, 163, 159 | 118, 122, 117 | half of 0.8.0's: **missed** |
| Bytes written a saturated request | the same | 2,939, 3,013, 3,064 | 2,911, 2,895, 2,854 | 3,300: met |
| Median row write, ms | `--rate 30000 --duration 10s` | 4.22, 3.84, 3.84 | 2.37, 2.37, 2.43 | 2.5: met |
| p99 of row writes, ms | the same | 9.0, 7.3, 7.4 | 4.9, 4.5, 4.7 | 15: met |
| CPU a request, µs | the same | 280, 227, 232 | 196, 197, 187 | |
| Bytes written a request | the same | 4,152, 4,793, 4,898 | **5,924, 7,025, 6,280** | |
| Median row read under light load, ms | `--rate 2000 --duration 5s` | 0.69, 0.48, 0.48 | 0.42, 0.41, 0.39 | |
| Median row write under light load, ms | the same | 1.92, 1.34, 1.44 | 1.22, 1.15, 1.09 | |

About 4% of the saving in CPU comes from [Unix sockets between the nodes](one-machine.md), which nodes on separate machines cannot use.

These are runs of 60 s with the hot depot, by `strake bench depots --depots 1500 --presplit 24 --warmup 2s --ramp 3s --surge depot --rate RATE --duration 60s`. **Only those at 75,000 met the latency targets.**

| offered a second | build | p99 of row reads, ms | p99 of row writes, ms | CPU a request, µs |
| --- | --- | --- | --- | --- |
| 75,000, on a second host | then | 4.4, 4.0, 3.6 | 10.0, 11.3, 7.8 | 175, 162, 157 |
| 90,000, on a third | then | 7.3, 6.0, 5.6 | 47, 25, 25 | 165, 162, 159 |
| 100,000 | 0.8.0 | 705, 6.5, 16 | 852, 30, 59 | 199, 190, 187 |
| 100,000 | then | 16, 4.7, 86 | 78, 27, 184 | 137, 136, 140 |
| 110,000 | then | 66, 8.7, 160 | 156, 72, 234 | 140, 136, 144 |
| 150,000, of which 141,000 were served | then | 3,605 | 3,670 | 139 |

The main job writes 300 MB/s at 100,000 requests/s. After some tens of seconds at that rate, the disk of these machines has spells in which it takes little more, and [those seconds are most of the tail](swamped-disks.md). The spells differ from host to host, so [an earlier build](#later-runs-of-7e7d8cf9) met the targets at higher rates on another one.

No other workload was to be slower than in 0.8.0. These are closed loops of 3 s, in thousands of requests a second.

| | `strake bench` | 0.8.0 | then |
| --- | --- | --- | --- |
| The default ten nodes | `depots --depots 200` | 74, 84, 84 | 103, 97, 106 |
| HTTPS (`up --tls`) | the same | 99, 92, 95 | 103, 102, 114 |
| Nodes of two processors (`up --cpus 2`) | the same | 40, 40, 43 | 47, 48, 56 |
| Rows | `rows` | 131, 124, 127 | 152, 152, 164 |
| One partition key | `rows --objects 20000 --partition-keys 1` | 120, 117, 120 | 139, 143, 157 |
| One queue | `queues --objects 1` | 82, 77, 78 | 109, 107, 114 |
| Eight queues | `queues --objects 8 --backlog 50000` | 105, 103, 109 | 131, 134, 142 |
| Gets of 64 KiB | `blobs --bytes 65536 --clients 128 --reads 1` | 52, 49, 49 | 56, 55, 59 |
| Puts of 64 KiB | the same with `--reads 0` | 5.9, 6.1, 6.1 | 6.2, 6.2, 6.9 |
| Blobs of 16 MiB, which the disk limits | `blobs --bytes 16777216 --objects 16 --clients 16` | 0.027, 0.019, 0.023 | **0.022, 0.020, 0.018** |

A put of 64 KiB cost 1,106, 1,120 and 945 µs, which **misses** the target of 750. Its p99 was 44, 44 and 39 ms, which is **worse** than the 37, 32 and 35 of 0.8.0. Longer runs meet [the disk's slow spells](small-blobs.md#what-stands-between-a-put-and-its-targets), and miss the target of 50 ms.

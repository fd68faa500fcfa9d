# When to split a range, and into how many

A cluster starts with one range, and one depot may suddenly draw 40% of all requests. Either way the load must be
spread within seconds. A new range needs about a second and a half to show its own load, so the time taken is
mostly the number of rounds of splitting.

Loads here are in *fair shares*: the cluster's load divided among its servers. *Balanced* means that no server has
more than 1.5 times the mean, in requests or in estimated processor time, or 1.5 times its hottest key if that is more.

## Halving, or many ways at once

The policies differ only in the values of `balancer.Policy`, so all of them still run, in `BenchmarkPolicies`. It
simulates the `depots` mix at 150,000 requests/s, with the noise and lag of real reports. The figures are from commit
a12fa73: means of five seeds, in simulated time.

| seconds until balanced (actions taken) | halving | **many ways** |
| --- | --- | --- |
| 10 servers, from one range | 5.5 (30) | **1.5 (2)** |
| 10 servers, surge | 1.7 (19) | **1.7 (8)** |
| 600 servers, from one range | 16.5 (1,659) | **5.1 (251)** |
| 600 servers and 10,000 ranges, surge | 11.0 (673) | **2.9 (333)** |

Both were then run on a real cluster of ten servers, on a busy machine, at 6,000 requests/s: load the data with the
balancer off, and switch it on. Many ways took one split and was balanced within half a second, both times.
Halving took 28 and 29 actions, and 6.5 and 5.1 s.

Many ways has two costs. Each cut rests on about 12 samples, so the parts are less even: the busiest server ended at
1.24 and 1.25 times the mean, against halving's 1.14 and 1.20. And there are more ranges: 40 against 29 or 30. The
longest wait of any request did not separate them (193 and 43 ms, against 74 and 156).

## How large the parts should be

Fewer ranges batch and flush better, but pack worse. Simulated, from one range:

| split above, into parts of | 10 servers: ranges, busiest | 600 servers: ranges, busiest | unbalanced in a day |
| --- | --- | --- | --- |
| 1, 0.5 | 20, 1.38 | 1,193, 1.54 | 14 hours |
| **0.5, 0.25** | **40, 1.19** | **2,052, 1.42** | **69 s** |
| 0.25, 0.125 | 72, 1.14 | 4,535, 1.30 | 115 s |

The middle row is the coarsest that stays balanced.

## What a split cannot help

- **One hot key** is cut out into a range that holds no other, which is never considered again. If it is nine tenths
  of its range and too light to delay its neighbours, it is left where it is. One real partition key at 12,000
  requests/s caused one split and nothing more.
- **Inserts that land at one end.** Samples come in time order. If the last tenth lie clear of the first tenth, a cut
  would leave all future load in one part, so none is made. Fifteen seconds of real time-ordered inserts at 5,000/s
  caused no split.
- **A partition key named after the minute** looks like a hot key until the next minute. The neighbour of a key that
  was cut out therefore waits ten minutes before another is cut from it. Only a unit test covers this.

## A hot blob prefix

A surge on servers of one processor (`-narrow 8`) showed three mistakes that the simulation could not, since its requests touch one key each.

- **A listing was charged to the key at which it began.** That looked like a hot key and was cut out, and so was the place where the listing then
  went on. After 9 s one page of twenty names crossed five ranges, and each drew all 5,000 listings a second. Samples now say how far a short scan
  reached, and one that is common, and a quarter of the load on its keys, is not cut.
- **Inserts at one end were not recognised among reads.** The last part was split every second and a half and went to another server each time,
  which it swamped in turn. The balancer now looks for a run of keys that only the later samples have, in about their order. It splits such a range only for the
  rest of its load, leaves that part with its owner, and expects it to double. It is still split every few seconds while new blobs draw many reads.
- **The owner read every blob for its callers.** A new owner that was handed the backlog read it all at once. A range now reads 24 MiB/s for each
  processor, and beyond that says where the bytes are. Judging by bytes already served came too late for such a burst, so the allowance is taken in advance.

On a quiet Intel machine at 42,000 requests/s, one run each of 18 and 20 s, p99 went from 119 ms to 18 and the gap from 328 ms to 113. Recognising listings and inserts
alone did not help: p99 was 311 ms in two runs of 12 s. It still missed the targets, and on AMD machines p99 was 20 and 46 ms.

## What the neighbours of a surge were waiting for

We had blamed the uploads' passing through one owner, and meant to send them straight to extents, or to cache blobs in the front-ends. First we had every
process note its slow syncs, appends, collections and waits, and laid those beside the slow requests. Neither design was built, since the causes were others.

- **The split came after 1.7 s.** A report averaged the surge with the second before it, so the range looked merely heavy and was *moved*. It swamped a second server,
  and had to settle there. An owner now reports a threefold rise at its own rate, and the manager asks for samples at once and moves nothing off that server until it has
  split (4019733, 75f14e0). In eight runs the split came 0.4 to 0.6 s after the surge began.
- **Its backlog fell on everybody.** Thousands of requests reached the new owners together. All seven other servers were over in that window, at 13 to 102 ms. A range
  now takes its first requests a few at a time (cf039e1). This came with the last change, and was not measured apart.
- **A busy processor sent nothing.** Appends took 12 to 25 ms while no sync took 4, and a trace showed their server working throughout. Goroutines that send yield first, to gather
  more, and Go seldom looks at those that have yielded while the poller keeps it supplied. The poller now yields too (afe1f76). In one run each on an Intel machine, requests over
  their targets fell from 8,036 to 3,722. Switched on and off each second under the main job at 140,000/s, it made no difference that we could tell. That commit also has a quiet poller look
  again by a timer, since a busy Go looks at the network only every 10 ms. That was our first guess, and alone it changed little.
- **Each split multiplied the allowance** for reading blobs on a caller's behalf. It is now the server's (d3e27a6).

| AMD, 42,000/s: windows over, of 35 on other servers | |
| --- | --- |
| at first, on a busy host | 35 and 35 |
| with the first two changes | 29 and 35 on that host; 25, 13 and 10 on others; 0 with the data in memory |
| with all four | 2, 1 and 1 |

Two more designs were tried with switches, and not kept. Taking a surge to be twice as heavy as reported, since a swamped owner reports only what it serves, made more
ranges and no shorter first second (48 to 311 ms against 50 to 106, four runs each). Letting each extent node write only 200 KiB of one file at a time all but ended the journal's slow syncs, but uploads then
took 205 and 557 ms at p99; two files of 256 KiB did no harm, and no better.

On the last machine the cluster held 70,000/s, which raises the surge to 49,000/s. In memory that passes every window. On one disk it **still misses**, since it writes 400 MB/s,
about two thirds of that the uploads' three copies; see [performance](performance-runs.md#when-the-load-moves).

## What remains

Loading data in phases (rows, then queues, then blobs) splits each region as if it were the whole load. Real runs of
`depots` began with 68 to 143 ranges on ten servers, not 40. The spare ones merge once they have been cold for three
minutes; merging sooner would keep ranges moving under steady load.

The `ageing` section of `make bench` shows both on a real cluster. In five quiet minutes a range of 2,369 MiB was split for its size and 27 merges
took the cluster from 55 ranges to 29, and no request of a trickle waited over 90 ms.

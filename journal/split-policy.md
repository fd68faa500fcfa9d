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

## What remains

Loading data in phases (rows, then queues, then blobs) splits each region as if it were the whole load. Real runs of
`depots` began with 68 to 143 ranges on ten servers, not 40. The spare ones merge once they have been cold for three
minutes; merging sooner would keep ranges moving under steady load.

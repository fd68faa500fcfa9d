# Balancing without thrashing

On 600 servers each carries 250 requests/s, and a range perhaps 30. A second's report of that is mostly chance, yet a
surge must be acted on at once, and under steady load nothing should move, since each move pauses a range.
[split-policy.md](split-policy.md) describes the simulation and its terms; the tables are from commit a12fa73.

## What to balance

Owners report requests, and an estimate of processor time. A blob request costs about twice what a row does, and
ranges are contiguous, so a server can easily hold only one kind.

We first weighed a range by the mean of its two shares. A server of nothing but blobs could then look fair with a third
too much work. At 600 servers a cold start took 23 s to balance and a surge 37 s, of the 40 allowed. Weighing by the
*larger* share, with slightly tighter limits, brought those to 5 s and 6 s.

## When to move

A server above the upper limit gives a range to the lightest, and one below the lower limit is given one by the
heaviest. Both limits widen by three standard deviations of the measurement's noise.

The day has 600 servers and 10,000 ranges. Its load swings fourfold, a depot surges for an hour in every three, and a
rack is away for an hour. It is planned every half second after each such event, and every five seconds otherwise.

| limits | actions in two steady minutes | moves in the day | busiest server, mean over the day | unbalanced |
| --- | --- | --- | --- | --- |
| none: any gain will do | 100 | 15,920 | 1.26 | 60 s |
| 1.12 and 0.7 | 12 | 3,668 | 1.25 | 63 s |
| **1.12 and 0.7, with inertia** | **0.6** | **2,216** | **1.33** | **69 s** |
| 1.35 and 0.5, with inertia | 0.6 | 1,040 | 1.35 | 2 hours |

We expected fixed limits to bring the cluster to rest. They don't: whatever the limit, some of 600 servers end up just
inside it, and chance tips them over one by one. *Inertia* widens the limits by 0.12 for a range or a server that has been
left alone for 15 s, so what was balanced to the narrow limit is judged by the wide one.

## What real runs corrected

These were ten servers on a busy machine, at 5,000 to 8,000 requests/s.

- Rates are averaged over five seconds, except that a significant doubling or halving replaces the average. A range that
  went from 215 to 418 requests/s missed that, and its server stayed above 1.5 times the mean for four seconds, until
  the run ended. A significant change of 30% now shortens the average to one second.
- When the load stopped, nine ranges moved. Large ranges' averages fell at once and small ones' slowly, which looked like
  imbalance. Now nothing moves while the latest reports total less than 70% of the averages.
- A range with five fair shares was moved for almost no gain. A move must now gain a tenth of what it carries.

In those runs a surge had been spread about three seconds after it began. A closed loop of 256 clients (69,000
requests/s) made its last move 27 s before the end of a 30 s run.

Later runs on quiet machines corrected two more things.

- Only a range of exactly one key had its server cleared. A hot key that lay beside an earlier one is not cut out at once, and kept neighbours that
  drew 154 requests/s. Now any range that is heavy and cannot be split is left alone on its server.
- The rule for ebbing load ended too soon after an overload, when the totals agreed but single averages did not. Moves now wait 4 s more.

## Showing a surge that one server cannot carry

On one machine the whole cluster carries hardly more than one node can, so with the balancer off nothing went wrong. Twenty nodes of one processor
did not hold the targets even at 15,000 requests/s, since a sync then kept the only processor. Eight partition servers of one processor, with front-ends
and extents elsewhere, do. Even they carried a depot with 40% of 35,000/s unaided, because its rows, queues and blobs are on different servers. At 80% of
42,000/s its p99 reached 336 ms, and with the balancer it was within the targets from 5 s on.

The cold start used to begin with data whose writing had already split the ranges. The generator now makes each partition key, queue and folder when a
request first needs it. Offered 42,000 requests/s at once, ten servers were within 1.5 times the mean after 5 s in one run, and 7 in another.

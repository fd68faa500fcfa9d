# many-nodes: on 600 starved nodes, a small request was refused at every try for over 10 s

## How it showed

600 nodes of 160 MiB shared 26 cores. `depots` offered them 100,000 requests/s, with 4,096 in flight, and `strake chaos --faults none` recorded beside it.
One depot drew 40% from 20 s on. The busiest range's owner was stopped at 40 s, for 30 s, and the leader's rack was killed at 80 s. The load averages were 230 to 450.

| commit | served a second | the longest gap | what it was |
| --- | --- | --- | --- |
| 04685cd | 13,000 | 8.6 s | not kept |
| 04685cd | 7,600 | 6.7 s | the stopped owner |
| 04685cd | 7,200 | **12.5 s** | refusals, before any fault |
| 04685cd | 2,600 | **32.9 s**, and 105 were over 10 s | [a collapse](#left) |
| 5740a06 | 7,100 | **11.4 s** | by its time and its error, the stopped owner |
| 5740a06 | 7,100 | **13.7 s**, and three were over 10 s | refusals, before any fault |
| 5740a06 | 7,600 | 9.3 s | not kept, but before any fault |
| 5740a06 | 10,400 | **14.3 s**, and two were over 10 s | an owner with eleven ranges that was swamped. The other was of refusals, before any fault. |
| 5740a06 | 7,400 | 8.5 s | the stopped owner |

No acknowledged write was lost, and no answer held wrong data. The speed of the machine varied, and the rate with it: loading the same rows took from 7 to 24 s.

## Cause

There were only 160 to 280 ranges, and about fifteen owners had most of the load. Each had about a fifth of a core.

**An owner remembers nothing of whom it has refused.** It refuses a command that finds its memory full, or has waited 2 s for a processor. That is fair between accounts, ranges and keys.
But among thousands of light keys in one range, or the clients of one key, it is a lottery. The router holds each refusal for up to 1 s, and the next try starts afresh.
So if the crowd would take 4 s to serve in turn, one request in thirteen waits for over 10 s. The range serves others meanwhile. Spreading it wider finds no more processors on the same machine.

**A failover is slower.** In the three that were traced, the stopped owner was called down after 3 to 5 s. In one of them its ranges then took 0.6 to 2.7 s to open, and the last probe got through 1.6 s after that.

## No fix caused it

04685cd misses the promise too, by the same refusals. In four runs, by turns, whose histories were kept:

| | 04685cd | 5740a06 |
| --- | --- | --- |
| of about 20,000 probes, those that took over 2 s | 340 and 490 | 224 and 323 |
| over 6 s | 2 and 7 | 26 and 6 |
| CPU for a request, in the three on an equally slow machine | 3.0 and 3.2 ms | 3.1 ms |

The checks of [extents that are kept ready](no-leader.md) took 0.15% of the owners' time, and waiting for witnesses 3.5%, where it had taken 3.8%.
The first move that an operator asked for came 0.10 and 0.15 s after the split before it, with [the trials of the leader](patient-leader.md), and 0.05 and 0.09 s without.
So few runs cannot rule out that long gaps have become somewhat more likely.

## Fix

[Credit](../credit.md) keeps the crowd waiting at its front-ends, and serves the oldest first, so nothing is refused by lot. An owner is failed over only for silence or for no progress.

## Tests

`TestEachOfACrowdOnAStarvedOwnerIsServedInTime` has 2,400 clients ask one owner that serves 600 a second, in virtual time. It demands that the owner goes on at that rate, and that another of its ranges is served promptly.
Each client must be served within 10 s. The longest wait was 31 s, and is now 4.5 s through one router, 6.3 s through 60 and 5.2 s through 600. No test shows the slow failover, or the collapse.

## Tried and failed

The owner kept a table of the keys that it had refused and not served since. After some seconds such a key's commands went into a group of their own, which gets a share of memory and of turns as a range does.
The longest waits in that test, when it ran for 30 s, were:

| a key goes ahead after | 1,800 clients | 2,400 | 3,600 |
| --- | --- | --- | --- |
| never | | 31 s | |
| 3 s | 26 s | 31 s | 31 s |
| 4 s | 12 s | 31 s | 31 s |
| 5 s | 9.3 s | 19 s | 31 s |

Once many keys are overdue, their group is as much of a lottery. Nor can it help one of many clients of the same key, as of a queue. So it was left out.

## Left

The run of 600 nodes on one machine has not been repeated. [Runs on many machines](../full-size.md) had long waits only while their links were nearly full, and the known issues list those with [busy-links](busy-links.md).
The slow failovers and the collapse were of processes that got next to no processor time, for which no deadline is promised.

A crowd that would take over 7 s to serve in turn is still partly refused, and a client's retry does not say that it is one.

With still less processor time, the cluster fell apart. In the fourth run the machine's host took away a quarter of its time, and a compiler ran beside it. It had ten leaders, and at the end 452 nodes were called down.
Five answers took 10 to 11 s, and one rename got a 503 for want of a leader, which the checker does not allow.
In a tenth run, of 5740a06 with the table above, the host took about a sixth and other tests ran beside it. The cluster had 26 leaders in three minutes, and never came up.

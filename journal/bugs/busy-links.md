# busy-links: writes wait for over 10 s when all links are nearly full

## How it showed

On [600 nodes](../full-size.md) whose links were near their limit, requests waited for 24 to 36 s. The simulation was searched for the same, on 15 nodes in five racks with links of 4 MiB/s.
One fresh range was offered rows of 40 KB for 15 s, and then for 35 s more, during which a rack was killed and repaired. Each figure is the longest wait of one run, in those 35 s.

| writes a second | fault | longest wait, s |
| --- | --- | --- |
| 60 | a rack is lost | 2.9 |
| 90 | a rack is lost | 5.2 |
| 130 | a rack is lost | 19.6, 23.1, 13.0, and under 10 |
| 130 | none | 3.5, 6.5, 8.5 |
| 130 | none, with four racks from the start | 10.3, 19.2, 3.5 |

Failovers were counted in the first run at each rate, and no live node had one.

`make lab` ran `together` on 20 nodes and eight cores, at a246c4dd. Seed 1, at 482 requests/s, had a gap of 8.1 s. Seeds 2 and 3 had 23.6 and 8.1 s, and were void, since their host was 85% busy. At a1dc3ef9, seed 1 at 741 requests/s had 7.2 s, and was void too.

## Causes

The bytes on each link were counted. Logs and flushes take about 55% of what the twelve links receive. Once compactions begin, they take 70 to 85%, and one link or another is always full.

1. A flush yielded to the queue of such a link, since its window cannot tell that from its own. Its least share was a part of its node's traffic, which falls as the range stops or its writes are paced.
   So a last flush of 1 or 2 MB took over 2 s and was given up, sometimes by two owners in a row, and a paced range served 4 writes a second.
2. The balancer knows nothing of what a node carries as a replica. A range with a backlog may go to a node whose link is full, take seconds to open there, and then be stopped again for a split or another move.

A write that has waited for 7 s is refused, and its retry goes behind the backlog. Whether the waits on 600 nodes had these causes is not known.

## Fix

For the first cause, a flush or a replay that requests wait for keeps to three quarters of the rate that its node has lately carried, whatever the queue at its peer.
It has at most 256 KiB in flight by that rule, and backs off at a round trip of 200 ms.

| | runs with a wait of over 10 s | longest wait: median, and worst |
| --- | --- | --- |
| before | 10 of 11 | 15.8 s, 32.9 s |
| now | 4 of 12 | 4.6 s, 15.8 s |

The second cause is open.

## Tried and failed

| change, without the fix | longest wait of each run, s | why it was not kept |
| --- | --- | --- |
| Such a transfer always has 256 KiB in flight. | 2.2, 2.6, 4.3, 5.4 | It fills its own link, and [needless-move](needless-move.md) came back in three runs of three. |
| That, and no node is called `limping`. | 3.3, 5.5, 6.7, 12.4 | It gained nothing more. |
| Such transfers have their share of 160 KiB. | 5.4, 13.2, 13.8 | It is not enough. |
| That, and other flushes have theirs of 80 KiB. | 4.4, 13.5, 14.0 | Nor is this. |
| All flushes go by the node's recent peak, and its mean round trip. | 6.5, 20.0, 24.9 | It gained nothing. |
| That, and compactions wait for 12 runs while pings meet a queue. | 7.8, 13.0, 22.2 | Nor did this. |
| Compactions wait for 20 runs, with the 160 KiB. | 3.3, 4.2, 7.4 | It puts them off until the test is over. A run of 90 s that put them off likewise had 20.8 s. |
| Values may stay in the log from 256 KiB/s. | 13.8, 19.0 | It gained nothing. |
| The balancer is turned off before the fault. | 12.4, 47.5 | The lost rack's ranges stay where they land. |

## The second fix

Traces of the long waits showed a third cause. A server runs two flushes at a time, and a range whose writes were paced waited for its turn behind flushes that yielded to all other traffic. Those took up to 7 s for a megabyte, and one wait for a turn took 5.5 s.
While a paced range waits for its turn, all of its server's flushes now count as awaited. `TestFlushesThatHoldUpAPacedRangeAreHurried` failed before.

That does not end the long waits. Five of the six that were traced began with a move that had no flush: the next owner replayed 2.5 MB for 2 s, and then paced its writes while it flushed them. Two ways of moving less were tried too.

| | runs with a wait of over 10 s | the longest |
| --- | --- | --- |
| before | 5 of 13 | 24.6 s |
| with [a fix of credit](uneven-credit.md#a-ranges-limit-did-not-learn-its-unloaded-delay) | 10 of 27 | 17.8 s |
| with that and this fix, as now | 4 of 13 | 12.9 s |
| with both, and a range tries another owner only if its requests wait for 2 s | 3 of 18 | 27.8 s |
| without this fix, and no range moves for a queue or a fall in what is served | 1 of 8 | 13.1 s |

So few runs cannot tell these apart. The last two were not kept: waits of over 10 s remain, and both leave a range longer with [a faulty owner](excused-owner.md).
In the run of 27.8 s a split's last flush was given up by two owners in a row, which is the rule that [narrowed-split](narrowed-split.md) needs.

## With a measured rate

The cluster now [measures its links' rate](../full-links.md#measuring-the-rate), so hardly any node is called `limping` in this test. The long waits that remain follow splits and moves for queues. The queues come from a replica's full link, so the changes help little, and each stops its range for 1.5 to 3 s of last flush.

| | runs over 10 s | median, s | worst, s |
| --- | --- | --- | --- |
| as now | 2 of 18 | 4.2 | 15.6 |
| While half of the links are full, no neighbour moves, and only a growing backlog is split. | 4 of 27 | 4.0 | 17.1 |
| That from a third of the links, and only for a range with over the mean server's work. | 1 of 24 | 4.0 | 24.0 |

Neither was kept. They are the commits "Try leaving a cluster alone while most of its links are full" and the next. In the run of 24 s next to nothing was changed, so leaving ranges alone is no cure either. What is missing is that a log leaves a replica whose link is full, or that compactions yield to it.

With the fix of [resting-range-stays](resting-range-stays.md), 9 runs of 33 had a wait of over 10 s, and the worst was 29.6 s. Just before it, 5 of 25 did, and the worst was 16.8 s. These samples do not show a change, and in twenty runs whose events were kept that fix's rule made at most one move.

## With shared logs

A split [no longer flushes](../shared-logs.md), a server that has had to pace its writes leaves large rows in its logs, and a link is no longer overrated for the sake of a table's last few bytes. That entry has each step's figures.
The median of the longest waits is now 1.4 s, but 1 run of 30 had 11.1 s, so the test keeps its mark. That run's long wait was in the range that has the secrets, which never leaves values in its log. Its writes were paced behind a slow flush, and it was split three times in 8 s.
It could leave them there while its log has no secret. That was not built: a backup copies whole extents, and one that the manager has sealed may end with a record that no flush has seen.
In the lab's `busy`, with a quarter of a core for each node, the gap was 27 s with shared logs and without.

## Left

With [a stated rate](../full-links.md) no wait had passed 5.1 s in fifteen runs, which may have been luck. No wait is bounded under a load that the links cannot carry.

## Tests

`TestATransferThatRequestsWaitForDoesNotYieldToABusyPeer` failed before, and `TestWhatAnAwaitedTransferMayHaveInFlight` holds the bounds. Both are in `internal/stream/window`.
`TestWritesAreServedInTimeThoughARackIsLostFromBusyLinks` keeps its mark, which excuses a wait of up to 40 s.

## Cost

While requests wait for a flush, it takes more of a busy peer's link from that peer's other callers, and from its own node's other flushes. While it waits for its turn, the flushes ahead of it take processors and disks as requests do.
Neither was timed on real processes.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes offered about 60 rows of 29 KB a second to five nodes with links of 4 MiB/s. It narrowed the owner's link to a quarter during a move, and no write took over 1.3 s. In the 25 s after the next owner was killed, none that ended took over 0.5 s.
One that ended later took 12 s, at a load average of 35. Its cause was not examined, and may be what is left of this bug. All 2,979 rows were read back. That was one run.

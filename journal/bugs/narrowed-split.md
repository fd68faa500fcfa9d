# narrowed-split: a surge's writes wait for over 10 s if its owner's link narrows during the split

## How it showed

[The lab](../surge-placement.md#what-is-left) once gave a gap of 11.3 s. Five more runs of that shape, with the fault 0.6 to 3.1 s into the surge, gave 4.6 to 8.3 s. Four of them were void, since their host was busy.

The simulation shows it, on 15 nodes with links of 4 MiB/s. A range is offered twice what one link carries, and one owner's link becomes twenty times slower.

## Causes

1. If the link was that of a part's new owner, the part stayed there for 7 to 8 s, and writes waited for up to 10.3 s. A part begins with a rest from moves for slowness, and its owner was told to split it again.
2. If it was that of the first owner, its last flush is given up after 2 s or more, and the range moves. The next owner must flush the inherited log while it serves, so the split ends about 7 s into the surge.
   The oldest writes time out just then, and their retries go behind the whole backlog. With rows of 40 KB they wait for up to 15 s, though the range serves others meanwhile.

## Fix

The [last fix of excused-owner](excused-owner.md#the-third-fix) mends the first cause. The longest wait in that case was then 8.2 s.

For the second, the split now ends about 5.5 s into the surge:

- The split of a saturated range goes on as soon as its next owner serves, at the same keys. That owner's flush then has little more than the inherited log. This is done once.
- A last flush is also judged by the pace of its latest second. What it had stored before the link narrowed had kept it going for up to 3.3 s. A node that is found slow does not wait for the trial of 2 s.

With the first change alone, one run of nine had a wait of 11.2 s. With both, none of 75 had one of over 8.9 s. In at least four of those a write timed out, and had to be sent again.

## Cost

A last flush that has taken 2 s, and then stores next to nothing for a second, is given up, though it might have ended in time. The split is then made by the next owner.

## Tried and failed

When a route ended, its waiting requests were woken in the order of their age. Writes still timed out in 4 runs of 36, against 3 of 30, so that was not kept.

For the second cause, a range that had moved because its flush was too slow was spared its rest of 2 s. The split ended no sooner.
The balancer was then told that the split was owed, so that it acted after 0.5 s. That gained 0.3 s, and 9 runs of 24 with rows of 40 KB still had a wait of over 10 s. Neither change was kept.

A link that narrows as the split begins was tried later, 0.5 to 0.8 s into the surge. The owner's answers then wait for seconds behind its first flush. It may be called unreachable, and the split then starts afresh at the next owner.
Three runs of 30 had a wait of over 10 s, and the longest was 16.4 s. Having the split go on at once after such a failover too left one run of 30, with 14.6 s. That only makes the wait rarer, but was [later kept](../full-links.md).

## Tests

`TestAPartLeavesAFaultyOwnerJustAfterItsSplit` and `TestTheSplitOfASurgeGoesOnAtTheNextOwnerAtOnce` failed before. `TestASurgeIsServedInTimeThoughItsOwnersLinkNarrowsDuringTheSplit` showed the second cause in 15 runs of 20, and now in none of 40, each of three clusters.
It has since gained a fourth cluster, whose link narrows as the split begins. Its mark excuses a wait of up to 25 s.

## With a measured rate

With [the links' rate measured](../full-links.md#measuring-the-rate), and a held-up range's log [replayed early](../gaps-at-full-size.md#the-eighth-run), 1 run of 20 still had a wait of 10.6 s, with the fault 0.65 s into the surge. The median of the 80 clusters' longest waits was 5.4 s.
Just before and after the rate was measured, 2 runs of 32 and none of 32 had one. These samples do not show a change.

After [resting-range-stays](resting-range-stays.md) was fixed, a link that narrows 1.5 s into the surge spoilt the split in 4 runs of 30, against 4 of 31 before, and the longest waits were 6.7 and 8.6 s. One other run of that case had 16.5 s, and its events were not kept.

## With shared logs

A split [no longer flushes](../shared-logs.md), so an owner whose link has narrowed has only to answer one order. If it is found dead first, the next owner replays the log and is split at once.

The test then passed 100 times running, and its mark is gone. So did `TestASurgeIsServedInTimeThoughItsOwnersLinkNarrowsBeforeTheSplit`, which has the earlier faults.

| the fault, ms into the surge | 0 | 150 | 300 | 400 | 550 | 650 | 1,100 | 1,300 | 1,500 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| longest wait in the median run, s | 3.1 | 3.0 | 3.4 | 3.7 | 5.2 | 4.9 | 0.9 | 0.9 | 0.9 |
| in the worst | 5.7 | 3.9 | 4.6 | 6.4 | 8.8 | 7.7 | 3.3 | 2.9 | 2.6 |

With faults at 0 to 0.55 s, the first design still had a wait of 10.2 s in 48 clusters. After the failover every part read the first owner's extent whole, since its end was in doubt. `TestNoPartWaitsForATailThatTheOwnerWhichWasSplitHadAppendedAgain` failed before that was mended.

## Left

The worst cases wait up to 2.3 s for the owner to be found dead, with the range stopped. Giving its yield a deadline would save some of that, but would also fail over an owner that is only swamped, so it was not tried.
In the lab's `narrowed`, with a quarter of a core for each node, the gap fell from 19 to 25 s to 7.6, 17.3 and 6.7. The second of those runs was void, and lost 48 s of processor time to its host. They came before the last changes, and were not repeated.
A cluster splits as it used to until it is finalized at format 10. The retry of a write that has timed out still goes behind the backlog.

# Fewer changes, shorter stops, and a quicker split

**The balancer leaves alone what does no harm, and pays for optional changes from a budget. A move stops its range for no commit. All the ranges of a surge are split together, into enough parts.**

## The problem

[The sixth run on 600 nodes](full-size.md#600-nodes-the-sixth-time) changed the range map about 1,700 times in 130 s: 1,206 merges, 249 moves for shares, and the rest. Each change stopped its range for a median of 0.2 s, four fifths of that after the commit was submitted.
The hot depot's rows were split after 2.7 and 3.7 s, and its queues were first moved whole, and split after 6.5 s.

## The churn

The balancer's model did not show it at first. With two ranges a server it made 89 changes. It took the 2,600 ranges that the run's loading had left, and counting the warm-up, to get 1,777. The cause was one rule:
beyond two cold ranges a server, cold ones were merged after 3 s, and "cold" meant under 150 requests/s. That rule is for a hot spot that moves on and leaves idle ranges behind, but nearly every range of the depots met it.

| in `TestASurgeOnSixHundredUnevenServersMakesFewChanges` | splits | merges | moves |
| --- | --- | --- | --- |
| before | 90 | 1,652 | 35 |
| after | 27 | 52 | 31 |

- **The quick merges take only idle ranges,** of under 5 requests/s. Other merges come once in 3 s. Together those account for the merges.
- **While servers can be spared, a range is split only if its server has over 1.3 shares.** A share is then a small part of what a server carries, so half of one in a range harms nobody. That accounts for the splits.
- **A move or a split below 1.3 shares is optional.** Each costs the time in which it would be within 0.05% of all requests, taking a stop to be 20 ms. That hardly binds on 600 servers. On three, where a range has a twelfth of the load, it allows one change in 3 s. We had seen three ranges sent to one server there in 10 ms.
- **Capacity is averaged over 100 s,** and not 10. The model gives the balancer its capacities directly, so this is unmeasured. It rests on the run's 249 moves, which followed stolen time.

What failed:

| tried | result |
| --- | --- |
| At most one optional move or split a second | A cluster of 600 that needs every server took over 30 s to balance, where 20 are allowed, and made 46 late changes. |
| Leaving a server alone up to 1.4 shares | The simulated day was unbalanced for 71 minutes, where 15 are allowed, and a surge on 60 servers took 5.5 s and not 3. |

We had planned to wait 30 s above 1.5 shares, and ten minutes before any merge. Neither was needed for the count, and the first would slow the answer to a surge that makes no queue.

## The stop of a move

A move that commits first [existed](few-commits.md#a-move-with-no-commit), but only under a slow leader and with a short log. Every move now has its next owner stand by, and waits until that has replayed the log, so any log is short by the time that it matters.
The old owner serves through the commit, and the stop is its seal and the read of the last few records.

| | before | after |
| --- | --- | --- |
| in the simulation, with commits of 0.7 s | one or two commits | 3 ms |
| three nodes at 40,000 requests/s, from the old owner's close until the new one served | 5 to 8 ms in four moves | 1 ms in one, after 2.9 ms for the yield |

One machine's commits are quick. On [600 nodes](full-size.md#its-gaps-and-its-changes) the commit that a move no longer stops for took about 70 ms, and the open as long again.
A range that leaves a [starved machine](strained-machines.md) goes this way too, and without a flush. One that leaves any other fail-slow owner stops first, as before, since that may not be serving.

Making this the usual way exposed two things. The new owner ignored the old one's notes of which blob extents readers had been told of. So it kept all of them for 35 s, which `TestABlobThatNobodyHasReadGoesSoonAfterAHandover` caught, and passed on no note of those that the old one had dropped.
And a heartbeat's answer could order the old owner to abandon the range before the new one had asked, which would have cost a fence.

**A split still stops for its commit.** Its parts need the last flush's root. Their logs are now made beside the flush, and not after it.

## The surge

`TestAllTheRangesOfASurgeAreSplitAtOnceOntoDifferentMachines` reproduces the whole moves. With two surging ranges on one server neither did half of its work, so neither was split, and both the second and a light neighbour were moved.
A range now counts by what it is offered. And since every server of the run owned some range, none counted as unused, so a split had only ten parts, each at half of what saturates a server. It may now have one for every sixteen servers.

Two waits are gone. An owner whose queue is young and growing sends its next heartbeat when that queue will stand, and the manager then plans at once, and not at its next tick. By arithmetic those save 95 and 50 ms on average.

In the lab, on 30 nodes with rows at four times an owner's estimated load, one run each showed no gain. The split came after 1.38 s before, and 1.34 after, with gaps of 0.42 and 0.49 s.
That owner kept up by batching and had no queue, so none of this applied. It took 0.53 s to be noticed, 0.64 s to flush within its CPU quota, 0.17 s to yield and 0.03 s to commit and open. The leader now logs those steps for any slow change.

## Changed tests

Both are weaker than they were, for these reasons.

- `TestAChangeOfLeaderStopsNoRangeForLong` wanted a leader's death during a move to cause a failover, as proof that it had hit the stop. A move's window is now only from its commit to the order to open, which two runs of twelve hit. So it asks for that proof only of splits and merges, and tries three earlier moments too. `TestAMoveUnderASlowLeaderSurvivesACrashOnEitherSideOfTheYield` still kills the leader inside a move's window, but does not time the stop.
- `TestNothingMovesAsLoadEnds` waits longer for its first merges, which are now paced, and allows two merges. A pair is cold by its peak of requests and its present processor time, so one that was above the limit only in the second becomes cold as its load ends. The quick merges that the test guards against would be over ten.

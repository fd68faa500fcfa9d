# Telling a full link from a faulty one

**A node reports what its link carries, and the cluster measures what a sound link can. A slow node whose link is full is busy, and keeps its ranges. One whose link has room is at fault, and loses them without their rest.**

## The problem

Six open bugs come from guessing what a link can carry: [busy-links](bugs/busy-links.md), [narrowed-split](bugs/narrowed-split.md), [narrow-owner-stays](bugs/narrow-owner-stays.md), [excused-owner](bugs/excused-owner.md), [busy-owner-limps](bugs/busy-owner-limps.md) and [uneven-credit](bugs/uneven-credit.md).
A probe waits as long behind a node's own load as on a bad link, so each rule that mended one of them brought back another. Comparing a node with the busiest one had failed too, since the faulty owner of the only busy key is the busiest.

## The first design: a stated rate

The kernel's counters for the interface give the bytes, so clients' traffic and other programs' count too. The rate is the card's, or `network.link_rate`.

- **Only hardware is believed.** A tunnel or a container's interface states a speed that means nothing, and one that is too low would excuse every fault. A reading of over 1.25 times the rate counts as unknown.
- **A virtual card may state far more than its host allows.** A full link then seems to have room. So "has room" never stops a surge's split, and overrides only four rests in a row. At first it did interrupt splits, which gained nothing that we could see in the simulation.

## Figures

These are the simulation's longest waits, with the nodes told their links' rates. The commit "Try a link's known rate behind switches" has all the variants.

| `TestWritesAreServedInTimeThoughARackIsLostFromBusyLinks` | runs over 10 s | median, s | worst, s |
| --- | --- | --- | --- |
| the rate unknown | 4 of 12 | 7.0 | 26.7 |
| a full link excuses a slow probe | 1 of 12 | 4.1 | 18.0 |
| that, and the balancer avoids servers and replicas with full links | 3 of 15 | 3.5 | 27.8 |
| **that excuse, and no range leaves a full link to try another** | **0 of 15** | **3.4** | **5.1** |
| all three, in two builds | 1 of 27 | 4.8 | 10.4 |

We had expected placement to matter most, since the bug's own history blames ranges that go to full links. It gained nothing, and was dropped. The harm was in moving at all: each such move replays and flushes a log over links that are already full.
Fifteen runs cannot show that a wait of 10 s is gone, so that test keeps its mark, and still runs without the rate.

The owner whose link one key fills was called `limping` in none of three runs, where it always was.

**The rate did nothing for a link that narrows during a split.** With the fault 0.65 s into the surge, 5 runs of 42 waited for over 10 s. In four of those the owner's answer to the yield was stuck on its link until it was found dead, and the next owner's split then began afresh, 3 s later.
The split now goes on at once after such a failover, as it did after a move. That left 1 run of 42, with 11.2 s.

## What that left undone

The plan was to replace the older rules with this one. They remained, because most virtual machines state no rate, and those rules are all that such a cluster has.
Nothing paces traffic to the rate, so `uneven-credit` is as it was. So was `narrow-owner-stays`, whose owner is never found slow. None of this has run on a real card.

## Measuring the rate

So the rate is now measured, and `network.link_rate` and the card's word are gone. With a rate everywhere, one rule lets a range leave during its rest, where there were four.

| option | why, or why not |
| --- | --- |
| Take the most that any link has carried | It [had failed](bugs/busy-owner-limps.md#tried-and-failed), since the faulty owner of the only busy key is the busiest. It is kept as a floor, because a test on busy links finds only what is spare. |
| Learn it from two owners that saturate alike | The first would still be called `limping`. Not built. |
| Test every link as its node starts | That is 600 tests while the cluster forms, and a link may change afterwards. Not built. |
| **Two watchers test their own links when they find a busy node slow** | Chosen. A suspicion comes 0.75 s before a verdict, and a test takes under 0.25 s at 1 to 100 MiB/s. It costs a cluster at most 16 MiB in ten minutes, and nothing while no node is slow. |

A test doubles its bytes until they take 25 ms, and repeats that size once. In virtual time it is within a quarter of the truth. Every error that we could think of makes the rate too high, which leaves the old behaviour: a link that allows bursts, or a peer on the same machine.
The exception is two disturbed tests in a cluster that has never been busy. A link of over 160 MB/s is measured with only 4 MiB, and so probably too low.

In the lab, on links of 6 MB/s, two tests found 4.5 and 5.0 MB/s. But the first run there still called a surge's owner `limping`, at 5.4 MB/s. In a second, the interfaces had counted 9 MB/s for half a second of the loading, since the queue lay beyond them, and that had become the floor. So the floor is now a mean over 4 s.

These rules were deleted: a rest ended if the last owner had stayed slow; or if the owner lagged under a load that had been carried before, with a memory of that load for each range; and a flag that kept either from applying twice in a row.
The rule for an owner that serves under 30% of what another did remains, only to end a surge's split there.

**It costs moves.** A range that makes every owner slow, though neither their links nor their processors are full, moves four times and then rests for four minutes. It used to move once or twice. Three tests of the manager had such a range, and now have it take its owner's processors.
`TestARangeLeavesFourFaultyOwnersInARowIfTheirLinksHaveRoom` bounds the other case. Nodes on loopback have no link, so theirs always has room.

The one lab run since then called nobody `limping`, but shared its host with a whole run of the tests, and had a gap of 10.8 s, where the first two had 2.8 and 1.9. One of its two tests of a link found 0.5 MB/s, and the other 5.9. So disturbed tests do happen.

## The node's own probation

We had meant to delete the node's probation of 5 s, now that machines have one. By reading, it still does four jobs that a machine's cannot:

- A cluster of under five machines has no strained ones, and neither has one on a single machine.
- It follows a restart. A minute without ranges or logs for each restarted machine would slow a rolling upgrade, and use up the cap of a fifth.
- It follows a slow disk or a silence, which are one node's.
- `recovering` is a state on the wire, which 0.8.0 acts on during an upgrade.

Deleting only its use after a limp would remove no code, so it stays.

## What the rate did not end

| bug | what stands in the way |
| --- | --- |
| [busy-links](bugs/busy-links.md#with-a-measured-rate) | 2 runs of 18 still wait for over 10 s. The queues come from replicas' links, and nothing moves a log off a full one. |
| [narrowed-split](bugs/narrowed-split.md#with-a-measured-rate) | 1 run of 20 does. A retry goes behind the backlog, whatever is known of the link. |
| [uneven-credit](bugs/uneven-credit.md) | It was not attempted. The rate is known only to the leader, and only after a node has seemed slow, so credit cannot pace by it. |

We had hoped to delete code. The product gained about 240 lines and lost 160.

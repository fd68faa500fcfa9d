# Telling a full link from a faulty one

**A node reports how much of its link's stated rate its machine uses. A slow node whose link is full is busy, and keeps its ranges. One whose link has room is at fault, and loses them without their rest.**

## The problem

Six open bugs come from guessing what a link can carry: [busy-links](bugs/busy-links.md), [narrowed-split](bugs/narrowed-split.md), [narrow-owner-stays](bugs/narrow-owner-stays.md), [excused-owner](bugs/excused-owner.md), [busy-owner-limps](bugs/busy-owner-limps.md) and [uneven-credit](bugs/uneven-credit.md).
A probe waits as long behind a node's own load as on a bad link, so each rule that mended one of them brought back another. Comparing a node with the busiest one had failed too, since the faulty owner of the only busy key is the busiest.

## Where the rate comes from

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

## What was not done

The plan was to replace the older rules with this one. They remain, because most virtual machines state no rate, and those rules are all that such a cluster has.
Nothing paces traffic to the rate, so `uneven-credit` is as it was. So is `narrow-owner-stays`, whose owner is never found slow. None of this has run on a real card.

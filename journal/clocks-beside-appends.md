# Why a write still waits for two other racks

**The round trip for clocks stays. The design that would remove it has no safe rule for a takeover after a power cut.** The model refuted it before the rule was built.

## The problem

Since [overdue-write](bugs/overdue-write.md), an owner hears two other racks before it gives a write its place. At 100,000 requests/s that took 0.9 ms of a write's median and 3 ms of its p99.
A switch that simply left it out took 22% ±3 off that median at 30,000/s, in each of two runs on 32 cores, and 2.2 and 2.6% ±2 off the processor time. [Openings](openings.md) have since shortened one of its two hops.
Nothing cheaper tells an owner that it was paused with its clocks, so the wait can go only if a place can be taken back.

## The design

1. A write takes its place at once. Its batch carries the earliest deadline, and the same packets ask for the replicas' clocks.
2. A replica in another rack refuses a batch that is overdue by its own clock. Otherwise it stores it *on trust*.
3. When two other racks have answered, the owner *vets* the batch, and only then sends it to its own replica. If its clock has jumped too far, it gives up the range.
4. Any two copies now prove that a batch was in time. A takeover keeps a lone copy that was stored on trust only if its holder's clock has not jumped since. Otherwise it waits for another replica.

A prototype without the fourth step took a write from 3.16 to 2.77 ms. The first model had no wrong run in 197 million states, but no machine in it restarted.

## What a power cut does

The commit "Model writes whose clocks are asked for beside their appends" adds one step to that model. Every machine restarts, one rack never comes back, and one of the other two may have an old disk. [The promises](../docs/guarantees.md) cover that today.
A replica that has restarted no longer knows whether its clock was standing still when it stored a batch. So a takeover can find a lone copy on trust and know nothing more, and it has three choices.

| the takeover | what the model found | steps |
| --- | --- | --- |
| keeps the copy | The owner and the holder had been paused, and the third rack ran. An overdue write overwrites a later one. | 11 |
| drops it | The write had been acknowledged, and the other survivor has an old disk. It is lost. | 11 |
| waits for the third replica | That one is gone, so the range never opens. No pause and no old disk is needed. | 5 |

The survivors' disks are the same in the first two stories, so no cleverer rule can tell them apart. Storing the deadline with the batch does not help, since it was in time by the holder's clock in both.
A note that the batch was vetted would, but only if it were synced before the answer, and a second sync costs more than the round trip.

The last row is not rare. A power cut under load leaves such a tail on many logs, since the owner's own replica is always the last to be sent a batch.
Keeping the copy is the least harm, and would weaken the promise only when two machines are paused and then restart. We did not make that trade, since a weakening as small had caused overdue-write. Hedges were not modelled, as they could not mend this.

**We had thought that only work was missing.** The first model's six planted flaws were all found, and that said nothing of the faults that it left out.

## What is left

- **Replicas could vet for each other.** Each would pass its clock to the other two when a batch arrives, and sync only once it had heard both. Every stored copy would then be vetted, so a takeover would need no rule.
  That saves one hop of a write's four between owner and replicas, where the design above saves two. It adds messages between replicas, and a paused owner would still lose its range. It was neither modelled nor built.
- **The router could send its witnesses' clocks along.** That also saves one hop, but they grow stale with the request, so a paused owner would take an overdue write again.

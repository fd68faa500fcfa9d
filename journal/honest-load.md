# A load test that cannot mislead

[The sixth run on 600 nodes](full-size.md#600-nodes-the-sixth-time) left us guessing. One generator had lost most of its processors, and its delays counted as the cluster's. Eight more probably stopped at their limit of requests, but nothing recorded that.
No slow request had a key, every trace was from the loading, the hottest queue drew 1,050 requests/s in place of 2,600, and the judge did not look at latency.

## What a generator says of itself

For each second, `strake bench` records the share of its processors' time that was stolen, how late it began its requests, the most that were in flight, and how many waited for a free client.
It also keeps the hundred slowest of that second's requests over 1 s, with their keys and attempts. A bound for the whole run would have let one bad spell push out all the others.

- **Lateness leaves out the wait for a free client.** Otherwise a stalled cluster would make every generator look sick, and its failure would be called void. The request's own wait still counts from when it was due.
- **It is measured where the first attempt is sent,** and not in the schedule, which runs on one loop and would miss a stall of another. The caller reads the clock there anyway.
- **The nodes' collections and removals are not shown.** They would need a scrape of every node each second, which is itself load.

A request pays for one more atomic addition and one entry in a reused slice. We ran `strake bench rows --objects 200 --reads 1 --rate 10000 --cpus 2` for 5 s against three nodes of 0.8.0, on eight shared cores of a busy machine, in turns.
The generator took 52.2, 52.2 and 47.2 µs a request before, and 48.8, 50.1 and 51.1 after. So no cost shows, but these runs could not show one under about 5%, and the machine had no counter of instructions.

With the nodes stopped for 1.5 s under 500 requests/s and 300 clients, the report had 469 requests held and 264 over 1 s, while the generator's lateness stayed under 1 ms.

## Eight queues in all

| Option | Why, or why not |
| --- | --- |
| Every generator calls every queue. | None could tell by itself that an empty answer or a second delivery is wrong, since another may have lost an answer. The checks would move to the merge, and need every receipt with its time. |
| Each queue has one generator, whose rate varies with its queues. | The checks stay, but the schedule would have to follow the surge. |
| **Each queue has one generator, whose mix varies with its queues.** | Chosen. The checks and the rates stay, and the sum of the mixes is the workload's. |

Of twenty generators, the eight that have a queue of a depot make 87.5% of their requests to that depot there, and the other twelve none. So a depot's partition keys are no longer equally busy: the busiest draw 1.54 times the mean.
Over 22 generators, one could not supply a queue's share, and a depot gets more queues: 35 for a hundred generators.

## The judge

It is a pure function of the machines' records, and `TestVerdicts` has a row for each way to fail or to be void.

**The reference program is now a step of `test/fleet`,** and `strake bench`'s own generator drives it. We first meant to give the judge its p99 in a flag, but nothing would tie that figure to these machines. With its own generator, as it had before, a starved one would raise the limit unseen.
It stores real blobs, so its answers are checked too. Its keys are uniform, where the old one's were skewed, so the figures of the two may differ. The judge takes the median of the sound generators, so that one slow machine excuses nothing.

**A generator is sick** if, in any phase, over a quarter of its time was stolen, or the p99 of its lateness was over half the reference program's p99. In the sixth run, generators that lost about a quarter fell behind. The half is a guess: a fixed number of milliseconds would be too loose on
quiet machines and too tight on noisy ones. Neither limit has met real machines. A robbed generator's latencies and failed requests are left out, its wrong answers are not, and the others are judged, so a run can be both failed and void.

**Being at the limit of requests is not a sickness.** The limit is ten seconds of them, so only the cluster can fill it, and the waits then fail the run. At full size that allows 75,000 connections a generator, which we have not tried.

**Each machine traces its own front-end** throughout, and keeps the fifty slowest requests over 100 ms of each phase. It also counts its processors' time and its packets.

We rehearsed on loopback, with five nodes, three coordinators, three generators and a spare, at 900 requests/s for 30 s on a busy machine. The reference program's p99 was 15.4 ms, and Strake's was 10.5 and 8.4 ms in the first two phases.
The run failed in the other two, with 606 and 524 ms. That is right for so small a cluster, where one stalled node holds a fifth of the requests.
A second rehearsal had the nodes of 0.8.0, and we stopped one generator for 1.5 s. The judge named it, called the run void, and still failed the same two phases, with 623 and 606 ms against 8.4.

**A large cluster has more room.** A rack is 5% of the ranges and of the front-ends, so it touches about a tenth of the requests, and in a phase of 45 s a stop of 4.5 s would delay 1% of them. But the stalled owner of a hot range, and writes whose replicas were in the rack, add to that.

## A stall must not sicken a generator

In the seventh run a generator had about 350 requests in flight, and as many connections. The surge stopped two fifths of its requests for about a second, and each that waited needed a new connection.
Handshakes were limited to two for each listener, but 200 front-ends have 600 listeners. Generators that stayed under 4,200 requests in flight recovered within two seconds. Those that passed 7,000 took up to six, or never did.

- **A generator now opens its connections during the ramp,** enough for two seconds of its requests or 45% of its descriptors. At full size that is 9,000. It uses each at least every 17 s, so that no server closes it, and replaces those that it loses.
- **It begins at most 800 handshakes a second in all.** A request that finds no connection waits for one, and that wait counts from when the request was due. So a long stall of one range can delay others' requests, which errs against the cluster.
- **Only stolen processors take a generator out of the figures.** A generator that was late still makes the run void, but its latencies, failures and gaps are now judged too, since the cluster may have caused them. The report also gives the table for all generators.

## A roll call

The fifth run was lost because its start had been fixed ahead, and the step arrived after it. The sixth gave 90 s of notice, for most of which 900 cores were idle. Choosing spare generators by hand would have idled them for longer.

So the checker's machine now holds two roll calls in each timed step. At the first, each generator says how near it came to being sick under the reference program, and all machines derive the same choice of spares. The second ends when every machine has prepared, and names a start 2 s later.
They carry only those figures, and the operator still runs each step everywhere. We first thought of rounding the time up to the next minute, but machines on either side of a boundary would disagree. A blob in the cluster would have served `play`, but not `reference`, which runs before there is one.

Each machine also reads its own nodes' metrics every 2 s. The gap of 6.8 s in row writes would then have shown in one node's stalled writes, switches of logs or waits for admission, or in none of them, which would rule out the write controller.

## The lab

`per-machine=3` puts three nodes behind one link, and the fault `steal` pauses all the nodes of a machine for twelve times the processor time that they use, in bursts of 50 to 250 ms. A hypervisor steals only from a machine with work, so one that has been emptied looks sound again, as in the large run.
A CPU quota would not do, since it makes a node evenly slow, and only once it is busy. A stall and a theft count their holds on a process, so that neither undoes the other.

These are single runs of `-scenarios calm -duration 15s -shape nodes=15,per-machine=3,workload=rows,bytes=1024`, on eight shared cores.

| `-faults` | the gap | the last p99 | the rise of other ranges' p99 | the host at its peak |
| --- | --- | --- | --- | --- |
| none | 0.05 s | 26 ms | 1.06 times | 18% busy |
| `steal:owner@0s` | 0.93 | 270 | 10.6 | 61% |
| the same, void | 4.46 | 258 | 4.2 | 85% |

All three nodes of the machine were called limping within 1.4 s. Yet p99 stayed ten times higher to the end, probably because a fifth of the requests still entered through that machine's front-ends. We did not check that.
The last run's times mean little, but its log shows a fault of Strake's: **the hot range was moved from the limping node to its neighbour on the same machine,** 2 ms after that one had been called limping too, and stayed there for 5 s.

## What remains

- The lab's pauses do not appear in `/proc/stat`, so a node that reports its steal will see only its own lateness there.
- The lab has no `depots` after a crowd of uploads, which is what left 2,614 ranges, and no resignation at each step of a change.
- Of the sixth run's causes, the lab has shown only the harm of one stolen machine. The forgiving, the resignation and the needless splits are still to be reproduced, and the gap of 6.8 s in row writes is unexplained.
- A generator that was sound under the reference program can still fall sick later.
- The judge's limit on the gap is 5 s, and it only shows how the run stands against the aims of 2 s, 300 changes and 500 µs.

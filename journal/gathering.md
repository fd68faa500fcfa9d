# Gathering the load on fewer owners

**A large cluster divides its load among an eighth of its servers, and no longer a quarter. Load that lies on more is moved together, one range in 3 s at most. Machines that usually lose time to their hosts are chosen last.**

## The problem

The balancer meant to use only as many servers as the load needs, but that only governed where it sent ranges. Nothing ever emptied a server, so 586 of 600 owned some of the load in the sixth large run.
[On ten machines](sharing-packets.md), at 7,500 requests/s, a request cost 887 µs with 30 owners, 743 with eight and 640 with four, and p99 fell from 21 ms to 15. Four owners had 1,900 requests/s each.
An eighth of 600 servers have 2,000 each at the main job's peak, which is under a third of what saturated an owner there.

## Options

| option | why, or why not |
| --- | --- |
| Empty every spare server | A cluster of 300 TB has 10,000 ranges, most of them nearly idle. Their data is better spread, and moving them gains nothing. Not built. |
| Gather at once | That is hundreds of flushes and cold caches together, for a gain that is never urgent. Not built. |
| **Move only ranges with over 3% of a share, from the lightest servers first, within [the budget](budget-for-changes.md)** | Chosen. It stops when a quarter more servers are in use than are needed. It fills a server to one share, and relief begins at 1.3, so the two do not undo each other. |

In the balancer's model, with 1,200 equal ranges on 600 servers, the busiest 112 went from 69% of the requests to 94%, in 452 moves over 20 minutes. Nineteen more followed in the next five, and no server passed 1.5 shares meanwhile.
The saving in processor time is that of the ten machines above, where the ranges were placed by hand. Gathering has not run on real machines.

**It costs changes.** The model of the large run, which begins spread over every server, now makes 176 where it made 110, and 154 of those gather. The budget is then used up, so its merges wait.
A cluster under steady load is also no longer at rest from its first minute, so the model's tests of rest count these moves apart. `TestLoadSpreadsAndThenRests` allowed 12 changes in two minutes. It now allows 41 more to gather, only in the case that begins with 10,000 ranges on all 600 servers, which makes 40. A surge's parts are left alone for a minute, as is a range that has had a queue, or that an operator has placed.

With only an eighth of the servers needed, there is a choice of machines. One that has lost 3 points more of its time than the median over the last half minute counts as that much busier, twice over. That weight is a guess, and has only a unit test.

## On thirty real machines

The above is of the first version, which moved a range a second. One run of it at 22,500 requests/s had a p99 of 52 to 68 ms by phase, beside the reference program's 50, with a gap of 1.0 s and no needless failover. It was void, for a sick generator.
But it made 162 changes besides its failovers, which would be several times the aim of 300 on 200 machines, and the load did not stay gathered. It began on 11 owners, and some 40 had over 100 requests/s by the timed part. The log showed a cycle:

1. The cap of strained machines was always full. A machine's rank decayed once it had been emptied, so one that touched 26% for a moment took the place of one that had lost 47%. Each such swap moved a machine's ranges.
2. Those ranges went to the lightest servers in use, one here and one there. Splits had left many such servers.
3. Gathering moved them again, and filled servers to one share. Chance then took some to 1.3, and their relief brought in an empty server.

So a machine now takes another's place only while it loses over 35%. That is no longer relative to the other's past loss, which had also kept two machines that lost over 40% waiting for 3 s.
All the ranges of a strained server go to one other. Gathering fills to 0.9 of a share, and moves a range only once in 3 s.

The model of the large run then made 69 changes, of which 52 gathered. The 1,200 ranges took 472 moves and under 40 minutes to reach 95%. The model has no strain, so the first two changes have only unit tests.

## Loading scattered it again

[The seventh large run](full-size.md#the-seventh-run) began with 300 ranges on 75 owners, and had 1,300 on 250 by its timed part. We had blamed the splits for queues. The leader's log shows two causes.
The loader writes one depot after another, so each range is hot for a second or two. That made 71 splits of rows for a share, at 300 to 1,000 requests/s, and then 69 of documents for a queue, about ten ways each. Parts went on queueing at 50 to 130 requests/s, so their owners were hardly the limit.

`TestLoadingDataDoesNotScatterTheLoadThatFollows` gives the model such a loader, and queues.

| 306 ranges became | after the rows | after the documents |
| --- | --- | --- |
| before | 723 | 1,340 |
| the recent parts of all splits for queues are at most 96, or a fifth of the servers | 723 | 862 |
| that, and new load gets 5 s to pass unless its server has three shares | 494 | 633 |

Past that pool a range still gets a part for each share that it is offered, and at least two, so a surge during a load is answered, though more slowly. The run's surge needed 62 parts.
The 5 s apply only to clusters of over 80 servers. On 24 they put off a surge's split by a report, which `TestASplitWhoseOwnerSaturatesMeanwhileGivesEachPartAServer` noticed, and there is little to scatter over.

We could not tell a loader from a surge by its queue: the loader's ranges were offered 1.0 to 1.9 times what they served, and the surge's rows 1.7. Merging afterwards would cost a change for each part.

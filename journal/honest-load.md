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

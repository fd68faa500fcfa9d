# Fewer misses of the cache

**Eight small changes save about 3.6% of a request between them. We looked for one large cut, in the memory, the pages and the cores, and found none.**
Fetching memory ahead pays only where it breaks a chain of loads, since the fetching itself costs most of what it saves.

## The problem

A saturated request cost 134 µs, [in a flat profile](where-the-time-goes-on-one-machine.md). The machine has no performance counters, and earlier entries had only inferred where the misses are. So we first measured that.

| a chain of loads, on one idle core | ns each, on small pages | on huge pages |
| --- | --- | --- |
| 6,000 lines that lie together, and fit the second-level cache | 4.8 | 4.4 |
| the same number, one to each 4 KiB | 39 | 7.4 |
| 2 MiB | 159 | 136 |
| 64 MiB | 257 | 171 |
| 512 MiB | 471 | 238 |

A core has 1 MiB, which it shares with its sibling, and beyond that everything costs 140 ns or more. One miss a request is therefore 0.1% of it.

We then had `perf` record the registers with each of 288,000 samples in user code, and worked out the address that the instruction before had used. A line that many samples share is long-lived, and one that few do belongs to a request or a row.

| the instruction before the sample | share of user time |
| --- | --- |
| used a line of a request or a row | 30% |
| used one of about 1,600 long-lived lines of the heap | 17% |
| used its own stack | 13% |
| used the allocator's records, or the program's constants and variables | 8% |
| had overwritten its own address | 6% |
| touched no memory, or read the clock | 26% |

Under 2% of the samples were at the start of a function or just after a jump. **So it is data that misses, and not code,** though code is probably what pushes the data out.
Even lines that never change, or that only one processor writes, missed about as often as they were used. A loop comes back to the same stage only after a millisecond, and by then its cache has turned over.

## How it was measured

A [switch](experiments.md) resolves 1% at best, and these changes are smaller. So we also sampled stacks with wall-clock times, sorted the samples by slot, and added up the functions whose share changed by over 3.2 standard errors.
That shows 0.1%, and misses what is spread thinly. Those runs had three nodes on nine or twelve cores of a busy machine, saturated, with 220,000 to 570,000 samples. The placebo got −0.1% and 0.0%, and once −0.6%, nearly all of it in page faults, which the figures below leave out.

## What each change gained

| change | saved | cost | net, % of a request | kept |
| --- | --- | --- | --- | --- |
| Each run that a tree has flushed has one filter in memory, 35 to 60 s into a run. | 1.0 | 0.06 | **−0.9** | yes |
| A runner fetches its jobs and their requests before it runs the first. | 0.7 | 0.11 | **−0.55** | yes |
| A loop yields to Go without waking a thread, while a processor is idle. | | | **−0.5** | yes |
| A switch to a coroutine has its closures and the runtime's record fetched. | 0.5 | 0.09 | **−0.4** | yes |
| A stack is grown to its usual size while it has few frames. | | | **−0.35** | yes |
| Minimum versions are checked in full once, and then by a count of changes. | | | **−0.2** | yes |
| The jobs of a durable batch are fetched four ahead. | 0.28 | 0.07 | **−0.2** | yes |
| Flat maps hold active writes, latches and lanes. This is from two separate profiles. | | | **−0.5** | yes |
| A runner fetches its range, and its tree's view, windows and directories. | 0.74 | 0.41 | −0.3 | no: 70 lines, and the filters take the same gain |
| A loop offers its core every 300 µs, and not every 100. | | | −0.35 | no: [offers shorten the waits](what-a-core-is-worth.md#what-was-tried) |
| Each processor has a shelf of spare objects, in place of `sync.Pool`. | | | −0.1 | no |
| A shelf fetches the object that it gives, or the next. | 0.1 | 0.27 | +0.2 each | no |
| A request that arrives fetches its range's state. | 0.11 | 0.21 | +0.1 | no |
| A borrowed stack's frames are fetched. | 0.16 | 0.13 | 0.0 | no |
| A row's value is fetched whole, before it is parsed. | 0.21 | 0.13 | −0.1 | no |
| A memtable fetches a node with its version, and a scan the next node. | 0.19 | 0.22 | 0.0 | no |
| A cached block's first lines are fetched with its length. | | | 0.0 | no |

31cf20a6, 154a94c6 and e974e297 have the switches. On 32 cores, the four kept changes of the first, with the fetching of ranges, gave **−1.8% ±1.4** together, and the shelves −0.5% ±1.4. A profile of e974e297's there agreed with the table, but that fewer offers saved nothing.
At 2,000 requests/s on nodes of two processors, yielding in place saved 3.2% ±2.6, and the filters and the early growth cost nothing. Two pairs of whole runs of 3 s had suggested that those three made a light load 4 to 10% dearer, which this did not confirm.

The fair queue was also rewritten, to touch less memory and allocate nothing. It had no switch. Its share of two separate saturated profiles fell from 1.7% to 1.1%, but the second had other changes too. Its order is unchanged: the old one and the new agreed at each of 1,500,000 random steps, in a test that we did not keep.

**We expected 1.4% from the shelves,** since a `sync.Pool` reads five lines in turn and a shelf reads one. But that one line missed too, and the pool's misses had overlapped with those of the object that it returned.
**We had taken fetching to be nearly free.** It costs several nanoseconds a line, since a core can wait for only so many. So fetching forty lines, of which ten would have missed, gains nothing.

The filters do what [one filter for all young runs](cheaper-lookups.md#what-is-left) was meant to, and need no rule for when one is full. A flush builds its own, of up to 131,072 keys and partition keys, and a compaction that adds to the run drops it.
A tree keeps twelve, which is at most 2.3 MiB outside the cache's budget. They are never stored, so a new owner has none until it flushes.

## The large cuts that failed

These ran on 32 cores with 2,048 clients, unless they say otherwise. 9f7af720 has them all.

| try | CPU a request | rate | |
| --- | --- | --- | --- |
| The program's code and constants lie on huge pages. | +2.9% ±1.6 | −2.7% ±1.5 | Each node then has its own copy, where they had shared one. Making the copy may also have spilled into the slots. |
| The runtime's own records lie on huge pages. | +0.5% ±1.0 | −0.4% ±1.8 | |
| A pass has no limit, so that each stage runs for hundreds of requests; nine cores. | −7.8% ±3.9 | +7.3% ±6.2 | The median rose by 13%. This bounds what any order of the tasks could gain. |
| A loop that finds its core shared moves to another, at random. | +5.1% ±1.7 | −6.0% ±1.9 | A move took 0.7 ms, with the wait at the other end. |
| Loops join up to Go's processors less two, though they wait for cores. | +6.9% ±1.3 | −5.5% ±1.7 | p99 fell by 22%. |
| Each loop claims a core among all the machine's processes, and goes back to it. | +2.3% ±0.9 | +2.7% ±2.0 | The median fell by 3.4% ±2.1. |

**We expected a fifth more requests from the claimed cores,** since a third of the processors idle at saturation, and code that waits for memory should gain much from a core's second thread. The loops waited for cores as long as before, and had to go back 1,400 to 1,900 times a second on each node.
On a very busy host, in one run each at 150,000/s offered, the cluster served 123,000 without them, 130,000 with no limit below nine loops, and 135,000 with both. But a switch in the next run gave them −5.7% ±3.3 of the rate, and the higher limit +9.3% ±3.2.
We tried that limit once more, and no limit for the generator, on a busier host still. They changed the saturated rate by +0.8% ±3.7 and +0.8% ±3.9. Each was one condition in `loopLimit.review`, and is in no commit. [Later runs on a quiet host](preemption.md#more-loops) kept the second.

The counters in these runs also showed that **the generator is part of the limit in a closed loop.** Its loops had 365 to 1,200 tasks waiting, and each node's had 44 to 196.

## What stands in the way

By those shares a request takes about 400 misses in user code, at 140 to 240 ns each, and no function has more than a handful. Removing a chain of them gains 0.2 to 0.9%, and we have found no more chains of that size.
Ordering the work better is bounded by the 8% of endless passes, which the latency targets forbid. Using the idle processors gained 3% of the rate, and made each request dearer.

So the aim of twice the least, or 38 µs, needs a path whose code and state fit in one core's cache together, as the prototype's do. That would be a second, shorter path beside the general one, [which we tried and gave up](pipeline.md#what-failed) because every safety rule had to hold twice.
A machine with a third-level cache of its own should show much less of this. We have had none to measure.

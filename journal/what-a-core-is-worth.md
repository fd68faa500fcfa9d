# What a core is worth

**Several loops cost more than one because of the machine, and hardly because they share state.** Its 32 virtual processors do the work of about 20 cores, and all that runs on them gets dearer as more are busy.
So every design that kept more loops busy lost. Loops now join later, go on working while one of them polls, and offer their cores between batches.

## The problem

A saturated `depots` request cost 86 µs with one loop a node, and 125 to 150 with eight. [We had inferred](pipeline.md) that loops pay for the cache lines that they all write. Six or seven of the 32 processors also stayed idle at every peak.

Unless it says otherwise, a figure is from three nodes and the generator on 32 virtual processors of an AMD EPYC host, with 1,500 depots and 24 ranges. The host often had other work.
Effects with intervals come from [switches within one run](experiments.md) of about 50 s, and each is a mean over the other switches being on and off.

## The roofline

Small C programs measured the machine.

| measured | result |
| --- | --- |
| additions a nanosecond in each of 4 threads | 11 to 12 |
| the same in 16 threads | 10 to 12, and two threads at 6 |
| the same in 32 threads | 6 to 10, with a mean of 7.3 |
| a cache line between two processors | 42 ns or 220, and a pair changes from one to the other within a second |
| a load from 4 MiB, on a quiet machine and on a busy one | 24 ns; 145 ns |
| a load from 64 MiB | 153 to 168 ns |

The guest is told that it has 32 cores and one shared cache. In truth its processors are hardware threads that the host moves among its dies, and a busy host leaves them next to no third-level cache.

The experiment that settled it ran six separate clusters side by side, each with one pinned loop a node. They share no line, lock or queue.

| µs a request, three runs | servers | the generator |
| --- | --- | --- |
| one such cluster alone | 89, 120, 87 | 21, 28, 21 |
| six of them at once | 156 to 165, 156 to 161, 130 to 138 | 35, 35, 31 |
| one cluster with eight loops a node | 150, 136, 152 | 38, 35, 39 |

**Loops that share everything cost no more than loops that share nothing.** The generator, whose code is the same in all three rows, rose as much. The six clusters did share a disk, and had six times the heaps.

So the machine offers about 20 cores. A request and its generator take about 110 µs on a core of their own, which allows 180,000 requests/s if no processor idled and no cache were shared. We serve 125,000 to 140,000.
The idle processors are worth much less than their number, since work on them slows their siblings. Only less work a request raises the peak by much.

## Why processors idle

Counters in the loops showed 7.3 loops a node at saturation, but only 6.0 to 6.3 of them on a processor. A trace of the kernel's scheduler had two of our threads on one processor for 3 to 6 ms, while its neighbours idled.
In a C program on twelve processors, sleeping threads that were woken beside 6 or 8 busy ones hardly waited. Beside 10 they waited 1.7 s in each second, with a processor and a half idle.
That fits Linux, which stops searching for an idle processor as a machine fills. It then switches between the two threads only at a tick, every 4 ms, and the one that loses may hold a lock or the journal's task.

The same counters showed two faults of ours.

- **Loops left while one of them polled.** The pass was over, a poll with hundreds of events takes over the 30 µs that the others would wait, and they ended although tasks were queued. On nodes of eight processors, 3,000 loops a second ended and were started again.
- **The generator ran 14 loops on 8 processors,** and started 9,000 a second. It made its group before it lowered Go's number of processors.

## What was tried

| switch | change | CPU a request | latency | kept |
| --- | --- | --- | --- | --- |
| `join-late` | A loop joins at 360 µs of backlog each, in place of 120. | **−5.1% ±1.1** at 110,000/s | median −9%, p99 −12% | |
| `join-late`, later | That backlog rises with the loops, to 420 µs. | **−3.4% ±0.6** at 110,000/s; −1.9% ±1.0 saturated | no change | yes |
| `join-later` | It rises by 500 µs more. | **−6.5% ±0.9** at 110,000/s | median +4%, p99 unchanged | yes |
| `leave-early` | A loop leaves at a fifth of that backlog. | −0.2% ±1.0 | p99 −3% | yes |
| `cede` | A loop calls `sched_yield` between batches, every 100 µs. | −1.3% ±0.9 at 100,000/s; the peak rate +3.3% ±2.3 | **median −17%, p99 −28%** at 100,000/s | yes |
| `overlap` | The other loops go on while one polls. | −1.0% ±1.2 saturated, and the rate +1.6% | median −3% at 110,000/s | yes |
| `homes` | Each loop has a queue, and a request resumes on the loop that it left. | −0.7, −0.7, 0.0, 0.0 and +0.2%, ±1.2 to 2.6 | no change | no |
| `range-homes` | A range's commands go to one loop's queue, and idle loops steal. | −1.8, −0.1, −1.9, −2.0 and −1.3%, ±1.0 to 1.7 | p99 −2 to −10% | no: [lines](lines-and-loans.md) gain as much with no queues |
| `kinds` | A loop keeps to one service's requests or commands, so that its code stays in its cache. | +0.6% ±2.7 saturated; −1.7% ±1.2 at 100,000/s | no change | no |
| `plumbers` | A third of the loops poll, receive, commit and send. | −2.2% ±2.0 saturated | no change | no; one run |
| `steady` | Idle loops stay and poll, and only the newest may leave. | **+6 to +19%** | p99 −6 to +8% | no |
| `pace` | A pass lasts 20 or 50 µs for each loop, and idle loops spin meanwhile. | **+8 to +17%** | median up to +50% | no |
| `no-limit` | Loops join even if they wait for cores. | +18% ±2.4 beside `steady` | | no |
| `long-pass` | A pass may last 1 ms, in place of 0.5. | −1.6, −1.2 and −0.8%, ±0.9 to 2.0 | median up to +6% | no |
| `pause` | Spinning locks pause between tries. | +0.6 to +1.5% | | no |
| `in-place` | A loop yields to Go without waking a thread. | −0.6% ±1.1 | | no |
| | Profile-guided compilation, in two pairs of clusters side by side. | +5% and −1% | | no |

f62d0dff and 4aa0f37c have the switches. The first also has the counters.

**We had expected the most from `steady`,** since a thread that never sleeps cannot be woken onto a busy processor. It did use the idle processors, and served no more: they spun beside the siblings that worked.
**A queue for each loop gained nothing,** because a request's memory has left even its own core's cache by its next turn, and [is fetched ahead](front-end-path.md) in any case.

## What was chosen

The first three loops join at 120 µs as before, since [one queue in a closed loop](idle-cores.md#queues) has about that many and lost a sixth at 400. Each further loop needs 160 µs more, up to 760. That curve lies between the two that were measured.

Offering the core has a danger that the benchmark does not show. A neighbour that never sleeps keeps the core until the next tick, so a loop would run for 100 µs in every 4 ms.
After each offer a loop therefore runs for four times as long as it waited, and a lone loop makes none. The time counts as waiting for a core, so the limit on loops still sees a crowded machine.

## All of it together

a0cc1faf ran by turns with 09bcc07a, which has these changes, [the lines](lines-and-loans.md), and some of the router's too. Each shape was a closed loop of 5 s with default settings. The host was busy during the first two pairs.

| three runs each | µs a request, before | after | thousands a second, before | after |
| --- | --- | --- | --- | --- |
| `depots`, 2,048 clients | 183, 151, 133 | 144, 145, 130 | 95, 121, 147 | 128, 121, 154 |
| one queue | 133, 98, 102 | 98, 94, 80 | 40, 81, 77 | 84, 90, 100 |
| eight queues | 125, 114, 124 | 109, 101, 88 | | |
| one partition key | 99, 106, 90 | 95, 100, 82 | 128, 119, 137 | 124, 111, 143 |
| `rows` | 121, 113, 97 | 112, 117, 90 | 125, 135, 155 | **119, 104, 151** |

**`rows` served fewer requests in all three pairs,** by 5, 23 and 3%. We suspected the later joins, since its 512 clients leave cores free. Switches in runs of 22 s, on a busy host, refuted that.

| switch, under `rows` | CPU a request | rate |
| --- | --- | --- |
| every loop joins at 120 µs, as before | +13.4% ±1.9 | −2.4% ±2.1 |
| loops do not offer their cores | +0.5% | −4.2% ±2.2, and p99 +12% |
| they join at 120 µs only while the machine is not crowded; two runs | −0.2% ±1.8; +1.2% ±1.4 | −0.2% ±2.6; −2.0% ±1.9 |

So both changes help `rows` too, and its lower rate in those pairs is unexplained. It may be noise. The last switch gave `depots` +1.8% ±1.5 at 110,000/s and −1.7% ±1.6 saturated. It was one condition in `joinBacklog`, and is in no commit.

## Against 0.8.0

82e5cbd1 ran by turns with 5490dd96, with default settings and the newer generator for both. [The manual](../docs/performance.md#the-main-job) has the table.
By the medians a saturated request costs 0.79 of what it did, and one at 90,000/s costs 0.73. The earlier comparison gave each node eight processors, and its figures are not comparable with these.

**The writes' p99 at 90,000/s did not improve.** It was 25, 28 and 26 ms, against 22, 57 and 27, though the host took under 2 s from each run of the new build and nothing was retried. Reads were at 6 ms.
That five runs of six, of two builds, fall between 22 and 28 ms suggests one cause outside the processors, such as [the disk's slow spells](swamped-disks.md). These runs did not record the disk, so that is a guess.

Three later runs of 5490dd96 at 90,000/s had 55, 31 and 98 ms. Their worst seconds had syncs of over 32 ms, with the generator at its cap of 4,096 requests in flight, while ordinary seconds had 9 to 14 ms. At 70,000/s it held the targets, with 13.3, 10.8 and 10.8 ms.

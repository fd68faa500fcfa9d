# What holds a processor

At 130,000 requests/s of `depots`, with nine of 32 processors idle, the median request took 4.7 ms. An execution trace of one node
showed two things that no profile had. All figures are from one 32-vCPU Intel virtual machine with ten nodes, one run each unless they say otherwise.

## Waiting for the disk

Of a node's four Go processors, 1.25 were on average held by threads that were waiting for a sync. Go takes a processor back only when its
monitor thread notices, and [we had slowed that thread](waking-threads.md) because it cost a tenth of the CPU. That is why fewer processors had always lost.

Disk calls now hand their processor over *before* they wait, through a runtime function that Go has promised to keep (ee680a9). The monitor then finds
nothing to do and slows down by itself, so the trick that needed privilege is gone. That commit also has the next change, and its parent has a new HTTP server.

| 130,000/s for 12 s | before: p99 of reads, writes | after |
| --- | --- | --- |
| four processors | 23, 46 ms | 7.7, 24 |
| three | 1,016, 1,049 | 7.2, 16 |
| two | 950, 983 | 22, 35 |

We kept four, which leaves one for the collector or a flush. Asynchronous I/O would save about 3% more by our estimate, and was not built.

### Calls that do not sleep

Traces of saturated nodes of one processor, with their data in memory, showed that processor **idle for 11 to 15% of the time while goroutines were ready to run.** It was handed over 600 to 800 times a second,
mostly for writes of 40 µs. A call that sleeps frees its core for the thread that takes over. One that only copies does not, and that thread then waited for up to several milliseconds.
A call now keeps its processor if the last four of its kind on that descriptor did not sleep, which `getrusage` tells, and took under 1 ms (73c029a).

| a call keeps its processor if recent ones | requests/s, switched each second |
| --- | --- |
| never | as before |
| took under 100, 200 or 800 µs on average | 17, 22 and 28% more, each ±2 |
| did not sleep | within 1% of 800 µs |

We went by sleeping, since a real disk's sync can take under 800 µs too. **The gain is for few processors and files in memory.** Three wide nodes on a disk did 133,000/s with it and 137,000 without, which five seconds of each cannot tell apart.
Small nodes on a disk were not compared. The price is that a write which stalls after a quick streak holds its processor until Go's monitor notices.

## The first touch of memory

A twentieth of the whole machine went on page faults: 6 ms for each huge page, taken by whichever request reached it first, perhaps with a lock held.
A goroutine now touches the heap a second ahead of its growth. It costs the same, and we believed that nobody waited. [We were wrong](memory-stalls.md).

## Timing two designs in one run

The machine's speed drifted by a fifth within minutes, which the generator's own CPU a request shows well. So for small changes we
switched between the variants every second of one run, and compared the medians of their seconds.

| variant | result | kept |
| --- | --- | --- |
| plain congestion control on loopback, in place of BBR | 1.7% less CPU | yes |
| polling every 80 µs, not 200, on three wide nodes under `rows` | 210,000/s → 243,000 | yes: the interval is now the time that ten events take |
| a round leaves once it has twenty records | `rows` 234,000/s → 258,000, but one key 197,000 → 170,000 | yes, if it has three logs or more |
| polling every 500 µs; no yield before a send | about 1% less CPU, and a longer median | no |
| nodes pinned to three, four or six processors | none | no |
| leaving free the processor that takes the disk's interrupts | none | no |
| rounds 400 µs apart under `depots` | half the wait to leave, all lost in flight | no |
| asking the kernel for our CPU time, so that it ends a time slice between ticks | none that we could tell | no |
| real-time scheduling | p99 of a second | no |

## The collector

Half of the requests that still miss 15 ms meet a garbage collection. Marking takes 13 ms, and requests that allocate meanwhile did 20 ms of the
work. We thought that Go started too late, and started each collection early ourselves (8df7528). They assisted just as much, probably because each
of a thousand goroutines must do a minimum of 64 KB the first time it allocates. So collections are only made rarer: a request allocates 2.4 KB
in place of 3.6, since small buffers are recycled too, and garbage may grow to four times what is live, within the budget.

## What is left

At 150,000/s a request costs about 130 µs, where the floor on ten nodes took 91 for a lighter mix. No function of ours but packing reaches 1%. The kernel
leaves six or seven processors idle while our threads queue, and now and then for a whole 4 ms tick, so latency rises steeply beyond three quarters of the machine.
A write's mean at 135,000/s was 1 ms to join a round and 5 in flight, of which 2.2 were on a replica and 1.1 its sync.

# Threads that do not preempt

**A busy process now has Linux treat its threads as `SCHED_BATCH`, so one that wakes does not interrupt a loop in the middle of a task. That takes 5 to 8% off the p99 of `depots`, and serves 3.6% more when saturated.**
The load generator also keeps its loops on a crowded machine, which serves 2.4% more. That second gain is the generator's, and not the servers'. Neither brings 150,000 requests/s within reach.

## The problem

With the hot depot, 110,000 requests/s held the latency targets in two runs of three, and about six of 32 processors were idle at every peak. We did not know what the slowest 1% waited for.

So a probe recorded each pass, each task and offer of a core that took over a millisecond, and each collection, beside the generator's slowest requests. These are from one run of 35 s at 110,000/s, in which 10.6 processors were idle and the host stole at most 1% of any second.

| over a millisecond long | ms in each second, over the three nodes |
| --- | --- |
| a loop's wait after it had [offered its core](what-a-core-is-worth.md#what-was-chosen) | 432 |
| a turn of a client's request | 257 |
| a turn of the reader of a peer's connection | 170 |
| a runner of commands | 112 |

A request's turn takes tens of microseconds of processor time, so we inferred that these tasks had lost their cores. The kernel puts a waking thread on a busy core, and [our short time slices](waking-threads.md#on-a-quiet-machine) let it take that core at once.
They date from before the loops offered their cores. A loop that is interrupted may hold a lock, or be the one reader of a connection, whereas between two batches it holds nothing.

Collections were not among the seven events that coincided most with slow requests. The slowest 1% of that run lay in seconds with syncs of up to 64 or 128 ms.

## What was tried

All figures are from [switches within one run](experiments.md), with 95% intervals, on three nodes and the generator on 32 virtual processors of an AMD EPYC host. Each cell is one run, of 9 to 45 s. 6fa12b50 has the switches and the probe.

### No preemption (`batch`), which was kept

The switch changed the generator's threads too. The generator kept its loops throughout.

| load | CPU a request | rate | median | p99 |
| --- | --- | --- | --- | --- |
| `depots` with the hot depot, 80,000/s | −0.3% ±1.0 | | **−5.3% ±1.9** | **−6.2% ±4.1** |
| the same at 100,000/s, with no other switch | −0.1% ±0.9 | | **−6.6% ±2.7** | **−8.5% ±3.8** |
| the same at 105,000/s | +0.1% ±1.3 | | −1.5% ±4.1 | **−7.4% ±5.7** |
| saturated, 2,048 clients | −1.1% ±1.1 | **+3.6% ±1.9** | −2.5% ±2.6 | −5.0% ±5.0 |
| ten nodes, on a busy host | **−4.3% ±2.9** | **+10.5% ±6.0** | **−9.5% ±6.3** | **−8.1% ±6.5** |
| `rows`, on a busy host | **−2.6% ±2.2** | +5.1% ±6.5 | −5.9% ±6.0 | −6.6% ±7.8 |
| one queue | **−4.2% ±3.5** | **+3.5% ±2.3** | **−4.1% ±2.3** | −1.5% ±6.4 |
| one partition key | −0.6% ±3.4 | **+5.0% ±4.2** | **−3.9% ±3.8** | +1.9% ±8.1 |
| gets of 64 KiB | −0.8% ±2.4 | +1.4% ±3.1 | −1.6% ±2.4 | −2.1% ±6.1 |
| puts of 64 KiB | −7.1% ±7.3 | +3.5% ±10.3 | −4.1% ±4.5 | −3.0% ±7.0 |
| HTTPS | +0.4% ±2.1 | +0.7% ±3.1 | −1.0% ±1.7 | −2.0% ±4.9 |
| nodes of two processors | +0.7% ±3.7 | +0.3% ±4.0 | +1.1% ±4.2 | −1.0% ±12.1 |
| 40,000/s, beside twenty programs that only spin | +0.5% ±1.5 | | **−11.1% ±5.5** | −6.0% ±8.9 |
| 2,000/s on six cores, beside two such programs | −1.6% ±4.5 | | +5.7% ±7.4 | −0.2% ±8.1 |

Two more runs, at 105,000 and 120,000/s, were void: the host took 286 s or more from each, and the cluster fell seconds behind. They showed no effect of any switch.

**We had expected it to lose beside programs that spin,** since those never offer their cores. Under load it gained there too. The last row leans the way that we feared, though within its interval.
So [the product](../internal/host/preemption_linux.go) changes its policy only after a second in which it has used two processors, and changes back below one. That threshold is a cautious guess, and was not measured apart.
It leaves out nodes of two processors, and the ten nodes of the fifth row, which used 1.7 each. Coordinators never change, nor does a process that an operator has started with another policy.

### More loops

[An earlier entry](fewer-misses.md#the-large-cuts-that-failed) had asked for these on a quiet host. The last column was offered 130,000/s on a host that stole up to 19%, and served 104,000.

| switch | saturated, two runs | at 112,000/s | overloaded | kept |
| --- | --- | --- | --- | --- |
| `free-gen`: the generator may always have seven loops of eight, in place of four. | rate **+2.4% ±1.7** and +2.3% ±2.4; p99 **+8 and +16%** | p99 −5.5% ±6.3 | rate **+8.8%** | yes |
| `free-nodes`: a node may always have nine of thirteen, in place of six. | rate +1.9% ±1.7 and +2.2% ±1.9; p99 **−27 and −25%**; median **+9 and +7%** | CPU +1.6% ±1.4; p99 +1.0% ±6.7 | rate **−5.5%**; CPU **+8.7%** | no |
| `early`: a node's later loops join at 360 µs of backlog. | CPU +2.3% ±1.3; rate −1.7% ±1.7 | | rate +2.8% | no |
| `early-gen`: so do the generator's. | rate +0.1% ±1.7 and −2.2% ±1.9 | p99 +0.1% ±5.5 | rate +4.6% | no |

The first two mostly move a closed loop's queue between the generator and the nodes, which is why they change its median and its p99 in opposite ways. The generator's own time rises by 3 to 5% when it keeps its loops, and by 12% when overloaded.
It was kept because in overload the generator had over 2,000 tasks waiting and each node about 200, and its waits are charged to the servers. `free-nodes` also made ten nodes 6.9% ±3.4 dearer.

### The rest, which lost

| switch | change | result |
| --- | --- | --- |
| `rare-pause` | A loop stops offering its core only once neighbours have had 6 ms more than two thirds of it. | The p99 fell by **11.2% ±2.9** at 80,000/s, but by only 2.2% ±5.3 at 105,000 and 4.9% ±7.8 at 112,000. Saturated it served **2.3% ±1.2** and 1.3% ±2.1 **fewer**. |
| `long-slices` | Time slices are 2 ms, in place of 0.3. | Nothing changed beyond its interval, in any of five loads. |
| `short-pass` | A pass lasts 250 µs, in place of 500. | Saturated, CPU rose by 2.3% ±1.3, and the rate fell by 2.1% ±1.7. |
| `answers-first` | The generator reads its answers before it starts requests, so that it needs fewer new connections when it is behind. | It cost the generator 12% ±1.7 at 112,000/s, and no wait changed. |
| | Each node is pinned to ten processors. | Two runs offered 130,000/s served 118,000 and 117,000, against 124,000 and 118,000. |
| | Each node and the generator are pinned to eight. | Both runs were void. The generator takes a quarter of the processors that it sees, and so had two. |

**We expected the most from `rare-pause`.** A loop runs for four times as long as it has waited, so two loops on one core lengthen each other's waits fourfold at each turn, until the kernel's tick parts them. That is real: in two overloaded runs on a quiet host, the long waits after offers were 757 ms a second without the switch and 111 with it, though the generator differed too.
But the gain fades at the rates that matter, and the peak falls, presumably because the loops then change places more often. It would suit a cluster that runs well below its peak.

Profile-guided compilation and the collector's settings were not tried again. The first has [failed](what-a-core-is-worth.md#what-was-tried) several times, and marking and sweeping had 0.4% of a fresh profile.

## A wrong guess about the hot depot

Six runs at 125,000 to 135,000/s kept up at first, and fell behind for good between seconds 9 and 13. The surge begins at second 10, so we blamed it.
A saturated run with the surge from second 20 to 32 refuted that. It served 143,000 to 158,000/s in the surge's first seven seconds, as it had before them, and [slowed down for another reason](where-the-time-goes-on-one-machine.md#what-stands-in-the-way).
We did not establish why those six fell behind just then. They were within about a tenth of the peak, where a short stall is slow to clear.

Falling behind does feed itself. The generator then has 10,000 requests in flight, and dials up to 5,000 connections a second. Waits pass the 40 ms after which TCP acknowledges by itself, so there were 1.41 packets for each one with data, against 1.05.
Such a cluster served 123,000/s at 155 + 44 µs, where one that kept up served 125,000 at 143 + 34.

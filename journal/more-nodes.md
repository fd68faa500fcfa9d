# What more nodes cost

**Ten nodes make five times as many writes to their peers as three do, and that is most of the 80 µs by which a request is dearer. It can be had back only by waiting, at 2 to 3% of the median for each 1% of processor time.
So the ratio stays near 1.5, and the target of 1.25 is missed.** What could go without any wait was in large clusters: owners confirmed a quarter of all reads for no good reason, and TCP acknowledged answers that a call could have.

## Where the difference goes

This is `depots` at 90,000 requests/s with the hot depot, in memory, on 32 virtual processors of an AMD EPYC host that also ran the generator. The build is d3d1c812 with counters. Each column is one run, from which the host stole 0 and 2%.
The calls and writes were counted for 3 s, while `perf` sampled, and the system calls in a later second.

| for each request | three nodes | ten nodes |
| --- | --- | --- |
| calls to other nodes: commands | 0.67 | 0.91 |
| stamps and clocks | 0.30 | 1.31 |
| appends | 0.53 | 0.75 |
| **writes to peers** | **0.77** | **4.12** |
| group commits of the logs | 0.07 | 0.19 |
| syncs of the journals | 0.13 | 0.42 |
| polls by the loops | 0.15 | 0.67 |
| sleeps of a node's last loop | 0.00 | 0.02 |
| loops that were started or recalled | 0.07 | 0.14 |
| system calls | 5.5 | 11.4 |
| context switches | 0.30 | 0.59 |

| µs a request | three nodes | ten nodes | more |
| --- | --- | --- | --- |
| kernel: sockets between nodes | 8 | 31 | **23** |
| the transport and its sockets | 9 | 20 | **11** |
| the loops, their locks and clocks | 17 | 25 | **8** |
| polling, waking, Go's scheduler and interrupts | 15 | 26 | **11** |
| the logs, the extent nodes and their journals | 14 | 23 | 9 |
| the front-end, the router, the owner and all the rest | 88 | 102 | 14 |
| coordinators, of which there are three and five | 4 | 8 | 4 |
| **all** | **155** | **235** | **80** |

The rows in bold come to 53 µs for 3.35 more writes, or 16 µs for each write and its read. A node of the ten has 18 busy connections where one of the three has four, and a third of the load to put on them. So a write carries 1.4 frames in place of 3.9.

**We had expected wake-ups, but at this rate the loops hardly sleep.** Two of them are busy on each of the ten nodes, though the requests' own work would fill little more than one. They spend the rest on shorter passes, and so on more writes and shorter waits.
An owner's logs already share their replicas, their group commits and their calls for clocks. All other calls between the ten, probes among them, come to under 0.1 a request.

## What was tried against it

Each change had [a switch](experiments.md), in runs of 16 to 45 s on that machine, and each cell is one run. The intervals are ±1 to ±2.5 points for the processor time, ±1 to ±5 for the median, and ±3 to ±10 for the p99. Commit 4aeb6d00, on the branch `nodes-trial`, has the last six and the counters.

| change | ten nodes at 90,000/s: CPU; median; p99 | ten nodes at 30,000/s | three nodes at 90,000/s | kept |
| --- | --- | --- | --- | --- |
| The first three loops join at 400 µs of backlog, in place of 120. | **−12.3%; +22%;** +2% | **−20%; +11%; +18%** | not recorded; **+44%; +31%** | no |
| A node polls at most every 250 µs. | −0.2%; **+35%; +18%** | −0.7%; **+25%;** −4% | −1.9%; **+35%; +21%** | no |
| A pass has no [opening](openings.md). | −1.7%; **+14%; +10%** | −2.6%; **+11%; +6%** | not recorded; **+18%; +16%** | no |
| Loops never offer their cores. | **−2.6%;** 0%; +5% | −1.3%; +3%; +4% | not recorded; +2%; **+11%** | no |
| The second loop joins at 220 µs. | **−3.0%; +11%;** +5% | **−6.5%; +12%; +12%** | +0.9%; +4%; +6% | no |
| The third does. | **−3.0%; +6%;** −1% | **−3.3%; +4%;** +2% | 0.0%; +5%; 0% | no |
| A pass writes to peers only in its opening. | +1.0%; **+5%;** +3% | +1.3%; +3%; +1% | +0.3%; −3%; −7% | no |
| A loop takes eight connections at a time, and fetches their memory ahead. | **−2.0%;** +2.5%; +1% | **−3.4%;** +2%; +3% | −0.3%; **+5%;** +5% | no |
| The last loop sleeps without polling first. | | +1.6%; +2%; +3% | | no |
| Timers that are no longer wanted wake nobody. | −1.1%; −2%; −4% | −1.5%; −2%; −3% | −0.1%; −1%; 0% | yes |

**Making fewer writes saved next to nothing unless a loop also stopped.** The third and the seventh row merge a pass's two writes to a peer, and we infer that the passes then only came sooner.
The processor time at a fixed rate is the number of loops that are busy, and the rule for joining sets that. It trades along one line, whichever loop it delays.

The kept row has lost one part since. It also skipped the looks for late appends that come before any can be late. That moved the later looks, and one of them then fell between the answers of three equally slow replicas in `nobody_is_late_when_all_are_slow`.

## What 600 nodes sent for nothing

### Reads that their owners confirmed

In one run on 600 nodes, of 8ad316c6, owners confirmed 104 to 128 reads in every 1,000 requests, which is over a quarter of the reads. Each costs a round trip and four packets more, besides the stamps that were fetched in vain. Nothing like it shows on one machine.
All busy front-ends had the same share, and it rose and fell with the hedged appends, of which there were 250 to 530 a second.

A hedge moves a log to a spare, for twenty times as long as the replica was late. An owner gave proof only by the stamps of the extent to which it was appending, and otherwise told the router to ask that extent's nodes next time.
But a router there reads a range about once a second, so what it had been told was often out of date again.

A takeover fences every open extent, so any of them is proof. The model of stamps had always assumed that, and the owner's own confirmation relies on it. An owner now answers for whichever open extent its router asks, unless one of those nodes has a call overdue or is judged slow.

We simulated six nodes and 40 routers that read twice a second each, with round trips of 1 to 5 ms. About three times a second, one node stalled for 5 ms and a random 12 more. Each row is one run of 3,000 reads a side.

| what stalls | reads that the owner confirmed | the mean read, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| a disk | 40% → 1.0% | 4.8 → 3.8 | 7.3 → 4.5 | 8.4 → 5.0 |
| a machine | 36% → 1.6% | 4.9 → 3.9 | 7.3 → 4.6 | 14.7 → 14.3 |
| either | 42% → 1.6% | 5.0 → 3.9 | 7.5 → 4.6 | 10.5 → **13.3** |

The last p99 rests on thirty reads, which we take to be those that met a stalled machine. A spare's stamps are not refreshed by appends, so after a fence on one of its nodes a router that asks them runs one read twice, and is then told the nodes in use.

### Acknowledgements

Linux delays an acknowledgement only on a connection that has lately answered, and stops after one delay that ended in vain. Between a front-end and an owner that exchange ten calls a second, it therefore seldom lets the next call carry one.
A caller on the data lane now asks for the delay again after each pause of 30 ms. These are packets without data for each request, on ten nodes that used TCP on loopback, with the clients' among them.

| | before | after |
| --- | --- | --- |
| 1,000 requests/s | 2.78, 2.52, 2.72 | 2.50, 2.43, 2.31 |
| 2,500 requests/s | 2.08, 2.15 | 1.82, 1.87 |

That is about 2% of all packets. The machine was too busy to show the processor time. The rest cannot go, since Linux waits no longer than about 40 ms.

### Announcements

With fewer than six racks, a log that had been idle for a moment announced its acknowledged length 50 ms later, even if it had been written since. At 2,500 requests/s on ten nodes that was 0.42 calls a request, of 4.6. Each append now puts the announcement off, since the next says the same.
In one pair of runs on a crowded machine they fell from 0.30 to 0.17. A log that is written less often than that still announces each write.

## All of it together

646b42de ran by turns with the same build less these changes, in memory on 32 processors, for 5 or 6 s a run. The hot depot began in the first second at 90,000/s, so the p99 of ten nodes is that of its splits.
The share that the host stole is in brackets where it was over 1%. The first run without the changes was the first on its machine. No request failed, and no answer was wrong.

| | µs a request, without | with | median, ms, without | with | p99, without | with |
| --- | --- | --- | --- | --- | --- | --- |
| ten nodes at 2,500/s | 1,050, 764, 782 | 751, 713, 724 | 1.06, 0.70, 0.74 | 0.70, 0.67, 0.74 | 3.5, 2.3, 1.9 | 2.2, 2.0, 2.2 |
| ten nodes at 90,000/s | 238 (6%), 238, 237 (4%) | 228 (3%), 237, 235 (3%) | 57, 2.6, 2.9 | 3.1, 2.2, 2.8 | 467, 36, 16 | 59, 37, 38 |
| three nodes at 90,000/s | 154, 152, 157 | 153, 152, 153 | 2.8, 2.8, 2.9 | 2.8, 2.8, 2.8 | 9.2, 7.6, 8.5 | 8.5, 8.5, 9.0 |

So a light load is about 7% cheaper, and the ratio is 1.54 as before. The changes for large clusters cannot show here, and had not been run on 600 nodes when this was written.

**Three nodes also miss 150,000 requests/s.** Offered that for 25 s, they served 143,500, 148,400 and 149,900, with a p99 of 1,212, 295 and 80 ms, while the host stole at most 1%. The nodes and the generator then use 25 of the 32 processors, which are [worth about 20](what-a-core-is-worth.md).
A profile at that rate had under 4 of 131 µs in the kernel's sockets between nodes, so nothing in this entry could have helped there.

## What stands in the way

A client's write is ten messages and a read is six, and the checks of ownership and of clocks need them all. At 9,000 requests/s a node, two of them seldom go to one peer within a pass.
To reach 1.25 with the same waits, a write to a peer and its read would have to cost half of their 16 µs, of which 7 are the kernel's. [Shared memory](one-machine.md#the-rings-which-lost) might do that on one machine, and would do nothing for 600.
By arithmetic, one connection for both directions would save a fifth of the writes, or 4% of a request. It needs a new format, and [gave 2% on three nodes](peer-writes.md).

# What an idle node costs

## The problem

An idle node made 35 calls a second, 16 of them probes, and took 1.4% of a core. That explained two thirds of the growth in CPU a request from 3 nodes to 60. The target was 10 calls and 0.5%.

The calls were the smaller part. Each time that an idle Go process wakes, its monitor thread sleeps and wakes many times over, and that thread made four fifths of all context switches. So a wake-up costs about 0.3 ms, whatever it is for, and there were some 70 a second.
Four timers of 100 ms made most of them: two that watched the router's long poll, one that fitted the processors, and one that prepared the heap.

## What was done

| calls a second | before | after | how |
| --- | --- | --- | --- |
| probes | 16 | 4 in use, 1 idle | Watchers take turns by the deadline clock, and the leader alerts all four when any probe is late. No test of detection needed a longer limit. |
| reports of health | 2 | 1 | |
| heartbeats to the two managers | 8 | 8 in use, 2 idle | Each says how late the next may be. |
| who leads, and introductions | 5.3 | 2.6 | They are one call. |
| the rest | 3.3 | 3.3 | |

These are for ten nodes and five coordinators of `strake up`, on a machine whose load average was 20 to 100, so the CPU figures are rough. They are of the nodes that own no range.

| build | calls a second | context switches a second | share of a core |
| --- | --- | --- | --- |
| before | 35 | 450 to 610 | 2.1 to 2.8% |
| with event loops, and probes in turn | 22 | 740 to 1,060 | 2.1 to 2.8% |
| with rests, shared wake-ups, and no timers for long polls | 10 | 220 to 240 | 0.9 to 1.2% |
| with the heap left alone while idle | 10 | 136 | 0.65% |

The coordinators test their links against a few nodes, however large the cluster. Each of those makes 10 more calls a second, and took 1.0 to 1.3%.

## What it broke

A chaos run found messages that became visible over 0.5 s late after a leader was killed. A heartbeat that waits for an election makes the time seem early, and the new leader settled by such heartbeats.
Before, all had waited about equally long. With rests they differ by up to a second, so a prompt server seemed to be ahead, and was set back. The leader now waits for prompt heartbeats: `TestHeartbeatsThatWaitedForANewLeaderSetNoServerBack`.

## Under a light load

The event loops then made a lightly loaded node dearer than before. At 13 requests/s each, 600 nodes took 4.3% of a core apiece, which filled a machine of 32 cores, and p99 was 14 s.
A loop slept in the kernel and kept its Go processor, so Go's monitor thread looked about sixty times before it took that away, after every message. That thread was 41% of a profile.

These are for 60 nodes on 8 cores at the same rate for each, in one run apiece. The share is that of a node which is no front-end.

| build | calls a second | context switches a second | share of a core |
| --- | --- | --- | --- |
| before | 71 | 2,100 | 5.6% |
| a loop whose sleeps are long waits in Go's poller, with no watchdog set | 73 | 530 | 2.7% |
| and logs announce about once a second, stale checks go by stamps, and three more timers share the ticks | 62 | 360 | 2.5% |

The second row includes other changes to the loops. Without those, waiting in Go's poller gave 3.3%.

| on 32 cores, at 8,000 requests/s, without TLS | CPU µs a request | packets a request | an idle node |
| --- | --- | --- | --- |
| 3 nodes | 419 | 6.1 | |
| 600 nodes, 40 of them front-ends | 2,859 | 15.1 | 0.44%, 13.6 calls/s, 18 s after the load |
| 3 nodes, at dc782965 | 300 | 6.1 | |
| 600 nodes, 100 of them front-ends, at dc782965 | 2,325 | 15.9 | 0.45%, 30 s after the load |

The idle figures are for nodes that are not front-ends. An idle front-end took 0.63% in the first run and 1.2% in the second, which is not explained.
A request at 600 nodes cost 6.8 and 7.8 times as much, against 5.4 at 38e9842 on another machine, and a target of 3. Every message wakes a process whose caches are cold. A program in C that only passes such messages took 107 µs a call on a like machine, and a request is about four calls.
Go's scheduler and its monitor thread are still 44% of a node's profile, and no function of Strake's above the socket has over 7%.

## The leader of 5,000 nodes

`TestManagersAtFullSize` has five real coordinators, and simulated nodes with 20,000 ranges that all report load. Ten nodes share each set of connections, only the front-ends watch the map, and their reports of health have no findings.
On 32 cores the leader rested at 2.5 cores with 80,000 extents, and 2.3 with 480,000. A standby allocated an extent 0.70 s after the leader fell silent.
Nodes then came to ask for the lineage and the free space a fifth as often, and the partition manager to look so many servers over less often.
On 22 cores it then rested at 2.2 and 2.1, with at most 100,000 extents, and the takeover took 0.83 s. The target is 2 cores. Both runs were ended some 20 s after the takeover, before the test had seen every inventory.

Ten million extents were not reached, since that fleet makes 5,800 a second. `BenchmarkTenMillionExtents` leaves out etcd. On a busy machine its inventories took over a minute, and on ten quiet cores the whole did not end within 165 s.

### The inventories were not stuck

The simulated nodes are one process, which may have 20,000 open files. A listener for each node and connections from two leaders need more than that, and a later run logged the refused accepts.
The nodes now share a listener and hang up on a frozen leader, and the test fails if it runs out of files.

A goroutine, two contexts and a turn at the lock for each heartbeat cost more than its work. Heartbeats and reports of health are now served in batches, which gather for 2 ms once there are over 1,000 a second.
One worker for them all was rejected without being built: it would have had one turn at the lock among a thousand allocations.

| 5,000 nodes on 16 cores | the leader at rest, cores | takeover | inventories |
| --- | --- | --- | --- |
| before, while being profiled, with up to 120,000 extents | 2.49, 2.74 | 0.83 s | did not end |
| in batches, likewise profiled, with 80,000 | 1.90 | | |
| 49a4516c, with 379,000 | 1.86 | 0.96, 0.99, 0.77 s | 11 s |

The last two rows shared their cores with other work. With 1,000 nodes on 8 cores one takeover of three took 1.03 s, which fails the test's own limit of 1 s.

The fleet now writes extents as records and loads them by a rebuild. That was run only with 200,000: a coordinator led after 15 s, and every range had an owner after 59.
**Neither ten million extents nor eleven million fragments have been run with real coordinators.** At 5,000 nodes the test then panics in its churn, which assumes that every node still owns a range. Its losses of racks were not reached.

`BenchmarkTenMillionExtents`, without etcd and before the batches, loaded its records in 25 s, took office in 41 ms and had every inventory after 79 s. It was cut off at 200 s, before its repair had ended.

## Two late changes

On 60 lightly loaded nodes, Go's scheduler was 26% of a profile and its monitor 17%. The monitor was nearly always woken by the journal's `io_submit`. Hiding that call from Go was rejected, since a hung disk would then stop the whole process at its next collection.
By arithmetic, a request at 600 nodes would cost 4.4 times that at three even with no scheduler at all.

Links are now watched by the loops' timers, since setting one of Go's woke a second thread. And from 40 nodes up, an idle node introduces itself to the leader and one standby in turn, for as long as the leader answers.
Such a node may take 10 s in place of 2 to leave a deposed leader that still answers. The three calls a second that exchange clocks were left alone, since the safety of reads rests on them.
Before both, a request among those 60 nodes cost 2,807 µs. An idle node made 13.1 calls a second and took 0.60% of a core, or 0.68% as a front-end. Neither change has been measured at 600 nodes.

## What was not done

The calls to the leader are still separate, though most share a wake-up. One call would let a busy manager delay the other's heartbeats.
A resting server leaves out the ranges whose figures have not changed, but still sends its own fields. What that gains has not been measured.

# Appends that do not wait for the slowest replica

**A log keeps two to four extents open, with no node in all of them. When one replica is 5 ms behind the other two, the log sends
what is not yet durable to another of them as well, and later turns back.** Nothing is sealed and no manager is asked. The seal rule
is unchanged: a record is durable when all three replicas of *one* extent have it. Blob writes and lease renewals hedge in the same way.

## The problem

A write waited for the slowest of three. A log left an extent only after 150 ms of silence, or half a second of steady lag, because leaving
was costly: a seal and an allocation in etcd for every range of the server. So a stalled replica cost a gap of over 200 ms, and one that
ran 60 ms in every 120 was never left at all. The owner's own node was in the spare too, so a slow disk there had no way out but the manager.

## The options

| design | |
| --- | --- |
| send to four, and acknowledge at any three | Not built. A takeover could then no longer trust one replica that never restarted, since that may be the one left out. It would need two answers for every seal, and every append would cost a third more. The model has this flaw, and finds the lost record. |
| switch early: seal the late extent after a few milliseconds, and allocate again | Built; commit `384605a` has it (`STRAKE_LATE=switch`). |
| **hedge between extents that stay open** | Chosen. |

The hedge needs one rule: an extent is sent records in order, and skips only those that are already durable. However a crash cuts the
extents short, each record that survives then has all its predecessors, either in its own extent or on three replicas elsewhere. Replay already
merged extents by the records' numbers. A lease from the three replicas of any open extent is good, because a takeover fences them all.

`test/model` was changed first. A writer there may send to any open extent at any time. One world too large for every run, with three records
going to and fro between two extents, was searched once (1,945,689 states).

Five nodes shared one virtual machine of 8 cores, under `depots` at 8,000 requests/s, and a node that held only replicas ran 60 ms in every 120. The builds
took turns, three runs each. **The machine was noisy**, so each figure has beside it the same run's before the fault.

| | p99 in ms (before) | gap in ms (before) | extents given up |
| --- | --- | --- | --- |
| 711b7a7 | 63.5, 63.5, 63.5 (15, 14, 12) | 78, 78, 84 (38, 27, 23) | 5, 3, 3 |
| switch at 5 ms | 18, 15, 22 (26, 14, 20) | 60, 52, 38 (55, 23, 42) | 37, 16, 47 |
| hedge at 20 ms | 16, 15, 14 (19, 10, 9) | 46, 45, 38 (39, 18, 18) | 0 |
| hedge at 5 ms | 30, 15, 24 (37, 17, 12) | 55, 28, 57 (70, 34, 26) | 0 |
| hedge at 2 ms | 11, 8, 8 (13, 6, 17) | 22, 24, 17 (24, 13, 47) | 0 |

Switching hides the fault about as well as hedging does. The difference is the price of being wrong. With no fault, but saturated by a closed loop for 15 s,
the switching build gave up 355 to 585 extents, each a seal and an allocation in etcd. The hedging build gave up none, and its 900 to 1,300 hedges
each repeated a batch or two. Their throughputs could not be told apart.

Hedges at saturation cost little, but not nothing. In six runs each, on two such machines, the closed loop averaged 39,100 requests/s with them and 39,300 with none, and its p99 was 48 ms
against 42. We tried lengthening the delay by the writer's own wait for a processor. That left as many hedges, and 37,800 requests/s, so it was dropped. A floor of 2 ms looked best above, but
we kept 5: those runs were too noisy to rank, and a disk that is shared with flushes is often 2 ms behind its peers.

On a quiet machine of 32 cores at 100,000 requests/s, a node that held only replicas was stopped for good. In each sitting the first runs were disturbed, and are given all the same.

| | gap in ms (before the fault) |
| --- | --- |
| 711b7a7, 12,000 depots | 2,163 (1,802), 229 (30), 238 (18) |
| `aa0f42b`, in turn with it | 1,671 (31), 176 (19), 37 (17) |
| with the pipelined replay and the later rules of health, 3,000 depots, another sitting | 8,913 (8,913), 31 (37), 36 (34) |

We did not find what caused the 1,671 and the 176. The run of 8,913 was overloaded before the fault began.

## When a replica is late

The delay is the time that the *second* answer usually takes, with four deviations added, as TCP reckons its timeout, and at least 5 ms. It is counted from
the second answer. One slow replica cannot move that estimate, and when every disk is slow it grows, so that nobody is late. A late node is avoided
until it has answered, and then for twenty times as long as it was late. One that limps is therefore tried again about once a second, at a cost of one delay.

- **A call must be found late twice.** After a pause of the writer, the answers may be waiting to be read.
- **Rounds look for late appends between themselves.** A timer for each log, at this period, would have woken a busy server ten thousand times a second.
- **The manager is asked only when no open extent avoids the one late node**, and refuses at no cost if no placement would. Our first version also asked when
  two or three were late. A script in which every disk turns slow at once showed each log allocating an extent at the worst moment.
- **Placement keeps no state in the writer.** A home is the writer's node and the next two in a ring, and a spare is the next three that are not in every extent so far.
  So all a server's logs get the same nodes, and return to them after a fault. They used to drift, and stay where they had drifted to. Six nodes need one spare, and five need two.

## What it costs

One more open extent for each range in clusters of four or five nodes. While a log is on a spare that lacks the owner's node, each append crosses the network three times, not twice.
A hedged blob leaves a copy of itself as garbage: at a saturated disk, puts of 256 KiB wrote 3.03 to 3.04 bytes for each byte, so that is rare.

Tables are not hedged, since their pieces queue at the disks on purpose. One is begun again elsewhere when a replica on an unhealthy node has held it up for a quarter of a second.

# Leases and fences

One server at a time may change a range, and no read may miss a write that another server has acknowledged. The manager
only guesses who is alive, so neither can rest on its guess.

[A later entry](quick-takeover.md) shortens the lease, and secures a tail without the checkpoint.
Since [suspended-owner](bugs/suspended-owner.md), no read rests on the lease: each is checked with all three replicas.

## Writes need no lease

A new owner raises the epoch in etcd, and the stream manager fences every open extent of the range on the extent nodes,
spares included. An append needs all three replicas, so one fenced replica stops the old owner for good, however long it
was stalled. `seal-rule.md` says how the length is then chosen.

## Reads do

A fence does not stop an old owner from answering out of its own memory. So *after* each read, and each refusal, the owner
checks a lease of 600 ms, which it counts as 540 from before it asked. A takeover waits out whatever the fenced replicas
say is left. Only the rates of monotonic clocks matter.

- **Not etcd's leases.** In a trial with 1,000 healthy leases of 2 to 10 s, stopping the etcd leader for 10 s lost 991
  or more. With deadlines and rotating endpoints it still lost 484, in 10 of 14 runs: the old leader revoked them when
  it woke. They would also put etcd on the path of every range's reads. The replicas of a range's own log grant its
  lease, so settled ranges serve while the coordinators fail over.
- **From all three replicas**, because a takeover may reach only one, and that one must know of the lease. A lease from
  any two would ride out a slow replica, but every takeover would then have to reach two.
- **On demand.** A read that finds less than half of the lease left renews it in the background, and one that finds none
  waits for a round trip. An idle range sends nothing.
- **The manager is the fallback.** With two racks up there are no three replicas to ask. The owner then asks the stream
  manager to `Confirm` its epoch, for each batch of reads. That is slower and grants no lease, but reads go on.

## A timed lease against a check for every read

The other guard needs no clock: after reading, ask the three replicas whether they have been fenced. Commit `3defe3e` has it
(`STRAKE_READ_GUARD=check`). Merely distrusting the lease would have sent three messages for each range, so it is batched
as appends are: the waiting reads of all a server's ranges share one small message to each node of the crew. Takeovers
wait for nothing. It passed the simulation's scenarios and 20 seeds.

The machine was shared and very busy (load average 75 to 240 on 32 cores), so both ran **at the same time**, as clusters of
five storage nodes, for 10 s, with every answer checked. Compare along a row only. The figures are server CPU a request in
µs / median row read in ms. Where medians pass 15 ms the machine was overloaded; two more such runs were abandoned.

| | lease | check |
| --- | --- | --- |
| `rows`, 90% gets, 5,000/s | 188 / 1.73 | 232 / 4.6 |
| `rows`, 90% gets, 5,000/s | 191 / 2.5 | 227 / 6.0 |
| `rows`, 90% gets, 5,000/s | 181 / 2.6 | 201 / 5.5 |
| `depots`, 5,000/s | 418 / 1.31 | 438 / 2.8 |
| `depots`, 5,000/s | 313 / 2.6 | 335 / 5.1 |
| `depots`, 5,000/s | 266 / 6.3 | 277 / 12.0 |
| `depots`, 5,000/s | 210 / 23 | 232 / 29 |
| `depots`, 5,000/s | 268 / 40 | 246 / 78 |
| `depots`, 5,000/s | 208 / 113 | 216 / 197 |
| `depots`, 10,000/s | 172 / 18.4 | 191 / 25 |
| `depots`, 10,000/s | 174 / 19.5 | 185 / 37 |
| `depots`, 10,000/s | 174 / 22 | 175 / 74 |

The check about doubles a read's median (it adds half, in the quieter runs below), since the read now waits for the
slower of two more nodes. It costs 11 to 23% more CPU when most requests are reads, and twice the packets (3.6 to 3.9 a
request against 1.9 to 2.0). On `depots` the median cost was 5%.

What it should buy is a quicker failover. We killed or stopped the busiest server of each cluster at the same moment, under
`depots` at 3,000/s with attempts limited to 200 ms (load average 60 to 100). No request failed.

| three runs each | lease | check |
| --- | --- | --- |
| killed: longest wait of a small request, ms | 754, 901, 852 | 516, 868, 901 |
| stopped: the same | 2,359, 2,884, 2,490 | 2,228, 2,294, 2,556 |
| median row read in the runs with a kill, ms | 0.64, 0.66, 0.78 | 1.01, 0.93, 1.09 |

The check was ahead in four runs of six, and by 150 ms on average, which is about as much as the runs differ among
themselves. The lease mostly runs out while the manager is still making sure: it is over long before a stalled server is
given up, and has at most a fraction left when a killed one is. The whole 600 ms is paid only when a range is taken from an
owner that is still reading, which we did not time. A planned move pays nothing, since the owner gives its lease up.

The lease was kept at first. Every read would pay for the check, to save part of a second in a rare event. The price was an assumption:
over 600 ms, an owner's monotonic clock must not run a tenth slower than a replica's, or stand still. A paused virtual machine
[breaks that](bugs/suspended-owner.md), so the check has replaced it, range by range and not batched across them.

## Two things that follow

**An owner seals its own extents without asking the replicas.** When it leaves one, it knows how much all three
acknowledged, and it sends everything after that again to the next. So it drops its lease, moves to a spare, and tells
the manager the length later. Nothing waits for the replica that has just failed. The lease must go first, because a
takeover waits only for those of open extents.

**A doubtful tail is secured by a checkpoint.** A takeover's seal may include records that were never acknowledged and
have one copy. The new owner is about to show them, so it first flushes what it replayed to a table, and commits that in
one transaction. Appending the tail to the new log would be quicker, and was rejected on paper, not built. If the owner
crashes midway and the tail's only copy is then lost, the next owner sees only part of it and numbers its own records
from there. Two different records could then share a sequence number, unless the second append were atomic. A checkpoint
already is.

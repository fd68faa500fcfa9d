# Who sends an append to the replicas

Every write waits for three syncs in three racks, so the path of an append is most of a write's latency. Windows Azure
Storage sends it to a *primary* replica, which picks the offset and forwards it to the other two. Our extents have one
writer for life, who knows the offsets already. So the writer can send to all three itself, and it does.

## One log for each range, one round for each server

Each range has a log of its own. A move, a split or a failover then concerns that range's extents alone: no shared log
has to be divided, and no idle range keeps another's records alive.

Left at that, a server with fifty ranges would make fifty small writes to fifty trios of nodes. So all the logs of a
server ask for the same *crew*, which is its own node and two others, and they leave together in one *round*. A round is
one system call to each of the two, and each node's journal syncs it at once, however many ranges took part. The next
round gathers meanwhile, for at most a millisecond ([now two](memory-stalls.md#what-did-not-help)). Spare extents go to a relief crew that shares only the writer's node
with the first. One log for each server was not built.

Crews were at first drawn at random and kept for good, so that of ten nodes one journalled 35 MB/s and another 10. A writer without
a crew is now offered its neighbours in a ring that visits each rack in turn, after which they took 15 to 21.

## Fan-out against a primary

Commit `3defe3e` has the primary (`STRAKE_REPLICATION=primary`), for logs, tables and blobs. It forwards before it writes,
so the three syncs overlap, and it shares its buffer with the forwarding. The primary is the writer's own node if that is
a replica, which makes the first hop a function call. That is the best case, but not the paper's, so
`STRAKE_PLACEMENT=away` keeps a writer's extents off its own node, under either design.

The machine was shared and very busy (load average 100 to 210 on 32 cores), so the four ran **at the same time**, as
four clusters of five storage nodes, for 10 s, with every answer checked. Compare along a row only. Here are all the runs,
as server CPU a request in µs / median write in ms. Where medians pass 50 ms the machine was overloaded.

| | fan-out | primary on the writer's node | fan-out, away | primary, away |
| --- | --- | --- | --- | --- |
| `depots`, 5,000/s | 589 / 3.3 | 598 / 3.3 | 591 / 3.9 | 608 / 4.0 |
| `depots`, 5,000/s | 265 / 12.0 | 264 / 12.5 | 269 / 13.8 | 267 / 15.4 |
| `depots`, 5,000/s | 261 / 13.3 | 264 / 11.5 | 267 / 13.6 | 262 / 15.1 |
| `depots`, 5,000/s | 283 / 13.3 | 263 / 15.6 | 268 / 15.9 | 270 / 16.9 |
| `depots`, 5,000/s | 292 / 17.4 | 296 / 17.9 | 291 / 21 | 291 / 23 |
| `depots`, 5,000/s | 214 / 63 | 221 / 63 | 215 / 94 | 214 / 98 |
| `depots`, 10,000/s | 201 / 12.8 | 197 / 15.4 | 195 / 16.9 | 192 / 22 |
| `depots`, 10,000/s | 167 / 197 | 150 / 123 | 161 / 135 | 159 / 193 |
| `depots`, 10,000/s | 155 / 1,671 | 164 / 2,163 | 149 / 1,999 | 145 / 1,999 |
| puts of 256 KiB, 60/s | 8,283 / 5.6 | 8,117 / 5.6 | 8,800 / 5.6 | 8,933 / 5.8 |
| puts of 256 KiB, 60/s | 8,050 / 6.9 | 7,933 / 6.0 | 8,633 / 7.0 | 8,600 / 7.3 |
| puts of 256 KiB, 60/s | 6,917 / 7.8 | 6,867 / 7.8 | 7,383 / 7.8 | 7,433 / 8.2 |
| sent between nodes for each such put | 736 to 738 kB | 736 to 739 kB | 850 to 867 kB | 887 to 918 kB |

- **On the writer's node, a primary is fan-out by another name.** No difference shows above the noise.
- **Away from it, the extra hop shows.** The primary's median write was longer in eleven of the twelve runs, and equal
  in the other. On the quietest run of `depots` that was 0.13 ms, over loopback. CPU was within 3%.
- **Keeping a replica at home matters more than either.** It saves one copy of every byte, and lets the owner read
  locally. The quietest run sent 7.1 kB a request between nodes against 9.8, and read a row in 0.64 ms against 0.93.
  "Away" is only a wish, and five nodes leave little choice: its puts sent about 3.4 copies where we expected 3.8, so
  this understates the gap.

A primary's real merit is that a writer which holds no replica sends one copy instead of three. That would count if
partition servers were machines apart, and short of bandwidth. Loopback cannot show it, and it is not our usual layout.

## What a primary costs when things fail

The writer hears only the primary, so the primary must judge the others, and our first version got that wrong twice. The
simulation found both. It hid a replica that always lagged, so the log never left it. And having one answer to give, it
could report a late replica only by failing the append, so that a slow node with no substitute stopped writes for 10 s.
With lags passed back and a patience that doubles, the scenarios and 20 seeds passed. (The puts and three of the
`depots` runs came before that fix.) The scenarios were written for a replica at home, and some fail with `away` under
either design; we did not pursue that.

A silent primary remains the hard case, since the writer cannot tell which of three nodes to leave. With fan-out it sees
each answer, and can start on a spare while the slow append is still in flight.

Fan-out stays: it is no slower, and it does without 140 lines and a second judge of who is late.

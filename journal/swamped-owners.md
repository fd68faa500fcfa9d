# Telling an overloaded owner from a sick one

**Decision.** An owner that its callers find slow or silent, and that still sends heartbeats, loses its ranges only if some server has carried about as much load and stayed well.
Otherwise it is overloaded: it keeps them, and the balancer takes that load for a server's limit. And the flush before a handover throttles the range's writes, so that it ends.
This replaces the patience for a surging range that [the run on 200 machines](two-hundred-machines.md) led to.

## Reproducing it

Thirty nodes with TLS on one machine, each in a network namespace with its link held to 50 or 200 Mbit/s by `tc`, or in a control group with a quarter of a processor. The data was in memory.
A bulk import into a fresh range then failed at the first try, in four ways. Only the first had been suspected.

1. **A full link delays probes,** and nothing excuses that, since the node has processors to spare. It was judged to limp after 1.3 s, and the next owner was after 1.5 s.
2. **The flush before the split never ended.** It shared the link with the writes, so each round left as much as it had flushed. The split was given up after 20 s. This alone kept a range whole, with no failover at all.
3. **The log grew meanwhile,** until a next owner could not replay it in its 5 s, nor the one after in its 10.
4. **The balancer thought the cluster quiet.** Twenty batches a second cost a hundredth of a processor, and it knew of no other limit.

## What we considered

| option | |
| --- | --- |
| split at the failover, without the owner | Every part would replay the whole log, from the same three narrow links. It would also change how tails are shared. Not built. |
| a window for each route | It would keep the link's queue short, which is the root of it. But 600 routers with a window of one batch each still fill a link, so the owner would have to hand out the credit. Not built. |
| compare a busy owner only with busy nodes, by their traffic | The judge's own tests are a megabyte a second, and a node with a quarter of a processor is swamped by less. We kept the idea, and moved it to the partition manager, which knows each server's load. |
| **a load must be proven** | **Chosen.** A failover helps only if another server would do better. |

A load is proven once a server has carried it for 1.5 s with no complaint against it. A server in trouble vouches only for itself, so a load that is too much for all is not passed round.
The judge is unchanged: it still calls such a node limping, and logs and reads rightly avoid it. Only what is done to its ranges differs. A process that refuses connections is never excused, nor a silence of over 5 s.

## Wrong guesses

- **Skipping the flush for an overloaded owner,** and giving its release as long as it took. A split then came in 5 s, but later changes on a server with other busy ranges stopped theirs for 8 s or more. Writes are throttled instead: during each flush
  a range takes in a third of what it is flushing, and 64 KiB/s. Reads go on. Since 78cb778 that begins only after 2 s; the runs below were made before it.
- **A trickle of 256 KiB/s** was a quarter of the link, once logged and flushed three times each, and the split took 19 s in simulation.
- **A throttled range looked cold,** so its parts were given tiny weights and split again into dozens. The manager now ignores a fall in load during a change.
- **Probes can stay quick on a full link,** if the switch is fair. The load then counted as proven. An owner now also says that it is swamped when a write has not been durable for a whole heartbeat.
- **The greatest overload is a poor limit,** since it includes what was shed. With a quarter of a processor each, the load then took 13 s to spread. It is the least.
- **Skipping the flush only for small ranges** of an overloaded owner changed nothing that we could see, in two runs against two.
- **Spreading is no cure on one machine.** With 60 nodes that filled one, the limit spread the load over 33 owners, which made each request dearer, and busy owners were failed over in three runs of five.
  The limit now applies only if most servers are on other machines and have processors to spare, and while most have none, no busy owner loses its ranges for limping. Held to 18 cores,
  60 nodes then stayed on 10 to 15 owners in five runs. **But in two of the three whose logs we kept, one owner was still failed over.** Those cores may have been just short of the 90% at which a node counts as having none to spare.

## Before and after

One run each, side by side. `depots` has 100 depots, and one draws 40% from 5 s on.

| | 7b770ee | fa5fe95 |
| --- | --- | --- |
| 50 Mbit/s: 100,000 rows of 1 KiB are imported by 128 clients | not in 75 s; never split | in 35 s; 23 splits, no failover |
| 200 Mbit/s: `depots` at 7,000/s, straight after its import | never split, and never caught up | 35 splits and 3 failovers; caught up after 12 s, and then a p99 of 24 ms |
| a quarter of a processor: the same at 8,000/s, which is about all that they carry | 8 failovers; caught up after 7 s | none, but **caught up only after 15 s**, through 54 splits and 70 moves |

Two earlier builds of this design held that last rate in every second, with no failover and with one. At 7,000/s, after 9 s of warm-up, the surge raised the p99 from about 30 ms to 84 and 139 in two runs, and
it was about 40 a second later.

`TestARangeThatSwampsItsOwnerIsSplitAndNotPassedRound` has narrow links in virtual time. Without these changes its import has 3 failovers and a gap of 17 s. With them it has none, and a gap of 1 to 2 s.

Owners that really limp are relieved as before. At 10,000 requests/s, one run each, the p99 from 3 s on was 1.57 times what it had been for one that ran half of the time, 1.12 with a delay, 1.15 with loss and 1.35 with a narrow link.

## Where the parts go

That test of small writes failed about 1 run in 80. The first split is planned before the overload is known, for three servers, and ends 7 s later. Each of the three was then overloaded in turn, and throttled its ranges for seconds to split them again.
The parts of such a split are now placed when it is committed. The figures are how many links' worth the cluster carries from 15 to 20 s; the test wants 0.5.

| placed | runs | least | median |
| --- | --- | --- | --- |
| as planned | 16 | 0.7 | 1.7 |
| again, by the limit that is known by then | 16 | 0.8 | 2.6 |
| likewise, and none on the overloaded owner | 24 | 0.6 | 1.6 |
| **likewise, as if the range drew ten servers' shares** | 24 | 1.9 | 3.3 |

We first blamed the parts that stayed with the owner. But what an overloaded range is seen to draw is only what its owner could take, so it says nothing of how many servers are needed. This has run only in virtual time.

## Not solved

- **A narrow link is used badly.** Nothing bounds the bytes in flight by what the link carries, so its queue is seconds long, appends are hedged and tables are begun again. The import above made about 3 MB/s, where
  one link would carry 2. Offered 20,000/s at 200 Mbit/s, the cluster split its ranges 47 times and never caught up.
- A server that is slow at much the same load as its well peers still loses its ranges, even if all are near their limit.
- A server that is sick from the start, and is given one key with more load than any other server has, keeps it.
- None of this has been run on hundreds of machines.

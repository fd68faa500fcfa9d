# Stamps and the deadline clock

One part of this [has been reversed](bugs/overdue-write.md): every write now waits for the replicas' clocks.

**The router confirms a read by asking the log's replicas for their stamps beside it. Deadlines go by a clock that every frame carries, and a write waits for the replicas' clocks only if another
write to its partition key is in progress.** [The manual](../docs/design/requests.md#stamps) describes both. They replace the replicas' leases, the takeover's wait and its replay in two stages, witnesses, and four detectors of pauses.

## The problem

Two fixes, [suspended-owner](bugs/suspended-owner.md) and [suspended-write](bugs/suspended-write.md), each added a round trip: the owner asked its replicas after every read, and before every write.
A read took twice as long, a write a third longer, and the mix a quarter more processor time. Even so, suspended-write had several tests that were expected to fail, since each detector only narrowed a window.

Without clocks, a read must hear, after its invocation, from a machine that any takeover would have to fence. If a takeover is to survive any two failures, that is three machines.
So the messages cannot go, but the wait can. And a late write does harm only behind a later request, whose own messages can bring the time.

## Options

A prototype sent and awaited each design's messages, and compared nothing. It served `depots` with 200 depots at 300 requests/s, on five nodes with their data in memory and 10 ms added to each round trip between them. These are the medians of two runs:

| | row read, ms | row write, ms |
| --- | --- | --- |
| 38e9842 | 24.6, 25.1 | 36.9, 38.9 |
| stamps that the owner asks for | 23.6, 24.1 | 24.1, 24.1 |
| **stamps that the router asks for** | 12.8, 13.3 | 24.6, 25.1 |
| no checks at all | 12.0, 12.0 | 24.1, 24.1 |

With no delay it took 8 to 12% less processor time than 38e9842, and 5 to 7% more than no checks. Up to 7% of writes waited.

Rejected on paper, or by the models:

- **The owner confirms during the read, or by its appends.** A cached read takes microseconds, so the round trip remains. At 250 requests/s a server there is seldom an append to ride on.
- **Confirm with two replicas, and fence two.** That saves a call, but losing an owner and one neighbour would close ranges that fail over today.
- **A lease, checked by the front-end's clock too.** Both machines may be paused.
- **The front-end's clock as the only witness of a write.** It fails when the front-end was paused with the owner.
- **Replicas that refuse overdue appends.** A refusal decides nothing: a takeover may replay the record from the one replica that took it.
- **One call for stamps in flight to each node,** as witnesses had. A read would wait for the call ahead of its own, which is half a round trip on average. Reads share a call only until it is written to the socket.

## What was built, and what it gave

Clusters of 38e9842 and of this design ran side by side on a busy machine, with the same workload as above, five nodes of two processors, and 12 s for each run. The new build had the other changes of format 7 too.

| requests/s | row read, median ms | row write, median ms | servers' processor time, µs a request | less by |
| --- | --- | --- | --- | --- |
| 300, with 10 ms added | 24.1 → 12.8, 24.6 → 13.1 | 35.8 → 24.1, 36.9 → 24.6 | 5,144 → 4,543, 4,811 → 4,311 | 12%, 10% |
| 1,250 | 1.4 → 1.1, 2.6 → 1.8, 1.7 → 1.2 | 1.8 → 1.4, 3.3 → 2.4, 2.0 → 1.6 | 2,198 → 1,759, 1,620 → 1,495, 2,047 → 1,654 | 20%, 8%, 19% |
| 10,000 | 2.2 → 1.5, 2.3 → 1.6, 4.7 → 4.7 | 3.4 → 2.4, 3.6 → 2.5, 7.4 → 6.3 | 647 → 572, 561 → 508, 471 → 417 | 12%, 10%, 11% |

No request failed or was answered wrongly. The p99 was lower in seven pairs of the eight; in the second at 10,000 requests/s it was 38 ms against 27. The machine's load average was 33 to 57, so the tails say little.
Owners confirmed 140 to 560 reads themselves in six runs, 3,900 of 164,000 commands in that second pair, and 24,000 in the third, whose p99 was 200 ms for both builds. So when processors are short and stamps come late, reads go back to the old way.
The gains of stamps and of lone writes were not measured apart, other than by the rows of reads and of writes.

## Choices that the design left open

- **The wall clock moves nothing.** The old detectors took its every step forward for a pause, which cost only that machine. A deadline clock spreads, so one wall clock that flapped would have cost the whole cluster its writes.
  A step now only prompts a reading of `CLOCK_BOOTTIME`, which spares each request that system call. The price is that a pause of every machine goes unseen even if their wall clocks are then corrected.
- **Deadlines are still readings of the owner's clock.** With the sender's own, a write that lay on a cut link would look prompt to an owner whose clock was behind, and had only just been brought forward by that very frame.
- **Clocks meet before finalize,** in the body of a ping, which 38e9842 ignores. Otherwise each clock would jump at finalize by the difference in uptimes, and a pause just then could hide behind that jump.
- **A clock jumps only if it is 10 ms behind.** Otherwise the slower of two clocks would take a lock at nearly every frame.
- **The margin grows with the replicas' round trip,** and the router adds it. Had the owner taken it off each deadline, one slow replica could have used up an attempt's whole life of a second.
- **A process's first jump does not count against requests that come after it.** A front-end refuses writes for a second after a long jump, and would have done so after every restart.
- **A clock that keeps jumping is ejected, and not its node.** Others cannot tell "one clock jumped" from "all the rest were paused", but the node itself can, since it overslept. Removing the node from service would not have stopped its heartbeats from
  moving the cluster's clock, and with three racks it would have stopped all writes. With a jump of 8 s every second, the cluster follows three, and one more ten minutes after the last.
- **The reply has the sum of the stamps,** and follows the answer, so that a long one is not copied.
- **When the owner confirms a read itself, it does so before the read runs.** The first plan compared the clock's jumps after it, but a confirmation that comes late hides as much of a pause.

## What went wrong

- **An inventory had to draw a stamp.** After a forced recovery the manager fences only the replicas that a node lists as writable, and counts the node as fenced. A replica that had stopped by itself would have left its stamp standing.
  This was found by reading, as a case of the model's flaw "a fence of a replica that had already stopped draws no stamp".
- **A router that was cut off from a replica ran reads twice,** once each time that it tried the node again. In the simulation a read of 0.3 s behind another took 0.9 s. A node must now answer a probe before a read relies on it.
- **An ejected clock was blind to pauses.** Its own jumps had put it ahead, so no other reading ever passed it. With only the owner paused, for a minute, an overdue write overwrote a later one.
  It also sent zero, so a paused front-end learnt nothing from it. It now adds its lead to what it hears, and passes on the greatest reading that it has heard.
  Summing its oversleeps would not give that lead, since a jump cuts a sleep short by up to a second. A jump and a pause with no message between them still cancel.
- **A paused owner set the time back at front-ends that had run.** They take the time with the accounts, and the accounts' owner answered from before its pause until its next heartbeat, or for as long as there was no leader.
  An expired signature then worked again. The owner now reports its jump as an uncertainty. Adding it to the time would have let one wild clock turn valid signatures into 403s.
- **Commands read by stamps, but heard no clocks.** `strake account` and `strake backup` have routers, and replies to them carry no clock. So their reads could overtake an overdue write at a paused owner. The owner now confirms those.
- Two tests of the stream manager had passed only because a takeover waited 0.6 s for a restarted node's leases.

## The models

`test/model/confirm` has one each for stamps, deadlines and revocation. None has a wrong run, and each finds every flaw that was planted in it: 10, 12 and 10.

| model | worlds | states |
| --- | --- | --- |
| stamps | 1 | 4,128,223 |
| deadlines | 96 | 183,655,631 |
| revocation | 1 | 6,336 |

The model of deadlines was also run once with a lagging clock and both front-ends on machines of their own. Those four worlds have 20 to 39 million states each, and were left out for their size.

The model also shows that a lone write does not keep its order with writes to other partition keys, which is why [every write now waits](bugs/overdue-write.md). One planted flaw, a merge that keeps only its left part's minimum version,
could not be found and was dropped: a change goes from left to right, and raises whatever range holds its next key.

The models leave out a clock that jumps ahead, the change-over at finalize, and a signature's expiry. Tests in virtual time cover those.

## Attempts to break it

The code was compared with the model of deadlines, and with the rules for stamps. The three faults above that concern an ejected clock, a paused owner's time and commands lay outside the models. These held:

- By reading: every seal that the manager makes follows a fence or is the writer's own, and a fence draws a stamp in each disk's lock even for a replica that is missing. A read checks that its range still serves before its snapshot,
  which covers moves, splits and merges. A forced seal that reaches no replica draws no stamp, but needs all three nodes to have been removed and shut out.
- `strake chaos` with pauses, cuts, kills, slow links and reshaping, on five nodes with two disks each and a busy machine: 111,000 attempts in 150 s, among 189 moves, splits and merges. Every check passed, and the longest gap was 2.8 s.
- 100 new seeds of the simulation.

No real process was paused with its monotonic clock. Only the tests in virtual time do that.
By reading, a monotonic clock that jumps by over 73 years is neither followed nor ejected. Until its process restarts, it misses its own pauses, and reads that ask for its stamp run twice.

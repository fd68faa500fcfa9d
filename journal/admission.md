# One admission controller

All work waits in one hierarchical fair queue, and a process lets in a few milliseconds of it at a time. What has waited 20 ms
behind a backlog that will not shrink is refused, and the refusals are paced. This replaces the mechanisms of [throttling](throttling.md),
[neighbours](neighbours.md) and [overload at scale](overload-at-scale.md), whose last commit is 770cd13. [The architecture](../docs/design/flow-control.md) has the picture.
The shedding that this entry describes [has since been removed](the-door.md).

## The problem

A dozen mechanisms each answered one benchmark, and fairness between accounts was written six times. They still let the backlog into Go's run queue and
the sockets. Under a crowd, a request that was *served* took 0.4 to 0.8 s at the median, and on a small budget of memory the front-ends also closed and accepted
connections without end.

## How to know that a processor is free

CockroachDB hands out slots, and tunes their number by how many goroutines are runnable. Our commands block on latches, disks and peers, and the old door
had shown what then goes wrong: one stalled range holds the slots. We wanted admitted work to hold nothing.

A goroutine that yields goes behind all that is ready to run. So if two yields in a row return at once, that processor had nothing else to do. The controller's
goroutine does just that, and then issues a *round* of credit. Nothing is measured or tuned, it needs no internals of the runtime, and it works in virtual time.
While credit is left and nobody waits, a request pays one atomic addition. We did not build slots.

## What we tried

`make bench ONLY=overload` has three nodes of one processor, and a crowd that keeps its connections and retries after 100 ms. A limit on descriptors held the crowd to
12,000 or 14,000 clients, not 24,000. These rows are single runs on an 8-core virtual machine, **on which one binary's best ranged from 16,600 to 23,400/s**, so only large steps mean anything.

| step | best | completed at twice that | served: p50, p99 |
| --- | --- | --- | --- |
| rounds of 1 ms; a request is admitted at the router, by its key; refusals wait about 0.7 s | 15,500/s | 59% | 58, 319 ms |
| rounds of 3 ms | 19,500 | 45% | 90, 483 |
| rounds of 5 ms; admitted before its signature is checked; refusals wait about 1.7 s | 18,300, 17,700 | 84%, 73% | 78, 451; 88, 385 |
| commands may borrow from the next round; the target wait is 20 ms, not 40 | 16,500 | 89% | 49, 434 |
| the same with rounds of 2.5 ms | 21,000 | 71% | 35, 229 |

- **We guessed that a refusal would cost 15 µs.** Admitted at the router, it cost about 50, against 130 for an answer: a cold connection, two system calls, a signature and a parse.
  A request now waits as soon as its head is read, if its connection has carried that account's signature before. Its flow is then only what its path says, so
  a hot key's inserts are told apart at the owner alone.
- **Small rounds cost throughput**, since each pays for a write to every peer and a round of the log. That is what convoys had been for. A round is now long unless one flow
  fills it, and the batching follows from the transport's own.
- **Shedding before serving refused innocent callers.** After one long round everything is old. The fairness test found this in its second run. A round is now served first.
- **A flush got one slice for each round**, about 3% of an overloaded processor whatever its weight, because it has only one slice waiting at a time. We found that by reading.
  The cluster's own tasks may now run on, up to their share.
- **A backlog of 256 was too short to call an overload.** 512 clients of one key met with up to 1,501 refusals. It is 1,024, which costs a slower start to the shedding.
- **Exact accounts cost a lock and two maps a request**, at each end. A pool now lends a sixteenth of itself by one atomic addition, and keeps accounts only beyond that.

The most that one flow may take of a round trades a hot key's rate for its neighbours' waits. On five nodes of one processor, with the key offered twice its best, two runs each:

| | the key completed | its neighbours' median | their p99 in the median second |
| --- | --- | --- | --- |
| the old gate, line and convoys | 17,100, 19,800/s | 2.9, 3.4 ms | 15, 16 ms |
| 1 ms | 23,400, 21,200 | 3.1, 3.5 | 13, 17 |
| 0.25 ms | 17,800, 17,700 | 2.2, 2.2 | 8, 8 |
| 0.1 ms, at which a few neighbours were refused too | 14,100, 17,400 | 2.4, 1.9 | 12, 7 |

We took 0.5 ms. Alone, the neighbours' p99 is 2 ms, so **1.25 times that is far off at any setting.** An owner that is kept busy delays every hop through it, and
most logs of five nodes have a replica there. Only leaving it partly idle would cure that.

## Against 711b7a7

Three runs of each in turn, on the same kind of machine, with 3 GiB a node, the data in memory, and a crowd of 12,000 for 30 s. The new side has all of the day's other changes too.

| | 711b7a7 | now | target |
| --- | --- | --- | --- |
| the best, before twice that | 25,900, 27,000, 24,300/s | 17,700, 26,900, 23,400 | |
| completed at twice the best | 82, 61, 55% | 94, 54, 77% | 90%: **missed** |
| served: median | 369, 672, 500 ms | 58, 65, 54 | |
| served: p99 | 1,573, 1,933, 2,032 ms | 557, 303, 279 | 100: **missed** |
| p99 at half the best, from 2 s after, over what it was before | 100, 61, 60 | 0.9, 1.9, 0.9 | 1.25: **two runs of three** |
| the best, before five times that | 29,300, 28,800, 27,600/s | 24,200, 22,700, 24,200 | |
| completed at five times the best | 76, 68, 70% | 88, 83, 89% | 90%: **missed** |
| served: median | 377, 541, 426 ms | 47, 52, 46 | |
| served: p99 | 1,638, 1,737, 1,737 ms | 229, 279, 197 | 100: **missed** |
| p99 afterwards, as above | over 2, 1.1, 1.3 | 2.5, 2.2, 2.5 | 1.25: **missed** |

So a request that is served waits a tenth as long, but **no more are served**: the higher shares are of a lower best. An earlier run of each at twice the best gave 67% against
the old code's 84%. A refusal now takes 1.6 to 1.8 s at the median, and 2.1 s at most, where it took 0.4 s if it came at all. The p99 is 80 to 130 ms in most seconds. The run's is set by the first,
in which thousands of connections are accepted and shedding has yet to begin. The 6,700 refusals a second cost about a tenth of the processors by our estimate, and twice
the crowd would double that. Holding them longer would meet the share, and would not be "soon".

Two more loads, on three nodes of two processors and on five of one, again three runs each:

| | 711b7a7 | now | target |
| --- | --- | --- | --- |
| 400 clients put blobs of 4 MiB: completed | 72, 81, 90/s | 66, 73, 91 | |
| the longest that one took, with its retries | 14, 14, 20 s | 26, 16, 20 | none starves |
| rows beside them: p50 and p99 | 46 and 188, 38 and 168, 32 and 221 ms | 6 and 51, 7 and 31, 5 and 22 | 10 to 15: **missed** |
| a key is offered twice its best: its neighbours' p99, alone and beside it | 6.0 and 26, 1.8 and 11, 1.7 and 12 ms | 1.7 and 11, 1.8 and 10, 1.8 and 8 | 1.25 times: **missed** |

The disks' scheduler has its share in the rows' gain. A hot blob prefix was not timed.

## The ordinary peak

On a quiet 32-core machine, 770cd13 against the same commit with the controller, before pools lent. `depots` with documents of 4 KiB, three runs each; the old code's first was disturbed by its host, and is left out.

| | before | with the controller |
| --- | --- | --- |
| three nodes, closed loop | 155,600, 148,200/s at 114, 119 µs | 136,300, 148,800, 146,000 at 129, 124, 126 |
| at 150,000/s: p99 | 7.9, 12.8 ms | 12.8, 8.7, 13.8 |
| offered 200,000/s | 174,500, 171,500/s | 164,600, 164,100, 163,800 |
| ten nodes, closed loop | 111,300, 114,600/s | 108,600, 112,500, 107,500 |
| at 110,000/s: p99 | 16.4, 15.6 ms | 17.9, 27.1, 23.6 |

**That is about 4% slower,** which is why pools now lend. Neither side carries 200,000/s there. In a saturated closed loop the p99 is also longer than it was, since a busy key's requests
take turns with everybody else's.

The 32-core machine later ran four clusters at once, each of three nodes of one processor with 512 clients, six times, moving them round its cores. The means:

| | requests/s (least and most) | p99, ms |
| --- | --- | --- |
| 711b7a7 | 21,800 (19,000 to 27,200) | 59 |
| now | 20,300 (18,100 to 22,400) | 75 |
| now, with rounds of 20 ms | 19,600 (17,300 to 21,900) | 66 |
| now, with so much credit that nothing ever waits | 20,400 (16,800 to 22,300) | 63 |

So waiting in the queue costs such a node no throughput that we can see, and longer rounds gain none. The 7% against 711b7a7 lies elsewhere in the day's changes, perhaps in the pools or the
reservations, and we have not found where.

## A backlog after a failover: tried, and not kept

At 100,000 requests/s, [some failovers](health.md#at-100000-requestss) are followed by refusals, and their gap is then 2 to 4 s. **This attempt did not mend that;** [a later one](#refusals-as-work-and-what-else-was-tried-on-a-quiet-machine) is in the code.

Virtual time shows one way in which it comes about. A backlog that arrives whole is seen to shrink, and is not shed. But clients that have fallen behind keep all their
connections busy until they have caught up, so the queue that shrinks is their own, and the node's stands still. Once shedding starts, the held refusals tie up those
connections, and what comes back comes in lumps and is refused again.

We tried two changes together (3dde84c). A refusal was held for at most 100 ms plus twice what the crowd had lasted. And shedding began only if the backlog grew by half of what was
served in two intervals running, or had stood for 5 s, or for less in proportion if it was over 200 ms of work. In virtual time, a node that serves 10,000 requests/s was offered 7,000, and a backlog:

| backlog | connections | longest wait now (refusals) | with both changes |
| --- | --- | --- | --- |
| 0.5 s, at once | 1,500 | 1,750 ms (2,510) | 500 ms (0) |
| 1 s, at once | 3,000 | 4,375 (7,040) | 1,000 (0) |
| 1 s, at once | no limit | 1,000 (0) | 1,000 (0) |
| 0.5 s, over 0.6 s | no limit | 2,341 (3,281) | 2,563 (8,573) |
| 1 s, over 0.6 s | no limit | 4,022 (10,750) | 2,836 (27,131) |

**The shorter hold does little by itself.** Where shedding still began, it made two to three times the refusals, and the longest wait stayed above 2.5 s. A hold that grew half as fast sent a crowd too many refusals.

On a machine of 32 cores we then ran `owner-stalls` with `-depots 3000 -warmup 7s -fault-duration 6s`, five times each in turn:

| | gap in ms | retries | seconds that the processors waited for their host |
| --- | --- | --- | --- |
| 6a08290 | 6,685, 918, 590, 606, 803 | 44,994, and then none | 18, 2, 19, 2, 2 |
| with both changes | 1,016, 1,147, 918, 573, 1,114 | none | 4, 13, 27, 5, 23 |

The first run was overloaded before its fault, with a gap of 5,636 ms. In the other four the old code refused nothing, so there was nothing to mend, and **no gain was seen**.
The changes would also let a sudden crowd wait for a second or more before any is shed, and we did not time `overload` with them. So they were left out. The next attempt needs a load under which
the old code sheds reliably after a failover, and `overload` beside it. [A later entry](after-a-failover.md) found what had set the shedding off.

## Refusals as work, and what else was tried on a quiet machine

**A refusal is now the controller's lowest class of work, and a backlog is borne for 2 s unless it means a wait of 250 ms** (b9df6d7). Refusals had had a queue and a pace of their own, which went on holding them for 2 s
after a burst was over. Now they get an eighth of what requests do while the processors are short, and all go out once one is idle. In virtual time, clients that catch up on 200 ms of backlog meet no refusal.

Each row is one run of `overload` for 8 s, with four clusters at once on 32 cores and the data in memory. One binary's best ranged from 20,000 to 26,000/s.

| | completed at twice the best | served: p50 | p99 in the first second, and the median of the others |
| --- | --- | --- | --- |
| before | 93% | 46 ms | 770, 88 ms |
| **refusals as work** | 101% | 44 | 524, 88 |
| and refused after 10 ms, not 20 | 86% | 41 | 516, 88 |
| after 5 ms | 84% | 31 | 557, 72 |
| after 5 ms, with rounds half as long | 78% | 19 | 500, 40 |
| after 10 ms, and shedding begins after 50 ms | 88% | 38 | 541, 76 |
| after 10 ms, with adaptive LIFO: the newest goes first once the oldest has waited 40 ms (e5a4948) | 88% | 39 | 524, 81 |

**No order of service changes the first second,** and that second sets the p99 of a whole run. In it each node accepts 4,000 connections, which happens before any queue of ours. Refusing a new connection's first request
for the time that it spent in the kernel would meet the target. It would also refuse innocent accounts, and make every such client wait longer, so we did not. Shorter waits after that are bought with throughput, and we kept the throughput.

A profile of the flood beside one of the closed loop put the crowd's cost at about a tenth of the processors: reading and answering what is refused, the queue, and regrowing stacks and heap. No one part is over 2.5%.

**TLS handshakes** now wait in the same queue, as bulk work. Charged at their true cost, one fitted in each round. With 360 nodes of a fifteenth of a core, new owners then dropped most of their callers' handshakes, their own logs could reach
no new replica, and one gap was 13.6 s. With five in a round the gap was [2.6 s](scale-runs.md#600-nodes-with-far-too-few-processors).

**The limit on the blobs that an owner relays stays.** We let it relay whenever the controller had credit (e5a4948), which needs no constant. But it then relays until it is saturated. In one run each of `surge-blobs`,
the prefix's p99 was 9 to 18 ms for five seconds and then 5 to 7, against 24 for one second and then 4 to 6.

## What a saturated small node pays

Three nodes of one processor, in a closed loop of 512 clients, did 23,500 and 24,000 requests/s at 711b7a7, and 20,400 and 21,300 at 7ac5fb4. Settings were then switched every 3 s within one run, twice each:

| | thousands a second | p99, ms |
| --- | --- | --- |
| as it is | 21 | 64 |
| everything is admitted at once | 23 | 48 |
| a round never ends early | 22 | 59 |
| and rounds are three times as long | 21 | 53 |
| a connection always yields before it writes | 19 | 85 |

These differ by little more than a flush in the wrong 3 s would make them. We guessed that bulk work was ending rounds early. **It was not that.**

## Where the time really went

Five such clusters then ran at once, each switching between the variants every second in an order of its own. We fitted a factor to each second, cluster and variant, which leaves an error of about 2%.
Execution traces found two causes that no profile showed. One was [the handing over of the processor for quick disk calls](blocked-processors.md#calls-that-do-not-sleep), which 711b7a7 did too. The other was our test for idleness.

**A process with little to run seldom idles. It spends the spare time on smaller batches.** So no yield came back at once, a round went out only every 12 ms, after the fifth, and three quarters of one node's requests
waited 15 ms in the queue for a processor that had time for them. The controller now waits for idleness only if its last round left work waiting (250e18d). Otherwise it yields twice.

| 512 clients | requests/s | p99, ms |
| --- | --- | --- |
| always wait for idleness | as before | 76 to 80 |
| everything is admitted at once | +13% | 46 |
| three yields, two, or one | +4, +9, +7% | 65, 49, 49 |
| **wait for idleness only after a round that left work waiting** | +7% | 58 |
| only while shedding, or beside a hot key | +8 to 14% | 50 |
| bulk work does not end a round while requests wait | -6 to +5% | 66 to 73 |
| a connection always yields before it writes | +7% once, and -1% | 70, 83 |
| polling each millisecond; log rounds of 6 ms; no `select` in the router's first wait | -1, -3, 0% | 64, 73, 68 |
| a new goroutine for each command, in place of a pool of them (16b81b8) | -1%; -3% unless its stack is grown at once | no change |

The quickest rule would have let one account's thousand clients lengthen the run queue for everybody, for as long as none was shed. So we took the other.

Under a crowd, what matters is the credit for each yield:

| credit a yield | completed | served: p50, and p99 in the median second |
| --- | --- | --- |
| 5 ms | +9% | 111, 258 ms |
| 2.5 | +8% | 78, 158 |
| 1, as it was | | 43 to 53, 94 to 104 |
| **0.5: rounds are halved while shedding** | +3% | 35, 70 |
| 1, and refused after 10 ms, not 20 | -2% | 48, 99 |

**A shed request now goes to the class of refusals without being woken** (16b81b8). Before (250e18d), it woke, built its answer and queued again, and the 2,900 that were shed at the onset stopped the node for 60 ms.
That completes 5% more. Releasing refusals at an even pace, in place of each after 2 s, showed no gain in one run, and was left out.

### What stays out of reach

The machine's speed changed with its host's other work: the same closed loop did 23,000 requests/s while we made these comparisons, and up to 56,000 an hour later. The reckoning here is for the slow state.

**90% at twice the best.** A crowd that is not being served must be either waiting for a refusal or about to retry. So 12,000 clients that are held for 2 s cost 6,000 to 7,000 refusals a second, whatever the design.
By the difference between profiles one costs about 50 µs, of which its two system calls take about 20. That is 11% of three processors. Waiting in the queue costs 11 µs for each request served, or 7%, mostly in cache misses.
That leaves about 82%. The refusals are as many on a quicker processor, so there they weigh less. Refusing at once would take all the processors, and reaching 90% would take a hold of about 7 s, which is longer than clients wait. Not reading a socket until its turn would save one wake of the three, about 4% by our estimate,
but a front-end could then no longer tell a hot key's requests from others. We did not build it.

**A p99 of 100 ms over a whole flood.** Most seconds now meet it, and on the quick machine whole runs did. Two things do not, and on the slow one each is about 1% of a run of 30 s. For its first 250 ms of backlog a crowd cannot be told from clients that are catching up after a failover, whom we must not refuse.
And one garbage collection took 170 ms of a node's only processor while it held 6,000 refusals, against 9 ms for half that heap with no crowd: each held request has a goroutine, whose stack is scanned and shrunk. Holding them without goroutines is the next thing to try.

**A hot key's neighbours.** Their p99 is 1.3 to 2.0 times what it was beside a key that is offered only *half* of what it can take, when nothing is refused. So no rule for overload could meet that target. A busy process polls its sockets in batches, which is our guess at why.

### The result, at 1d55334

[The performance page](performance-runs.md#when-the-load-moves) has these in full.

| | target | three runs | |
| --- | --- | --- | --- |
| the closed loop, beside 711b7a7, with the clusters moved round the cores each second | no slower | 35,900/s against 35,300. At 7a8f567 it was 15,900 against 19,900. | level; but see below |
| completed at twice the best | 90% | 85, 93, 90%; on a slower machine 74, 83, 72% | **missed** |
| at five times | 90% | 96, 84, 92% | **two of three** |
| p99 of what was served, at twice and five times | 100 ms | 68, 63, 60 and 90, 90, 66 ms; on a slower machine 78, 92, 102 | met while the machine was quick |
| p99 afterwards | 1.25 times | 4.8, 10.5, 4.3 and 4.0, 1.2, 12.3 | **missed** |
| the light mix at 200,000/s | no idle processor, and nobody starves | all served, with a gap of 92 to 98 ms; five to nine cores idle | the second half is met |
| a hot key's neighbours | 1.25 times | 2.9, 2.2, 2.6 | **missed** |
| a hot blob prefix; bulk uploads | small requests keep their targets | no window over; p99 1.7 to 1.9 ms | met |

**Where a cluster runs matters as much as which build it is.** Left on fixed cores, the new build was 13% quicker than 711b7a7 in one turn, and 10, 17, 7 and 3% slower in four others; with two processors a node it was 22 and 2% slower.
So "no slower" rests on the one turn that moved them, and those others lean against it. Its profiles have the new build spending 4 µs more of 85 in HTTP, the router and admission, and 3 less on threads and disk calls.

**The recovery is not explained.** After the quick floods, p99 was back to 7 to 17 ms in the second second, and in five runs of six rose to 68 to 164 ms in the fourth or fifth. The nodes were near their memory budgets by the end, so we suspect a collection or
compactions that had been put off. 711b7a7 had 2.0 and 7.8 beside them. Four traced runs at 26,000 to 31,000/s did not show it: their seconds ranged from 5 to 31 ms afterwards, and from 9 to 33 before. One of them had a p99 of 1.6 s for its first two seconds.

## Less code?

Counted without tests, over the files that hold either design, with the handshakes and the relay limit on both sides:

| | lines | of which code | numeric constants | fair queues or shares |
| --- | --- | --- | --- | --- |
| 711b7a7: lobby, allowances, connections, the pacers of blobs and handshakes, door, offers, gate, line, workers, convoys, outflow, ramp, relay, scan slots | 1,436 | 1,087 | 53 | 6 |
| fa5fe95: `admission`, `partition/scheduler`, the files `admission.go` of `httpd` and `rest`, the router's `reserve.go` and the server's `relay.go` | 1,626 | 1,219 | 29 | 2: `Queue` and `Pool` |
| 1d55334, likewise | 1,424 | 1,056 | 28 | 2 |

So there is **less code, but only just.** The last 200 lines were a pool of goroutines, a cache of names, a heap, a linked list and a token bucket of our own, a ledger for each pool, and wrappers round `net/http`'s connections. None was moved elsewhere.
The new count includes what the old design did not do: counts for each account, reservations that are kept, memory for answers and long heads, slices of scans and
transfers, and the queue and classes that disks, flushes and compactions use too. The old count leaves out about a hundred lines that were scattered through other files.

## Not carried over, or not done

- A range that has just opened has no slow start. It is one group in the queue, so its backlog takes one turn among its neighbours'. We did not time a surge without it.
- Uploads in hand at an owner are bounded by 64 MiB, not by how quickly they finish. Four times that changed nothing for 16 MiB puts.
- The bytes that an owner relays have a limit of their own, and a router holds an owner's refusals by a rule of its own.
- An owner learns that a client has left only by its command's deadline.

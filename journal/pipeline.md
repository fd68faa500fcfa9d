# The path of a small request

A request now wakes its front-end once for each command, takes one turn on a loop at its owner, and reads the deadline clock in full once there.
**That saved about 3% of the processor time of a saturated request on eight cores, and 4 to 8% in noisy runs on 32, where prototypes had promised 13 to 18%.** Two further changes, lines and loans, gain another 3 and 4% on 32 cores.
They are not in the product, because as prototyped they weaken fairness. [The next steps](#the-next-steps) say how to make them safe. No run has yet held 150,000 requests/s.

## The problem

At 82e5cbd1 a saturated `depots` request cost 124 µs with one loop a node, and 153 to 179 on 32 cores. A prototype with the same handlers cost 42.
Of the difference on one loop, 41 µs was machinery around the request, 24 was the kernel, and 13 was storage. The Azure logic added 4.

No layer was to blame. A dozen of them each decided, counted and read clocks for every request, and the mix ran about 16,000 cache lines of code, which fills a core's second-level cache.
The same parsing took 4.0 µs in place and 2.2 when repeated at once. So code costs by its size and by the memory that it touches, more than by its instructions.
No layer was worth 5%, which is less than two runs differ by, so earlier experiments had seen nothing. [Switches within one run](experiments.md) mended that.

A profile of three nodes of two processors, at 123 µs, gave the layers of this entry these shares.

| part | share |
| --- | --- |
| the router, without the local owner's work | about 5% |
| the owner, from the frame to the scheduler | 3.1% |
| the owner's turns, checks and answer, without the command and its commit | about 3% |
| commands; the commit | 7.3%; 2.2% |
| writing to peers; reading from them, without the handlers | 7.4%; 2.3% |
| all readings of clocks, which are counted above too | 2.2% |

## The design

There is one way, and waiting is a state of it. Each step names its file.

1. **The front-end** parses and authenticates on its connection's coroutine, and makes a command.
2. **The router** runs one loop, `Router.serve` in `router/router.go`. Each round finds a place in the route's window (`credit.go`), makes an attempt (`attempt.go`), and gets a typed reason: final, shed, unconfirmed or unserved. The inquiry about a write in doubt goes through the same loop.
3. **The wait** is one word in a pooled `call` (`call.go`), with a bit each for its turn, its answer and its stamps. Whoever clears the last bit resumes the coroutine.
   The window has one timer for all its requests (`sweep.go`). After 50 ms a request leaves the loops, and only then selects on channels.
4. **Stamps** are asked for once a pass and group of replicas (`stamps.go`). A read joins the open round without a lock. The round closes before its first call leaves, so no read uses a stamp from before it began.
5. **The transport** reads the clock once for all the frames of a write, as they leave (`rpc/outbox.go`). That is later than before, and so no less safe. The receiver skips a reading that repeats.
6. **The owner** decodes into a pooled job (`server/receive.go`), and takes credit and memory. A read gets its proof, and a write waits for two other racks (`confirm.go`). Only then does either ask the scheduler for its one turn.
7. **Safety rests on one reading of the deadline clock:** a read's before its snapshot, and a write's under the commit lock. A full reading takes six calls of the clock, since it looks for suspensions and for steps of the wall clock.
   Every other check only saves work, and *glances*, with one call. A glance may be behind, which makes a deadline earlier or lets a dead request run to the real check.
8. **The commit** (`commit.go`) orders, checks the deadline, and logs. What sites, recoveries, discards and outboxes add is in `commit_features.go`. That must still run under the commit's lock, so it has moved and not gone.

The bytes on the wire are those of 0.8.0.

**The router still takes a place in a window for every request.** The prototype lent 256 places a processor without asking the owner. Six hundred routers of eight processors could then send a hot range over a million requests, against rule 21.
A window is the same loan, granted by the owner. It now takes its lock three times a request, and not four.

**The code did not get shorter.** The router grew from 1,946 lines to 2,127, and the owner and the transport by 52. It has fewer mechanisms: one retry loop for two, one way to wait for three, and one table of methods for three maps.

## What each change gained

Figures are changes in the servers' processor time a request, for `depots` in a closed loop on three nodes, with 95% intervals.

*Eight cores* had 300 depots, 512 clients and two processors a node, on a virtual machine whose load from other work was 60 to 130. One run of 150 s measured the first two rows, and one of 140 s the rest.
*32 cores* had 1,500 depots, 2,048 clients and eight processors a node, in three runs of 40 s at 166 to 201 µs. The host took much of the first two.

| change | eight cores | 32 cores |
| --- | --- | --- |
| one clock reading a write (b8260836) | −1.7% ±1.5 | not measured |
| the router's one wake, sweep and rounds (87f15e01) | −1.4% ±1.7 | not measured |
| the owner's one turn, glances and decoding (084037b0) | −1.4% ±1.4 | **−3.6, −2.7, −3.0%**, ±1.3 to 1.6 |
| lines, not kept | 0.0% ±1.6 | **−3.4, −2.2, −2.9%**, ±1.1 to 1.9 |
| loans at the owner, not kept | +0.2% ±1.7 | **−4.6, −4.3, −4.1%**, ±1.2 to 2.1 |
| the placebo, in the run of the last three | −1.0% ±1.5 | −0.9, +0.6, −0.4% |

The first two were switched in a build that had the old router as a second package. Neither is well shown by that run. Its profile is clearer for the router: with half of the requests each, the old one had 4.5% of the samples and the new one 3.8%.
7455443a has the switches of the other three. The owner's switch imitates the old way, by bringing back its second turn, its readings and its allocations, so its sign is reversed here.
That run on eight cores had 337,000 retries. It wrote more than its 8 GB disk holds, which is the likely cause, and no other run on those cores had any.

The three changes were then measured together, in normal builds. On eight cores the old and the new cluster ran at the same time, so that both met the same noise. The machine was so busy that the rates mean little.

| µs a request, in three pairs | before | after | change |
| --- | --- | --- | --- |
| `depots`, saturated | 261, 240, 220 | 250, 232, 218 | −4, −3, −1% |
| `depots` at 2,000/s | 566, 514, 560 | 540, 517, 550 | −5, 0, −2% |
| one partition key | 109, 116, 101 | 104, 110, 95 | −4, −5, −6% |
| one queue | 134, 116, 129 | 120, 111, 116 | −10, −5, −10% |
| HTTPS | 208, 254, 223 | 206, 241, 221 | −1, −5, −1% |

On 32 cores they ran by turns, for 15 s each, and the host disturbed them too much to compare rates: 40,000 to 99,000 a second before, and 60,000 to 121,000 after. Both builds had 15,000 to 42,000 retries a run, whose cause we did not look for.
The servers' time over the generator's, which the host disturbs less, went from 3.91, 3.76 and 3.79 to 3.58, 3.62 and 3.55. For one queue it went from 2.90, 2.78 and 2.80 to 2.60, 2.66 and 2.68.
No answer was wrong. A light tenant beside a heavy one was not timed. Its tests in virtual time pass, and the fair queues are unchanged.

## Together with the front-end's and the log's changes

62667b02 also has [the front-end's changes](front-end-path.md), [shorter rounds](short-rounds.md), [gets from the node's own replica](own-replica.md) and [segments freed in steps](freeing-segments.md). It ran by turns with 82e5cbd1 on 32 quiet cores, under its own generator, since that of 0.8.0 refuses a cluster of format 9.
[The manual](../docs/performance.md#the-main-job) has the method. No request failed, and no answer was wrong.

| three runs each | 82e5cbd1 | 62667b02 |
| --- | --- | --- |
| saturated: thousands a second | 95, 112, 117 | 125, 126, 138 |
| its µs a request | 198, 165, 160 | 144, 148, 134 |
| that over the generator's | 4.16, 3.75, 3.75 | 3.44, 3.42, 3.42 |
| 30,000/s: a row write's median, ms | 4.86, 4.35, 3.97 | 3.20, 3.39, 3.14 |
| its µs a request, over the generator's | 6.12, 6.32, 6.17 | 6.25, 6.33, 6.22 |
| 90,000/s with the hot depot for 60 s: row writes' p99, ms | 819, 705, 34 | 30, 32, 41 |
| its gap, ms | 3,342, 3,539, 104 | 160, 115, 344 |
| its µs a request | 196, 186, 187 | 166, 173, 180 |

So a saturated request is 9 to 13% cheaper, by the two medians. At 30,000/s the ratio to the generator shows no gain, perhaps because shorter rounds spend it. Neither build holds the targets at 90,000/s.
0.8.0 fell behind in two runs at that rate, with about 200,000 retries each, and the new build in none. Three runs do not show that this is cured. The second of those two had little stolen time, so the host does not explain it.

`depots` also ran for 30 s at 15,000/s on five nodes of 62667b02, with the hot depot, while the owner of seven ranges was killed. Its gap was 109 ms, and no request failed or was wrong. That is one run.

## What failed

**We guessed that the prototypes' gain came from not waiting.** Both took requests out of the windows, which might have made batches larger. So we let everything fit a window, the owner's budget, and the processors' share, by three switches that kept all the accounting.
On eight cores they changed the time by +0.6% ±2.3, +0.5% ±2.3 and −0.6% ±1.8. That was not tried on 32 cores.

**We then guessed that lines and loans were worthless,** since they showed nothing on eight cores, and a profile gave all of the owner's admission 0.9%. The run on 32 cores refuted that. The owner's own change doubled there too.
We infer that these layers cost by the cache lines that all loops write, such as those of the run queue's lock, the creditor's lock and the pools' counters, and that two loops do not show this. **Judge anything on this path with eight loops a node.**

These were tried in prototypes of 82e5cbd1, on eight cores and in one to three runs each.

| try | result |
| --- | --- |
| Nodes that share nothing, one to a core | Six nodes of one core took 120 µs, and three of two cores took 96. |
| A separate loop for peers and commands | Two pinned loops got 10% dearer, and unpinned ones far worse. |
| Running each stage for 8 ms, to keep its code in the cache | One core gained 7%, as it did from passes of 2 ms. Unpinned nodes gained 1%. |
| Passes of 2 ms | One loop gained 4%, and several lost 2.4%. |
| Linking the hot functions next to each other | It gained 3%, so misses of the instruction TLB are not the main cost. |
| More pools and fewer allocations | Once memory was prefetched, nothing was left to gain. |
| Loops that never sleep | They served no more, though the generator was near its limit. |
| Holding sends back for 400 µs | It gained under 1%. On 32 cores, together with pinning, it saved a fifth at 100,000/s, and took writes' p99 to 18 to 28 ms. |
| Answers on the connection that carries the requests the other way | It gained nothing on one core and 2% unpinned, and lost answers when a connection broke. |
| A short first attempt beside the ordinary path | It had the gains, but a few late stamps once sent a fifth of all requests down the slow path, and every rule had to hold twice. |

## The next steps

The owner's first three steps have since been taken: see [lines and loans](lines-and-loans.md), and [what a core is worth](what-a-core-is-worth.md), which refutes the inference about shared cache lines above.
Each list is in order. The first item of each can start at once, and they share no files.

**The owner and the loops**

1. **Make lines fair (3%).** As tried, a line hides its backlog. Admission hands out another round when the loops' queue has turned over, and goes by `Group.Delay`, so it would move its fair queue into lines that are first come, first served. A loop that loses its core would also hold up a whole line.
   Instead let a runner that has not yet started take up to eight tickets. Every ticket is then still in a task ahead of admission's marker. Count a runner as its tickets in `Delay`, and keep the lanes for writes, divided by hash so that they do not share a lock.
2. **Divide the 4% of loans.** That switch left out three things, and granted every router 4 MiB: the credit budget, the memory pool and the processors' fair queue. Give each a switch of its own, and the grant another.
   If the budget is the cost, take its lock once for all the frames of a read and once for all the answers of a durable batch, which changes no decision. If the fair queue is, lend turns while few commands are in hand. If the grant is, the windows are too small at saturation.
3. Attack the cost of several loops, which is still the largest: 125 µs where one loop takes 86. Start with a run queue for each loop, since every wake takes the group's one lock. Measure pinning apart from gathering.
4. Move backups, sites and maintenance out of `partition/server`, so that what is left is the way of a request.

**The router, the transport and the front-end**

These have since been tried, and gained little: [one loop for rejected commands, and cheaper handlers](revising-a-command.md), and [fewer writes to peers and local calls](peer-writes.md).

**The log and the slowest requests**

1. Cure [the seconds in which the disk falls behind](swamped-disks.md), which are most of the tail. That entry also explains the retries on 32 cores.
2. Let small blobs share syncs across ranges, and keep documents on the loops. They are 10 to 13% of the time of `depots`.
3. Shorten a write, whose median is mostly two group commits in a row and the round trip for clocks. That round trip [has to stay](clocks-beside-appends.md).

## Tests

The simulation sends half of its commands from a coroutine and half from a goroutine, so both ways of waiting meet every fault. There is no fallback to force, since a request that has waited for long only leaves the loops.
`TestAConnectionIsNotWokenAfterItsRequestHasBeenAnswered` and `TestEachRequestThatIsNotAnsweredEndsAtItsOwnDeadline` cover the call and the sweep, and three new mutations break the rounds and the sweep.
`TestASurgeThroughAHundredRoutersCausesNoFailover` holds rule 21 against any future loan. It had existed only for format 6.

## Attempts to break it

A second reader went through these changes and the tests that they touched, and found no replacement that was weaker. Two things came of it.

- **A wake could be lost,** so that a request slept through its deadline: [sweep-wakes-in-vain](bugs/sweep-wakes-in-vain.md). No run below showed it.
- **No test of the owner held a read to its one full reading of the clocks.** With a glance in its place, the whole package passed. `TestAReadAfterAStepOfTheWallClockOvertakesNoPendingWrite` now fails then.
  Two mutations put a glance in the place of the read's reading and of the write's.

These runs used real processes on eight cores, beside other work that kept the machine's load at 28 to 140. Each ran once, and every check passed.
`strake chaos` had four racks, and `depots` with a hot key at 600 requests/s beside it, which got no wrong answer. The independent recorder shares no code with Strake, and had five racks.

| commit | run | seed | seconds | faults | longest gap, s |
| --- | --- | --- | --- | --- | --- |
| a1d622fa | chaos | 940401 | 60 | a lost rack, a one-way cut, a clock's jump and three faults of disks | 0.8 |
| a1d622fa | recorder | 940402 | 70 | 8 stalls, of owners among others | 3.8 |
| a1d622fa | recorder | 940403 | 60 | 39 stalls, 23 kills and 10 cuts, overlapping | not counted |
| 5bfb9469 | chaos | 940404 | 60 | a pause, a cut, a clock's jump, a kill of every node, and overlapping faults | 1.7 |
| 5bfb9469 | recorder, with TLS | 940405 | 50 | three wrong clocks, a stall, a kill, and a kill of every node | 1.5 |
| 5bfb9469 | recorder | 940406 | 50 | three bad links and two kills | 3.2 |
| 4d76715b | chaos | 940407 | 60 | an empty disk, an old one, a failed sync and small packets | 0.2 |
| 4d76715b | recorder | 940408 | 50 | two kills, a cut, and a kill of every node | 1.3 |
| 4d76715b | chaos | 940409 | 50 | flipped bits, misplaced pages, a torn tail and a full disk | 0.3 |

The run of 940404 allowed gaps of 30 s. The `depots` beside it saw one of 10.2 s, which we did not trace. Every node was dead for about 7 s of that run, which is the likely cause.
The reproductions of a delete that failed, a read of a lapsed lease and a late stamp pass. Machines that pause with their clocks were tried only in the simulation and the owner's tests.

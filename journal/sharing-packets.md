# Sharing packets between requests

**Gathering the load on few owners saves over a quarter of the processor time, and shortens the waits. One exchange in flight saves up to a sixth more, but lengthens them, so it was removed.** Commit 9f304e3e has it, behind three switches.

## The question for ten machines

[On 600 nodes](full-size.md#the-causes) a request cost 1,170 µs, most of it for messages that no other request shared. A spike on loopback saved two fifths with few owners and a timer that stood for the round trip.
Loopback has neither a round trip nor a tunnel, and this machine's kernel cannot add delay. So only real machines can say what one exchange a round trip saves, and whether fewer packets win back the wait that it adds.
The same machines can say what holds repair to 3.4 MB/s a survivor, which [the lab does not show](repair-rate.md). Ten are enough, at the large run's 750 requests/s each.

## What was built

An owner's round of appends also carried its calls for the replicas' clocks, and held up the next round until all were answered. That is `exchange-writes-4`, whose number is the longest hold in milliseconds.
In `exchange-all-4` and `exchange-all-1` the owner also confirmed reads in the round, by comparing the replicas' stamps as a router would, and told routers to ask for none. A stamp that differed or was late fell back to the usual confirmation. No check was skipped.

We did not let an append's answer stand in for the stamp. That would save a third of an exchange's packets, but every read would wait for a sync.

## On loopback

With 48 nodes, TLS, two owners and 4,000 requests/s, `exchange-all-4` changed the CPU by +1.2% ±3.0 of 815 µs, and made the median read 30% slower. A round trip there is shorter than the time between requests, so nothing was shared.
The spike's saving had come from its timer.

## On ten machines

They had four virtual cores, three nodes and one front-end each, TLS, and round trips of 1 to 2 ms. One generator offered `depots` at 7,500 requests/s, with the balancer off. Each row is one run of 48 s, in which the switch changed every 0.6 s. No request failed, and no answer was wrong.

| owners | switch | with it off: µs a request, p50 and p99 in ms | CPU | p50 | p99 | median read | median write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | `exchange-all-4` | 887, 8.9, 21.5 | -6% ±3 | +14% ±6 | +6% ±22 | +38% | +8% |
| 8 | `exchange-all-4` | 743, 7.0, 16.5 | -10% ±2 | +17% ±7 | +4% ±6 | +55% | +11% |
| 4 | `exchange-all-4` | 667, 6.3, 15.7 | **-16% ±3** | +27% ±4 | **+19% ±13** | +74% | +22% |
| 4 | `exchange-all-1` | 638, 6.2, 14.8 | -8% ±3 | +12% ±3 | -2% ±13 | +42% | +11% |
| 4 | `exchange-writes-4` | 630, 7.3, 27.1 | -8% ±3 | +16% ±4 | -1% ±14 | -10% | +17% |

The third column is the median slot's, so its p99 leaves out stalls. It compares separate runs, and the host was busier in the last. The CPU is the nodes' own, without the tunnels'.

**We had hoped that fewer packets would shorten the tunnels' queues, and so win back the wait.** That shows only in the last row's reads. No variant lowered p99, which is the number that matters, and the one that saved most raised it.
The two milder ones buy 8% of the CPU with 12 to 16% of the median, about 170 lines, and a second way of confirming reads. They would also need a rule to stay off in a small cluster, where stamps already travel with requests.
Try `exchange-all-4` again if processors ever matter more than waits, on a network whose round trip is several times the interval between an owner's requests.

Gathering needs no new mechanism on the request's path. From 30 owners to 4, at 1,900 requests/s each, it took a request from 887 to about 640 µs, and the median from 8.9 to 6.3 ms.

## What went wrong

Two sets of these runs never began. The first asked for too short a run for its slots, and had been rehearsed with other flags. In the second the machines' clocks differed by more than the 5 ms that an experiment allowed, whatever its slots. It now allows a twentieth of a slot.

## Two more questions for real machines

In a run of the whole timetable on ten machines whose hosts took a quarter of their time, half of the slow requests had waited longest for credit, and a third of the reads were confirmed by their owners.
An owner of 2,000 requests/s needs eight times the credit of one with 250. So does its budget mistake jitter for a queue, and do routers give up on stamps too soon? Ten machines can tell, with a switch for each.

**Both guesses were wrong.** One switch gave an owner's budget 4 MiB at least, and the other let a stamp be 25 ms late in place of 5. Each row is one run of 72 s at 7,500 requests/s, on other machines than those above. The switches changed a few lines, and are in no commit.

| owners | typical µs, p50 and p99 | the budget's effect on p50 and p99 | the stamps' effect on CPU and p99 |
| --- | --- | --- | --- |
| 4 | 842, 14.5, 31 | -2% ±3, -6% ±9 | 0% ±2, +1% ±9 |
| 2 | 785, 11.4, 26 | -1% ±2, +1% ±7 | +1% ±2, 0% ±8 |

The waits for credit had come in a few single seconds, mostly at an owner that had stalled or whose host had taken over half of its time. Note too that the same load cost 640 µs on one set of machines and 842 on another.

And the surge on ten machines is 3,000 requests/s, which saturates no owner. Thirty are the fewest on which it does, so one run on those must show whether gathered owners survive it, before we use 200.

## Fewer front-ends

[On 600 nodes](where-the-time-goes.md) a request is 12.4 packets from the storage machines, and the reference program's is 5.7. A front-end there sends an owner about three requests a second. So no two share a packet, and TCP must acknowledge nearly every answer by itself, which by arithmetic is two packets in twelve.

We gave 48 nodes on loopback pairs as sparse, with TLS, 4,000 requests/s and data in memory, on twelve quiet cores. These are the nodes' µs and context switches for each request, in runs of 7 s on one cluster. Nodes on one machine do not use TCP, so we have no count of packets.

| | 48 front-ends | 4 front-ends |
| --- | --- | --- |
| 24 owners | 1,230 and 1,323 µs; 23 and 24 switches | 1,086 and 1,066 µs; 22 and 21 |
| 3 owners | 974 µs; 17 | 801 µs; 14 |

A twelfth of the front-ends saves a sixth, an eighth of the owners a quarter, and both 37%. **We did not try fewer front-ends on 600 nodes.** A tunnel there carries about 18,000 packets a second, and a front-end sends about five for each request. So a machine could front no more than about 2,000 requests/s, and each pair would still be too sparse to share anything.
The same limit holds an owner to about 3,000 requests/s. Gathering and fewer front-ends both need real network cards, on which an operator can choose the second with `strake init --frontends-per-rack`.

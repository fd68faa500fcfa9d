# Lines and loans

**The commands of a range that arrive together now share one turn on a loop, which saves 2.6% when saturated and 7% of the median wait. Nothing is lent: only the fair queue costs anything, and skipping it slowed a light tenant.**
[Prototypes](pipeline.md#the-next-steps) had gained 3 and 4%, but weakened fairness. The figures are from 32 processors, [as for the loops](what-a-core-is-worth.md).

## Lines

The prototype had a few lines, which were first come, first served, and hid their backlog from admission. Now a runner that has been woken and has not started takes up to eight tickets of one range.
Every ticket is therefore in a task that the loops have queued, ahead of admission's marker. A command that detaches first hands the others to a new runner.
The lanes that keep one partition key's writes in turn moved into the same line, so one lock for each range replaces a lock for the whole server.

| change | CPU a request | latency |
| --- | --- | --- |
| lines, saturated | **−2.6% ±0.9** | p99 −3.5% |
| lines, at 110,000/s | −1.1% ±0.7 | **median −7.1% ±2.8, p99 −6.4% ±3.8** |
| fetching the next job and its request ahead, saturated; not kept | −0.3% ±1.0 | no change |

We chose ranges over hashes of keys because a queue for each loop had gained 2% when ranges stayed on one loop, and nothing when requests did.
The price is that a command whose thread loses its core holds up at most seven others, and the watchdog cannot take them back as it does the rest of a batch.

## Loans

The prototype's switch had left out three things at once. Each now had its own, which skipped it altogether.

| what was skipped; two runs, saturated | CPU a request | p99 |
| --- | --- | --- |
| the credit budget, with a grant of 4 MiB for every router | −0.1% ±1.4; −0.4% ±1.0 | no change |
| the memory pools | −0.1% ±2.0; +0.1% ±1.5 | no change |
| the fair queue for processors, at the front-end too | **−3.9% ±2.0; −1.8% ±1.3** | **−31%; −11%** |

So credit and memory are still accounted for every request, and rule 21 is untouched.

We then lent turns at a processor by time. While the loops' backlog and the fair queue's together would take under a few milliseconds, all of it was let through. With a bound of 4 ms that gave −1.0% ±1.3 under 2,048 clients, whose backlog is often longer.
478f9b0a has it, with a bound of 3 ms. A second account then sent 200 requests/s beside 512 clients, on three pinned nodes of one processor, on a busy machine.

| the light account's medians in each run, ms | reads | writes |
| --- | --- | --- |
| before all these changes | 5.8, 5.5, 3.1, 5.3, 5.8 | 19, 22, 17, 20, 16 |
| with them, and lending | 7.4, 2.9, 10.2, 4.5, 3.7 | 25, 42, 27, 22, 18 |
| with them, and no lending | 4.4, 4.9, 8.5 | 22, 20, 22 |

The heavy account's median was 16 to 24 ms. The runs are noisy, but lending can only lengthen the light account's wait, and its gain was within the interval. So it was removed.

These runs also show why [a light account seemed to wait as long as a heavy one](front-end-path.md#why-turns-at-a-processor-are-not-lent). Its reads wait a quarter as long, so the fair queue works. Its writes are slow because they meet the loops
about seven times, for the clocks, the command, the log and the answers, and wait for a saturated node's pass each time. That is our reading of the design, and we did not trace it.

## A collapse in admission

At 100,000/s, which is four fifths of the peak, a slow second of the disks was followed by up to 25 s in which the slowest writes waited 250 ms for admission and requests were shed. The median request did not wait there at all.
At 120,000/s, nodes of eight or ten processors fell behind for good, while nodes of thirteen kept up.

The loops handed out rounds only while one of Go's processors was idle. When all of them ran loops, a goroutine took over, which gave one round of 5 ms each time the loops' queue had turned over, and half of that while it shed.
By our estimate that is 40 requests a millisecond, however many processors there are, which is about what each node was offered. A backlog then never drained, and the fair queue put all of it on the heaviest keys.

The loops now go on handing out rounds unless as many goroutines wait as there are processors. That is the case for which the goroutine exists: a backlog in Go's queue, which the loops cannot see in their own.

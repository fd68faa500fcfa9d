# A pass sends before it works

**Each pass of the loops now opens by answering its peers, and only then runs requests. Below saturation that takes a sixth off the median of reads and writes alike, and costs no processor time.**

## The problem

At 30,000 requests/s a write's median was about 3 ms, and a sync at the device about 0.3. Leaving out the round trip for clocks, which is two hops on loopback, took 22% off that median. So a hop cost about 0.3 ms, where the kernel needs a tenth of that.

A pass read from its peers first and wrote to them last. In between it ran commands, answered clients and read their new requests. So a stamp, a clock or the answer to an append was ready at the start of a pass, and left at its end.
A write waits for three such answers, and a read for one.

## What was tried

Each had [a switch](experiments.md), and all but `intake-last` are in the commit "Add the probes and switches that were tried against slow disks and slow hops". These are changes in the median write, with 95% intervals, from one run for each column. The local runs had three nodes of three cores on a busy machine, and the others 32 cores.

| switch | change | local, 25,000/s | again | 32 cores, 30,000/s | 32 cores, 100,000/s |
| --- | --- | --- | --- | --- | --- |
| `answers-early` | An answer of up to eight bytes has its connection written before the requests run. | **−12.6% ±6.1** | −6.7% ±5.6 | −9.8% ±3.6 | −8.7% ±3.3 |
| `send-twice` | Commits and writes get a turn before the requests, and another after them. | | −7.4% ±5.2 | −9.8% ±2.8 | −8.6% ±5.3 |
| `commands-first` | Commands run before that turn too. | | −1.4% ±5.5 | +4.5% ±3.7 | −4.9% ±6.2 |
| `intake-last` | Clients' new requests are read after the writes. | −1.3% ±10.1 | | | |
| `no-round-wait` | No round of the log waits for the last. | −6.4% ±6.1 | −0.1% ±4.9 | | |

The first two do nearly the same thing, and each figure is a mean over the other being on and off. So where both ran, either alone is worth about twice its figure. Neither changed the processor time by more than its interval, of 1.3 to 2.8%.
On 32 cores each also took 6 to 9% off a read's median, and 3 to 8% off the p99 of all requests. In two other runs at 30,000/s, `no-round-wait` gained 4% ±4.

We kept the second, since it needs no knowledge of what a frame is. The *opening* of a pass is simply a pass without the stages of requests. This is that form alone, on three nodes of three cores.

| load | processor time | requests/s | median | p99 |
| --- | --- | --- | --- | --- |
| `depots` at 3,000/s | −1.1% ±3.8 | | −4.1% ±3.5 | −1.7% ±16.4 |
| at 25,000/s | **−4.4% ±1.7** | | **−17.6% ±1.9** | **−12.9% ±3.9** |
| at 48,000/s | +0.9% ±2.4 | | **−11.8% ±7.0** | −0.8% ±12.7 |
| saturated, at 74,000/s | −0.8% ±2.6 | +1.5% ±3.2 | +1.3% ±5.6 | −0.7% ±8.5 |
| one queue, saturated | −3.2% ±3.3 | +2.7% ±4.6 | −2.3% ±4.9 | −3.8% ±6.3 |
| blobs of 64 KiB, a tenth of them puts, saturated | +0.3% ±2.9 | +2.9% ±2.5 | −3.1% ±4.5 | −1.7% ±7.3 |

**We had expected to pay for up to twice as many writes to peers,** since [holding writes back](peer-writes.md) had saved 6%. It cost nothing. Most of a connection's answers are ready in the opening, so we infer that its write mostly moved, and was not repeated.

In normal builds on 32 cores, by turns at 30,000/s for 12 s, a row write's median went from 3.26, 3.07 and 3.14 ms to **2.75 in all three runs**. A read's went from 1.34, 1.28 and 1.28 to 1.12, and a request cost 226, 204 and 207 µs before, and 201, 199 and 200 after. The target for a write is 2.5 ms.

To close that gap we tried `no-round-wait` again, and running writes in the opening. The host took much of that run, whose median write was 5.3 ms, and neither showed a gain: −1.4% ±4.8 and −2.4% ±4.4. The second was one condition in `runner.start`, and is in no commit of this history.

A later run of 45 s at 30,000/s, from which the host took little, gave `no-round-wait` **−3.3% ±2.8** of a median write of 2.72 ms, for +1.0% ±1.6 of processor time. That would leave about 2.65 ms, so the target of 2.5 is missed either way.
Its cost under load is still unknown: a run at 100,000/s gave −0.3% ±2.0, but the host took a fifth of it, and [a prototype](short-rounds.md) had cost 5% when saturated. So the wait stays. The only known gain that is large enough is [the round trip for clocks](clocks-beside-appends.md), which the model refutes.

A task that wakes itself, as the reader or writer of a long transfer does, still runs once in a pass. The measured form put off such readers until the opening had ended, and the final one lets them run in it. A switch for that showed nothing: +0.3% ±2.5.

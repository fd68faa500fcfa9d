# Switching a change within one run

`strake bench --switch` turns changes on and off in all nodes every 100 ms, and reports what each does to CPU and latency, with an interval. [The manual](../docs/experiments.md) says how to use it.

## The problem

After 1,850 commits a request cost what it had in the first working version. A dozen layers share the cost, and none is worth 5% alone. Separate runs differ by more than that, so experiments had seen nothing, and their changes were dropped.
Six runs of one build and one command line but for the slot's length, within seven minutes, cost 137, 121, 130, 123, 135 and 135 µs a request. Three such runs a side give an interval of about ±12%.
The two halves of a single run of 40 s differed by up to 23%.

A throwaway version had shown that switches within a run can see about 1%. It took its variants from the environment, had each process append to a file, and was read by a script.

## What was measured

All runs were of three nodes and the generator on eight cores of a 32-core virtual machine, whose load from other builds and tests was 40 to 130. Nothing ran on a quiet machine, or on 32 cores.
`depots` had 200 depots and 12 ranges, and each run a fresh cluster. Two switches spin in each request, for 2.1 and 10.2 µs as timed by themselves. A third, the placebo, does nothing.

| run | µs a request | 10.2 µs | 2.1 µs | placebo |
| --- | --- | --- | --- | --- |
| `depots`, closed loop, 40 s | 137 | +9.2% ±1.5 | +2.5% ±1.8 | −0.2% ±1.6 |
| | 131 | +8.7% ±1.9 | +3.5% ±1.9 | +0.5% ±2.0 |
| | 136 | +9.3% ±2.0 | +0.3% ±2.0 | −0.5% ±1.5 |
| the same, with slots of 40 ms | 119 | +10.2% ±1.7 | +0.6% ±1.6 | −0.4% ±1.7 |
| | 124 | +9.9% ±1.6 | +3.2% ±1.5 | +0.3% ±1.4 |
| | 136 | +10.4% ±1.7 | +0.4% ±1.8 | +0.2% ±1.6 |
| `depots` at 12,000/s, 40 s | 233 | +5.5% ±1.7 | −0.5% ±1.6 | +0.3% ±1.7 |
| | 264 | +5.7% ±1.9 | +0.5% ±2.2 | +0.4% ±1.7 |
| | 261 | +4.1% ±2.1 | +0.6% ±1.7 | +0.5% ±1.7 |
| **the mean of those nine, in µs** | | **12.1** | **1.7** | **0.3** |
| row gets, closed loop, 120 s | 59 | +20.6% ±1.1, or 11.0 µs | +4.2% ±1.0, or 2.4 µs | +0.5% ±0.9 |
| row gets, with only the placebo, 40 s | 50 | | | +0.2% ±1.5 |

The placebo's effect on CPU was within its interval in every run. On the median wait of the long run of row gets it was not, at +1.8% ±1.6. We also gave each `depots` run 1,000 fresh placebos afterwards, and the interval held zero for 94.7 to 95.9% of them.
The median wait rose by 3.1 to 5.9% with the larger cost in the closed loops of `depots`, with intervals of ±1.4 to 2.0. At a fixed rate its interval was ±3 to 4, and the p99's ±5 to 7.

**One run of 40 s does not see 1%.** It sees 2%, and missed the smaller cost, which is 1.6% of a saturated request, in three runs of six. ±1% takes two minutes.

**The larger cost came out a fifth too large** in `depots`, and 8% in row gets. Our guess is that this is real, since a longer pass keeps other loops waiting and a lower rate leaves fewer requests to share the fixed work. We did not show that.

In the second run at a fixed rate, requests waited for up to 4 s, for a reason that we did not find. Seven blocks had a slot without answers and were left out, and the estimate was like the others.

## The options

**How to estimate.** These are the widths that chance gave to each estimator, over 1,000 placebos on each of ten `depots` runs: the nine above, and a first one of 30 s.

| estimator | 95% of placebos within |
| --- | --- |
| slots drawn at random over the whole run, and two means | ±1.8 to 4.3% |
| blocks, and the mean of their contrasts | ±1.5 to 3.0% |
| blocks, and their median | ±1.3 to 2.1% |
| the throwaway's: clipped differences from a running median | ±1.5 to 2.0% |
| **blocks, and their trimmed mean** | ±1.5 to 1.9% |

The last three are alike. We chose the trimmed mean because its interval has a textbook formula, and rests only on the order being random. The running median needs a fit in rounds, a window and a clip.
We had expected blocks to gain much more over plain randomisation. But neighbouring slots differ by 9%, and that is most of the noise. What gains over separate runs is having hundreds of samples.

**How long a slot is.** We guessed that shorter slots would narrow the interval, since there are more of them. Slots of 40 ms gave ±1.4 to 1.8, against ±1.5 to 2.0, because each is noisier.
Slots of 400 ms gave ±3.1 to 4.2, in one run on a busier machine, whose cluster we deleted by mistake in its last second. 100 ms stays, since its 25 ms of settling outlast most requests.

**How a switch is asked.** The first form was `if s.On()`, with a method that returns a constant false in a normal build. It leaves no instruction, but it is not free:

| in a normal build | cost towards the limit for inlining | a variable whose address the branch takes |
| --- | --- | --- |
| `if s.On()` | 30 | moves to the heap, on every call |
| `if experiment.Built && s.On()` | 2 | stays on the stack |

The compiler decides both before it folds an inlined call. Real constants under one tag and variables under the other would be shorter to write, but the variables would be data races, and each switch would need three declarations.
So the longer form stays, and a lint test demands it. In a normal build, the function that has the planted costs has no instruction for them.

**How nodes are told.** With a variable and a shared file, all processes must be on one machine, and start again for each set of switches. A call that carries the whole schedule and answers with each slot's usage needs neither,
and sends nothing while the run is measured. Only a build with the tag serves it. It has not been tried on several machines.

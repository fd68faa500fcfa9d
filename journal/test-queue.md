# The tests run as one queue

## The problem

At 82e5cbd1 CI took 40 minutes on 32 cores. It was mostly a chain: compiling, four earlier releases, the packages in virtual time, those in real time, the fault tests, the nodes with the race detector, the root tests, eleven slow tests and the open bugs.
Each stage waited for its slowest package, and the first failure hid all that came after it. Long packages were divided by the length of their tests' names, which split `stream/manager` into 12, 30 and 16 s.
The last stage installed SDKs from the network, and then ran no script. Every fresh clone built the earlier releases again.

All of `make test` needs 277 minutes of processor time, which is under 9 minutes of 32 cores. So the time went on waiting, and no test had to change.

## Options

Only the last was built. The others were ruled out on paper.

| option | for | against |
| --- | --- | --- |
| Run the stages side by side, with `make -j`. | It needs no program. | Nothing bounds the load or the memory. The fault tests [failed that way](bugs/unsteady-tests.md) at a load of 55. |
| Run one `go test ./...` for each mode, with a larger `-p`. | Go does the scheduling. | A package is the unit, and the simulation's takes 39 minutes of one thread. |
| Pack tests into shards by their recorded times. | Fewer processes start. | A test's own memory and processor time cannot be seen, a panic takes its shard's other tests with it, and shards are fixed before the run. |
| Give each top-level test a process, from one queue. | Each has its own cost, log and verdict, and repeating one is trivial. | About 2,900 processes start, and most sleep for a second as the race detector exits. |

That sleep was kept, since it is when a goroutine that outlives its test can still report a race. A small test is charged half a core for it. The last 2,200 tests of a run took under three minutes with a budget of 18 cores.

## Reserved cores

The obvious way is to confine the timed tests to their cores. That would have weakened them unnoticed: the fault tests' rate is 50 requests a second for each core that they see, up to 400, and `strake up` sizes its nodes by the same number.
So the timed tests see every core, and it is the other tests that are kept off three eighths of them. Each timed test is charged at least two cores, so six run at once on 32, as before. The slow tests flood the machine, and so run one at a time.

The disk cannot be reserved. The runner syncs after it has written 2.7 GB of programs, and does no more about it. Four fault tests that ran together held 8 GB.
Tests reserve ports in 87 blocks, and one that found none free used to fail at once. It now waits.

## Measuring a test

A test's resource usage, as its parent is told, leaves out nodes that were killed along with `strake up`. So the runner samples `/proc` each second and follows each job's descendants.
The first costs were recorded at a load average of 60 to 250 from other work. That stretches a test's time, and so understates the cores that it uses. A recorded test is therefore charged at least one core.

## The same tests

The old Makefile was run with a `go` that only noted its arguments, and each such command was then given to `go test -list`. That made 2,886 runs, each a package and a test with its race detector, tags, `-cpu` and kind of node.
The runner's `-list` had the same 2,886, and one more: `TestBug` also runs with the tag `scripts`.

## Results

On 32 cores that did nothing else, with Go's cache warm, all of CI took 12 min 33 s at 62667b02, and its 2,940 tests passed. Two earlier runs shared the machine with other work: one took 24 min 40 s with a budget of 16 cores, and one 15 min 52 s with 32.
Each of those failed [one test](bugs/unsteady-tests.md#two-more-under-the-queue-of-tests).

`make test` at ca4d51e5 took 23 minutes with a budget of 18 cores, on a machine with that load, as a user who is not root. Twelve of 2,828 tests failed, and no fault test was among them.
Eleven runs failed because of changes that had been merged in the hour before, and one because of the runner (below).

| suite | tests | processor minutes |
| --- | --- | --- |
| `race` | 758 | 90 |
| `virtual` | 1,650 | 61 |
| `faults` | 49 | 46 |
| `simulation` | 134 | 39 |
| `invariants` | 196 | 24 |
| `race-server` | 27 | 9 |
| the linters, with a cold cache | | 8 |

One test bounds the run. Under the race detector `TestARangeThatSwampsItsOwnerIsSplitAndNotPassedRound` needs 11 minutes of one thread and 11 GB. To go much below a quarter of an hour, make its two cases two tests.

After an edit to `partition/server`, `make quick` took 46 s on eight shared cores, of which 23 went on compiling.

## Wrong guesses

- A test of two sites hung when it first ran alone, which looked like a dependence on its neighbours. It asked for format 7, at which nodes had just stopped serving.
- The programs were first kept in a folder named `race=true,tags=`. A test of the lab gives its own path to a flag that takes a list with commas, and failed.
- The first run without root had no network, and the earlier releases need modules that this one does not. A fresh machine needs Go's module proxy for those too.

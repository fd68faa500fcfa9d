# Finding the tests that fail by chance

**Tests in virtual time are repeated without the race detector but with its shuffled scheduler, and each comparison that guards a failure records how near it came. That shows a thin margin in ten runs, where a failure takes hundreds.**

## The problem

Two runs of CI each failed one test of about 3,100, and not the same one. Both were faults of the product: [a drain that crossed an append](bugs/unsteady-tests.md#a-drain-whose-fence-crossed-an-append), and [a diluted flush](bugs/diluted-flush.md).
The second failed about one run in 100. CI takes 370 minutes of processor time, and there were about 550 in which to find any others like it.

## Options

| option | cost of one pass over the tests in virtual time | what it shows |
| --- | --- | --- |
| Repeat them as CI runs them. | 135 minutes, in CI's own account | Four passes would find one in 25 of the tests that fail one run in 100. |
| Repeat them without the race detector. | not measured | Go shuffles its run queues only under the detector, so this tries fewer orders than CI does. |
| The same, with the shuffling turned on. | 22 minutes, without `TestRandomFaults` | It gave the flush's share a median of 0.280 and a least value of 0.270, against 0.280 and 0.271 under the detector. It finds no data race. |
| That, and record the margins. | about the same | It ranks the tests that have not failed yet. |

The last was used. Neither part is kept in the source, since one depends on a line of Go's runtime, and both are short:

1. `go test -c -tags invariants -overlay FILE` replaces `runtime/proc.go` with a copy in which `randomizeScheduler` is true.
2. The same overlay replaces each test file. Wherever an `if` or a `case` leads straight to `Errorf`, `Fatalf` or the like, its `<`, `<=`, `>` and `>=` become calls of a generic function. That appends the place and both values to a file whenever the margin there is the thinnest so far. There are about 1,000 such places.
3. Each run has a process. For each test and place, the mean of the runs' thinnest margins is divided by their standard deviation. Those under about six are read, and then repeated hundreds of times.

A test got repeats in inverse proportion to the root of its cost, and twice as many if it had changed since 78625918. Scenarios of the simulation got more too.

## What was run

| tests | runs | processor minutes | failures |
| --- | --- | --- | --- |
| the 1,926 in virtual time, and the models of the balancer and of credit | about 57,000 | 236 | none, but for a timeout of ours (below) |
| 533 in real time under `internal`, with the detector | 1,859 | 30 | three, all of our making |
| 317 of real clusters and of etcd, with the detector, once each | 317 | 48 | four, one of our making |

The last ran four at a time, on eight cores that they shared with the first and with a compiler. The suites `faults`, `slow` and `race-server` were left to CI, as were the dearest tests of upgrades.

## What was found

- [`strake up` did not wait](bugs/up-after-kill.md) for the ports of nodes that had just been killed. The tests kill a whole cluster and start it again in dozens of places.
- `TestFinalizeThatSomeNodesMiss` and `TestKeysAreRevokedAtEveryStage` had requests wait for 10 to 13 s, and failed no other check. Those that they print reached their sockets 1 to 8 s after they were begun, so the test's own process was starved too.
  They hold a load to the same 10 s as the fault tests do, but ran among the untimed tests. `test/upgrade` now has the [reserved cores](test-queue.md#reserved-cores). Its limits and its rate are unchanged, and it can still fail on a starved machine.

These are the thinnest margins that vary. None was changed.

| test | runs | median | worst | limit |
| --- | --- | --- | --- | --- |
| `TestAFailoverUnderAVerySlowLeaderPassesOverServersThatLackTheTime` | 661 | 8.2 s | 11.4 s | 12 s |
| `TestAFailoverEndsInTimeThoughTheLeaderIsNearlyASecondAway` | 216 | 7.4 s | 9.3 s | 10 s |
| `TestACrowdIsKeptFromAnOwnerThatRefusesIt` | 224 | 0.94 s | 1.01 s | 1.1 s |
| `TestABulkLoadOnVeryNarrowLinksNeverStopsItsRangeForLong` | 66 | 4.9 s | 7.1 s | 10 s |
| `TestADrainUnderLoadIsQuickAndHardlyFelt` | 216 | 5.8 ms | 10.6 ms | 15 ms |

The first has a thin tail that we cannot bound, and belongs to [an open bug](bugs/patient-leader.md). The steps of the second add up to 9.5 s at most.
Every open bug that is not listed as intermittent showed in every run of its tests.

## A second look, at the final code

After the day's other changes, the tests in virtual time ran 4,787 more times. At b41838e9 those that were new or changed, and two with thin margins, then ran 100 times each. None failed, and CI passed all its 3,119 tests.
But with those runs added, two more margins stood out. Both had been hidden by too few runs.

- **`TestASlowRequestIsBlamedOnItsCause` failed one run in 120.** It kills an owner, and demands that half of the next request's time be put down to `retry`. Four runs had passed by about 4%, so that case was repeated, and failed 5 runs of 600.
  The times were rightly attributed. The failover took 8 ms, and so did the new owner's first write. The test was wrong, since it alone of the five cases did nothing to make its cause slow.
  It now delays messages to the coordinators by the others' 40 ms, and asserts the same. `retry` then has at least 97% of the time, and it passed 600 runs of 600, and 68 with the detector. [A second reader](second-readings.md) finds it as strict.
  With the router's pause before a resend charged to another stage, both forms failed 20 runs of 20. With `retry` taken out of `attempt.go` or `credit.go`, the old form failed one run of 20 and the new one none, so this test guards neither.
- **`TestRangesThatHavePiledUpOnOneNodeAreServedInTime` has a long tail.** A write waited for 9.75 s in one run of eight, and at most 4.3 s in the others. Its limit is 10 s. [Other runs](gaps-at-full-size.md) met that tail too.

## Wrong guesses, and limits

- We expected a recent change to have lowered the flush's share. It had been the same since 0.8.0.
- A small ratio is often harmless. Several tests sit exactly on a bound that the code enforces, such as 512 connections, and others have two outcomes that are both far from the limit. Each has to be read.
- Our own limit of ten minutes ended `TestRandomFaults` at its last eight seeds, none having failed. It had taken 29 minutes of processor time by then, and was not repeated.
- Four failures came from updating the source under programs that were already built. One test compiles the source, and one compares the reference with its own program.
- The margins say nothing of a test that checks an order or an equality, or of a rare outcome that no run has met. A test that costs over ten seconds ran only a few times.

## A control that rested on one seed

A later whole run failed `TestRandomFaults` with no violation: "the runs had no markers found without encryption". That count shows that the search for plaintext can find some. Among the eight seeds of the race build only seed 4 gives it, and the search looked for the last nine writes, not all of which leave a marker.
Seven runs of that seed found 3 to 19 markers. The search now looks for the last 65 writes, and 57 runs found 69 to 122. Every encrypted run is searched for the same markers as before, and for 56 more. A second reader found it at least as strict.

## The failure that followed

The next whole run failed `TestOnlyALossAfterAnUpgradeHasBegunClosesTheAccounts`. It had two causes: it [forbade empty replicas](checks-at-format-10.md#second-readings-of-changed-tests), and a renewal [took a slow node for a dead one](bugs/renewal-passes-slow-node.md).
With an interrupted creation forced wherever most coordinators are wiped, 45 other tests of rebuilds, recoveries and replacements passed.

| what was run | result |
| --- | --- |
| a whole run beside other work, at a load average of up to 180 | 3,200 passed and two failed. One met a new notice every time, and is mended. |
| the other, `TestARenameIsFinishedAfterItsFrontendIsKilled` against nodes with the race detector | It had moved 1,811 files of 2,000 when its 90 s were up. Plain builds take 22 to 27 s, before the fixes and after. It was not changed. |
| 92 new tests, twelve times each | None failed. |
| `TestGoingBackAfterAForcedRecovery`, as 32 clusters on six cores and one disk | Five failed with nodes that did not answer, and the rest were stopped after 280 s. That overload shows nothing. |

The tests of memory peaked at 243 MiB of 256, and at 120 of 128 twice. The first was 243 in an earlier run too, since the collector lets the heap grow to its limit of 212 MiB and the program's own pages are the rest.
So that margin is the design's, and is not chance. The spread at 128 MiB, where earlier runs had 115 and 116, has not been measured.

## A third search

Four more whole runs failed two tests, and both faults were the product's: [a day of retention](bugs/retention-shows-extra-day.md), and [a command that news overtook](bugs/news-fails-command.md).

Tests now log their margins with `margin.Note`, and the runner names those that have used three quarters of a limit. That covers the limits on memory, the gaps of the fault tests and of upgrades, and the thinnest margins above. It does not cover the other comparisons, which the overlay still has to find.

Both failures needed one process to be late by some tens of milliseconds. Starving the machine does that at the price of its processors, so this search also stopped each process of a test, about twice in five seconds, for up to 250 ms. A script outside the source sent the signals.

| what was run, on four cores | result |
| --- | --- |
| the 108 tests that were new since 39258d5f, but for the dearest of upgrades and of blobs in steps, eight times each, with a budget of eight cores | None of 864 runs failed. |
| 240 tests of real clusters, once each, with those stops and the same budget | Two failed, both for want of processor time. |

- **`TestEntitiesThatWereLeftInTheLogAreVerifiedAndRestored`** could not reach the rate that its case needs, for the fourth time. That took a whole core, half of it for the SDK's JSON and for padding under the race detector. It now sends the same entities by plain HTTP. With two copies on one core the old form failed twice and the new one passed twice.
- **`TestDemo`** took over 90 s to prepare what takes 6 s alone. It was not changed.
- **The tests of memory** had less room than we thought: on busy cores the largest batches took 122 to 135 MiB of 128. [Ten of those MiB](bugs/memory.md#pages-that-only-the-start-touched) were pages that only the start had touched.
- **`TestARenameIsFinishedAfterItsFrontendIsKilled`** waits 10 to 20 s for the rename's locks to lapse and for a front-end to look. The rest is about 45 s of processor time under the race detector, so it fails if it gets under 0.6 cores for over a minute. We suspected the test's own listings, but a profile gives them about an eighth, and no part of the product more. It was not changed.
- **`TestAFailoverUnderAVerySlowLeaderPassesOverServersThatLackTheTime`** **still fails by chance.** Its worst of 522 more runs was again 11.4 s of 12, and we put the chance at under one in 1,000. But on later code one of 411 failed, with 13 s, and six more came within a tenth of the limit, against two of the 522. Each leg of a commit takes a drawn time of up to 1.8 s. With every draw in its upper half none of 80 runs failed, in its upper quarter 7, and at its top 17, with up to 14.8 s.
  In three such runs the death was noticed after 1.9 to 2.6 s, the fence took 1.8 s, and the takeover's one sync 7.5 to 8.3 s, of which its own commit explains at most 3.6. The rest is the wait for the mirror, which we did not trace further. It belongs to [the open bug](bugs/patient-leader.md), and the test was not changed.
- **`TestAnOverloadIsBorneByWhoeverCausesIt`**, in its new form, failed 4 runs of 4 on busy cores, and needed up to five rounds on quiet ones. It waited for 900 of the hog's commands to queue at the owner at once, but credit keeps most of them at the routers.
  It now adds its rounds up, until the hog has waited for ten minutes in all and the victim 30 times, and makes the same comparison. With one core each, four runs passed with at most 18% of the limit. With service in order of arrival, three runs failed both cases, at 141 to 196%.

The tests that came with the work on speed were repeated with the shuffled scheduler, up to 300 times each and the dearest under ten. Only `TestAHotDepotOnBusyOwnersIsSpread` failed, in 4 runs of 12, and in none of 57 once calm routers were granted less. The other simulations had about 10 s each, twice, with no failure.

As an ordinary user with an empty home, in a fresh clone, the runner fetched the modules and built the earlier releases by itself. The 260 tests of the packages that use limits, priorities, owners or `/proc` then passed, but for one that needed a module while we had cut the network off. It passed once it had that.

# kept-garbage: a range that had changed hands freed no blob extent for 35 s

**Open for failovers, changes of leader, and blobs that have just been read.**

## How it showed

`TestDiskUseLevelsOffUnderChurn` reached 1,610 MiB against its limit of 1,106, when the balancer happened to split its range. With a split forced after the ninth pass, it reached 1,596 MiB and was over the limit for four passes.

## Cause

1. An owner notes which extents it has named to readers, and keeps them for 35 s ([small-hangs](small-hangs.md)). The notes ended with their owner, so a new one took every blob extent that it inherited to have just been named.
   It did not keep those that it allocated itself. But under churn all the inherited ones are soon garbage, and they stayed beside their replacements, though nobody had read them.
2. A new owner began no collection for 5 s. The parts of a split share their extents, so none went until every part had collected. With only the first cause mended, the test still reached 1,132 MiB.
3. Even with no split its margin was thin. Every dropped blob extent stayed for 3 s, and the collector drops about three bytes for each that is overwritten. By estimate that was a quarter of the limit.
4. It failed again in CI, with 1,151 MiB, after the balancer had spread five ranges over three servers. The journals held 324 MiB, and not the usual 170. A range is flushed once its own server has logged 16 MiB,
   but a journal has the logs of many servers. So a quiet server's log kept all that the others wrote there, for the whole minute that a journal waited before moving it to a file.

## Fix

1. The last commit of an owner that yields or releases its range carries all its notes, and says so. The manager keeps those extents, and tells the next owner that the readers are known. That owner then assumes nothing.
   The parts of a split or a merge are told so only if it is true of every source. After that commit the old owner names no extent to a reader, and makes no other commit.
   An owner that is not told so keeps all that it inherits, as before, and passes those notes on in its turn.
2. A range that inherits 32 MiB of blob extents or more begins to collect after half a second.
3. A dropped extent stays for 2 s. Only an owner's own reads rely on that, and one that is overtaken begins again. An extent that has been named to a reader has its 35 s as before.
4. A journal waits for half a minute.

## Tests

In `test/simulation`: `TestABlobThatNobodyHasReadGoesSoonAfterAHandover`, which fails without the fix, and `TestAReaderKeepsItsBlobThroughHandovers`.
In `internal/partition/server`: `TestANewOwnerOfManyBlobsSoonCollects`, which fails without it too.
In `internal/stream`: `TestReadersAreKnownOnlyIfEveryLastOwnerNamedThemInThisTerm` and `TestASetThatHasBeenHandedBackKeepsNothingMore`.

With a forced split, at four different keys, the churn passed five runs of five, three of them cut to 12 passes. The most that it saw after a pass was 1,033 MiB. The machine was busy.

For 3, `TestABlobThatNobodyHasReadGoesInUnderThreeSeconds` fails without it. It shows the time, and not the churn's margin. These figures are of the passes that the churn judges, with no split forced, at load averages of 100 and more:

| A dropped extent stays | Runs | Mean, MiB | Most in each run |
|---|---|---|---|
| 3 s | 3 | 964 | 1,071, 1,044 and 1,103 |
| 2 s | 4 | 925 | 1,004, 1,025, 1,043 and 1,004 |

The runs were not paired: the first three took 165 to 226 s, and the others 125 to 156. A fourth run with 3 s failed, with 1,112 and then 1,551 MiB. The machine stalled for minutes during it, and the leader changed.

For 4, `TestAQuietLogKeepsOtherLogsInTheJournalForHalfAMinuteAtMost` fails without it. The churn was also run with the split of the failed run forced, and two of its ranges moved, six at a time:

| A journal waits | A dropped extent stays | Most in each run, MiB | Most in journals |
|---|---|---|---|
| 60 s | 2 s | 1,183 and 1,153: both **failed** | 308 |
| 30 s | 2 s | 1,046 and 1,029 | 224 |
| 30 s | 1 s, which was not kept | 994 and 975 | 224 |

With the split alone, and no range moved, six runs passed whatever the wait.

## Cost

A field in a commit, and one in the answer to a takeover. Nothing that is stored changes. A last commit lists the extents that were read in the last 35 s.
A read that a handover overtakes is sent again. So is one that its owner takes over 2 s to fetch, if its extent is dropped meanwhile. A range with many blobs scans its rows sooner after it opens, in vain if it then splits again.
A log that lives for 30 to 60 s is now written twice, to the journal and to a file, and one of 25 s may be. A slower one was before, but its file may now be written and synced every 5 s, and not every 10.
Segments that are nearly empty are cleared after 10 s, and not 20. What that does to latency at full load, or with thousands of slow logs on a node, was not measured.

## Tried and failed

With no assumption after a failover either, a reader whose owner died lost its blob: `TestAReaderThatStallsBeforeItsFirstHoldKeepsItsBlob` failed.
A dead owner's notes could be known only if each were stored elsewhere before its read was answered. That was tried: the owner placed a hold with the manager before it named an extent, and its successor assumed nothing.
The garbage then went soon after a failover, but reads needed a leader, and `TestAReaderWithoutAManagerTriesWhereItIsToldThatAnExtentIs` failed. It was not kept.

A new leader was made to wait only 4 s, in which running readers renew their holds. The garbage then went in time, but a stalled reader lost its blob: `TestAReaderKeepsItsBlobThroughHandovers` failed for a move and a new leader. That was not kept.
Ending a hold with its download needs a message to the owner for each download, and holds that the manager keeps by reader. Neither has been built.

## Left

After a failover the new owner still keeps all the blob extents that it inherits for 35 s. That is at most what the range had. A new leader knows of no holds, and deletes no blob extent for 35 s,
so all the writes of that time may stay. Under churn either passes the bound, and the room then comes back by itself. `TestABlobThatNobodyHasReadGoesSoonAfterAFailover` shows the first, and is expected to fail.

An extent also stays for 35 s after a download was sent to it, however soon that ends. The owner never hears of the end, and [a reader may stall](small-hangs.md#cost) for that long.
`TestABlobThatNobodyIsReadingGoesSoon` shows that and the change of leader, and is expected to fail.

The churn's test looks once in each pass of 7 s. While dropped extents stayed for 3 s and it was looked at every second, two ranges passed the bound for up to 2 s at a time, with 1,211 MiB at most. One range reached 1,087. That has not been measured again, and no test shows it.

## Attempts to break it

Each of these fails a test: leaving the notes out of the last commit, taking the readers to be known after an owner that committed nothing, and taking a note after the last commit.
A yielded set could still send a commit from the background, which made the manager forget that the readers were known. It is now refused before it is sent.

Somebody else then tried these, and broke nothing:

- In the simulation, a move, a split and a merge, each harmed at 70 moments a quarter of a millisecond apart: the read named its extents only then, or the owner was cut off from the leader, or the leader changed.
  The extent always lasted its 35 s. With the readers always taken to be known, the cut lost it. The late read kept it even without the refusal of late notes, so only the unit test guards that.
- A minute of overwrites, uploads in blocks, copies and stalled downloads of blobs of up to 10 MiB, beside 51 splits, merges and moves, and 7 backups that were each restored and read back. No request failed, and every byte was right.
- `strake chaos --faults reshape,kill` for a minute, with 13 kills and 75 splits, merges and moves. Every check passed.

By reading alone: a last commit that comes after the next takeover is refused, and the readers are then unknown. So they are after an owner that opened a range and never served it.
Nothing that the collector drops depends on how long it has waited, since an operator could always start it at once. A backup's snapshot waits for it.

For 3, somebody else made a build that keeps a dropped extent for no time beyond the manager's tick. The simulation's 23 tests of readers, holds, adoptions and collections passed with it.
With 2 s, a read stalled at its owner for 2.2 to 3.5 s while its blob was overwritten and collected, beside a move, a split, a merge or none. It was always answered, and an extent that it named stayed.
By reading alone: readers, copies, renames and restores have their 35 s from the owner that names an extent, a backup pins before its snapshots, and a write is checked against the drop itself.
With no leader nothing is deleted. That leaves the owner's own fetch.

For 4, somebody else saw its test fail with a minute. The rest was by reading alone. Only the two rules for spills use that age, and the tests that wait for a spill set their own.
Passes run one at a time, so many slow logs make each pass longer and do not pile up. A spill that finds the disk full keeps its segments and is tried again, as before.
The half minute counts from when a segment is full, so the one that is being written is not bounded by it.

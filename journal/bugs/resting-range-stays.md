# resting-range-stays: a range that has just been moved stays with an owner that serves a tenth of its load

## How it showed

In [the ninth run on 600 nodes](../full-size.md#the-ninth-run), two hot ranges left a held-up machine for one slow server. That served about 230 requests/s of over 2,000, and answered its probes. They left it after 5 and 6 s, and the run failed on a gap of 7.9 s.

## Causes

1. A handover erased what a range usually served. So every arrival looked like a rise in the new owner's load, and an owner whose load has risen is never found to serve less than usual.
2. Only an owner that was called `limping` let a range leave during its rest of 30 s.
3. Both ranges were placed on one server. The run's records are lost, so we cannot say which of three ways it was, and each has a test.
   Gathering fills the lightest server in use to 1.1 shares, with no thought for replays and backlogs. A range's weight had fallen with what its slow owner served. And two long logs with the same replicas could both go to one of those.

## Fix

The first two are mended by removing a line and a condition. A range keeps its usual throughput when it moves, and it need not rest at any slow owner whose link and processors have room. The limit of four such moves in a row stays.
A new owner is judged from a second after it opens the range, since its first report covers only a moment, and its queue is as old as the requests that waited for the last owner.

While servers can be spared, a range that has just arrived after a stop counts twice against its server, for the next such range. A range with a queue is weighed by its recent peak. A long log goes to the holder with the fewest replays.

| in the manager's virtual time, the range stays with an owner that serves a tenth | one key | 200 keys, and no flush ends |
| --- | --- | --- |
| before | 30 s | 43 s |
| now, in 12 runs of 12 | 1.3 s | 1.3 s |

The real ranges left sooner than 30 s because their server had others, and the balancer moves a saturated server's neighbours.

## Tried and failed

We first doubled the weight of every range that stops. `TestADay` then counted 17 unbalanced minutes where it allows 15, and had counted 6. Over four seeds the means were alike, 10.7 and 10.6, and the unchanged balancer has 23 with the second seed, so that test's margin is partly its seed's.
Counting only the earlier arrivals twice moves fewer ranges to empty servers, and left all four figures within half a minute of what they were.

## Cost

A range that every owner serves under half of is moved up to four times in a few seconds, where it was moved once. More ranges go to empty servers after a rack is lost.
In the simulation of [narrowed-split](narrowed-split.md), five runs of each build suggested that a link which narrows as the split begins now cost 1.5 s more. Sixteen more of each did not bear that out: the median longest wait was 5.5 s before and 5.2 after, and one run of each passed 10 s.

## Tests

`TestARangeThatHasJustMovedLeavesAnOwnerThatServesLittleThoughItAnswersProbes`, `TestTwoBusyRangesThatHaveStoppedGoToDifferentServers` and `TestLongLogsWithTheSameHoldersAreReplayedSideBySide` failed before.
`TestANewOwnerIsNotJudgedByItsFirstMoments`, `TestARangeThatEveryOwnerServesLittleOfSoonRests` and `TestLightRangesThatHaveStoppedStayGathered` bound the cost.

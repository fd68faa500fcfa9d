# slow-open: an open that took over 5 s was thrown away and begun again

## How it showed

With links of 100 Mbit/s and a bulk load on one key, a range had a log of 48 to 83 MB. It took no write for 12 to 34 s after its owner was killed, and for 33 to 75 s with no fault at all.
One range changed owners nine times.

## Cause

- The manager gave up an open by time, and not by progress.
- A replay's reads were hedged by a fixed rate, so a narrow link fetched the log two or three times.
- A replay, and a long flush, fill their server's link. It was then judged to limp, and lost the range with the log still unflushed.
- A range forgot that it had fled from a limping owner whenever an open was tried again, and counted its next owner's trouble from the assignment, however long the open took.

## Fix

- A heartbeat says how much of the log an open has read. Each 4 MiB makes up for a second that has passed, and never for one to come. So an open that stops is still given up after 5 s, and one at 1 MiB/s after 7.
- A replay reads one part at a time, and hedges a read only if it takes twice as long as the slowest first answer so far, or 2 s.
- A server that still sends heartbeats is excused while it replays, and for five times as long afterwards. So is one whose log has stayed over 32 MiB for 3 s, for up to 30 s a flush.
- A range remembers its flight until it has opened, and counts from then.

## Tests

`TestAnOpenIsGivenUpOnlyIfItGetsNowhere`, `TestAServerThatItsReplaySlowsKeepsTheRangeWhileItCatchesUp`, `TestAServerThatStallsInAReplayLosesTheRange` and `TestAServerThatALongFlushSlowsKeepsTheRangeForAWhile`
in the partition manager, and `TestALongReplayIsDoneOnceAndCostsItsServerNothing` in the simulation. `TestALogIsNoLongerThanANarrowLinkCanReplayInTime` shows what is left.

## Cost

A range's report has two more fields. The extents of a log are no longer read side by side. A server that freezes while it is excused loses its ranges after 1.25 s, and not 0.4.
One that falls sick just after a long replay, or during a slow flush, keeps them until the excuse ends.

## Tried and failed

Counting progress and pacing the hedges were not enough. When its writes stalled for a flush, the first owner reported no load, was no longer excused, and lost a range with a log of 77 MB.

## Attempts to break it

Each slow flush renewed its excuse, so that had no limit. That is mended, and [excused-owner](excused-owner.md) tells of it, and of an owner that falls sick in a flush.

Two attacks came to nothing, in virtual time. A log of 100 extents with a hung replica lost under 0.1 s to it. And a false alarm about an owner with a log of 32 MB, on links of 6 MiB/s, cost no server its ranges.

## Left

A log may still reach 80 MiB whatever the link, and must be read once. At 100 Mbit/s a log of 77 MB took 8.7 s to replay, so a failover then comes close to 10 s, and may pass it. On a narrower link it does.
Below about 40 Mbit/s a replay also counts as a trickle, and may be begun again. The cure is to bound the log by what the link carries, or to choose a successor that holds it.

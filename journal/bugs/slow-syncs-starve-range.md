# slow-syncs-starve-range: a range served a few percent of its load once syncs took 0.1 s

## How it showed

An independent test of crowds noted it as a lead in 0.9.0. With syncs of 0.1 s, one range took 10 to 16 rows of 63 kB a second from thousands of clients, under a healthy verdict.
Credit's model showed that it is no matter of large rows. When syncs became as slow as 60 to 200 ms, a range served 2 to 11% of a load that it had just carried with ease, on all twelve shapes.

## Cause

There were three, all in a range's limit.

- It allowed twice the least delay that it had seen, or 100 ms more. But a write that comes during a sync waits for that one too, so two writes in flight already take twice as long as one.
- If the disks became slow, it went on cutting until it was at its least, which took seconds. Only then did it accept the new delay.
- Half of it is kept for the first requests of partition keys, but it grew only towards what had been in flight, divided by the share of its target that was used. With many keys and half of the target used, that was no more than it had.

## Fix

A request that finds its range with room to spare shows what the disks take. Twice that, up to 0.5 s, is no sign of a queue, until the delay is seen to be longer or far shorter. While there is no such sign, a limit that is in use doubles at each review.

## Tests

`TestSlowSyncsAreSharedByManyWrites` has 100 clients write 600 rows on a whole cluster with syncs of 0.1 s.

| rows of | before, s | after, s |
| --- | --- | --- |
| 500 bytes | 3.2 | 1.4 |
| 10 kB | 6.6 | 2.1 |
| 63 kB | over 20 | 3.0 |

On real processes, with 1,000 clients and rows of 63 kB, a range took 16 a second before and 123 after, in one run each on busy cores.

`TestSyncsThatBecomeSlowDoNotShrinkARangesRate`, in the model, failed on all of its twelve shapes.

## Cost and limits

After a slow write, a range may keep requests at its owner for up to 0.6 s, and not 0.1. That fades by a sixteenth at each review that finds a queue.
A range that already has a queue when its disks become slow still learns of that only at its least limit.
With syncs of 0.17 s and a load of a quarter of the link, the model served half of that load. Each sync releases a burst, which the server's budget takes for a queue on its link.

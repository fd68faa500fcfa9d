# uneven-credit: with hundreds of front-ends, an account gets less than its share of a saturated owner

It is fixed: [a later entry](../credit-at-the-limits.md) has the changes, and what is left. The rest of this page is from before those.

The tests of [credit's model](../credit.md) draw 12 shapes. Of 40, three give an account 21 to 26% of the owner's link, where it should have half and the test asks for 35%. All three have 300 routers or more, and links of 5 or 6 MB/s.
On a fourth, with 40 routers, 30% of the requests that cannot be served in time are refused late.

The three shapes were followed for 16 s each, and have different causes:

- With writes of 49 KB, each range's own limit holds it to two requests, and the owner's budget is not what limits them. So the link is shared by range, and the account keeps 20 to 33%.
  Holding one account back while another waits for its own range would let a stalled range delay others.
- With writes of 554 bytes and 500 routers, the requests that each router may always have in flight fill the owner's link, before the owner can choose between them. The share swings between 2% and 50%.
  That needs a window of less than one request, which a grant cannot express.
- With reads of 40 KB, the share reaches 47% after 8 s.

An upload that missed its turn was listed here too, and [is mended](starved-upload.md).

## Crowds of uploads

Two tests of crowds each missed their bounds on two shapes of 60 (seeds 34 and 51, and 15 and 26). The slowest upload there took 13 to 22 s with its retries.
Three of those shapes had passed before owners [refused uploads at once](crowd-starves-uploads.md#cost). The refusals changed which random delays each upload met, and the faults were older:

| cause | fix |
| --- | --- |
| A crowd gets more places while its uploads are no slower than lone ones. The first two places admit nothing, but slow uploads counted against them too. On seed 34 one upload ran at a time for 10 s. | An upload that ran with no added place never takes one away. |
| The pace of a lone upload rested on about ten samples. If those were quick by chance, the places kept falling (seed 98). | Three times their mean deviation, over the root of their number, is added. |
| The range's own limit took the delay that the places add for the unloaded one, and grew to 8 MB within a minute. | It does not grow while there are places. |
| The refusal left out the upload's own time, so the last in the queue waited in vain. | It uses the test that gives up a waiting upload. |

All five tests of uploads now pass on each of 200 shapes, where nine runs of those thousand failed. The tests always draw seeds 15, 26, 34, 51 and 98.
The cost is that a crowd which has waited for 2 s gains room only by its places.

Starting the places at two mended the four shapes, but made others queue on the owner's link. Sampling the lone pace only below two places left a fifth of that link idle. Neither was kept.

## Tried and failed

These figures are from before [the fix below](#a-ranges-limit-did-not-learn-its-unloaded-delay). The test of an account's share failed on 17 shapes of 200. Eight of those have under 20 routers, and get 22 to 32%, so hundreds of routers are not the only cause.

| change | shapes that fail | why it was not kept |
| --- | --- | --- |
| While the budget is spent, an account keeps its turn though its range is at its own limit, unless that range has stalled. | 17 | It gained nothing. |
| Windows are divided among accounts first, and then among their ranges. | 10 | It mends none of the marked shapes, and scans the queue for each answer. |
| Both, and the turn is kept even if the budget has room. | 5 | One slow key would then hold every other account that has a queue to its own pace. |

The five have 300 routers or more. They need a window of less than one request, and so an owner that calls on routers, which is a new protocol.

Requests are refused late on 5 shapes of 200, each with 40 routers and about 3 MB/s. A router there gets two answers a second, unevenly, and forgets the owner's pace after a second with none.
Keeping the pace for eight of its usual intervals, or at most 3 s, still left 3. It would also take a stalled owner for a busy one for that long, so it was not kept.

Jitter of 2 to 60 ms makes requests wait for 1 to 4.2 s on 12 shapes of 200. An owner allows for jitter, but measures it only while little is in flight. With large requests even the least budget is more than that.

| change | shapes that fail | why it was not kept |
| --- | --- | --- |
| Jitter is measured at up to twice the least budget. | 5 | It mends neither marked shape, and an overload then overfills the link of seed 21. |
| Its estimate rises four times as fast. | 7 | It leaves most. |
| Both. | 1 | The owner takes its own queue for jitter. `TestOnlyBusyProcessorsExcuseLongerRoundTrips` fails, and 4 shapes of 60 are refused late, where 1 was. |
| It is also measured whenever the delay and the bytes in flight move in opposite ways. | 12 | It gained nothing. |

## A range's limit did not learn its unloaded delay

`TestAnOverloadFillsTheLinkAndNotItsQueue` failed on seed 53, where 89% of the link was used. A range's limit allows its unloaded delay and 100 ms more. That delay began at zero, and rose only if the limit fell to its least.
So large writes, which took much of the 100 ms by themselves, never had more than a few in flight. The delay now begins at 100 ms, and the first answer brings it down.

| test | shapes | fail before | fail now |
| --- | --- | --- | --- |
| An overload of writes fills the link. | those of 1,000 with requests of 16 KB or more | 5 | 0 |
| An account gets its share. | 200 | 17 | 12 |
| Jitter starves nobody. | 200 | 12 | 11 |
| A neighbour of an overload waits for under 0.3 s. | 200, in five cases | 2, with 0.33 s | 5, with up to 0.41 s |

The last row is the cost. So is that a range whose first answer is slow may keep requests at its owner for 200 ms and not 100, until it has seen a quicker one. Nothing was timed on real processes.
The eleven cases that were mended are always drawn, and failed before.

## Overloads of large reads

Ten of those 1,000 shapes still fail the test of an overload. All are of reads, and the six that were looked at have answers of over 40 KB and 70 routers or more. Packets wait for up to 0.66 s, or as little as 67% of the link is used.
Few routers send again soon enough to echo a grant, so the owner guesses how fast its answers leave. At the least budget that guess is a little faster than the link. A queue grows until the owner takes it for the unloaded delay, and the link then idles.

| change, with the fix above | shapes that fail | why it was not kept |
| --- | --- | --- |
| An answer is taken to stay for three times the target delay, and not twice. | 8 | Queues are shorter, but seven shapes leave the link idle. |
| That, and the guess stands still after a cut, for half of the excess delay. | 7 | It mends some shapes and breaks others. |
| That, and the budget hardly grows while no echo comes. | 6 | One shape uses 63% of its link. |
| The last two without the first. | 7 | One shape uses 32%. |

The owner would have to measure its link's rate, for which an echo lacks the time of its arrival. There was no time to change the protocol.

## What the marks excused

Every shape of the first 200 on which a test failed was marked. They are still always run. A mark excused no more than this:

| symptom | shapes of 200 | at worst |
| --- | --- | --- |
| An account gets under 35% of the link. | 12 | 1% |
| Requests are refused late, or the link is not full meanwhile. | 7 | 55% of the refusals, and 85% of the link |
| Jitter holds up a load that fits. | 11 | waits of 4.5 s, and a fifth of the link. That shape refuses some requests too. |
| Large reads overfill the link, or leave it idle. | 2, and seed 774 | 0.7 s, and 65% |
| A neighbour waits for over 0.3 s. | 3 | 0.45 s |
| The owner misjudges its demand, with about 400 routers or more. | 3 | by a factor of two, or a queue of 0.2 s under a load that fits |

# Credit at the limits

## The problem

Credit's model had 39 marked cases, as [uneven-credit](bugs/uneven-credit.md). Three attempts had each mended some and broken others. [Slow syncs starved a range](bugs/slow-syncs-starve-range.md). And on 600 nodes the slowest requests of a surge waited for credit, also after the split.

We traced the budget and the link's two queues, shape by shape. The cases had separate causes, and no new protocol was needed but for one message.

## What was changed

Each row was added to those above it, and tried on the marked shapes and twelve others.

| cause | change | effect |
| --- | --- | --- |
| A limit grew by 15% a review once its unloaded delay was over its tolerance. | It doubles while the delay shows no queue. | Eight of nine shapes of jitter passed. Large writes overfilled the link, with waits of 0.9 s. |
| A doubling is far too much where a few requests fill the link. | A budget leaps by at most what it has just carried in 25 ms. | With the next two rows, those waits fell to 0.35 to 0.56 s. |
| At its least, a limit took its own queue for the unloaded delay, and doubled its target. | It accepts only the shortest delay of half a second, adds only its tolerance, and forgets that again. | No budget runs away, as one had to 3 MB and 1 s. |
| When first windows flooded the link inward, answers were taken to stay in the network for seconds. | They leave at 1 MiB/s at least, and are charged 256 bytes besides their size, not 1,024. | The shares of 1 to 24% with small writes and hundreds of routers passed. |
| A router with two answers a second forgot its owner's pace. | It keeps that through a pause of 3 s, and over 32 answers at least. | All five shapes with late refusals passed. |
| With hundreds of routers hardly any grant was echoed, and the budget grew blind. | **A router sends a receipt** for an answer of over 8 KiB, if the owner has a queue and no request follows. | All shapes of large reads passed. |
| Windows were divided by range. | They are divided by tenant first. | The four shapes with one router passed. |
| Bodies that had been asked for held the whole budget while they stood behind a flood. | They count for nothing while round trips take over 0.5 s, and a range's delay counts from their arrival. | The share of 5% passed. |
| Jitter was measured only while little was in flight. | That estimate is gone. A delay of up to 80 ms cuts nothing while the server carries under 0.9 of its recent best. | No failure in 100 new shapes. With 0.8 there was one. |
| A tolerance of 6 ms is less than one large write takes. | It has room for 1.75 usual requests, and the least budget is three and not four. | Large writes fill the link again. |
| Routers that catch up after a silence inflated the demand. | Once a third are seldom heard from, the demand is estimated from their own rates. | Both shapes passed. |
| A light key waited at a router behind a hot one that had no room. | It may pass. | Stray waits of 0.7 to 1.1 s went. |
| Newcomers passed a long queue whenever its head shared a bucket with a key in flight. | They pass only if all that wait may be waiting for their own keys. | Two new shapes passed, which had failed before too. |

## A fresh owner

An owner with little to do has one round trip in a review, so each slow router halved its budget, and nothing raised that again. In the model it stood at its least, 32 KB, when a part of a surge came.
It now returns to 256 KB at each prompt round trip while the server is calm. These are the times to drain 3,000 requests from 200 routers, over 20 shapes whose links need 96 ms on average.

| | mean, ms | worst, ms |
| --- | --- | --- |
| before | 392 | 708 |
| with the changes above | 301 | 592 |
| and the resting budget, with bolder leaps | 219 | 417 |

The rest is mostly the slow routers' own round trips, of which each needs two or three.

## What failed

| idea | result |
| --- | --- |
| Cut, see whether the delay follows, and otherwise accept it. | It took 1.4 s to find that syncs were slow, and served half of the load. |
| Take any delay at a low rate for the usual one. | Large writes overfilled the link. |
| Have a medium body ask whenever its window is full. | The worst share fell from 24% to 5%. |
| Count a body that has been asked for as an answer in the network. | It was released too soon, and neighbours waited for 0.58 s. |

## On real processes

These are three runs each, by turns, on 32 cores and three nodes. The earlier build lacks these changes and [the gate for uploads](whole-uploads.md). The host took up to 3% of the generator's time in its runs, and up to 5% in the later build's first.

| closed loop, for 3 to 8 s | before, requests/s | after | p99 before, ms | after |
| --- | --- | --- | --- | --- |
| `depots` on disk, 2,048 clients, thousands | 147, 145, 153 | 142, 148, 165 | 33, 35, 31 | 36, 34, 29 |
| `depots` in memory, 4,096 clients, thousands | 153, 154, 171 | 144, 162, 175 | 90, 82, 76 | 92, 74, 72 |
| puts of 1 MiB in memory, 1,024 clients | 655, 1,739, 2,080 | 1,357, 2,044, 2,157 | 5,112, 3,408, 2,228 | 3,342, 3,342, 3,080 |
| puts of 16 MiB in memory, 8 clients | 86, 91, 89 | 85, 93, 92 | 262, 156, 125 | 123, 121, 111 |
| puts of 1 MiB on disk, 64 clients | 552, 482, 511 | 480, 455, 480 | 705, 352, 918 | 672, 500, 541 |

The last row may be a cost of about 6%, which runs of 3 s cannot settle.

## What is left

Of the first 200 shapes, 39 cases failed before and two fail now. Both are [of jitter](bugs/jitter-holds-requests.md), and had passed before.

The resting budget let a calm owner on a link of 750 kB/s grant its routers two seconds of that link, which caused failovers in the simulation of a hot depot. So many calm routers now share only what a range has served in 0.1 s.

The 1.75 was chosen on the marked shapes, and the margin is thin. With 1.65, 1.85 or 2, the neighbour of seed 193 waits for 0.30 to 0.37 s, where 0.3 is allowed. Its writes of 53 KB cross a link of 3.6 MB/s three times, each behind two or three others.

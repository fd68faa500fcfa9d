# busy-owner-limps: a sound owner whose link one key fills is called `limping`

## How it showed

It was left by the fix of [needless-move](needless-move.md). In the simulation, on five nodes with links of 6 MiB/s, clients wrote one key as fast as they were answered.
With rows of 60 or 400 KB, its owner was called `limping` within 2 to 7 s, and lost the range. The next owner was called so too. With rows of 4 KB neither was. No write was lost.

## Cause

A probe waits in the link's queue behind the rows, for over the 20 ms that a node may take. To its watchers that looks the same as a link that is faulty.

## Fix

Its watchers [measure what a sound link carries](../full-links.md#measuring-the-rate), and a node that carries 60% of that is not called `limping`. One whose link is much narrower than the others' still is, and its ranges do better elsewhere.

## Tried and failed

Each node reported how many bytes its link carried. The failure detector then withheld the verdict from a node that carried over 60% of the most that any had. Each case was run once, for 20 s.

| clients and rows | owner's link | as it is | with that rule | with it only while requests queue |
| --- | --- | --- | --- | --- |
| 64 of 60 KB | sound | limping | healthy | limping |
| 4 of 60 KB | sound | limping | healthy | limping |
| 2 of 400 KB | sound | limping | healthy | limping |
| 1 of 400 KB | sound | limping | limping | limping |
| 64 of 60 KB | a sixth as wide | limping; 1,527 kB/s | **healthy; 195 kB/s** | limping; 1,476 kB/s |
| 4 of 60 KB | up to 40 ms late | limping; 2,088 kB/s | **healthy; 852 kB/s** | limping; 2,124 kB/s |

A faulty owner of the only busy key also carries more than any other node. So the rule kept the range there, and named nobody, which is [excused-owner](excused-owner.md) again.
A few large requests fill a link without queueing for credit, so the narrower rule mended nothing. Neither was kept.

The least that an owner admits was cut from four requests to one, so that its link would have less of a queue. It was still called `limping` in three runs of three, since one row and its copies hold a probe up for 20 ms.
In the model of credit, overloads of large writes then used only 66 to 83% of the link on six shapes.

A delay could be excused if the bytes in flight explain it at the rate that the node's peers carry. But an idle peer does not know its own link's rate. There was no time to build a test of bandwidth for that.

## Tests

`TestASoundOwnerWhoseLinkOneKeyFillsIsNotCalledLimping` failed before.

## Cost

A faulty node goes unnoticed while its link is over 60% full.

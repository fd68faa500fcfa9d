# diluted-flush: compactions and repairs took part of a flush's third of a full link

## How it showed

`TestAFlushKeepsItsShare` failed once in CI. Beside other traffic that filled the link, a compaction and a repair, the flush got just under the quarter that the test demands.

## Cause

When other traffic keeps a link's queue long, [the window](../background-window.md) falls to nothing, and flushes may instead have a third of all that the node has in flight.
That third was then divided by the weights of every transfer under way, though compactions and repairs have an eighth of their own. With one of each, a flush was allowed 8/11 of a third, which is 0.242. With four of each it was allowed 0.133.

We first suspected a recent change to the transport. But the shares were the same at 0.8.0, and the test had always passed by about two standard deviations.

| the flush's part of the link, in 100 runs | least | median | most |
| --- | --- | --- | --- |
| at 82e5cbd1 | 0.252 | 0.262 | 0.278 |
| at 78625918 | 0.249 | 0.264 | 0.279 |
| at af75d70c | 0.249 | 0.262 | 0.278 |
| with the fix | 0.270 | 0.280 | 0.289 |

## Fix

A flush divides that third only with other flushes and with more urgent transfers. The window itself is divided among all of them, as before.

## Tests

`TestFlushesShareAThirdOfTheTrafficOnlyWithEachOther` checks the allowance. `TestAFlushKeepsItsShare` has the same limits, and now logs the shares. Its limit is about seven standard deviations away.

## Cost

On such a link the compaction and the repair each get 0.05 of it, where they got 0.06 and 0.07. On a link with no other traffic nothing changed: the flush gets 0.71.

## Tried and failed

Nothing. Giving every class its whole part was ruled out on paper, since the parts would add up to more than all that is in flight, and the queue would feed itself.

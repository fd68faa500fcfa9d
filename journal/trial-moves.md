# Trying another owner

**A range that some server is known to carry tries another owner as soon as its queue lasts, whatever its rest or its owner's link. A trial that helps earns the next one. A machine that has lately lagged is a later choice.**

## The problem

The rules that move a range guess whether its owner or its load is at fault, and a range rests for 30 s after each guess. That left three ways to wait long, all at an owner that no probe finds slow and that still serves over half of the load.

- The range had been moved in the last 30 s, or was a part of a surge's split.
- Other traffic filled the owner's link, which was taken to mean that any link would be as full.
- The range had only just arrived, and was given 2 s to drain its backlog though that was growing.

In the twelfth run on 600 nodes, the two longest gaps, of 2.5 and 3.9 s, were of the third kind. Both were on one machine, whose processors were 75% busy at the median machine's traffic, where that one's were 48%.
It had been emptied for its queues 20 s before the second gap, and so was the first choice for three more ranges.

## What was built

| evidence that another owner would do better | the range moves | bound |
| --- | --- | --- |
| Another server keeps up with twice what it is offered, and its backlog is not draining. | after 1.25 s | four times in a row |
| It has been served for 2 s with no queue, since its last such move and since its load last rose. | once its requests have waited for 2 s | A trial that does not help is not repeated during the rest. |
| None. | after 4 s, as before | the rest, and not from a full link |

The rule that a range which has fled one owner is to be split, and not moved, now holds only after the fourth.
A machine on which a queue has stood for a second with no rise in load counts as if it lost 15% more of its time, falling to nothing in two minutes. A surge's parts also avoid a server that has less processor time to spare than the median one.

`trial_test.go` in `internal/partition/manager` has each case. All but the one that bounds futile trials failed before.

## What was not deleted

We had meant the trial to replace the rules for a fall in what is served, for several queues on one machine, and for a collapse. They remain, for two reasons that we found by reading the tests, and did not try.

- They act after 0.5 to 1 s, and the tests demand that. A trial that came so soon and needed no rest would move a sound range at each of its own stalls for a flush.
- Before format 10 a split still flushes, so the rules that give a slow owner time for it are needed during an upgrade.

## On real processes

The lab has three cases of full links: `busy`, `narrowed` and `throttled`. Each figure is one run on four cores, of which the lab's switch takes about half. So all but those of `throttled` were void, with the host 76 to 88% busy.

| gap, s | d3d1c812 | with splits that share their log |
| --- | --- | --- |
| `throttled` | 3.4 | 5.0 |
| `narrowed` | 10.5 | 7.0 and 7.5 |
| `busy` | 19.4 | 4.5 and 4.7 |

In `throttled` the range left in about a second. The narrowed node is a front-end too, and the gap is probably that of its own clients, who wait 4 s for an attempt.
In `narrowed` the owner was called unreachable before it had reported a queue, and in the one log that we read the next owner then had the range for a second before it was split. A surge that is found sooner behind fifteen routers would save most of that.
A `surge` of 1,300 requests/s on 20 nodes was too much for those cores, and had gaps of 21 s in both builds. Nearly all of its moves, 16 before and 50 now, fled machines that the host had starved.

Our first form of the other two had gaps of 11 to 33 s in both builds, and was wrong. Its data was loaded before the links were narrowed, so the cluster had measured 24 MB/s and called every full link faulty. The surge's generator was also still writing its 30 MB when the surge was due.
The first of those faults can happen outside the lab, to a cluster whose links all become slower, for up to twenty minutes.

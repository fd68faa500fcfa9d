# Deciding a surge's split in a tenth of a second

**An owner finds a surge from how late its requests come, and tells the leader at once. A backlog counts as a rise in load. Only the ranges that have risen are split, and their parts go where routers have connected.**

## The problem

On 600 nodes the hot depot puts 60,000 requests/s on about four ranges. Under 45,000 requests may be late, so the parts must serve within about 0.7 s.
In the twelfth run the four splits were *decided* 0.21, 0.41, 0.57 and 0.67 s into the surge, and in the eleventh two of them after about 1.2 s.

## The model

`TestAHotDepotOnBusyOwnersIsSpread` runs the real servers, routers and managers in virtual time. Three owners carry 2,400 requests/s each, of the 5,000 that their links pass, and are then offered the depot's rows, eight queues and documents. A hop takes up to 5 ms.
The figures here are at a quarter of the rates and of the front-ends, on 300 nodes, where a server's share is in the same proportion as on 600. The counts of late requests, which took over 250 ms, are multiplied by four.

    go test ./test/simulation -run HotDepot -v -seed 1 -depot-percent 25 -depot-nodes 300

It is harsher than the real machines, whose owners passed 11,000 to 15,000 requests/s for a moment. So a queue's backlog drains more slowly in it.

## What the timeline showed

| seen | cause | change |
| --- | --- | --- |
| The first heartbeat with a standing queue came after 0.3 to 0.5 s. | Each router sends a few requests unasked, and those wait in the link, where credit sees no queue. The routers' word of their backlog waits behind them. So does the answer to the last heartbeat, which the next one waits for. | The owner reports a surge by a call of its own. |
| A queue had to stand for 1.25 s. | A rise was judged by what was served, and an owner near its limit serves little more. | The backlog counts, less what the usual load could explain. |
| Decisions fell on multiples of 100 ms. | A heartbeat could start one look in each tick. | A look rests for nine times as long as it took. A reported surge does not wait for that. |
| The busy neighbour of each hot range was split too, into 10 to 48 parts. | The rise was the server's. | A range is split for a rise only if it explains that, and is not merely catching up. |
| By reading, parts went to servers that no router had dialled. | The reserves are chosen without regard to stolen time, and the parts' servers mostly by it. | A server that is neither a reserve nor an owner counts as if it lost 7.5% more of its time. |

## Finding the surge

A write carries the time at which it was sent, on its owner's clock, and every request says how long it waited at its router. If the requests that came in 70 ms all began within 10 ms, seven times as many are offered as arrive.
A stall or a narrowed link makes requests as late, but they began no closer together than usual. So this tells a surge from a fault without waiting to see what is served. It also gives the surge's size, and keys that no fair queue has sorted.
It looks only at requests that are 20 ms late, and only acts on those of sixteen routers or more. Behind fewer, the link does not fill before credit sees the queue.

- **Our first try measured the waits where requests run,** and never found a surge. Credit had by then cut what the owner served to a third, and its queue let the cold keys pass the hot ones.
- **Asking for 128 late requests** missed two ranges of three in the model, whose link holds about a hundred. It asks for 64, over at least 50 ms, in which a real owner gets 250 or more.
- **Having the routers report to the leader** would be sooner still, and was not built. All of them would do so under any overload, when the leader's link is the scarcest thing.

## Figures

These are with a split that still flushes, and four seeds each.

| | decided after, s | the parts served after, s | late requests |
| --- | --- | --- | --- |
| before | 0.30 to 0.53, in the one log that we read | 0.76 to 1.83 | 107,000, 104,000, 114,000 and 94,000 |
| after | 0.11 to 0.20, in two | 0.65 to 1.07 | 86,000, 101,000, 72,000 and 81,000 |

The first row had 7 s of calm and the second 12. Most of what the decision gained was lost again, since the flush then ran while the link was fullest.

With [a split that flushes nothing](shared-logs.md) as well, three seeds had parts that served after 0.43 to 0.80 s, and 58,000, 68,000 and 50,000 late requests.
The first form of that split sent every part a stub of every record, and in this model its 38 parts took 4 s to open.

## What stands in the way

The owner takes 0.25 to 0.55 s to yield, though that needs two round trips. The order waits in its link behind the routers' first requests, and the replicas' answers to the seal wait behind their next ones.
An owner that has found a surge therefore grants each router only two requests at a time for 0.4 s. We had reckoned on 0.17 s, and it saved about 0.1.
On 100 nodes, four seeds had 75,000, 75,000, 86,000 and 79,000 late requests without it, and 65,000, 71,000, 68,000 and 69,000 with it. Those are more than above, probably because [credit](credit.md) had meanwhile come to grant larger windows in the calm, and its sizes do not shrink with the model's rates.
At the full rates on 200 nodes, two seeds had 43,000 and 84,000 without it, and 66,000 and 30,000 with it. Those say little, since that cluster's shares were so small that it was still splitting the calm load.
That guess proved right. At a tenth of the rates the windows of twenty calm routers came to 2 s of the owner's link, and one run in four or more failed, since owners were called unreachable.
Sixteen routers or more now share in the calm only what the range served in 0.1 s, or have their first 8 KB each.
At a quarter of the rates, three seeds then had parts that served after 0.41 to 0.72 s, and **42,000, 43,000 and 39,000** late requests.
The order itself can only be spared that wait if the manager seals the log on the other replicas, as in a failover. That was not tried.
After the split, each of the eight queues needs half of an owner in this model, so its backlog takes as long again to drain. Those queues are half of the late requests.

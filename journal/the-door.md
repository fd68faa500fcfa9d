# The door: wait, and do not shed

**A request waits for its turn before anything is done about it, and is refused only after 2 s. A third of an account's turns go to its oldest request. Connections that find no room wait as bare descriptors.**
This removes the shedder of [admission](admission.md), and its five constants.

## The problem

With 16,384 clients in place of 2,048, three nodes served a tenth to a fifth less, refused one attempt in six, and kept some requests for seconds, though the whole queue was a tenth of a second's work.
An independent test of crowds also saw [larger requests starve](bugs/shedding-starves-larger-requests.md), and [connections wait in the kernel](bugs/crowd-overflows-accept-queue.md).

## Why shedding could not help

A front-end's backlog is bounded by its connections, and whoever is refused comes back. So N clients of a node that serves R a second wait N/R on average, whatever it does. The shedder only moved that wait from the attempts that were
served into those that were refused, which it had to hold for up to 2 s to keep the retries affordable. It paid for each refusal, and it chose the same victims again and again.

| option | |
| --- | --- |
| Refuse at once whatever would wait too long. | Not built. A refusal costs a third of an answer, and 10,000 clients that retry after 20 ms would ask for 500,000 a second. |
| Decide at once from the rate of draining, and hold the 503 for 2 s. | Not built. Its client sees the same as after 2 s in the queue, but has no chance to be served meanwhile. And after any pause the rate seems to be nothing. |
| **Let it wait, and refuse it after 2 s, with no further hold.** | Chosen. It estimates nothing. |

Commands at an owner were shed by the same rule, after a front-end had spent work on them. They too now wait for up to 2 s.

## Where a backlog lies

A fair queue serves each waiting flow once in a round. A request that costs seven times as much therefore waits for seven rounds. And in a closed loop the backlog gathers on the few keys that ask for more than one turn in a round, however small their share of the load.

| option | |
| --- | --- |
| Order an account's requests by when they would start, and not finish. | Not built. Small requests would wait behind a whole round of large ones, and the busy keys gain nothing. |
| Give only heavy keys flows of their own. | Not built. It needs a threshold, and a light key would wait for the whole backlog beside fifty keys that are just under it. |
| **Give every third turn to the account's oldest request.** | Chosen. Nothing waits for more than three times the backlog, and a light key still overtakes it. One flow has at most a quantum of a round that way, so a flood on one key takes only a tenth. |

When a crowd is too large to be served in 2 s, every request grows that old, and a larger one would seldom be the oldest at the right moment. So a connection's refusals count as age. A client that dials again loses that.

## Clients that give up

Our first version collapsed if the clients' timeouts were shorter than the backlog. The oldest request that was left was then always about to be given up, so each was served just too late. We found that by reasoning, after the version was merged.

| option | |
| --- | --- |
| Serve the newest for each request that was abandoned, as TLS handshakes do. | Not built. Those that are passed over time out in their turn, so it goes on even when the whole backlog could be served in time. |
| Shorten the wait when requests are abandoned in the queue. | Not built. That wastes nothing, and one program's exit looks the same. |
| **Shorten it when a third of those that were served had lost their clients by the answer.** | Chosen. For 5 s a request is then refused after two thirds of what those had waited, and at once, since a refusal is cheaper than a new connection. |

These are single runs of `strake bench rows` through one front-end, with all nodes on one core of a busy machine:

| requests a second | with the shedder | without | with the shorter wait |
| --- | --- | --- | --- |
| 6,000 clients, and attempts of 400 ms | 531 | 1,286 | 10,137 |
| 9,000 clients, and attempts of 1 s | 4,635 | 15,731 | 8,543 |

In the second row the backlog was just short enough. Once the rule has been set off there, as a stall may do, it costs refusals for 5 s that waiting would have spared.

**That does not end the collapse.** On a quiet machine, whose generator was quicker, the second row gave 920 a second, against 2,309 with the shedder. With attempts of 300 ms neither build ended its run within 45 s.
Clients that give up dial again, and 9,000 new connections a second take the whole core before any queue. Our guess is that the limit then falls to its floor, and that the refusals take what is left.
With 9,000 clients and attempts of 600 ms, single runs served 14 a second as it is, 97 with the wait counted from a request's arrival (47e02057), and 585 with the early refusals held for their turns (f62614c0). A fix would have to make accepting take turns too.

## Connections

- **The kernel's queue** held 4,096, and dropped the rest unseen. A front-end now goes on accepting.
- **Connections were closed with no answer,** which met a fifth to a third of all attempts of 15,000 clients. A connection's idleness was counted from when its last request *began*. One whose answer had taken over a second could therefore be closed in the instant in which its client sent the next. It is now counted from the answer.
- **One waiting newcomer made every answer end its connection,** and each of those came back as a newcomer. A request then costs three times as much. The chance that an answer does so is now the newcomer's wait over 2 s.
  Our first version counted that wait from the accept. With all descriptors in use the wait is in the kernel, so hardly anybody yielded, and newcomers waited for 12 to 16 s. It now counts from the handshake.
- **The search for connections to close** took a tenth of a processor at 10,000 of them, and is now put off in proportion.

## What it gained

`depots` ran in memory, on three nodes of a 32-core virtual machine. The share of time that the host stole is in brackets where it was over 2%.

| | with the shedder | now |
| --- | --- | --- |
| 2,048 clients: thousands a second | 110 (12%), 127 (16%), 157, 173 | 114 (16%), 144 (5%), 162, 164, 154, 163 |
| 16,384 clients | 53 (33%), 94 (14%), 130, 115 (3%) | 129, 141 (5%), 139, 147, 140, 139 |
| their longest wait, s | 5.1, 4.7, 2.6, 3.1 | 0.47, 0.44, 0.70, 0.36, 0.33, 0.66 |
| 120,000 and 135,000/s, with all nodes paused for 250 ms: the longest wait, s | 1.15, 1.54 | 0.39, 0.41 |
| 150,000/s for 25 s, with the hot depot | 65,000/s (29%) | a p99 of 9 to 24 ms for 15 s, and then it fell behind, to 1.4 s |

**On a quiet host 16,384 clients get 0.91, 0.90 and 0.85 of the rate of 2,048, and the aim was 0.95.** A request then costs the servers 12 to 24 µs more, and the generator 8 to 13. By the profiles that is spread over cold stacks, sockets and the collector.
The same cost is why a cluster that has fallen behind still serves about a tenth less. Four times as much work in hand for the loops gained nothing (+0.6% ±2.7), and doubled a light account's wait. Waiting without a stack is the next thing to try.

**An open loop far past capacity** is bounded by its connections. One front-end of one processor and 1 GiB was offered 30,000 and 70,000 rows a second over 9,000 connections. It served 14,800 and 15,400, refused none, and peaked at 776 and 793 MiB. A request waited 0.6 s in its queue.
With the shedder it served 14,200 and 14,600, peaked at 709 and 758 MiB, and held each of its 503s for about 1.9 s.

**A light account** beside 8,192 clients, on nodes of one or two processors, had reads with a median of 16 to 21 ms under the shedder, which halved the rounds. With whole rounds it was 24 to 29 ms, in four runs each.
Rounds are therefore halved while over 256 requests wait, which gives 15 to 23 ms. The crowd's rate on those nodes did not fall. On large ones it changed by −3.0% ±3.7. The table above is from before that.

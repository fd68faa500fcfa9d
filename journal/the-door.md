# The door: wait, and do not shed

**A request waits for its turn before anything is done about it, and is refused only after 2 s. A third of an account's turns go to its oldest request. Connections that find no room wait as bare descriptors.**
This removes the shedder of [admission](admission.md), with its five constants and its halved rounds.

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

## Connections

- **The kernel's queue** held 4,096, and dropped the rest unseen. A front-end now goes on accepting.
- **Connections were closed with no answer,** which met a fifth to a third of all attempts of 15,000 clients. A connection's idleness was counted from when its last request *began*. One whose answer had taken over a second could therefore be closed in the instant in which its client sent the next. It is now counted from the answer.
- **One waiting newcomer made every answer end its connection,** and each of those came back as a newcomer. A request then costs three times as much. The chance that an answer does so is now the newcomer's wait over 2 s.
  Our first version counted that wait from the accept. With all descriptors in use the wait is in the kernel, so hardly anybody yielded, and newcomers waited for 12 to 16 s. It now counts from the handshake.
- **The search for connections to close** took a tenth of a processor at 10,000 of them, and is now put off in proportion.

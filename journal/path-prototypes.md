# The prototypes that came before the new request path

**Nine throwaway patches took a saturated `depots` request from 124 to 86 µs on one loop a node, but only from 138 to 115 on several, and by a sixth on 32 cores.** That told us not to rewrite the path, and that it could not reach 65 µs by itself.
[The pipeline](pipeline.md) and [the front-end's path](front-end-path.md) say what was then built, and the former lists the prototypes that gained nothing. None of these patches is in a commit.

## The question

At 82e5cbd1 a request cost three times what it did in a bare program that ran the same handlers. We wanted to know whether one layer was to blame, and so whether to mend the path or to replace it.

The runs had three nodes and the generator on eight cores of a noisy virtual machine, with 300 depots, 12 ranges and 512 clients. No answer was wrong. They leave out the first seconds, in which touching a new heap costs 12 µs a request.

## Where the time was

Each column is one profile, scaled to its run's total.

| µs a request | the bare program | 82e5cbd1 | patched | patched, not pinned |
| --- | --- | --- | --- | --- |
| HTTP, sockets and wrappers | 3.8 | 15.5 | 8.6 | 11.3 |
| router, RPC and owner | | 14.9 | 9.4 | 13.6 |
| admission, credit and clocks | 0.2 | 6.9 | 1.9 | 2.7 |
| loops and scheduling | 5.0 | 9.3 | 5.7 | 9.4 |
| allocation and pools | 1.3 | 4.9 | 4.9 | 6.5 |
| authentication, handlers and commands | 7.5 | 11.4 | 10.3 | 12.3 |
| the LSM tree | 2.5 | 5.7 | 5.2 | 7.0 |
| the log, extents and compression | 1.7 | 11.1 | 8.3 | 9.9 |
| the kernel | 20 | 44 | 32 | 42 |
| all | 42 | 124 | 86 | 115 |

No layer stood out. Faking eight of them at once saved only 21%: credit, admission, clocks, wrappers, counters, authentication, stamps and the round trip for clocks.
Sleeping was dear on that machine. Waking another core cost the waker 12 µs, setting a timer cost 19, and code that had slept for 50 µs ran seven times slower.

## Each patch

The patches were switched every 100 ms within a run, and each figure is the mean change in the servers' processor time over three runs of about 20 s. With no other patch on, the error is about 2.5 points. With each of the others on for half of the time, it is 0.8.

| patch | by itself | among the others, on one loop | among the others, not pinned | µs with those above, from 148 |
| --- | --- | --- | --- | --- |
| The router skips its window, channel and timer for a small request. | +2% | −7.4% | −5.7% | 142 |
| The owner skips credit, and runs a range's commands together. | −6% | −8.5% | −5.1% | 129 |
| A plain request skips the handlers' wrappers. | +2% | −0.7% | −1.4% | 125 |
| A request is parsed where it was read. | +3% | −0.7% | −2.3% | 123 |
| The front-end skips its fair queue. | −4% | −7.7% | +1.0% | 114 |
| Fewer headers are looked up, and fewer dates are formatted. | 0% | −2.1% | −1.7% | 110 |
| The clock is read once for each write to a peer. | 0% | −2.0% | −2.0% | 111 |
| A loop prefetches its next task. | −2% | −4.5% | −3.2% | 105 |
| A loop's pass lasts 2 ms. | 0% | −4.0% | +2.4% | 102 |

**Almost no patch showed by itself.** That is why earlier attempts, which tried one change at a time in separate runs, had found nothing. It led to [switches within one run](experiments.md).

## Together

| three runs of each, by turns | 82e5cbd1, µs | patched, µs | thousands of requests a second |
| --- | --- | --- | --- |
| one pinned core a node | 122, 126, 123 | 87, 86, 85 | from 26 to 37 |
| two pinned cores a node, and 1,024 clients | 129, 129, 118 | 101, 97, 96 | from 43 to 52 |
| five processors a node, not pinned | 142, 135, 137 | 118, 111, 115 | from 40 to 44 |

Below saturation the gain shrank, since the time that was saved went into smaller batches. Single runs gave 233 against 215 µs at 20,000 requests/s, and about 725 µs for both at 2,000.

On 32 quiet cores with 1,500 depots, the patched build also had [shorter rounds](short-rounds.md), [reads of a node's own replica](own-replica.md) and [segments freed in steps](freeing-segments.md), and its passes had their usual length. The pinned runs gave each node eight cores, and held sends back for 400 µs. The pinned closed loop also had passes of 2 ms.

| three runs of each, by turns | 82e5cbd1 | patched |
| --- | --- | --- |
| 2,048 clients: thousands a second | 108, 126, 130 | 141, 149, 134 |
| µs a request | 179, 159, 153 | 132, 126, 134 |
| the same when pinned, µs | 170, 155, 151 | 122, 119, 122 |
| 100,000/s with the hot depot: writes' p99, ms | 401, 20.5, 12.3 | 10.5, 47.1, 12.8 |
| µs a request | 192, 182, 180 | 159, 167, 171 |
| the same when pinned: writes' p99, ms | 262, 11.8, 11.5 | 28.2, 20.5, 18.4 |
| µs a request | 181, 166, 165 | 125, 130, 137 |

The host took much of the first run of 82e5cbd1.

## What we decided, and what we got wrong

A rewrite could add little: a patched get of a row cost 31 µs, and the bare program's cost 24. So the path was mended in place.

The three largest gains came from skipping the mechanisms that keep tenants fair and routers within their credit. We had planned to keep them as a quick first attempt with a fallback. [That was dropped](pipeline.md#what-failed), and [a light tenant did suffer](lines-and-loans.md) when the fair queue was skipped.
We estimated 105 µs on 32 cores from these shares. [The product](../docs/performance.md) did not get there, since the safe forms of the patches kept only a part of their gains.

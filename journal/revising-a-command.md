# Revising a rejected command, and what is left in the front-end

The front-end now has one loop for a command that an owner has rejected, and goes by the failure's type. With some smaller changes, **that saved 1 to 2% of a saturated request, at the edge of what we could measure.**
We had hoped for a large step, and a fresh profile shows none in the front-end, the router or the transport.

## The problem

A command passed five loops that could each send it again: for a stale guard, a deleted account, too little memory, a stale credential, and the router's own. Two read an error's text.
Each had to remember to clear `Request.Recycle`, and the one for a deleted account did not. A row get waited on 8.8 KiB of stack, all of which [is fetched](front-end-path.md#fetching-ahead) when it goes on.

## The design

| loop | it sends again | when |
| --- | --- | --- |
| `Router.serve` | the same request | the attempt had no effect, or the route has changed |
| the front-end's `executor.Execute` | a request that it has revised | `StaleCredential`, `ErrCredentialLapsed`, `NeedsReplyLimit`, or a stale account |
| `Place.Execute` | the request, with a later guard | the catalog's version is stale, which [has become rare](bugs/starved-by-deletes.md) |

The router gives a failure its type once, as it comes off the wire (`partition.ParseFailure`). The bytes are those of 0.8.0, and a test pins them.

**The plan was to move all of this into the router's loop, and to pass one request by pointer. We did neither.**

- A pointer that passes through the interface `Executor` puts the request on the heap. That is a cold allocation of 208 bytes, where a value costs two warm copies. The same happens if the router's `execution` only points to its argument, since Go's escape analysis does not tell fields apart.
- Hooks in the request, for the router to call, would have to be called by every other executor too. The object layer's model is one, so the loop would have been written twice.
- `Place` is also used over a bare router, by backups and imports, so its loop cannot move into the front-end.

We looked at this once more, and left the three loops. The front-end's loop keeps state for each command, which a hook in the router would have to find on the heap or in a pool.
Moving only the guard's renewal into the router would leave two loops, copy one into the model, and put a look-up of the catalog inside a command's own time limit. `Catalog.With` is a fourth, around whole requests, for a name that has been made anew.

The frames from `Place.Execute` to `Router.Execute` fell from 3,776 bytes to 1,672. Half of the router's had been a temporary copy of one composite literal.

## What each change gained

None of these had a switch. The figures are shares of profiles of saturated `depots`, on three nodes of three cores, with about 83,000 samples each. Two profiles of one build differed by 0.5 points.

| build | the front-end's and the router's own code | over the kernel's time for clients |
| --- | --- | --- |
| before | 26.3%, 26.8% | 1.96, 1.99 |
| one loop, and no allocation for the credentials' list (e0dc70da) | 26.0% | 1.89 |
| the headers, the ID, the key's credential and the router's call are fetched ahead too (e8b939e5) | 26.5% | 1.86 |

The last build also has [the changes to lanes](peer-writes.md) and [to loopback](loopback-pacing.md). By function, looking up headers fell from 0.70% to 0.45%, and the credentials from 0.64% to under 0.3%.
276f0845 then made the parsing of heads and keys take fewer calls, and gave up the shared counter of request IDs. Its lines had about 1% of the profile, and it was not measured alone.

All these changes together ran by turns with 83ce9d0d, under one generator, for 3 s a run. No request failed, and no answer was wrong. The generator's own cost shows how the machine's speed changed.

| servers' µs a request; that over the generator's | before | after |
| --- | --- | --- |
| `depots` with HTTPS | 111, 106, 106; 3.83, 3.77, 3.77 | 110, 103, 112; 3.89, 3.60, 3.75 |
| one partition key | 55, 53, 54; 3.65, 3.59, 3.80 | 55, 57, 48; 3.53, 3.61, 3.58 |
| one queue | 54, 55, 64; 3.67, 3.65, 3.69 | 59, 66, 68; 3.47, 3.66, 3.59 |
| `depots` at 2,000/s | 642, 722, 697; 7.43, 7.49, 7.63 | 710, 700, 711; 8.36, 7.86, 7.80 |

The median at 2,000/s was 0.8 to 0.9 ms in both.

One queue was slower in all three pairs, so we then ran both clusters at the same time on six busy cores. One queue cost 145, 145 and 147 µs before, and 143, 143 and 148 after.
**At 2,000/s a request was 2% dearer in each of three such pairs:** 633, 635 and 624 µs against 643, 650 and 638. Three more runs, on a machine that was busier still, differed by a tenth either way, and we did not find the cause.
A light tenant beside a heavy one was not timed.

## Why there is no large step

At saturation the connections' coroutines take 41% of the servers' time. A third of that is the kernel's, mostly the one write of each answer, which on loopback includes the client's side of TCP.
Of the rest, the dearest function has 0.7% and the dearest line 0.5%, which is the release of any mutex.

| part | share |
| --- | --- |
| the router, without the transport and a local owner | 4% |
| authentication, of which HMAC is a sixth | 3.1% |
| reading and parsing a head | 1.9% |
| all allocation beneath a coroutine | 1.6% |
| a batch's parsing and answer | 1.2% |
| a listing's XML; a page's JSON; a queue's XML | 0.4%; 0.3%; 0.3% |

So cheaper handlers could gain a few tenths each. Profile-guided compilation had been tried three times, to no effect.

A get of 64 KiB costs 100 to 115 µs there. A quarter is its write, an eighth the reading and checking of its bytes, and an eighth the exchanges with the owner and for stamps.
Only a cache of checked bytes in the front-end would remove the second, and only for blobs that are read often. It was not built. Four times SeaweedFS needs the cost to fall by over two fifths, and we see no way to that.

# Sending short answers together

A loop now puts off a short answer until it has twelve, or its pass ends, and then makes their system calls one after another. **That saves the servers 1 to 2%, and the generator 4% at a fixed rate.**
Each answer still has its own connection and its own write, so a client sees no difference.

## The problem

Sending answers is the dearest single step of `depots`: 18 of a saturated request's 134 µs are the kernel's work for clients. A send cost 12 µs there, and 5 in a small C program.
The rest of the profile is flat. Of the front-end's and the router's own functions, none has over 0.5%, and hundreds have about 0.1%, which is one miss of the caches each.

We guessed that the kernel's TCP and our handlers drive each other out of a core's caches and predictors, since they take turns for every request. Earlier tries had batched stages of our own code, but never parted it from the kernel's.

## What was tried

cc6afac2 has a first trial that ignores order and errors, and d7e376e0 the real thing. The figures are changes in processor time a request, from [switches](experiments.md) in runs of 25 to 35 s. The generator now follows those too, and reports its own time.

| | twelve cores, saturated | 32 processors, saturated | 32 processors, 110,000/s |
| --- | --- | --- | --- |
| the servers, first trial | +1.0% ±3.0 | **−2.9% ±1.9** | **−1.6% ±0.7** |
| the servers, as kept | +1.0% ±2.6 | −1.2% ±2.1; the rate **+1.6% ±1.6** | −1.6% ±1.6 |
| the servers, with 48 at a time in place of 12 | +0.3% ±2.7 | +0.4% ±1.9 | +0.6% ±1.8 |
| the generator's requests, first trial | −0.5% ±2.8 | +0.7% ±1.6 | **−5.1% ±1.4** |
| the generator's requests, as kept | −1.0% ±2.8 | −1.1% ±1.4 | **−4.3% ±1.5** |

No median or p99 changed beyond its interval, except one p99 that the placebo changed as much.

**The guess was mostly wrong.** If code were the cost, a send would have come down towards 5 µs, which is 5% of a request. It gained a third of that, and only where two threads share a core.
So we infer that a send is dear for its data: both ends' sockets were last touched milliseconds ago, on other cores, and a program cannot fetch the kernel's memory ahead.

## The design

A postponed write becomes the connection's backlog, which every later write sends first. So the order of bytes needs no new rule, and a client that reads nothing still holds up its own next answer.

- What finds no room stays postponed, and is tried again when the kernel reports some.
- `Close` sends what there is room for. The front-end waits for the rest before it hangs up, as it did when the write itself waited.
- The check of a client's presence counts the backlog as written and not acknowledged, so an answer that has yet to leave proves nothing.
- A failed write now shows only when the connection is next read. The access log therefore counts such an answer as sent, as it already did for any that the kernel took.

Reading requests together was not tried. Those calls are a quarter of the sends' cost.

# A cheaper generator

`strake bench` now parses an answer where it was read, and holds no buffer while a request waits. It sends the same bytes, one request at a time on each connection, and makes the same checks.

## The problem

At 150,000 requests/s the generator took 40 µs a request, which is six cores of the 32 that it shares with the servers. Its lateness counts in every wait.

A profile at 45,000/s on three cores divided its 37 µs like this.

| part | µs |
| --- | --- |
| touching the pages of a young heap, which happens once | 8 |
| sending, which on loopback includes the server's side of TCP | 7 |
| receiving, polling and waking threads | 5 |
| the HTTP library's parsing, signing, and the buffers of connections | 7 |
| making data, checking answers, and the loops | 10 |

The parsing was dear because its memory was cold. Each of a thousand callers had its own headers in many small allocations, its own HMAC state and its own buffer for requests, and each connection had 8 KiB for answers.

## What changed

- A request is written and signed in a pooled encoder, which goes back before the request waits.
- An answer's buffer is taken only once the socket is readable. The head is checked in place, and only the status, the length and `Connection` are kept. Answers in chunks go to `net/http`.
- The loops fetch the caller and the connection ahead of their turn.
- Counters that every request changes no longer share a cache line with fields that all read, and the shared locks spin before they sleep.

These were not measured apart. Three pairs of runs at 40,000/s, on three cores that the coordinators and the disk's interrupts shared, gave these figures.

| | before | after |
| --- | --- | --- |
| the generator's µs a request | 33.6, 40.4, 30.2 | 26.4, 26.0, 25.8 |
| its lateness at p99, ms | 47, 29, 6.8 | 1.6, 3.1, 3.4 |
| the most in flight | 4,067, 2,455, 750 | 434, 488, 682 |
| p99 of all requests, ms | 82, 57, 16 | 8.7, 11.8, 11.8 |

We infer that the old one fell behind because each new client and connection took fresh memory, which a virtual machine supplies slowly, and so needed yet more clients.

On 32 cores that were nearly all busy it took 34 to 40 µs, where the old one had taken 40 to 50 in other runs on the same day. We did not run the two by turns there. Every process costs about half as much again on that machine once it is full.

## What is left

A second profile had 60% of the time in the kernel, and no line of ours over 2%. A generator of threads that share nothing was not built, since six separate generators of one loop each cost as much as one of eight loops.

**It is still late while it dials.** When all nodes were stopped for 100 ms at 35,000/s, it made nearly 4,000 connections at 55 µs each, and began requests 66 ms late at p99 in that second. In a second such stop, with most connections made, that was 15 ms. Dialling beforehand would hide the servers' cost of accepting, so it was left.

The kernel's part, about 15 µs, stays while each request has its own write and its own read, as an SDK's does. Pipelining, or one system call for many sockets, would cut that. The first flatters the server, and the second delays the last request of each batch.

# fasthttp, net/http, or our own

Every request passes through the HTTP server, and the whole budget is about 100 µs of CPU. The standard library is the safer
and more familiar choice, so it had to be measured. Handlers see only `internal/frontend/rest`, which made that a small
change: commit fad8669 has net/http behind the build tag `net_http`.

Three storage nodes, one queue, 15,000 requests/s for 6 s, alternating, with a load average of about 40 on 32 cores:

| server | all roles' CPU µs a request |
| --- | --- |
| fasthttp | 203, 250, 241 |
| net/http | 267, 320, 329 |

The absolute figures are high, since the rate is low and the machine was shared, but fasthttp won each pair by a fifth or more.
net/http also rewrites the case of header names before a handler sees them, and Azure keeps the case of metadata names.
We kept fasthttp at first. It has no HTTP/2.

## What went wrong with it

- With its normalizing of header names off, to keep their case, it missed `expect: 100-continue` in lower case, and both
  sides waited. Normalizing is on again, and we read the raw header block ourselves.
- A streamed body that is cut short ends in a plain EOF, so we count the bytes.
- Refusing a large upload early closed the connection with bytes unread, and clients saw a reset in place of the 413. We now
  read up to 32 MiB before answering, and beyond that half-close and listen for a few seconds.
- Its timeouts cover a whole body, which cannot suit both 5 GiB and a client that trickles. A transfer now has 30 s of
  patience, which it earns back at 4 KiB/s. At first a download earned nothing until a whole MiB had gone, so one below 35 KiB/s was cut off.
  A blocked write is now broken off every 5 s to count what has gone, beneath TLS, which would not survive that.

## And then our own

By the time of the list above we parsed the headers a second time, counted bodies and kept deadlines ourselves, and copied each response's
headers into the library's. Its share of the servers' CPU was about 7%, mostly misses in the 64 KB that each connection kept. We had once judged that
[not worth owning a parser that faces strangers](waking-threads.md), but we already owned most of one.

Commit 4b4bb4d replaces it with a loop of about 350 lines, and its parent has fasthttp. A connection keeps 8 KiB, and takes the rest from a pool
only while it is being answered. Chunks are decoded by the standard library. Framing is strict, and a fuzz test compares it with `net/http`'s.
Connections' goroutines fell from about 41% of the servers' CPU to 32%. But the total at a fixed rate fell by only a few µs, since time saved below
saturation is mostly spent on smaller batches, and we did not time the change by itself.

The price came at once. A review found four faults: no keep-alive for HTTP/1.0, trailers that could smuggle a request, a timeout on one long
chunk, and a panic in a download that ended the process. And a client that pipelined reads of a local range kept another account's request waiting for 4 s,
until such a connection was made to yield between requests.

## Timed alone

The server has since moved to `internal/frontend/httpd`. `go run ./internal/tools/bench/httpservers` has each server answer 1,000 connections with a fixed row, on two processors.
These are microseconds of its CPU a request, in three runs on an 8-core virtual machine:

| | saturated | at 32,000/s |
| --- | --- | --- |
| ours | 24.1, 23.5, 23.9 | 23.7, 25.3, 23.8 |
| fasthttp | 20.6, 21.0, 19.7 | 28.3, 27.3, 26.4 |
| fasthttp, on our poller | 19.3, 18.8, 17.5 | 26.2, 22.0, 24.9 |
| net/http | 29.6, 30.2, 28.5 | 42.9, 37.6, 40.8 |

**Ours is no quicker than fasthttp.** Saturated, it is slower, mostly because each request then waits in [the fair queue](admission.md), which was 15% of its profile.
It stays for what it does: it knows when a request's last byte arrived and whether its client has left, parks idle connections, and charges heads and answers to a tenant.
On fasthttp we would have to build those again around the library.

The same sitting tried the rest of what is unusual here, on three nodes of three processors under `depots` with documents of 4 KiB, three runs each:

| | CPU µs at 25,000/s | the median there, ms | closed loop, thousands a second | CPU of a collection, ms, with 0.3 GB live |
| --- | --- | --- | --- | --- |
| as it is | 170, 169, 167 | 2.9, 2.9, 2.0 | 45, 49, 50 | 13, 12, 11 |
| the poller never batches | 176, 171, 175 | 1.4, 1.8, 1.7 | 46, 54, 52 | 11, 13, 10 |
| mark bits are not supplied ahead | 176, 170, 164 | 3.6, 2.4, 2.0 | 39, 45, 46 | 13, 13, 17 |
| `plain_runtime` | 177, 169, 179 | 3.8, 2.4, 3.8 | 41, 49, 40 | 10, 12, 17 |

On a quiet 32-core machine, with batching and the mark bits switched off together, in three runs each:

| | as it is | with neither |
| --- | --- | --- |
| three nodes at 130,000/s: CPU µs | 136, 137, 135 | 137, 136, 139 |
| closed loop, thousands a second | 145, 132, 146 | 143, 136, 142 |
| ten nodes at 50,000/s: CPU µs | 335, 352, 344 | 348, 355, 358 |
| the median there, ms | 3.1, 3.4, 3.2 | 2.4, 2.7, 2.5 |
| ten nodes at 100,000/s: CPU µs | 204, 207, 205 | 203, 200, 206 |
| CPU of a collection with about 0.7 GB live, ms: the median of nine, and their range | 48 (34 to 64) | 60 (26 to 75) |

From that we concluded that batching no longer paid, and should go. **That was wrong:** those runs were different clusters, which differ by more than the effect. Switched on and off every 3 s within
one run, three times each, on a quiet 32-core machine at 8a5c4bd:

| | CPU µs: with, without | the median, ms | p99 of the median second |
| --- | --- | --- | --- |
| ten nodes at 80,000/s | 218, 235 | 4.4, 3.3 | 9.0, 8.7 |
| three nodes at 110,000/s | 140, 155 | 3.3, 2.5 | 6.8, 7.4 |

So it saves 7 to 10% of the CPU for a millisecond at the median and nothing in the tail, and processors are what limits the rate. It stays.

The mark bits were tried by turns, three runs each, on three nodes at 110,000/s. With 0.6 to 1.2 GB live, the last collection on each node marked for 6 to 14 ms (median 9) with them
and 13 to 18 (median 15) without, for 33 to 54 ms of CPU against 61 to 85. Requests wait while they help, so that stays too.
An operator can switch off the mark bits, with all else that relies on the runtime's internals, by `plain_runtime`.

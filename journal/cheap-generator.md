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

## A second try

We aimed for 20 µs, and **missed it: the generator still takes about 30 on 32 busy processors.** A profile there, at 110,000/s and 33 µs, shows what stands in the way.

| part | µs |
| --- | --- |
| sending, with the server's side of TCP | 11 |
| receiving and polling | 3.5 |
| making, signing, parsing and checking, and the sockets' own code | 12 |
| the loops, their spinning, and waking threads | 6.5 |

The first two are the least that one request to a connection can cost here. Reaching 20 would need the other two to fall by two thirds, and no function of ours has over 2% of the profile but copying and comparing the data.

| change | what it gained | kept |
| --- | --- | --- |
| Requests are [sent together](sending-together.md). | 4 to 5% at a fixed rate, and nothing when saturated | yes |
| Memory for clients that pile up is prepared for as many as there may be, and not always 1 GiB. | Touching it was 11% of a saturated profile of 4 s. It happened once, so it inflated short runs most. | yes |
| Each processor reuses the connection that it read last (cc6afac2). | −0.4% ±1.9 and 0.0% ±1.6 | no |
| The expected text and the partition key's state are fetched ahead (the same commit). | −1.0% ±1.7 and −0.3% ±1.6 | no |
| Its loops join at once. | 8 to 12% dearer, and no more requests | no |

**Whole runs do not show those gains.** On three cores at 45,000/s, near the servers' limit, the generator of 78625918 took 49, 35 and 33 µs, and this one 33, 35 and 32, by turns. The first of those runs fell behind.

**An open loop now has an eighth of its rate in clients,** if that is over 4,096 and its limit on files allows. With 4,096 at 150,000/s, a disk's stall of 45 ms left reads no client, and their waits were charged to the cluster.
We feared that the new connections would do more harm, and tried it in proportion. At 25,000/s every sync took 50 ms longer, twice for 0.3 s. These are two runs each, and no request failed.

| p99, ms | 1,024 clients, which fill in 40 ms | 4,096, of which 2,500 were used |
| --- | --- | --- |
| row reads | 135, 113 | 16, 22 |
| row writes | 180, 168 | 135, 131 |

# Our own transport, or gRPC

A request makes one call to its range's owner, and a write makes two more to replicas. With about 100 µs of CPU for
everything, calls must be cheap. But gRPC is well kept, and is in the binary already, for etcd. Ours is a thousand lines
that we have to get right, so it has to earn them.

`internal/rpc` puts a 14-byte header on each message, writes all that is waiting for a peer in one system call, and runs
handlers on the connection's reader. It has three connections to each peer, so that heartbeats never wait behind data.

## What was built

Commit `3defe3e` moves commands, appends and extent reads to gRPC, in two ways:

- `STRAKE_GRPC=unary` makes each command and read a call of its own, as gRPC is normally used. Appends cannot be, since
  those of an extent must arrive in order and unary calls do not. They go on a stream.
- `STRAKE_GRPC=streams` makes every call a message on one long-lived stream for each connection.

We gave gRPC every advantage that we knew of: our bytes as they are, with no protobuf; our sockets and buffer pool; fixed
64 MiB windows; no deadlines; and workers on both sides whose stacks had already grown. Neither side used TLS.

## Figures

The machine was shared and very busy (load average 75 to 240 on 32 cores), so the three ran **at the same time**, as
clusters of five storage nodes, for 10 s, with every answer checked. Compare along a row only. The figures are server
CPU a request in µs, all roles counted / median wait in ms. Where medians pass 30 ms the machine was overloaded.

| | ours | gRPC streams | gRPC unary |
| --- | --- | --- | --- |
| `rows`, 90% gets, 5,000/s | 188 / 1.98 | 210 / 2.7 | 253 / 4.0 |
| `rows`, 90% gets, 5,000/s | 191 / 2.8 | 215 / 3.7 | 253 / 5.5 |
| `rows`, 90% gets, 5,000/s | 181 / 2.9 | 194 / 4.2 | 233 / 7.4 |
| `depots`, 5,000/s | 418 / 3.4 | 464 / 4.3 | 514 / 5.6 |
| `depots`, 5,000/s | 313 / 7.3 | 345 / 9.2 | 371 / 14.1 |
| `depots`, 5,000/s | 266 / 12.5 | 303 / 14.8 | 329 / 27 |
| `depots`, 5,000/s | 210 / 42 | 241 / 42 | 320 / 143 |
| `depots`, 5,000/s | 268 / 117 | 309 / 184 | 375 / 303 |
| `depots`, 5,000/s | 208 / 233 | 257 / 295 | 340 / 1,343 |
| `depots`, 10,000/s | 172 / 32 | 219 / 52 | 248 / 160 |
| `depots`, 10,000/s | 174 / 35 | 189 / 66 | 229 / 70 |
| `depots`, 10,000/s | 174 / 38 | 179 / 117 | 247 / 147 |

Two earlier runs were abandoned, because no cluster kept up; they ranked the three alike in CPU.

- **Unary calls** cost 52 to 132 µs more a request, which is 19 to 63%, and about double the median.
- **Streams** cost 5 to 49 µs more, typically 30, which is 3 to 27%. Their median was a fifth to a half longer in the
  runs that were not overloaded.
- **The wire is no reason.** On `rows` all three sent 1.16 to 1.22 kB and 1.8 to 2.0 packets a request. gRPC batches its
  writes too, so the saving is not in system calls, as we had supposed. It is more likely in the goroutines that each
  message passes through; we did not profile it.

At these rates much of a node's CPU goes on waking up, which all three pay alike. The main job runs ten times as fast
for each node, and was not tried with gRPC.

## Choice

Ours stays. Unary gRPC would take most of a request's budget. Streams come much closer, but by giving up what gRPC is
for: the 266 lines of the variant bring back call IDs, a table of pending calls, a send queue and error codes of our
own. They still lack the greeting that keeps clusters apart, and the watch for silent peers. A unary failure also does
not say whether the request left, which is the difference between a 503 and a 500.

The price is that no standard tool can read or call our protocol.

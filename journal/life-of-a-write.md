# The life of a write

**Each attempt at a write carries a deadline on its owner's own monotonic clock, which is checked under the lock that orders the log. The deadline is counted
from a lower bound on when the request reached the front-end's machine, and one attempt lives for about a second.**
[guarantees.md](../docs/reference/late-writes.md) says what that gives a client.

## The problem

Stop a node, send its front-end a write, hang up, write something newer elsewhere, and wake the node: the old write won. So did one that had been answered 500, when a cut
link healed and the kernel sent it again. Linearizability allows both, since a write of unknown outcome may take effect at any time, so no check had complained.
The four cases in `test/faults/life_test.go` all fail on the commit before this design. The options below were settled by argument; only the chosen ones were built.

## When did the request arrive?

| option | why not |
| --- | --- |
| `SO_TIMESTAMP` | It is wall-clock time, and needs `recvmsg` with a control buffer for every read. TCP merges queued packets and keeps the later stamp. |
| `TCP_INFO`'s time since the last data | A system call a request, and it dates the *last* packet. An old write with a new one pipelined behind it looks new, and beneath TLS we cannot see whether there is one. |
| A watchdog that notices stalls | It misses a request that waited behind a slow one on its connection, or to be accepted. |

All that safety needs is a lower bound, and one is free: **a byte arrived after any moment at which it was seen to be missing.** The poller's last complete poll is such a moment,
and so is a read that emptied the socket. A reader that stays behind asks how much is waiting, at most ten times a second. A new connection's age comes from `TCP_INFO`, once. An idle poller now wakes every second,
since otherwise it could not tell idleness from a stall. The price is that after a long stall, writes that came just before its end get 503 as well.

## Whose clock?

A timeout that starts on receipt does nothing for a request that lay on a link. Cluster time is a median of wall clocks, and a stalled node has not heard it lately. So the router asks each owner
what its monotonic clock says. The owner's clock had passed that reading when the answer came, however slow the way, so a deadline computed from it can only be too early.

The reading could have ridden on every frame of the transport. Kept in the request's envelope instead, it is end to end, so it holds over any number of hops, and replies are unchanged.
It costs one small call for each owner that a router writes to, at most every 10 s, and one round trip before the first write after 30 s without any.

## Why an attempt lives for a second

At first the deadline was to be the request's. But a front-end that sees its client hang up cannot call back what lies on a cut link, and the cancellation would queue behind the very write that it cancels.
With a short life, whatever is not delivered soon is dead, and the router, which can see the client, decides whether to try again. Each further attempt lives as long again as the request has taken,
so a slow link or command costs at most about twice its time. It also means that the router can say 500 soon after a failure, since it must wait for the attempt to die first.
A write that no client can see or abandon, such as a chunk of an upload, keeps the whole of its request's time.

A second deadline, for delivery only, would have spared jobs that queue for over a second their trip back. It would have needed a cancellation to arrive for the promise to hold, so we kept to one.

## The owner that stalls after its check

The check and the append are under one lock. If the process stops between them, nothing else enters that log, and a new owner fences it off. If there is no new owner, the record is appended late but in
its place, ahead of everything sent since. That is why the promise is about a write's place in the log, and not about when it reaches the disks.

## The write that the client's own kernel kept

**A write on a connection that has been quiet for a second waits until the client's machine has acknowledged `HTTP/1.1 `, the start of its own answer.**

On real machines, with one rack's link held to 5 Mbit/s, writes whose clients had hung up were applied 24 to 30 s after they were sent. The logs were lost, so it was done again in
network namespaces, with a token bucket and a packet capture at the front-end.

- *Five racks under `strake chaos` and `depots`, one capped for 40 s.* Judged as if the client's link were sound, `life` failed for two appends, and `answer-time` 362 times.
  Both appends were sent 6 s before their last byte arrived, and were answered 6.9 s after it. Their FINs came 0.7 s after the hang-up. Of 45 writes whose FIN came with or before their last byte, 44 were answered 503 and one not at all.
  By its access log the front-end took at most 9.00 s over a small request; the rest was spent on the link. So no promise was broken.
- *200 clients, each sending "loaded" into a flooded link, closing after 3 s, and writing "delivered" by another way.* **108 arrived after the close, and all 108 blobs ended as "loaded".** Those that we traced came at 6.8 s and at 26.7 s, by TCP's
  backed-off retransmission, and were answered within 4 ms. No FIN had been sent: after a timeout a sender has one segment in flight. The client's reset came 50 ms later.

That kept the letter of the promise, and any cut of some seconds between a client and a front-end would do the same.

| option | why not |
| --- | --- |
| Count a small request's life from its first byte | These came in one segment, as most do. |
| `TCP_INFO`, or TCP's timestamps | A receiver cannot tell a retransmitted last segment from a first sending after a pause. |
| `x-ms-date`, against the offset that the connection has shown so far | A new connection has shown none, a signature needs no date, and a client's clock may step. |
| Keepalives that end the connection within 10 s | They catch a cut, but not a lossy link, on which a probe gets through while the request backs off. |
| Close idle connections after 10 s, or refuse their writes | Sound, but ordinary clients would see errors. |
| An unasked `100 Continue`, to draw a reset | The right idea, but a client's parser need not expect it. |

A request cannot have been sent before the handshake, and [unless it is pipelined](bugs/pipelined-write.md) it acknowledges the previous answer. So a busy connection proves its client's presence for nothing. For a quiet one, every answer begins with the same nine bytes,
and a closed socket answers data with a reset and never acknowledges it. If the first few are not acknowledged at once the rest follow, since two segments are not left to a delayed acknowledgement. (That was tried only with Linux clients.)

With it, the same experiment left **none of 200** as "loaded", though 106 arrived after their clients had closed. The `life` check now holds a hang-up to 10 s even when it cannot see the faults, where it used to hold it to nothing.
It passed on the five racks, with a shorter queue and more loss than before. `answer-time` failed again, 97 times, and again the front-end's own longest was 9.00 s.

On loopback a write after a pause took 1.6 to 3.3 ms, where it had taken 1.5 to 2.3; the difference is one tick of an idle process's timers. Over a network it is a round trip.
Go, Python, Node, Java and curl read such an answer as any other. A client that expects a whole status line from one `recv` would not.

## Left open

A table's delete that is answered 500 has left a mark, and will be finished by whoever meets it. Making that revocable needs two passes over the table's ranges within one request's life, with the
table closed meanwhile. A container of thousands of ranges could then never be deleted, so we state the exception instead.

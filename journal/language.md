# The language

**The problem.** The main job is 150,000 requests/s on one 32-core machine, which leaves about 100 µs of processor
time for each request over all roles. We had to know whether a garbage-collected language fits in that before
building on one.

**What we tried.** Before this repository existed we wrote the design's hops with nothing else in them, once in Go and
once in Rust: a front-end, one hop to an owner, and a group commit synced by three processes. Half the requests were
gets and half puts of 1 KiB, skewed, over 1,000 connections. It ran on one shared 32-core VM, over loopback, with syncs of
about 0.2 ms. Figures are medians of three alternating runs, with their ranges.

| nodes × threads, load | | Go | Rust |
| --- | --- | --- | --- |
| 5 × 5, closed loop | thousand requests/s | 314 (281–342) | 326 (291–370) |
| | µs of server CPU a request | 51 (46–58) | 40 (34–42) |
| 10 × 2, closed loop | thousand requests/s | 263 (246–296) | 317 (300–366) |
| 5 × 3, 150,000/s | p99 in ms | 8.0 (5.7–8.0) | 7.0 (4.6–8.5) |
| | µs of server CPU a request | 75 (72–76) | 64 (59–64) |
| 10 × 2, 20,000/s | µs of server CPU a request | 382 (358–394) | 235 (231–244) |

HTTP alone, with one HMAC and an answer of 1 KiB, cost 35 µs with Go's `net/http`, 16 with fasthttp and 11 with Rust's hyper.

**The choice.** Rust won: by 4 to 20% in throughput and 15 to 38% in CPU, and a full store with garbage to collect
would probably widen that. We chose Go all the same. It fits the budget, and it puts etcd inside our one binary, where
Rust would have needed a second installation or a consensus service of our own. It also brings Pebble's tables,
Porcupine, and Microsoft's SDKs for all three services to test against.

**What the choice costs, and what we do about it.**

- Idle threads spin. Ten Go nodes on one machine at 150,000/s cost 122 µs a request with 32 processors each, and 87 µs
  with 2. So `strake up` gives each node a share of the machine, a fifth more than its even part.
- A small heap is collected too often. We first kept a ballast of 40 MiB, expecting that untouched memory would cost
  nothing. Idle nodes then reached 70 MiB resident, we think because the runtime zeroed it. Raising the collector's
  percentage while little is live has the same effect, and the largest of ten idle nodes is now 30 MiB.
- A request costs several times more at low rates than at high ones. We take that to be wake-ups and system calls that
  batching spreads out.

# Where the CPU goes, and what waking a thread costs

The baseline saturated at 78,000 to 86,000 requests/s of `depots`, at 233 to 256 µs of server CPU each. In the same sitting
the floor did 227,000/s at 74 µs. The profile was flat: a third in system calls, and the rest spread over code whose
microbenchmarks were several times quicker than it ran here. A whole-machine profile had 30% of the processors *idle* while
dozens of threads were runnable, and a sixth of the busy time in waking and switching threads. Each request also allocated about 30 KB.

All figures are from 32-vCPU virtual machines whose hosts were often oversubscribed. Runs one after the other differed more
than most designs did, so the later comparisons ran both sides *at once*, five nodes on each half of the machine. Each is a
single pair unless it says otherwise, so trust the direction more than the size.

| change | CPU µs a request, without → with | p99 of row reads, ms | kept |
| --- | --- | --- | --- |
| huge pages for Go's heap | 238 → 216 at a fixed rate, 190 → 172 closed loop | 15.1 → 11.5 | yes |
| Go's monitor thread wakes less often | 214 → 180, 167 → 155; again 223 → 200 | 11.5 → 13.6; again 10.0 → 6.5 | yes |
| our own poller in place of Go's | 241 → 239, 196 → 194 | 19.5 → 16.1 | yes |
| that poller looking every 400 µs under load | 183 → 182 saturated; 253 → 231 at 70,000/s (in turn) | 16.9 → 14.3; 6.7 → 6.5 | yes |
| every 1,000 µs instead | 173 → 166 | 14.1 → 11.0, but 4% fewer requests | no |
| all writes held for an 800 µs tick | 208 → 193 | 5.5 → 7.2 | no |
| a poller that spins, on two processors | 208 → 162 | 7.3 → 12.8 | no |
| each node pinned to three cores | 221 → 192; three processors unpinned gave 212 → 193 | 68 → 48 on a bad host | no |
| eight processors a node rather than four | 206 → 218 | 6.7 → 8.4 | no |
| 300 µs kernel time slices | 208 → 209 | 10.0 → 7.9 | at first no; see below |

The kept changes and buffer recycling are commit 26fc9ff, after which a request allocated about 3 KB. The tick and the spinning
poller are in b8746aa. Pinning was applied from outside, with `taskset`.

## On a quiet machine

Later we had a 32-vCPU Intel machine to ourselves, and ran the default ten nodes in turn, for 8 to 24 s each. One run a row.

| change | requests/s | CPU µs | p99 of reads, ms | of writes |
| --- | --- | --- | --- | --- |
| none | 110,000 | 172 | 15.6 | 26.6 |
| **300 µs time slices** | 110,000 | 164 | 4.6 | 11.3 |
| three processors, pinned, instead | 110,000 | 135 | 12.8 | 26.1 |
| 300 µs slices | 130,000 | 149 | 8.4 | 18.9 |
| 100 µs slices | 130,000 | 150 | 9.0 | 18.4 |
| 300 µs, on three processors | 130,000 | 142 | 52 | 82 |
| 300 µs, pinned | 130,000 | 150 | 23 | 42 |
| 300 µs, polling every 400 µs rather than 200 | 130,000 | 147 | 10.5 | 23.0 |

Short time slices, which we had dismissed on the noisy host, were the largest single gain in the tail. A goroutine that slept for 2 ms
had been waking 12 to 30 ms late about once a second: its thread was queued behind another while other processors idled.
Nodes now ask for short slices themselves, and poll every 200 µs. Profile-guided compilation (148 → 151 µs here, 226 → 215 on a noisy host),
six processors a node, never batching, and rounds of the log up to 2.5 or 5 ms apart each won one run and lost or tied another, so none was kept.

A spike to 55 ms every four seconds matched nothing in the servers' logs. It was the *generator's* garbage collector: its HTTP
library allocated a buffer for each document.

## Wrong guesses

- **That the poller would be the big win.** It avoids the read that finds nothing, the timer on each deadline, and the wake-up
  for each packet, and we expected 15%. At saturation it saved 1%, because Go had by then fallen into batches of its own. It stayed for
  what it does below saturation (9%) and to the tail. It has a price: at 70,000/s the median read takes 2.1 ms rather than 0.8.
- **That fewer nodes would change everything.** Five nodes cost about a tenth less than ten, and three 14% less: most of a
  request's cost is its own HTTP exchange and cold caches, not the hop.
- **That an HTTP server of our own was next.** What fasthttp adds beyond its two system calls is about 5% of the profile,
  which is not worth owning a parser that faces strangers.
- The monitor thread appears in no Go profile. It showed only as the gap between the profile's total and the process's.
  A node always has a sync in flight, the monitor keeps taking that thread's processor, and so it never slows down from 20 µs.
  Slowing it needs privilege, and [it hid a worse problem](blocked-processors.md), so it has since been replaced.

## What is left

A loopback send costs 10 to 15 µs on these machines and a request makes between two and three. Requests and replies between
two nodes could share one connection, which would halve the sends that a tick saves; we did not build that, since the tick itself lost.

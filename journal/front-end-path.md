# The front-end's share of a request

A loop now fetches a request's memory one task before its turn, which saves 3% of a saturated request. Six smaller changes save about 2% more, or make the path shorter to read.
Letting requests pass the fair queue was tried and is **not** in the code, though it gained 2% on 32 cores, since we could not yet show that it is fair.

## The problem

In a profile of `depots` with 512 clients, the connections' coroutines took 39% of the servers' time, of which about 10 points were the kernel's. No function of ours took over 1%.
The dearest were those that run first after a suspension, or that return to an outer frame, though they do next to nothing. A request waits with about 9 KiB of stack, and hundreds of others run before it goes on.
So we took most of the cost to be misses of the caches. The machine has no performance counters, so that was an inference.

## How it was measured

Each change had [a switch](experiments.md). f2c6ecb6 has the first nine, b951becd adds `returns` and `index`, and 0830f7d2 has `l2` and `shallow`. Each effect is a mean over the other switches being on and off.

- **32 cores:** three nodes of eight processors, 1,500 depots and 2,048 clients, in three runs of 40 s. The virtual machine's host was busy, and a request cost 186 to 219 µs.
- **8 cores:** three nodes of two processors, 300 depots and 512 clients, beside other work that kept the whole machine's load at 50 to 290. Switches resolved only ±2.5% there.
  So we also sampled stacks at 1,499 Hz with wall-clock times, sorted the samples by slot, and added up the functions whose share changed by over 3.6 standard errors.
  That shows 0.1%, but misses what is spread thinly. The bench sorts its switches by name, and our first reading of the slots did not, which credited each gain to the wrong change.

## What each change gained

| switch | change | 32 cores, % of server CPU | 8 cores, by function | kept |
| --- | --- | --- | --- | --- |
| `prefetch` | A loop fetches the next coroutine's stack, connection and request. | **−3.4 ±1.6, −3.3 ±1.1, −2.9 ±1.5** | −1.1, after paying 1.6 for the fetching | yes |
| `lookups` | The present second's date is written and parsed once, and an address is not searched for a service's name. It also had `index`. | −2.7 ±1.6, −1.2 ±1.0, −0.7 ±1.7 | −0.4 | yes |
| `redact` | A path is searched for a signature only if it is recorded. | −2.0 ±2.5, −0.3 ±1.4, −0.6 ±2.0 | −0.7 | yes |
| `in-place` | A head is checked in the reader's buffer, with or without TLS. The reader goes back once a small body has been read. | −0.9 ±2.4, −1.4 ±1.5, −0.6 ±1.2 | 0.0 | yes |
| `direct` | An empty socket is not given a buffer, a postponed deadline reads no clock, and only a blocked goroutine is signalled. | −0.9 ±2.8, 0.0 ±1.5, +0.7 ±1.2 | −0.1 | yes |
| `flat` | One handler replaces five wrappers. | −0.8 ±1.8, +0.1 ±1.3, +0.2 ±2.2 | 0.0 | yes, as it is simpler |
| `lend-answers` | Memory for a small answer is lent without the pool's lock, while half of the pool is free. | +1.3 ±3.0, +0.4 ±1.4, +0.3 ±1.4 | −0.2 | yes, as the other pools lend too |
| `lend-turns` | A small request passes the fair queue while few are in hand. | −0.8 ±2.4, −2.1 ±1.9, −2.5 ±1.5 | −0.3 to −0.4 | no |
| `following` | The memory behind a new object is fetched, for the next of its size. | −0.9 ±2.5, +0.2 ±1.5, +0.8 ±1.7 | 0.0 | no |
| `index` | A bit for each header's name spares look-ups of absent ones. | | 0.0 | no |
| placebo | | −0.5 ±2.3, +0.3 ±1.2, −0.4 ±1.5 | 0.0 | |

Three later changes had no switch. The stack is fetched up to 12 KiB, not 8. The exchange and the request are cleared in place, where each had a temporary copy in a frame that every request waits on.
The credentials' checker takes a pointer to its command's request, so it clears `Recycle` for the loops around it too.

Whole runs of f9af3280 and 5c5106f7 by turns, on the 8 cores, show that nothing became plainly slower. They are too noisy to say more, since the rates of one build differed twofold. No request failed, and no answer was wrong.

| server CPU a request, µs | before | after |
| --- | --- | --- |
| `depots` | 203, 135, 150 | 171, 112, 123 |
| the same with TLS | 175, 160, 160 | 157, 166, 131 |
| 2,000 requests/s | 843, 856 | 792, 736 |
| its median, ms | 6.3, 4.9 | 6.7, 6.9 |
| one queue | 77, 109 | 78, 70 |
| one partition key | 93, 74 | 77, 79 |
| a second account's 200 requests/s beside 2,048 clients: median and p99, ms | 36 and 225, 25 and 86, 30 and 94 | 45 and 168, 23 and 74, 18 and 57 |

The median under a light load was worse in both pairs, so we ran four more once the machine was quieter. It was then 3.8, 4.2, 4.0 and 4.1 ms before, and 3.1, 4.0, 3.6 and 4.2 after.

## Fetching ahead

A coroutine has a short list of regions: its stack's frames, the runtime's record of its goroutine, its connection, and whatever its body names with `Stay.Uses`. A region is only two numbers, and the instruction never faults.
So a stack that has moved, or a list that another loop is changing, costs a useless fetch and nothing else. A region's length has 16 bits, so a torn one cannot take long. Other processors than amd64 do nothing, since we had none to measure on.

- **We guessed that most of a frame is dead after a call,** and followed the frame pointers to fetch only the lines around each return address. That made the front-end's share **1.4 ±0.8% dearer**. The walk cost most of what the fetching saved, and the router's frames missed again.
- **Fetching only the innermost 4 KiB** saved 0.2 in fetching, and gained nothing in all (+0.4 ±0.8).
- **`PREFETCHT1` in place of `PREFETCHW`** saved 0.4 in fetching, and −0.3 ±1.0 in all. It leaves a line shared, which should cost more with eight loops than with two. We kept the form that had run on 32 cores.

## Why turns at a processor are not lent

The switch let a small signed request go on at once while nothing waited in the fair queue, and fewer than 256 requests a processor, and at most 768, were in hand.
It then takes its whole turn in the loops' own queue, which is first come, first served. On three pinned nodes of one processor with 512 clients, a second account sent 200 requests/s:

| | without | with |
| --- | --- | --- |
| server CPU a request, µs | 116, 104, 115 | 123, 111, 128 |
| the second account's median, ms | 15.9, 12.5, 19.5 | 15.1, 14.6, 23.0 |
| its p99, ms | 42, 38, 58 | 46, 46, 225 |

A switch within one run on such nodes gave −0.5 ±1.9%. So it gained nothing there, and the light account waited longer. A count of requests also says nothing of how long they will take, and would let a hot key's neighbours wait behind hundreds of its requests.
The table shows something else too: **even without lending, the light account waited about as long as the heavy one,** whose median was 15 to 18 ms. At that depth the fair queue does not hold most of the wait.

## Listings and scans

They are smaller than we expected. Listings take 2.3% of `depots`, and scans 2.9%, at both ends together. The largest single part is seeking in the LSM tree, at 0.6%. Writing a listing's XML takes 0.4%, and a page's JSON as much.

The owner allocated a decoder and a set of properties for each listed row, and now reuses one. `BenchmarkListAHundred` fell from 83 to 32 KB and from 620 to 420 allocations, and from 223, 421 and 479 µs to 203, 222 and 251 on the loaded machine.
Scans allocate nothing for each row, and were left alone.

## Next steps

1. **Lend turns by time, and not by count.** Let a request pass the fair queue while `loop.Group.Delay` is under a millisecond or two, which bounds anybody's extra wait. Publish that delay once a pass, since reading it takes the group's lock.
   Measure it on 32 cores with the owner's lending in place, which may have taken the same gain, and with a hot key's neighbours.
2. **Find where the light account waits** with 170 requests in hand for each processor.
3. **Make the waiting stack shorter.** `partition.Request` is passed by value through the table, the catalog, the executor and the router, whose two frames alone took 2.7 KiB. Fetching costs in proportion.
4. Name the router's call and the key's credential with `Stay.Uses`. Both still miss after a suspension.
5. A request is still three objects: the exchange and the call, which are pooled, and the `State`, which may outlive them. Joining the first two would save only a pool's 0.1%, so we did not.
6. Compare the two prefetch instructions on 32 cores, and write one for arm64. Longer passes on a lone loop were not tried.

## Attempts to break it

A second reader went through 5c5106f7, 9d3924f8 and 085b8a00, and looked for a reader or a request with two owners, a lost wake of a socket, and memory that is lent without a bound. None was found, and no changed test was weaker.
All of [the runs under faults](pipeline.md#attempts-to-break-it) had these changes, and passed. The recorder's clients pipeline their requests, hang up early and check that each answer is its request's. One of its runs used TLS.

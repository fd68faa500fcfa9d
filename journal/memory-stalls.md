# Stalls that came from memory

We had taken the main job's limit to be processors, and were looking for one per cent here and there. Then we tried three wide nodes at 150,000 requests/s
of `depots`. Nine of 32 processors were idle and some seconds had a p99 of 8 ms, yet the run's was 37. So the tail was made of episodes, and
each kind had a cause. All figures are from one 32-vCPU Intel virtual machine, with three nodes at that rate, one run each.

## Our own cure for page faults (ffcc02c)

Timers on each step of a request showed the connections' readers stopping for 20 to 40 ms, but only while the heap was growing. That is when a goroutine
[touches it ahead](blocked-processors.md#the-first-touch-of-memory), which it did with `MADV_POPULATE_WRITE`. That call holds the lock on the address
space, for 11 ms a piece here. Go's allocator maps a little memory for its records every so often, with its own lock held, and so everything stopped.

| 12 s, three nodes | in Go's two commonest calls of `mmap` | the longest | the median second's p99 |
| --- | --- | --- | --- |
| touching by `madvise` | 3,470 ms in all | 46 ms | 24.6 ms |
| touching by an atomic write to each page | 26 | 2 | 12.8 |

An ordinary page fault locks only its own mapping. The write is made without a Go processor, as a disk call is.

## Garbage collections

What remained was one bad second for each collection. With the data in memory, to keep the disk out of it, ten seconds of sixty had a p99 of
20 to 57 ms and the others of 5 to 9. A collection cost up to 270 ms of CPU, and requests did three quarters of that, so it stopped its node for
about 30 ms. With a fifth of the machine to spare, the backlog then took over 100 ms to clear.

| tried | CPU of a collection | outcome |
| --- | --- | --- |
| as it was, with 0.9 and 1.5 GB live | 128 and 273 ms | p99 of reads 20, and of writes 32, over 60 s |
| recycling jobs, replies and small buffers (bd8c63f) | | kept; the run just above already had it |
| a ballast of nil pointers, so that helping the collector would be cheap | requests did 73 to 93 ms, not 165 | no better in the tail, and each collection took three times as long |
| cached blocks in slabs (91887be) | 115 to 204 ms, with 1.0 to 1.7 GB live | kept, but p99 was still 21 and 32 |
| and the mark bits supplied ahead (2f3e802) | 42 to 59 ms, with 1.1 to 1.9 GB live | p99 4.4 and 8.7 |

**Slabs.** The cost grew by about a microsecond for each cached block, so a real server's cache of 20 GB would have meant seconds. A section now
keeps a number for each block, which names a slab and an offset, and the collector sees only the slabs. Slabs go oldest first, and a block that is read in the oldest
quarter is copied to the newest, which keeps hot blocks as CLOCK did. They are still left to the collector, so a reader can never meet reused memory; we
did not want to manage that by hand. The price is that dead blocks free their memory only a slab at a time. Cold reads took 0.91 extent reads each, against 0.92.

**We expected slabs to be the whole cure, and they were not.** Only a profile cut into 10 ms steps around the collections showed why: seven tenths of the marking
was page faults. Go keeps mark bits in memory that it maps afresh as the heap grows. Marking first reads a page, which maps the shared page of zeros, and then
writes it, which makes the kernel interrupt every processor that has run the process. The goroutine that touches the heap now has those pages supplied too.
The runtime does not say where they are, so it infers that from where the kernel would put the next mapping. We did not try this without the slabs.

Over 40 s, the requests that took more than 15 ms near a collection fell from 48,000 to 2,000.

## What did not help

Each was switched on and off within one run, or for half of the nodes, on ten nodes. Like the ballast, they were patches of a few lines, and are in no commit.

| tried | result |
| --- | --- |
| huge pages for the program's code | none: 1,478 samples in the front-end against 1,480 |
| holding requests and replies for 0.8 or 1.5 ms, at 140,000/s | sends fell from 193,000/s to 132,000 and 115,000, but CPU by only 2 or 3%, and reads took 0.8 to 1.3 ms longer |
| a shorter time slice for the thread that syncs the journal | none that we could tell |
| two processors a node at 50,000 and 90,000/s | 17% and 10% less CPU at the same latency. Not kept: at higher rates a node needs more, and changing the number stops the world. |
| polling every 400 µs at those rates | 15% and 6% less CPU, and 0.2 ms more for each read. Not kept, since few clients in a closed loop would pay most. |

Three small changes stayed. A round of the log waits up to 2 ms for the one before, which saves 2% of the CPU at the same latency. The journal's thread sends its
answers before it syncs again, which brings them 0.15 ms sooner. And ten nodes get six processors each rather than four, which shortened the tail in three runs of five.

## Why a fifth of the machine stays idle

A trace of the kernel's scheduler at 120,000/s on ten nodes had 7.4 processors idle, nearly always while threads were queued on others. Of 148,000 wake-ups a second, 46% went to a busy
processor. Linux looks less hard for an idle one as the machine fills, and does not move a thread that has just run, which fits; this kernel may also pack threads by design. We have found nothing that a
process can do about it. So what counts is the CPU a request, against about 25 processors: ten nodes reach that at 130,000 to 140,000/s, and three have room at 150,000.

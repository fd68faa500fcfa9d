# Reading cold blocks past the page cache

**Decision.** A table's block that is not in the page cache is read directly, by the kernel's asynchronous I/O, in batches. One such read in sixteen still goes through
the cache. Blobs always do, and background work never adds to it.

## The problem

A read first tried the page cache without waiting. A miss still started the disk and allocated pages; then a worker thread woke, read again, slept, and woke. That was a sixth of a node's processor time
on cold rows, and it left each block in memory twice, since its owner caches it too.

## The options

Random reads of 8 KiB from 3 GB of uncached files, on an 8-core virtual machine. One run each; microseconds of processor time a read:

| | at 10,000/s | at 30,000/s |
| --- | --- | --- |
| try the cache, then a worker (as before) | 80 | 57 |
| the same, with readahead off | 91 | 55 |
| a worker, with direct I/O | 117 | 59 |
| **`io_submit`, in batches** | 40 | 17 |

We had expected readahead and the cache to be the cost. It is the threads, and telling a virtual disk of each request alone. `io_uring` should do as well, but containers commonly forbid it.

Asking whether a page is cached without starting to read it takes `cachestat`, from Linux 6.5. A file is asked only once it has missed. On older kernels such a file is taken to be cold until a read goes through the cache again.

Had no direct read ever filled the cache, a restarted node with memory to spare would have gone to its disk for good. Hence the one in sixteen.

## In the whole system

Uniform reads of 1.5 million rows of 1 KiB, with three nodes of 256 MiB and the generator on that machine, and the page cache dropped every second. Three runs each, in turn, before and after 42f5750:

| | before | after |
| --- | --- | --- |
| µs a request at 20,000/s, from the page cache | 169 to 183 | 159 to 174 |
| µs a request at 20,000/s, cold | 213 to 231 | 210 to 217 |
| µs a request with 40,000/s offered, cold | 166 to 186 | 132 to 142 |
| requests a second carried of those | 27,800 to 34,600 | 37,300 to 40,000 |

So it gains nothing until there are reads to batch, and about a quarter when the machine is full. Only one of the three later runs kept up with 40,000/s.

The scrub and `strake verify` now read directly too. Before, they could pass a replica whose only good copy was in the page cache.

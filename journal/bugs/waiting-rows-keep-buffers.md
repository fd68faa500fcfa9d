# waiting-rows-keep-buffers: waiting writes kept buffers that no pool counted

## How it showed

An independent test of 0.9.0 found it. Six thousand clients wrote a row of 63 kB through a node of 1 GiB, which passed 1,700 MiB within 12 s, in three runs of three. With 8,000 it reached 2,400. Rows of 69 kB took it to 958.

## Cause

A table's call is pooled with its buffers if its request had at most 64 KiB. The next request takes the call, and only then waits for memory. So each waiting request comes to hold 128 KiB.

## Fix

A call keeps no buffer for a body or its entities. It borrows each from the process's recycled buffers once that memory has been reserved, and gives both back at its end. In the same case the front-end's peak was 958 MiB, as with rows of 69 kB.
No other service keeps a body between requests.

## Test

`TestWritesThatWaitForMemoryHoldNoBuffers`, in `internal/frontend`. Without the fix its 700 writes come to hold 60 MiB more.

## Cost

A write of rows borrows two more buffers, which takes some tens of nanoseconds.

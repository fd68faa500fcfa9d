# waiting-rows-keep-buffers: waiting writes kept buffers that no pool counted

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Six thousand clients wrote a row of 63 kB through a node of 1 GiB, which passed 1,700 MiB within 12 s, in three runs of three. With 8,000 it reached 2,400. Rows of 69 kB took it to 958.

## Cause

A table's call is pooled with its buffers if its request had at most 64 KiB. The next request takes the call, and only then waits for memory. So each waiting request comes to hold 128 KiB.

## A possible fix

Pool only small buffers, or drop the larger ones before a wait.

## Test

[Its script](../../test/known/scripts/capacity/waiting-rows-keep-buffers.py) is expected to fail.

# collector-moves-four: the collector was 37 times slower than the clients that made its garbage

## How it showed

With syncs of 5 ms, clients wrote 60,000 blobs of 5 kB and deleted every other one. The collector then moved 155 and 190 a second in two runs, and the clients had written them 36 and 38 times as fast.
By arithmetic, a full range of such blobs that is half dead would take seven hours.

## Cause

Four rows were in flight. Each had a read, an append and a commit of its own, one after another, and the reads came in the order of the keys.

## Fix

A round now has two halves. It first copies the survivors in the order in which they lie, with one read for up to 2 MiB of an extent and one append for 1 MiB. It then points 256 rows at a time at their copies.
A round copies at most 256 MiB, since what an interruption leaves unpointed is garbage.

| option | outcome |
| --- | --- |
| More rows in flight, and nothing else | Not built. The reads would stay scattered, and a hard disk serves about 120 of those a second. Memory would grow with the largest blob times the rows. |
| Hundreds of rows in one log record | Not built. The commit checks that an internal command revives no discarded row, and goes by one key. Separate commands share the log's appends anyway. |
| Copy in the extent's order, and then point the rows | Kept. |

## Tests

`TestTheCollectorMovesSmallBlobsAsFastAsClientsWriteThem` took 8.2 s of virtual time before, against the clients' 0.63 s.
On real nodes the collector moved 10,463 blobs a second, and the clients wrote 2,536, in one run on a busy machine.

## Cost

The garbage between neighbouring survivors is read too. Blobs stay in the order in which they were written, and no longer come to lie in the order of their names. A server still runs one collection at a time.

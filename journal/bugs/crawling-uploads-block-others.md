# crawling-uploads-block-others: a burst of slow uploads shut out all other long uploads

## How it showed

Two hundred uploads of 4 MiB began together at a node of 512 MiB, and then sent 2 kB a second. For the 25 s of the run, every other upload of 1 MiB got 503 after 9 s, in two runs of two. Depots on poor links do this in ordinary use.

## Cause

A chunk's memory was claimed before its bytes came. Its size was half the pool divided by the transfers so far, so the first of a burst took 4 MiB each, and the sum was far more than the pool.
A chunk that held too much ended early, but only once it had 64 KiB, which took these clients half a minute.

## Fix

A chunk begins with the least that it may hold, which is 64 KiB for an upload of up to 80 MiB. When that is full it grows, to at most eight times what has come. So a chunk that holds more than the least can end at any byte.

We did not build the first design, which kept a chunk as a list of steps of 64 KiB. It copies every byte once more to join them, and a quick client takes the pool's lock 64 times for each chunk.

## Tests

`TestUploadsThatBeginTogetherAndThenCrawlShutOutNoOther` got 503 after 9 s before. Beside the same crowd on real nodes all 45 uploads got 201, and the longest took 0.3 s. With a crowd at 5 kB/s all 46 did, within 0.1 s. Each is one run.

## Cost

A quick client's chunk of 4 MiB has its first 64 KiB copied once more, and takes two turns at the pool. That was not timed.

## Limits

A client that sends quickly and then stops altogether keeps its chunk, of up to 4 MiB, until its next byte or for 30 s.

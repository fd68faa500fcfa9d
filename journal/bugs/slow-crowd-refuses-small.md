# slow-crowd-refuses-small: thousands of slow uploads shut out their account's small requests

## How it showed

The independent check of the promises kept 3,000 uploads of 4 MiB going at 4 kB/s, at a front-end with 400 MiB. All 20 reads of a blob of 7 bytes got 503, in 3 runs of 3 at 0e579563. Beside 1,000 uploads all got 200, in 2 runs of 2.
Thousands of slow transfers are promised to delay no small request, even in their own account, and the promise names no least memory.

At a246c4dd, beside 2,000 slow uploads, 1,000 slow downloads and 2,000 idle connections, all 360 small requests got 503 with 256 MiB. With 512 MiB all succeeded and the slowest took 1.1 s, and with 2 GiB it took 0.15 s.

## Cause

`httpd.NewServer` sizes the pool `requests` by the memory, and an account may hold only a part of it. A slow transfer keeps its place there to its end, and `httpd/admission.go` refuses the next request at once, whatever its size.
Small requests have room of their own for their bytes, but none in this pool.

## Fix

A place in that pool now has a size class, as memory does, so small requests have room that long ones cannot take. An upload's class follows from its length.
A download of over 256 KiB exchanges its place for a long one before it sends its status, and gets 503 if there is none.

## Tests

`TestMoreSlowTransfersThanThereArePlacesLeaveSomeToSmallRequests` failed before. The script that showed the bug got 200 for all 20 reads (one run).

## Cost

An account with requests of several sizes may hold up to seven eighths of the places, and not three quarters. A long download takes the pool's lock once more if the front-end is busy. That was not timed.

## Attempts to break it

An independent test at e174f2e4 sent 16 kinds of small request to a front-end of 400 MiB, beside 3,000 slow transfers, for 10 s at a time. None failed beside slow appends, table batches, block lists, or blocks mixed with downloads, in one round each.
Of four rounds beside downloads alone, one had an upload of 256 KiB that took 2.3 s, and a peak of 426 MiB. In each of the other three, 2 of the 38 small reads of the crowd's own blob got 503, and no other request did. No control was run.

The slow upload was [slow-downloads-fill-kernel](slow-downloads-fill-kernel.md). The 503s came again in two runs of two, but only in the second in which 3,000 requests for that blob arrived, and most of those were refused too. That is the shedding of the heaviest key.
With the same crowd begun over 8 s, no small request was refused, in two runs of two.

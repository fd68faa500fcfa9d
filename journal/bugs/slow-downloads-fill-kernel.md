# slow-downloads-fill-kernel: thousands of slow downloads delayed small uploads by seconds

## How it showed

Thousands of slow transfers are promised to delay no request of up to 256 KiB. An independent test of [slow-crowd-refuses-small](slow-crowd-refuses-small.md) once saw such an upload take 2.3 s beside slow downloads.
That was followed up with 3,000 downloads of 16 MiB at 4 kB/s, begun over 8 s at a front-end of 400 MiB. Uploads of 256 KiB took up to 4.4 s, and 18 ended in 20 s. Beside 100 downloads the slowest took 22 ms. That was one run of each.

## Cause

Each download filled its socket's buffer, which the kernel had let grow to 3.7 MiB. That makes 10 GiB for the 2,838 that were admitted, where the machine's `tcp_mem` begins to hold all its connections back at 8. A smaller machine gets there with a few hundred.

## Fix

A long download limits its unsent bytes, with `TCP_NOTSENT_LOWAT`, to an equal share of 64 MiB, between 32 and 512 KiB. At first only one that began beside more than 16 long transfers did.
The same crowd then took 0.5 GiB of the kernel's memory, and the slowest of 343 uploads took 28 ms (one run).

## Tests

`TestOneOfThousandsOfSlowDownloadsTakesLittleOfTheKernelsMemory`, in `internal/frontend/httpd`, failed before. `TestALoneSlowDownloadDoesNotVanishIntoTheKernel` failed with the first fix.

## Cost

Such a download makes two more system calls, and is woken more often. Four clients got 115, 170 and 190 blobs of 8 MB a second over loopback, against 171, 178 and 197 with the first fix, in alternating runs on a busy machine. Bytes on their way do not count, so a long link still fills.

## Attempts to break it

**Held:** At 2b0e7ce8 an independent test on real processes began 1,500 slow downloads of 16 MiB. Each had 265 KiB queued in the kernel, and no upload of 256 KiB took over 34 ms, with loopback's MTU or one of 1,500.
But downloads of 2 MiB escape the limit over loopback, as from a proxy on the same machine: 500 had 939 MiB queued. By reading, each fits into its socket's buffer and ends at once, so there are never 16. With an MTU of 1,500 they had 124 MiB. Each was one run.
About 4,000 would reach this machine's `tcp_mem`. That was not tried, since others shared the machine, so no delay was seen.
That is mended, since no download now goes without a limit. In one run each, 500 such downloads had 151 MiB queued, against 939, and all were then read whole.

**Held:** At 60ea8d72 a further test began 200 downloads of 2 MiB over loopback, and read nothing for 3 s. They had 93 MiB queued. Each was then read whole, as was a second on the same connection.

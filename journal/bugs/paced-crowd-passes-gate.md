# paced-crowd-passes-gate: a crowd of slow uploads advances together, and many are refused halfway

## How it showed

An independent test of the fix of [crowd-completes-no-upload](crowd-completes-no-upload.md) found it. The crowd was the same, 200 uploads of 8 MiB with syncs of 0.1 s, but each client sent 1 MB/s.
Nearly all successes came after 36 to 55 s, and 40 to 60 uploads got 503 after 35 to 52 s. The owners stored 800 to 900 MB for 330 MB of finished uploads. Without the pacing, 40 ended in 21 s, and none took over 12 s. Nothing was lost.

## Cause

This comes from reading the code. The gate charges an upload for the chunk that it is about to send. Once its client falls 25 ms behind 16 MiB/s, `breakPromise` drops that charge, so that slow clients keep nobody waiting.
At 1 MB/s that happens long before the first chunk is forwarded. The gate sees no load, and lets the whole crowd in. The uploads then share the memory of transfers, and later chunks time out in `Transfer.Acquire`. The fix kept only owners from refusing a later chunk.

## The fix to try

None has been tried. Charge a slow upload for the bytes that it has received and not yet forwarded, and for what its measured pace will bring while a chunk is stored. A crowd then shuts the gate, while idle clients still cost next to nothing.
A crowd that comes all at once has sent too little for that, so check the gate again before a first chunk is forwarded, where a refusal wastes no stored bytes. Then let a partly stored upload wait for memory, ahead of those that have not begun, as it does for an owner.
The risk is that slow clients hold up fast ones, which [the design](../whole-uploads.md) set out to avoid.

## Test

`TestACrowdOfPacedUploadsIsRefusedEarlyOrNotAtAll` runs such a crowd in virtual time, and is marked as a known bug. In one run, 57 got 503 after over 20 s, and a disk took 34 uploads' worth for 12 that ended. The waste showed in seven runs of seven, and the late refusals in two. Waiting for 40 successes hid the bug in two runs of three.
Crowds of 100 and 130 also stored three times what they finished, but had no late refusal by their twelfth success. The test needs 7 GB, so it is not built with the race detector.

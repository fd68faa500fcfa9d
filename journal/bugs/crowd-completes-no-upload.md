# crowd-completes-no-upload: no upload of a crowd ended

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. With syncs of 0.1 s, 200 clients each uploaded 8 MiB and retried after 503. None succeeded in 120 s, in three runs of three, though the owner stored over 100 uploads' worth of chunks. Eight clients finished 40 in 15 s.

## Cause

Every upload is begun at once with an equal share of memory, so chunks shrink towards 64 KiB, and each waits for a sync. The owner refuses many as too late, and three refusals of one chunk discard all the others.

## A possible fix

Admit uploads as wholes, oldest first, and only as many as keep their chunks large.

## Test

[Its script](../../test/known/scripts/capacity/crowd-completes-no-upload.py) is expected to fail.

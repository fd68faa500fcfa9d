# stalled-small-body: a small body that stalled got 503 when it had arrived

## How it showed

`TestAccess` [paused for 13 s](unsteady-tests.md) in the middle of a small upload, and got 503 every time, on 0.8.0 too. Nothing was lost, but a client on a poor link could fail again and again.

## Cause

A body of up to 8 KiB is awaited with its head, before the request's time limit begins. A blob of over 16 KiB had the limit renewed when its last byte came. Those in between had neither.

## Fix

The limit is renewed for every body that was not awaited with its head.

From reading the code we first believed that rows, messages and the smallest blobs had the fault too, and added a timer to their reads. The test showed that they had not, and that was taken out again.

## Tests

`TestASmallBodyThatStallsIsStillStored` sends blobs, rows and messages of four sizes. It first passed without the fix, because its stand-in for the router ignored deadlines. That now refuses a request whose time is over, as the real one does, and the test fails without the fix.

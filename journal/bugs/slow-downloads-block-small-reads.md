# slow-downloads-block-small-reads: slow downloads got every small read refused

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Eight hundred clients downloaded a blob of 1,600 MiB at 32 KiB/s from a front-end of 512 MiB. Every read of 200 KiB then waited 7 s and got 503, in three runs of three. With a blob of 100 MiB such reads took 0.02 s.

## Cause

The owner's reply lists every piece of the range, and a download keeps it to its end. It is charged in the class of its own size, so it takes the room that was kept for small answers.

## A possible fix

Move the reply's charge to the transfers when the download begins.

## Test

[Its script](../../test/known/scripts/capacity/slow-downloads-block-small-reads.py) is expected to fail.

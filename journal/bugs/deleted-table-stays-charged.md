# deleted-table-stays-charged: a deleted table counted against its quota for five minutes

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. An account with 100 MiB of rows and a quota of 20 deleted its only table, while a neighbour wrote one row a second. It still got 403 after 90 s in three runs of three, and 201 after 280 s in another.

## Cause

The delete logs one small discard, which takes effect at the next flush. A range that logs little and is never idle flushes only after five minutes, and weighing ignores discards that are pending.

## A possible fix

Flush soon after a discard that covers many bytes, and leave pending discards out of the weight.

## Test

[Its script](../../test/known/scripts/capacity/deleted-table-stays-charged.py) is expected to fail.

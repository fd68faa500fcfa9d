# emptied-account-stays-over-quota: an account that had deleted everything stayed over its quota

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. An account with a quota of 20 MiB sent 30 MiB to a queue, and then consumed all of it. Its neighbour had 200 MiB of rows. It still got 403 after 150 s, in three runs of three.

## Cause

An account's weight is the size of its blocks in all tables, dead rows included. Garbage is compacted only once it is a fifth of the whole range.

## A possible fix

Ask for a compaction of a stopped account's keys once it has deleted something.

## Test

[Its script](../../test/known/scripts/capacity/emptied-account-stays-over-quota.py) is expected to fail.

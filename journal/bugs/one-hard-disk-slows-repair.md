# one-hard-disk-slows-repair: a rack was repaired through one hard disk

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. One node of twelve had a simulated hard disk, and a rack was lost. With a seek of 400 ms, which stands for far more data, 14 extents were still short of copies after 60 s, in two runs of two. Without the hard disk the removal took 4 s. A seek of 8 ms showed nothing at this size.

## Cause

A copy that belongs on a hard disk waits for any node that has one, even if all its other copies are on SSDs.

## A possible fix

Wait only for an extent that is on hard disks already.

## Test

[Its script](../../test/known/scripts/capacity/one-hard-disk-slows-repair.py) is expected to fail.

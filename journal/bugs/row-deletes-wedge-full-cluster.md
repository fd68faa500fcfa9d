# row-deletes-wedge-full-cluster: deleting rows took the last byte of a full cluster

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Rows with keys of 200 characters filled three disks of 400 MiB. After a tenth of them had been deleted, a disk had no byte free, while the status still said that deletes work. It showed in three runs of three.

## Cause

Deletes are admitted without limit in a full cluster, and their logs and tombstones may take the reserve. A busy range reclaims nothing until a fifth of it is garbage, and its compaction then needs room for eight tables before it frees any.

## A possible fix

Compact early and in small steps when the cluster is full. Keep room that only compactions and discards may take, and pace deletes of rows by it.

## Test

[Its script](../../test/known/scripts/capacity/row-deletes-wedge-full-cluster.py) is expected to fail.

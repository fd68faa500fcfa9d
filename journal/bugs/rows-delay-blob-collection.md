# rows-delay-blob-collection: overwritten blobs filled the disks beside a large table

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. One client overwrote 132 blobs of 1 MiB, ten a second, in a range with three million small rows. Disk use passed 3,000 MiB against a bound of 2,028, in three runs of three. With 10,000 rows it stayed under 560.

## Cause

After each collection a range rests for fifty times the cost of scanning all its rows, those of tables included. Neither the bytes written meanwhile nor a full cluster shortens that.

## A possible fix

End the rest early when much garbage may have gathered, or scan only the tables that have spans.

## Test

[Its script](../../test/known/scripts/capacity/rows-delay-blob-collection.py) is expected to fail.

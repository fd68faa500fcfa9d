# restore-pays-for-each-name: a restore's cost went by its names, and not by its rows

## How it showed

The same 40,000 rows, in a backup of 2.7 MB, took 32 MB of reading in 40 tables and 560 MB in 4,000. Ten thousand tables and as many containers took 72 s.

## Cause

Names were loaded one after another. Each had a scan of its own, which read ahead and cached nothing, and a writer of its own, which ended in a durable write.

## Fix

A range is scanned once, with its sorted names merged into that scan. One writer takes up to 1,024 neighbouring names of one account and service.
Its commands carry the least of the catalog's versions at which those names were found staged, so a load that has stalled is still shut out of each.

## Tests

`TestARestoreWritesTheRowsOfManyNamesTogether` counted 200 writes for 200 names before. On real nodes, in one run, 40 tables took 11 MB of reading and 0.9 s, and 4,000 took 12 MB and 4.5 s.

## Limits

Each name is still staged, looked up and published by commands of its own, many at a time. That is probably most of the 4.5 s. A prune that looks for lost bytes still scans each container by itself.

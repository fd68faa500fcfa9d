# large-root: a root could grow too large to be committed

## How it showed

By reading. A root lists each of its range's tables with its first and last key, and a range that has one partition key cannot be split.
With row keys of about 2 KiB that share no prefix, 8,000 tables made a root of 32 MiB. That is over 100 GiB in one partition key, or a sixteenth of it on the smallest nodes, whose tables are smaller.

A test with longer keys and smaller tables showed the commit being refused. Nothing was lost, but the log could never be dropped again, and the range could not be moved in the ordinary way or backed up.

## Cause

A root is committed in one call, and a new owner gets it in one reply, with a record of each table. Neither may be over 32 MiB, and nothing kept them smaller.

## Fix

- A tree counts what it takes to list its tables: their keys, and 200 bytes for each. At 6 MiB its range refuses whatever may add data, as a full cluster does, with a 503 that says
  "The partition is full". Reads and deletes go on, and writes are taken again once a compaction has dropped tables.
- From half of that it writes tables of 16 MiB, however small its node. So a small node does not reach the limit with a range that is yet to be split, and
  cannot make sixteen tables of each that it has inherited.
- The balancer splits a range that is past half, however few bytes it has, and merges none to more than an eighth. One partition key is cut off from the unused keys on both sides.
- Compaction goes by an estimate of the garbage in bytes. So a full range that is idle merges all its runs, whatever the estimate. One that is still being written waits for a fifth to be garbage, or for `strake range collect`.
- A merge is refused if the ranges' roots and tables take over 16 MiB to list. Only an operator can ask for such a merge.

## Tests

`TestARangeRefusesRowsBeforeItsRootIsTooLargeAndDeletesMakeRoom`, `TestASmallNodeWritesLargeTablesBeforeItRefusesRows` and `TestAMergeMakesNoSetThatIsTooLargeToAcquire`.
They use keys of 32 KiB and tiny tables. No range of real size was built.

## Cost

- One partition key holds about 400 GiB of rows as they are stored, or about 20 GiB if its row keys take 2 KiB and share no prefix. On the smallest nodes each is about half as much.
  Before, it went on for four or five times as long.
- A node of under 1 GiB may pass its budget of memory while it builds those large tables.
- Protocol: a range's report has one more field.
- A range that has become full may rewrite all its tables once, though nothing was deleted.
- A merge that is refused has stopped its ranges, which are then assigned again.

## Tried and failed

A root could be stored in extents, but that changes the format, and the list of tables would still need one reply. Shorter keys in the manifest would help only where neighbouring rows share no long prefix. Neither was built.

## Attempts to break it

These broke, and were mended:

- Splits left a large partition key at the start of its range, with unused keys after it. Once it was full, a new partition key, table or account that fell among those was refused too.
  It never got a row, so the range could never be split. `TestAPartitionThatIsFillingUpIsSplitFromTheUnusedKeysAfterIt`.
- A table also ends by the size of its rows before compression. With long keys and rows that compress well, a range of many partition keys could be full before it had the 2 GiB at which it was split,
  and the balancer could merge two ranges into a full one. That was found by reading. Two cases in `TestDecisionsForTwoServers`.
- With half of its rows deleted, a range whose rows compressed to almost nothing was still full after ten minutes. `strake range collect` did get it out.
  `TestDeletingRowsThatCompressToNothingMakesRoomToo`.

Those mends were then tried with a limit of a few KB, once in the simulation and once in a real cluster, with no faults. The balancer cut a full partition key from the keys on both sides,
which took writes again, and every row was read back. In the simulation's 45 minutes the cuts were not merged away or made again.
Each split waits two minutes for the last, so a neighbour may be refused for six minutes or more if the range fills before its first split.
A range whose rows had all been deleted offered a needless cut only until it was compacted. Five deletes, a minute apart, had a full range rewrite none of its other tables.

By reading alone: the cut is the least boundary after the partition key, so it divides none. Deletes, receives, leases and the accounts' rows are not refused, since they are the commands that a full cluster takes. To update a message is refused, as it is there.
A restore that meets a full range ends with that error, and does not wait. That may happen if the source was nearly full, or had larger nodes.
The answer stays 503, as for a full cluster: nothing was applied, and a split or a compaction may end the condition while the client retries.

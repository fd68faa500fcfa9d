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
- A merge is refused if the ranges' roots and tables take over 16 MiB to list. Only an operator can ask for such a merge.

## Tests

`TestARangeRefusesRowsBeforeItsRootIsTooLargeAndDeletesMakeRoom`, `TestASmallNodeWritesLargeTablesBeforeItRefusesRows` and `TestAMergeMakesNoSetThatIsTooLargeToAcquire`.
They use keys of 32 KiB and tiny tables. No range of real size was built.

## Cost

- One partition key holds about 400 GiB of rows as they are stored, or about 20 GiB if its row keys take 2 KiB and share no prefix. On the smallest nodes each is about half as much.
  Before, it went on for four or five times as long.
- A node of under 1 GiB may pass its budget of memory while it builds those large tables.
- A merge that is refused has stopped its ranges, which are then assigned again.

## Tried and failed

A root could be stored in extents, but that changes the format, and the list of tables would still need one reply. Shorter keys in the manifest would help only where neighbouring rows share no long prefix. Neither was built.

Compaction goes by an estimate of the garbage. With one row to a table, and keys that compressed to almost nothing, deleting two thirds of the rows started none. `strake range collect` compacts whatever the estimate.

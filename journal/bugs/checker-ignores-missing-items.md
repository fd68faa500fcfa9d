# checker-ignores-missing-items: the checker of `strake chaos` passed reads from which an item had been cut

## How it showed

An independent test of the fix for [blind-checker](blind-checker.md) cut one item out of a recorded read, in each of seven families. The checker passed four of those histories, and exited with 2 on the one of blobs.

## Cause

The checker compared only the items that a read had, and a history did not say which keys a read had asked for. The load writes an absent item for each key that an answer lacks, so a row that a server left out would have been noticed. But nothing checked the load, and `checkEnd` took a blob's last read to have an item.

One gap did concern the server. The last read of a partition counted even if its page stopped short with a continuation, so the rows beyond it were never read back.

## Fix

A read's steps name the keys that its answer tells of, and the checker takes one that has no item to have been shown as absent. A partition is read back until one page has all of it.

## Tests

`TestAnItemThatIsCutOutOfAReadIsNoticed` failed before. A run of 15 s with kills, a pause and moves then passed, and was spoiled in 50 ways, in 13 families. The checker failed 47 of those histories.

## Cost

Nothing.

## Limits

One spoiled history that passed lacked a message in a receive, and two lacked the item in the last read of a write-once blob. They were not traced. By reading, a receive may hide a message without showing it if the message comes again, and reads of a write-once blob are compared only with each other, while it is protected.

## Attempts to break it

**Held:** At 933d727c an independent run of `strake chaos` for 45 s, with versioning, a kill, pauses, cuts and changes of ranges, passed. One item was then cut out of each of 46 reads, in 12 families, and the checker failed 42 of those histories. The other four were reads of rows that expire, which are recorded as succeeding only if the row is present.

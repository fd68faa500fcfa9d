# sealed-primary-stalls-link: a link stopped for good, with the wrong advice

## How it showed

An independent test wrote a blob while the secondary was down, and had a forced seal at the primary give up its bytes. The status then advised deleting the blob. That changed nothing, and it never said `Diverged`.

## Cause

[A forced seal of bytes raised nothing](sealed-secondary-takes-over.md). Only a seed passes over a blob that has been deleted, but the error always gave that advice.

## Fix

The seal [is recorded](../one-record-of-losses.md), and a primary that cannot read a change's bytes after a loss says `Diverged`, even if no later change follows in that range.
Where no loss has been accepted, and no seed is under way, the error says to link the account again.

## Tests

`TestAPrimaryThatHasGivenUpUnsentBytesSaysThatItHasDiverged`.

## Cost

None of its own.

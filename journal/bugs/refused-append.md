# refused-append: a Data Lake append replaced bytes that had been acknowledged, even if it was refused

## How it showed

With no fault. An append got 202, another at its position with `flush=true` and a stale `If-Match` got 412, and after a flush the file held the second's bytes.
Of two racing appends with a flush, the file got the loser's record in most rounds. Without a condition both got 202, and one was lost. Two uploads of one file were mixed.

## Cause

The front-end checked the position by a read, stored the body as a block over any that had its position, and then sent the flush, which alone had the conditions.

## Fix

An append, with its flush if it has one, is one command, which checks the conditions and the position under the blob's lock. A block keeps its CRC-64.
An append at the position of an unflushed one passes if it has the same sum, and otherwise gets 409 `AppendPositionTaken`. A repeat of an append with a flush that was applied succeeds, and changes nothing.

## Tests

`TestAPI/RefusedAppends`, `RepeatedAppends` and `RacingAppends`, in `test/datalake`, and the `files` check of `strake chaos`.

## Cost

- A writer that follows one which died must first discard what that left, by a flush at the file's length or by creating the file anew. Of two uploads of one file at once, both may fail.
- Two writers that send the very same bytes for one position, with no condition, both succeed: they cannot be told from one that retries.
- There is a new command. The sum takes a field of a piece that only page blobs used, so rows keep their layout.

## Tried and failed

We thought of letting an append replace a block that is old. A slow writer would then flush the other's bytes, and be told that its own were in the file.

## Attempts to break it

Appends of 10 bytes to 9 MiB were repeated, shortened and rivalled, with and without a flush, through another front-end and after a rename. Only the true repeats passed.

# create-only-retry-refused: the retry of a file's rename got 403, though the rename had begun

## How it showed

Sending a rename again is promised to finish it, and a 4xx to mean that it has not begun. The fix for [refused-halfway](refused-halfway.md) left this case. In virtual time, a front-end died once it had copied a file, under a signature with `c` and no `w`. The retry got 403, and another front-end then finished the rename.

## Cause

The retry takes its own copy for a file that it may not replace. Only a directory's rename looks for an earlier try's copies before it refuses.

## Fix

It is one case of [exclusive-retry-refused](exclusive-retry-refused.md), and has the same fix. The retry finishes the rename from its record, which replaces nothing, and gets 201.

## Tests

The rows "only c" of `TestARetryIsNotRefusedWhereverTheFirstTryDied` and `TestARetryIsNotRefusedWhereverTheLastRetryDied`.

## Cost

None of its own.

## Attempts to break it

See [exclusive-retry-refused](exclusive-retry-refused.md#attempts-to-break-it). After the fix, `TestARetryThatMayOnlyCreateTakesNoOtherFileForItsCopy` ran only on renames that had lost their claims. It now also runs with them, and requires that both files keep their ETags.

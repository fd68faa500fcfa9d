# open-too-soon: a range was said to be open a moment before it served

## How it showed

Once in about 150 openings on a busy machine, a test's first write to a range that had just opened failed with "range 1 is being handed over".

## Cause

The range woke those that waited for it, and then changed its state. They take no lock, and could run between the two.

## Fix

It wakes them last.

## Tests

`TestARangeServesByTheTimeItIsSaidToBeOpen`.

## Cost

None.

## Tried and failed

Nothing.

## Attempts to break it

By reading, and nothing broke. A range now serves a moment before it is said to be open. Its report allows for that. The survey and the statistics pass it over once, and orders wait.
Only a range that has opened can be told to stop, so no such order is overwritten.

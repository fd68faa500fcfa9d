# scans-pass-budget: scans took a node to twice its memory budget

It is open. No fix has been tried, since lost data and wrong answers came first.

## How it showed

An independent test of 0.9.0 found it. Six hundred clients queried 50,000 rows of 12 kB by a property that none had. The owner took 420 to 504 MiB of a budget of 256, in five runs of six.

## Cause

A scan waits for a place among the long scans only after 256 rows. By then each of its cursors holds a buffer of up to 256 KiB, which no pool counts.

## A possible fix

Count the buffers against the command, or have a scan let go of its cursors while it waits.

## Test

[Its script](../../test/known/scripts/capacity/scans-pass-budget.py) is expected to fail.

# late-quota: a quota does not take hold while its range keeps changing hands

## How it showed

In two of eight runs of an independent check, an account that was over its quota had a write accepted 25 s after the quota was set. It is promised to lag by 10 to 20 s.
Ranges were being split, merged or moved about once a second, and a node was lost meanwhile. No data was lost, and no answer was wrong.

## Cause

A range that accounts share cannot be weighed until its new owner has counted its blobs, and each change of owner begins that wait again. That is by reading.
The test below fits it, and shows the same at ee19a51. The two runs themselves were not traced.

## Fix

None.

## Tests

`TestAQuotaTakesHoldThoughItsRangeKeepsMoving` is expected to fail.

## Cost

None.

## Tried and failed

Nothing was tried.

## Left

All of it. An owner could count a range's blobs as soon as it is asked for their weight, or the root could carry the last count.

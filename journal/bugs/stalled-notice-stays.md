# stalled-notice-stays: the status called a rule stalled after its container had gone

## How it showed

A rule was reported as waiting for an import. The container was then deleted, and the notice stayed for good.

An independent test of the fix for [cooling-blocks-import](cooling-blocks-import.md) showed it in 2 runs of 2.

## Cause

Only a pass that ended cleared the reason, and none ends without its container. By reading, the rules of a change feed whose container had been deleted would have been reported for good too.

## Fix

A container or a table that is missing has nothing that is due, so its rule is not stalled.

## Tests

`TestARuleWhoseContainerHasGoneIsNotStalled`.

## Cost

None.

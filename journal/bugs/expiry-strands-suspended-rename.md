# expiry-strands-suspended-rename: a rule deleted the mark that a suspended rename was merging into, and a file stayed behind for good

## How it showed

It was [a lead of the independent checks](../checks-at-format-10.md#the-leads), which a test reproduced at once.

## Cause

A rule leaves a mark that has a claim, and a suspended rename gave up its claims. Without its destination's mark it seemed never to have begun, so its record was dropped.

## Fix

It keeps the claim on its destination, which keeps no request out. A request that locks the directory now leaves that claim there too. It counts among the 64 that a name may have.

## Test

`TestARuleLeavesTheDirectoryThatASuspendedRenameMergesInto`.

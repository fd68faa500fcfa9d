# replaced-disks-lose-date-bound: disks that were replaced during an outage of the secondary never got the date bound

## How it showed

It was [a lead of the independent checks](../checks-at-format-10.md#the-leads), from reading. A test then emptied four nodes in turn, and the bound was gone.

## Cause

The leader sent the bound only when it rose, which it does not while the secondary is away. A later loss of a log could then date writes before the Last Sync Time.

## Fix

The linker asks for the same bound in every round, and the leader now sends it again. That costs the nodes in an outage no more than they pay while the link works.

## Test

`TestDisksThatAreReplacedInTurnKeepTheDateBound`.

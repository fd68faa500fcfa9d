# rebuild-misdates-writes: a rebuild that lost nothing dated writes far ahead

No release had this.

## How it showed

An independent test of the fix of [sync-time-after-loss](sync-time-after-loss.md) had both sites' calendars a year ahead for 15 s. After a later rebuild that lost nothing, an account with no link dated its writes a year ahead.

## Cause

A range started from the date bound after any rise of the least version. Such a rebuild raises that too, and so does a forced seal of blobs' bytes, but neither takes a log.

## Fix

The leader gives a range no bound if its decision says that no row has gone back since that range's checkpoint.

## Tests

`TestALossThatTakesNoRowBackMisdatesNoOtherRange`.

## Limits

After a loss that may have taken rows back, the ranges that open start from the bound whatever their accounts, since the loss may have taken the record of a link too.

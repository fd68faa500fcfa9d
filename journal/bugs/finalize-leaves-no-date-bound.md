# finalize-leaves-no-date-bound: a time from before the upgrade had no bound

No release had this.

## How it showed

An independent test of the fix of [sync-time-after-loss](sync-time-after-loss.md) published a Last Sync Time at format 9, and finalized the primary while its secondary was down. After a recovery, a write was dated 537 s before that time.

## Cause

The bound was raised only for a new time, and a link that is down publishes none.

## Fix

In each round that publishes no new time, the leader raises the bound to the stored one. The nodes write nothing if they have that already.

## Tests

`TestALastSyncTimeFromBeforeTheUpgradeGetsItsBoundWhileTheLinkIsDown`.

## Limits

That takes one round of 3 s after finalize, in which the site must be the primary of that link.

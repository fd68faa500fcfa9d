# rebooted-secondary-ends-timers: a lease ended early at a secondary that was promoted soon after a reboot

## How it showed

It was suspected from reading, and then shown on real processes. While the primary was down, another account kept one of the secondary's ranges busy. All the secondary's machines were rebooted, which left that range 9 s ahead. The primary came back, granted a lease of 15 s, and was lost. At the promoted site the lease ended after 11.9 s and 13.4 s, in two runs. In four earlier runs, with other lengths of the busy time, it lasted 15.2 to 15.3 s. Their leads were not recorded.

## Cause

The secondary chose the account's skew by the run time of one range. Any range that was [further ahead](merge-ends-timers.md#cause) was then ahead of the primary.

## Fix

Before it changes the skew, the secondary asks all the account's ranges for their leads, and goes by the greatest.

## Tests

`TestNoRangeOfASecondaryIsSetAheadOfThePrimary`, in `internal/object/site`.

## Cost

After a promotion in that time, timers end late by up to the lead. The same lease lasted 22.7 s and 22.8 s.

## Attempts to break it

**Broke:** At e58a640f, an independent test on real processes rebooted the primary too, so that the skew seemed to need no change. A lease of 15 s ended within about 3 s: [both-rebooted-end-timers](both-rebooted-end-timers.md).

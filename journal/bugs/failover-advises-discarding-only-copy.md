# failover-advises-discarding-only-copy: with losses at both sites, a failover advised discarding the secondary

## How it showed

It was [a lead of the independent checks](../checks-at-format-10.md#the-leads), from reading. An operator who followed the advice would have deleted the only copy of what the primary had lost.

## Cause

The secondary was judged first, and its refusal said nothing of the primary.

## Fix

Once the failover has been called off, the command looks for losses at the primary too, whether accepted or not. Unless it finds none, it says to discard neither site.

## Test

`TestNoFailoverAdvisesDiscardingASiteWhileTheOtherHasLostDataToo`, with three kinds of loss.

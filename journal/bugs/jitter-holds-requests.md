# jitter-holds-requests: jitter holds requests at an owner that has room

It is open, and is what remains of [uneven-credit](uneven-credit.md).

## How it showed

After [the changes to credit](../credit-at-the-limits.md), all tests of its model were run on the first 200 shapes. Two failed, both with jitter: requests waited for 1.0 and 1.7 s, where 1 s is allowed. Of 100 further shapes one failed.
Those two had passed before the changes, when nine others failed. The first passes again since calm routers get smaller windows, and the 200 were not run after that.

## Cause

A budget is not cut for a delay while the server carries less than its recent best. But if the link has never been full, that best is only what the budget has allowed. A late round trip at that rate then cuts the budget, and the rate stays near half of the link's.

## What was tried

Taking every delay at a low rate for the usual one let large writes overfill the link. Other constants change which shapes fail. The owner would have to try a higher rate now and then, and see whether the delay follows.

## Test

`TestJitterStarvesNoOwnerThatHasNeverFilledItsLink` is expected to fail on the second shape.

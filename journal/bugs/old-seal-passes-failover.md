# old-seal-passes-failover: a failover goes to bytes that 0.9.0 has given up

This is open. It is what the fix of [sealed-secondary-takes-over](sealed-secondary-takes-over.md) leaves.

## How it shows

An independent test of that fix forced the seal of a blob's extent at a secondary while a coordinator of 0.9.0 led, with the new command. After the upgrade a planned failover succeeded, and the new primary could not read the blob.
Any such seal from before the upgrade does the same.

## Cause

That leader raises no least version for it, and the extent is then sealed and whole, so nothing records the loss.

## What could be done

Neither of these has been built.

- A failover could compare every row's spans with its extents' lengths. That would find old losses too, but reads all the account's rows, so it should be done once for each link from before the upgrade.
- The new command could refuse a leader of 0.9.0. That holds up a recovery amid an upgrade, and does nothing for earlier seals.

## Test

`TestNoFailoverGoesToBytesThatAnEarlierReleaseHasGivenUp`, which is marked as expected to fail. It runs no 0.9.0, but leaves the link as that does.

# sealed-secondary-takes-over: a secondary that had lost bytes was healthy, and took over

## How it showed

An independent test of the operator's tools emptied the three disks with a blob's open extent at a secondary, and ran `extent force-seal`. Both sites were then healthy, and the Last Sync Time went on. After a planned failover every read of the blob broke off.

## Cause

A forced seal raised the least version only if a log was among the extents, and that number is the only sign of a loss for a link.

## Fix

Every forced seal [raises it](../one-record-of-losses.md). One that concerns no log stores a decision with it, which keeps the accounts open.

The same happened with a sealed extent that had lost all its copies, and with a failover before the forced seal. A site now also does not take over while a row of the account refers to such an extent.

## Tests

`TestAForcedSealOfBytesEndsTheLastSyncTimeAndClosesNoAccount` and `TestASecondaryThatHasLostDataDoesNotTakeOver`.

## Cost

Every forced seal now stops the cluster's links, as the manual has always said. [The design](../one-record-of-losses.md#the-cost) has the rest.

## Limits

A leader of 0.9.0 raises nothing for such a seal, so [a failover looks for its traces](old-seal-passes-failover.md).

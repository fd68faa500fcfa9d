# old-seal-passes-failover: a failover goes to bytes that 0.9.0 has given up

It is what the fix of [sealed-secondary-takes-over](sealed-secondary-takes-over.md) left.

## How it showed

An independent test of that fix forced the seal of a blob's extent at a secondary while a coordinator of 0.9.0 led, with the new command. After the upgrade a planned failover succeeded, and the new primary could not read the blob.
Any such seal from before the upgrade does the same.

## Cause

That leader raises no least version for it, and the extent is then sealed and whole, so nothing records the loss.

## Fix

Such a seal leaves one trace: rows that refer to bytes beyond their extent's sealed length. A failover or a promotion [now looks for those](../../internal/object/site/audit.go), once, before it stops any client. So does a restore that is resumed, which had the same gap, and which then loads everything again.
A link that is made at format 10 says so, and needs no such look, since no earlier release can lead from then on.

Refusing to force a seal under a leader of 0.9.0 would have held up a recovery amid an upgrade, and done nothing for earlier seals.

## Tests

`TestNoFailoverGoesToBytesThatAnEarlierReleaseHasGivenUp`, `TestAnEarlierReleasesLinkFailsOverIfNoSealHasCutItsBytes`, and a new case of `TestARestoreLoadsAgainTheBytesThatTheClusterHasLost`. They run no 0.9.0, but leave things as that does.
The case was also run on real processes, with a link and a seal by 0.9.0, and then an upgrade.

## Cost

Each failover or promotion of an older link reads the account's rows, 64 ranges at a time. A promotion with `--accept-data-loss` does not.

## Limits

An owner of 0.9.0 cannot list the extents that its rows use, so its ranges are passed over until it has been upgraded.

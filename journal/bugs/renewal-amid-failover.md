# renewal-amid-failover: a renewal amid an interrupted failover left a container public at the secondary

## How it showed

An independent test of the operator's tools killed `site failover` while the primary was `stopped`, and then recovered that site with `--renew-access`. The secondary refused the old key, and still served a public container, in 3 runs of 3.

## Cause

The primary [notes a renewal for its secondary](renewal-misses-secondary.md) only if it takes writes. One that is `draining` or `stopped` takes none, and still sends its keys.

## Fix

It notes the renewal in every state in which it sends. A command that copies the account to the other site now passes the renewal on too, by the same function as the primary's own message.

A secondary could also take the new keys, fail before it had dropped the rules, and then be promoted with `--keep-access`. So it now notes the renewal before it takes the keys, and a promotion drops the rules if there is such a note.

## Tests

`TestARenewalAmidAFailoverReachesTheSecondary` and `TestAPromotionFinishesARenewalWhoseKeysHaveArrived`.

## Cost

One more write of the account's row at the secondary, for each term with a renewal.

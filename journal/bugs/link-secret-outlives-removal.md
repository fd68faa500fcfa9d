# link-secret-outlives-removal: a removed node's copy of the link's secret stayed valid

## How it showed

An independent test of access control found it. After `node remove --rotate-keys` and another `site link`, the secondary still took a message with the secret from that node's disk.

## Cause

The secret was made once for each link, and no document or command named it.

## Fix

A repeated `site link` replaces it, over the operator's own connections. After each of its four steps, either site accepts what the other shows. The secondary's ranges then refuse whatever a front-end admits by its old copy of the link. `node remove` lists the secret, with that remedy. It cannot replace the secret itself, since it could vouch for the new one only with the old.

## Tests

`TestARepeatedLinkReplacesTheSecret` and `TestEveryCommandInEveryPairOfStates` in `internal/object/site`.

## Cost

It needs format 8 at both sites, for the link's field `SpareSecret`. A front-end reads the accounts again for each message that is not a batch of changes.

## Attempts to break it

In an independent test on real processes at 50d49dc3, the link was renewed from the other side, after a failover and a removal. In one run both sites refused the old secret some seconds later. In another, which asked at once, a front-end still took an empty message with it. No message with rows was tried.
The ranges check the secret of one with rows, and an empty one reaches none. A front-end now reads the link afresh for that, as `TestAnEmptyMessageWithAReplacedSecretIsRefused` shows.

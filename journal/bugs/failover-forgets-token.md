# failover-forgets-token: a token that is sent during a planned failover ends no membership

## How it showed

Someone who leaves a group can sign with its roles "until they send the account a token whose `groups` lacks it" (`docs/operations/access.md`).

In an independent test on real processes, a member took a user delegation key. A later token that lacked the group got 200 from the primary while a planned failover waited for the secondary. Eight seconds after the failover, the signature still got 200 at every front-end, in 2 runs of 2 at 2b0e7ce8. The control sends the token just before the failover, and got 403 in its one run.

## Cause

`reviewMemberships`, in `internal/frontend/auth`, admits a token without storing its news while the site takes no writes. `reviewAgain` then drops the token, since `noteMemberships` reports success at such a site. By the code, a failover that is called off has the same effect.

## Fix

It is open.

## Tests

`test/known/scripts/access/failover-forgets-token.py`.

## Cost

Nothing has been changed.

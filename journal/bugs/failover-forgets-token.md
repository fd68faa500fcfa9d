# failover-forgets-token: a token that is sent during a planned failover ends no membership

## How it showed

Someone who leaves a group can sign with its roles "until they send the account a token whose `groups` lacks it" (`docs/operations/access.md`).

In an independent test on real processes, a member took a user delegation key. A later token that lacked the group got 200 from the primary while a planned failover waited for the secondary. Eight seconds after the failover, the signature still got 200 at every front-end, in 2 runs of 2 at 2b0e7ce8. The control sends the token just before the failover, and got 403 in its one run.

## Cause

`reviewMemberships`, in `internal/frontend/auth`, admits a token without storing its news while the site takes no writes. `reviewAgain` then drops the token, since `noteMemberships` reports success at such a site. By the code, a failover that is called off has the same effect.

## Fix

The primary keeps trying to store such news while a failover has stopped its writes. The request gets 503, as it does while the accounts are out of reach, so its client sends the token again to whichever site is then the primary. If the failover is called off, the news is stored anyway.
By the code, a user delegation key could be handed out then with no note of its groups. That request gets 503 too.

## Tests

`TestNoNewsOfAGroupIsDroppedDuringAFailover`, in `internal/frontend`, fails without the fix. The script that first showed the bug passed its one run.

## Cost

During a planned failover, reads get 503 too if their token is the first to show that its holder has left or rejoined a noted group.

## Attempts to break it

**Held:** In an independent test on real processes at b710d358, the script that showed the bug passed. No other case with tokens was run, and a failover that is called off was only read.
